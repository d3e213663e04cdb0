package scenario

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// Raft alone loses this commit: a and b hold it, b is restored, and b and c elect a leader while a is away.
func TestRestoredDiskCannotElectALeaderThatLacksACommit(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"in one incarnation": func(*cluster) {},
		"across a restart":   func(c *cluster) { c.b.restart() }, // its write counter starts again
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.fill(1, 20)
			c.c.kill()
			saved, savedAnchor := c.b.save(), c.anchors[0].save()
			meanwhile(c)
			c.fill(21, 21)
			c.a.kill()
			c.anchors[0].restore(savedAnchor)
			c.b.restore(saved)
			c.c.start()
			c.refuses()
			must.Equal(t, strings.Contains(c.b.replica().Problem, "finds no log that has it"), true)

			c.b.restart() // a failed repair has left it stale
			c.refuses()
			c.a.start()
			c.holds(21)
		})
	}
}

// A certificate log: a machine that was booted from an old backup signed a fork.
func TestNodesFromOldBackupsSignNothingUntilAGoodDiskReturns(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 2)
	restore := saveAll(c.nodes)
	c.fill(3, 4)
	c.RunFor(moment)
	good := c.c.save()
	restore()
	c.refuses()
	c.c.restore(good)
	c.holds(4)
}

// No disk is fresh, since each has missed a restart, but their logs hold everything.
func TestStaleReplicasRepairFromEachOtherWithoutALeader(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 3)
	c.RunFor(moment)
	restore := saveAll(c.nodes)
	c.a.part(c.b, c.c)
	c.b.kill()
	c.c.kill()
	heal := c.b.part(c.c)
	each(c.nodes, (*server).restart)
	must.Equal(t, c.b.joins() && c.c.joins(), true)
	restore()
	c.b.restore(c.empty())
	heal()
	c.holds(3)
}

func TestRepairedReplicaKeepsItsPromiseAlone(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 3)
	c.b.restore(c.empty())
	must.Equal(t, c.b.joins(), true)
	c.a.restore(c.empty())
	c.c.restore(c.empty())
	c.b.restart()
	c.holds(3)
}

func TestClientsProofExposesARestoreOfEveryMachine(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	c.RunFor(moment)
	restore := c.saveForFalseWord()
	k := c.newClient()
	c.ends(k.put("v2"), "v2")
	restore()
	c.holds(1) // the cluster can't tell

	_, err := begin(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) }).wait()
	must.Equal(t, errors.Is(err, ledgerlock.ErrRolledBack), true)
	each(c.nodes, (*server).restart)
	c.refuses()
}

// A copy of a running directory takes its log and its store at different moments.
func TestTornCopyIsStaleAndRepairsItself(t *testing.T) {
	for name, mix := range map[string]func(old, now, empty data) data{
		"old log":   func(old, now, _ data) data { return data{old.disk, now.store} },
		"old store": func(old, now, _ data) data { return data{now.disk, old.store} },
		"no log":    func(_, now, empty data) data { return data{empty.disk, now.store} },
		"no store":  func(_, now, empty data) data { return data{now.disk, empty.store} },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.fill(1, 15)
			old := c.a.save()
			c.fill(16, 60)
			promised, heal := c.a.replica().Last, c.a.part(c.b, c.c)
			c.a.restore(mix(old, c.a.save(), c.empty()))
			must.Equal(t, c.a.joins() && c.a.replica().Last < promised, false) // its store alone may keep the promise
			heal()
			c.leadsWith(c.a, 60)
		})
	}
}

// NATS: damaged files on a minority lost writes.
func TestNodeWithDamagedFilesLeadsWithNothingLost(t *testing.T) {
	c := newCluster(t)
	for i, damage := range []func([]byte) []byte{
		func(b []byte) []byte { b[min(40, len(b)-1)] ^= 1; return b },
		func(b []byte) []byte { return b[:len(b)/2] },
		func([]byte) []byte { return nil },
	} {
		c.fill(10*i+1, 10*i+10)
		c.a.kill()
		for _, name := range c.a.disk.Names() {
			c.a.disk.Damage(name, damage)
		}
		c.a.start()
		c.leadsWith(c.a, 10*i+10)
	}
}

