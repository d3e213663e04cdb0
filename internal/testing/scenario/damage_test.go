package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// unreadable counts the versions, up to one, whose contents the cluster does not give.
func (c *cluster) unreadable(versions int) (count int) {
	k := c.newClient()
	defer k.process.Kill()
	for version := range ledgerlock.Version(versions) {
		value, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, object, version+1) }).wait()
		if err != nil {
			count++
		} else if len(value.Contents) == 0 || strings.Trim(string(value.Contents), "x") != "" {
			c.t.Fatalf("version %d reads as %.20q", version+1, value.Contents)
		}
	}
	return count
}

// tables lists the files of a store that hold its rows.
func (s *server) tables(dir string) []string {
	names := slices.Sorted(slices.Values(must.Get(s.store.List(dir))))
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
}

// manifest names the file that lists them.
func (s *server) manifest(dir string) string {
	return slices.Max(slices.DeleteFunc(must.Get(s.store.List(dir)), func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") }))
}

// loseManifest moves a stopped node's manifest away, and its copy too, so that the store can't be read. It returns the manifest's name.
func (s *server) loseManifest(to string) string {
	name := s.manifest("store/shard-1")
	s.move("store/shard-1/"+name, to)
	s.move("store/shard-1/"+strings.Replace(name, "MANIFEST", "manifest-copy", 1), "gone-copy")
	return name
}

// move durably renames a file or a directory of a stopped node's stores.
func (s *server) move(from, to string) {
	must.Do(s.store.Rename(from, to))
	for _, path := range []string{from, to} {
		dir := must.Get(s.store.OpenDir(s.store.PathDir(path)))
		must.Do(errors.Join(dir.Sync(), dir.Close()))
	}
}

// versionsInLogs commits large versions, and returns a piece of each one's ciphertext. It makes the cluster first, with
// room for all of them in one segment, and no checkpoint until one is due by the clock.
func versionsInLogs(t *testing.T, count int) (*cluster, [][]byte) {
	c := newCluster(t)
	c.sizes = replica.Sizes{Segment: 512 << 10, Checkpoint: 8 << 20, Keep: 2 << 10}
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	return c, c.commitSealed(count, 30<<10)
}

// A damage strikes the batch that holds a piece of ciphertext, which is at an offset of its segment.
type damage func(segment []byte, at int) []byte

func batchAround(at int) int { return at / host.BlockSize * host.BlockSize } // The piece is in its first block.

var (
	flipContents damage = func(b []byte, at int) []byte { b[at] ^= 1; return b }
	flipLength   damage = func(b []byte, at int) []byte { b[batchAround(at)+6] ^= 0x40; return b }
	zeroBlock    damage = func(b []byte, at int) []byte { clear(b[batchAround(at):][:host.BlockSize]); return b }
	flipFirst    damage = func(b []byte, _ int) []byte { b[20] ^= 1; return b }
	cutThere     damage = func(b []byte, at int) []byte { return b[:at] }
	emptyFile    damage = func([]byte, int) []byte { return nil }
	deleteFile   damage
)

func (s *server) strike(piece []byte, d damage) {
	for _, name := range s.disk.Names() {
		if at := bytes.Index(s.disk.Durable(name), piece); at >= 0 && d == nil {
			s.disk.Delete(name)
			return
		} else if at >= 0 {
			s.disk.Damage(name, func(b []byte) []byte { return d(b, at) })
			return
		}
	}
	s.cluster.t.Fatal("no segment holds the piece")
}

func TestDifferentDamageInEveryNewestSegmentLosesNothing(t *testing.T) {
	for when, before := range map[string]func(*cluster){
		"before a checkpoint": func(*cluster) {},
		"after a checkpoint":  func(c *cluster) { c.RunFor(30 * time.Second) },
		"no longer replayed": func(c *cluster) {
			c.RunFor(30 * time.Second)
			each(c.nodes, (*server).restart)
			c.awaitLeader(c.a)
		},
		"after one node's checkpoint": func(c *cluster) {
			each([]*server{c.b, c.c}, (*server).kill)
			c.RunFor(30 * time.Second)
		},
	} {
		for kind, damages := range map[string][3]damage{
			"contents":    {flipContents, flipContents, flipContents},
			"headers":     {flipLength, zeroBlock, flipLength},
			"first batch": {flipFirst, flipContents, flipFirst},
			"cut":         {flipContents, zeroBlock, cutThere},
			"gone":        {deleteFile, flipContents, flipLength},
			"emptied":     {flipContents, emptyFile, flipFirst},
		} {
			t.Run(when+"/"+kind, func(t *testing.T) {
				c, pieces := versionsInLogs(t, 12)
				before(c)
				each(c.nodes, (*server).kill)
				for i, s := range c.nodes {
					s.strike(pieces[2+3*i], damages[i])
				}
				each(c.nodes, (*server).start)
				each(c.nodes, func(s *server) { must.Equal(t, s.joins(), true) })
				must.Equal(t, c.unreadable(12), 0)
				c.fill(13, 13)
				c.RunFor(30 * time.Second)
				c.eachHasAll(12)
			})
		}
	}
}

// Its promise is all that tells of the entry, so nothing may be put in its place.
func TestAnEntryThatIsDamagedInEveryLogStopsTheShard(t *testing.T) {
	c, pieces := versionsInLogs(t, 6)
	each(c.nodes, (*server).kill)
	each(c.nodes, func(s *server) { s.strike(pieces[3], flipContents) })
	each(c.nodes, (*server).start)
	c.refuses()

	each(c.nodes, (*server).restart) // The control group has written since, and nothing after the damage may have gone.
	c.RunFor(patience)
	c.b.kill()
	for _, name := range c.b.disk.Names() {
		c.b.disk.Damage(name, flipping(append([]byte{pieces[3][0] ^ 1}, pieces[3][1:]...), new(bool)))
	}
	c.b.strike(pieces[5], flipContents)
	c.b.start()
	must.Equal(t, c.unreadable(6), 0)
}

// The others have lost their stores, and would let go of the segments that hold the only good copy.
func TestContentsAreRecoveredFromSegmentsThatNoStorePointsTo(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	each(c.nodes, (*server).kill)
	c.a.rotInLog(pieces[3])
	for _, s := range []*server{c.b, c.c} {
		s.move("store/shard-1", "gone")
		s.start()
	}
	c.RunFor(patience) // Their control group rejoins, and collects.
	c.a.start()
	must.Equal(t, c.unreadable(12), 0)
}

// One store has taken a version in a checkpoint, and can't tell even its checksum. The others have it in the logs that they give up.
func TestContentsThatAreDamagedInATableAreRecoveredFromTheLog(t *testing.T) {
	c := newCluster(t)
	c.sizes.Segment, c.sizes.Checkpoint, c.sizes.Keep = 4<<20, 4<<20, 2<<10
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	pieces := c.commitSealed(9, 1500)
	each(c.nodes[1:], (*server).kill)
	c.RunFor(30 * time.Second)
	c.a.kill()
	c.a.rotInStore(pieces[8])
	c.a.strike(pieces[8], flipContents)
	for i, s := range c.nodes[1:] {
		s.strike(pieces[i], flipContents)
	}
	each(c.nodes, (*server).start)
	each(c.nodes, func(s *server) { must.Equal(t, s.joins(), true) })
	c.RunFor(time.Minute)
	must.Equal(t, c.unreadable(9), 0)
}

// The only copy of a version is in the store that is given up.
func TestContentsAreRecoveredFromAStoreThatIsAside(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(40, 1500)
	c.c.restore(c.empty())
	must.Equal(t, c.c.joins(), true)
	each(c.nodes, (*server).kill)
	c.c.data = c.empty()
	c.a.rotInStore(pieces[5])
	c.b.rotInStore(pieces[30])
	each([]*server{c.a, c.b}, (*server).start)
	c.RunFor(5 * time.Minute)
	c.c.start()
	must.Equal(t, c.c.joins(), true)
	must.Equal(t, c.unreadable(40), 0)
}

func TestAFollowerCatchesUpPastContentsThatNoPeerHas(t *testing.T) {
	c := newCluster(t)
	c.c.kill()
	pieces := c.sealedVersions(12, 14<<10)
	each([]*server{c.a, c.b}, func(s *server) { s.rotInLog(pieces[3]) })
	c.c.start()
	goal := c.a.replica().Applied
	must.Equal(t, c.eventually(func() bool { return c.c.replica().GetApplied() >= goal }), true)
	must.Equal(t, c.eventually(func() bool { return c.c.replica().GetStore().GetUnmended() == 1 }), true)
	must.Equal(t, c.unreadable(12), 1)
}

func (d *desk) census(b *pb.Backup) (census rescue.Census) {
	d.Do(adminID, patience, func(p *machine.Process) { census = must.Get(rescue.Verify(backup.InDir(p.Dir(d.disk)), b.Parts[0])) })
	return census
}

func TestASalvageReadsAndMergesStoresThatAreAside(t *testing.T) {
	for lost := range 2 {
		c := newCluster(t)
		pieces := c.sealedVersions(12, 14<<10)
		each(c.servers(), (*server).kill)
		for i, s := range c.nodes {
			s.rotInLog(pieces[2+3*i])
			if lost > 0 {
				s.rotInLog(pieces[11])
			}
			s.move("store/shard-1", "store/shard-1.damaged")
			s.start()
		}
		d := c.newDesk()
		b := d.backUp(true)
		census := d.census(b)
		must.Equal(t, [2]int{census.Receipts, census.Lost}, [2]int{12, lost})
		each(c.nodes, func(s *server) { must.Equal(t, len(s.tables("store/shard-1.damaged")) > 0, true) })
		c.switchTo(c.writeFolders(d, b))
		must.Equal(t, c.unreadable(12), lost)
	}
}

// tableWith returns the path of a table that holds a piece of some row.
func (s *server) tableWith(piece []byte) string {
	for _, name := range s.tables("store/shard-1") {
		if path := "store/shard-1/" + name; bytes.Contains(must.Get(io.ReadAll(must.Get(s.store.Open(path)))), piece) {
			return path
		}
	}
	panic("no table holds the piece")
}

func TestADifferentMissingTableOnEveryReplicaLosesNothing(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(40, 1500)
	each(c.nodes, (*server).kill)
	for i, s := range c.nodes {
		s.move(s.tableWith(pieces[5+12*i]), "gone")
	}
	each(c.nodes, (*server).start)
	c.RunFor(5 * time.Minute)
	c.eachHasAll(40)
}

// No placeholder can stand for a record, so the copy has to go on from the other peer.
func TestAStoreIsPutTogetherFromPeersWithDamagedRecords(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	var bindings [][]byte // Only a record holds its binding.
	for version := 1; version <= 40; version++ {
		binding := c.ends(k.put(strings.Repeat("x", 1500)), fmt.Sprint("v", version)).Receipt.Binding
		bindings = append(bindings, binding[:])
	}
	c.RunFor(30 * time.Second)
	each(c.nodes, (*server).kill)
	c.a.rotInStore(bindings[5])
	c.b.rotInStore(bindings[30])
	c.c.data = c.empty()
	each(c.nodes, (*server).start)
	must.Equal(t, c.c.joins(), true)
}

func TestASalvageGoesPastAMissingTable(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(40, 1500)
	each(c.nodes, (*server).kill)
	c.a.move(c.a.tableWith(pieces[5]), "gone")
	c.a.move("store/shard-1", "store/shard-1.damaged")
	each(c.anchors, (*server).kill)
	c.a.start()
	d := c.newDesk()
	b := d.backUp(true)
	census := d.census(b)
	must.Equal(t, census.Receipts == 40 && census.Lost > 0 && census.Lost < 10, true)
	c.switchTo(c.writeFolders(d, b))
	must.Equal(t, c.unreadable(40), census.Lost)
}

func TestAcceptingALossDeletesNoStoreAndNoSegment(t *testing.T) {
	c := newCluster(t)
	c.sealedVersions(12, 14<<10)
	c.a.kill()
	segments := c.a.disk.Names() // The store may point into these, and into none that a later start begins.
	c.a.loseManifest("gone")
	each([]*server{c.b, c.c}, func(s *server) { s.restore(c.empty()) })
	c.a.start()
	c.refuses()
	d := c.newDesk()
	if unread := d.backUp(true).Parts[0].Unread; len(unread) != 1 || !strings.HasPrefix(unread[0], "a's store that is aside") {
		t.Errorf("the salvage says that it could not read %q", unread)
	}
	before, tables := len(c.a.disk.Names()), c.a.tables("store/shard-1.damaged")
	must.Do(d.acceptLoss())
	for round := range 2 {
		c.fill(1+40*round, 40+40*round)
		c.RunFor(30 * time.Second)
		must.Equal(t, slices.Equal(c.a.tables("store/shard-1.damaged"), tables), true)
		must.Equal(t, slices.ContainsFunc(segments, func(name string) bool { return !slices.Contains(c.a.disk.Names(), name) }), false)
		c.a.restart()
	}
	if now := len(c.a.disk.Names()); now > before+6 {
		t.Errorf("%d segments stay, and only %d are older than the loss", now, before)
	}

	c.a.kill()
	c.a.move("store/shard-1.damaged", "deleted-1")
	c.a.move("store/shard-1", "deleted-2")
	c.a.start()
	c.fill(81, 81)
	c.RunFor(30 * time.Second)
	must.Equal(t, slices.Contains(c.a.disk.Names(), segments[2]), false)
}

type watchedDir struct {
	host.Dir
	server *server
}

func (d watchedDir) Open(name string) (host.File, error) {
	if err := d.server.readErr; err != nil {
		return nil, err
	}
	return d.Dir.Open(name)
}

func TestAFailedReadMakesNoReplicaForgetDamage(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
	must.Equal(t, c.unreadable(4), 1)
	c.a.readErr = syscall.EMFILE
	c.RunFor(patience)
	must.Equal(t, c.a.replica().Store.Unmended, 1)

	c.b.rotInLog(append([]byte{pieces[3][0] ^ 1}, pieces[3][1:]...)) // which undoes it
	c.a.readErr = nil
	must.Equal(t, c.eventually(func() bool { return c.a.replica().Store.Mended == 1 }), true)
}

// The node stopped before it had replaced its damaged store, so it starts on that again. Its peers are healthy.
func TestARestartDuringARepairDoesNotPutOffTheNext(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(40, 1500)
	c.a.kill()
	c.a.rotInStore(pieces[5])
	c.a.move("store/shard-1", "store/shard-1.damaged")
	c.a.start()
	c.awaitLeader(c.a)
	must.Equal(t, c.unreadable(40), 0)
}