// A few flipped bits must not cost the shard the rest of its last copy.
func TestLastCopyOfAShardOutlivesItsDamage(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	for version := 1; version <= 12; version++ { // large enough to stay in the log's segments
		c.ends(k.put(strings.Repeat("x", 14<<10)), fmt.Sprint("v", version))
	}
	segment := c.a.middleSegment()
	flip := func() {
		c.a.disk.Damage(segment, func(b []byte) []byte {
			for i := host.BlockSize / 2; i < len(b); i += host.BlockSize { // only contents reach that far into a block
				b[i] ^= 1
			}
			return b
		})
	}
	flip()
	c.b.restore(c.empty())
	c.c.restore(c.empty())
	each(c.nodes, func(s *server) { must.Equal(t, s.joins(), true) })
	c.a.restart()
	if unread := c.unreadable(12); unread == 0 || unread > 3 {
		t.Errorf("%d versions can't be read, and the segment holds 1 to 3", unread)
	}

	flip() // as an operator might mend it
	c.awaitLeader(c.a)
	for version := range ledgerlock.Version(12) {
		get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, object, version+1) })
	}
}

// A manifest that is missing at a start gets the whole store put aside. Its segments must stay.
func TestLastCopyOfAShardOutlivesBeingPutAside(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	for version := 1; version <= 12; version++ {
		c.ends(k.put(strings.Repeat("x", 14<<10)), fmt.Sprint("v", version))
	}
	c.a.kill()
	manifest := c.a.loseManifest("manifest")
	c.b.restore(c.empty())
	c.c.restore(c.empty())
	c.a.restart()
	c.refuses()

	c.a.kill()
	c.a.move("manifest", "store/shard-1.damaged/"+manifest)
	c.a.restart()
	c.awaitLeader(c.a)
	for version := range ledgerlock.Version(12) {
		get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, object, version+1) })
	}
}

// If the disk said so, restoring it would revive a replica that was deleted.
func TestAnchoredRecordSaysWhichReplicasExist(t *testing.T) {
	c := newCluster(t).overTLS()
	each(c.servers(), (*server).kill)
	withoutC := c.layout.CloneVT()
	withoutC.Shards[1].Members = withoutC.Shards[1].Members[:2]
	each(c.anchors, func(s *server) { s.register(withoutC) })
	each(c.servers(), (*server).start)
	c.fill(1, 1)
	must.Equal(t, c.c.joins(), false)
}

// Nomad and CCF: a snapshot lacked the keys that it needed.
func TestReplicaThatJoinsFromASnapshotDuringARotationReadsAllHistory(t *testing.T) {
	c := newCluster(t)
	for round := range 3 {
		c.fill(10*round+1, 10*round+10)
		c.rotate(round == 1)
	}
	var releases []func()
	c.OnConnect = func(out *machine.Pipe) {
		if out.From.Machine == c.a.Machine && out.To.Identity.Role == c.a.identity.Role {
			releases = append(releases, out.Back.Hold())
		}
	}
	c.a.restore(c.empty())
	c.RunFor(moment)
	c.rotate(false)
	c.fill(31, 40)
	must.Equal(t, c.a.replica().Joined, false)

	c.OnConnect = nil
	for _, release := range releases {
		release()
	}
	c.leadsWith(c.a, 40)
}

func TestFollowerBehindTheLogCatchesUp(t *testing.T) {
	c := newCluster(t)
	heal := c.a.part(c.b, c.c)
	c.awaitLeader(c.b, c.c)
	c.fill(1, 40)
	c.RunFor(patience)
	c.Sever(c.a.Machine)
	heal()
	c.leadsWith(c.a, 40)
}

func TestRepairRequestMovesTheGroupPastThePromisedTerm(t *testing.T) {
	c := newCluster(t)
	c.NewMachine("asker").Do(c.b.identity, patience, func(p *machine.Process) {
		conn := must.Get(transport.DialMachine(p.Context(), p, p, c.a.Name, c.a.identity, pb.Hello_TRANSFER, patience))
		conn.Send(&pb.TransferRequest{Promise: &pb.Promise{Shard: 1, Term: 50, LastIndex: 99, LastTerm: 1}})
		must.Get(conn.ReceiveHello())
	})
	c.fill(1, 1)
	must.Equal(t, c.c.replica().Term > 50, true)
}

func TestOriginalStopsWhenItsCloneStarts(t *testing.T) {
	c := newCluster(t)
	saved := c.a.save()
	c.fill(1, 3)
	clone := c.newServer(c.a.identity, c.a.main)
	clone.data = saved
	clone.start()
	c.fill(4, 6)
	must.Equal(t, c.eventually(func() bool { return errors.Is(c.a.err, anchor.ErrSuperseded) }), true)
	c.leadsWith(clone, 6)
}

// beginHeldRead starts a read whose request goes nowhere until finish, which waits for its answer.
func (k *client) beginHeldRead() (finish func()) {
	release := k.holdRequests()
	read := begin(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) })
	k.cluster.RunFor(time.Millisecond)
	return func() {
		release()
		must.Get(read.wait())
	}
}

// The gateway's read began before the command stored its proof, and gets a higher head from the history that has replaced it.
func TestProofInASharedDirectoryExposesARestoreOfEveryMachine(t *testing.T) {
	head := func(ctx context.Context, k *client) error {
		_, err := k.Head(ctx, object)
		return err
	}
	for name, next := range map[string]wayOfWriting{"Head": head, "Put": byPut, "Update": byUpdate, "Open": byOpen} {
		for _, anew := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", in a new process: ", anew), func(t *testing.T) {
				c := newCluster(t)
				c.fill(1, 1)
				c.RunFor(moment)
				restore := c.saveForFalseWord()
				disk := c.NewDisk("state")
				k := c.newClientOn(applianceID, disk)
				must.Equal(t, k.writesWithin(time.Second, head), nil)
				c.RunFor(time.Second)
				finishRead := k.beginHeldRead()
				c.ends(c.newClientOn(applianceID, disk).put("lost"), "v2")
				c.RunFor(time.Second)
				restore()
				c.fill(2, 4)
				finishRead()
				if c.RunFor(time.Second); anew {
					k = c.newClientOn(applianceID, disk)
				}
				must.Equal(t, errors.Is(k.writesWithin(10*time.Second, next), ledgerlock.ErrRolledBack), true)
				c.refuses()
			})
		}
	}
}

func TestSharedDirectoryWithoutARollbackCostsOneReadWhenHeadsMeet(t *testing.T) {
	c := newCluster(t)
	disk := c.NewDisk("state")
	gateway := c.newClientOn(applianceID, disk)
	gateway.Delay = 100 * time.Millisecond
	roundTrips := func() int {
		began := c.Now()
		get(gateway, func(ctx context.Context) (ledgerlock.Head, error) { return gateway.Head(ctx, object) })
		defer c.RunFor(time.Second)
		return int((c.Now() - began) / gateway.Delay)
	}
	c.fill(1, 1)
	roundTrips()
	finishRead := gateway.beginHeldRead()
	c.ends(c.newClientOn(applianceID, disk).put("v2"), "v2")
	c.fill(3, 4)
	c.RunFor(time.Second)
	finishRead()
	c.RunFor(time.Second)
	must.Equal(t, fmt.Sprint(roundTrips(), roundTrips()), "2 1")

	c.ends(c.newClientOn(applianceID, disk).put("v5"), "v5") // A call that begins after this names that head, so none meet.
	c.fill(6, 7)
	c.RunFor(time.Second)
	must.Equal(t, fmt.Sprint(roundTrips(), roundTrips()), "1 1")
}
