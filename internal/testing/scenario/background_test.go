package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

const (
	storeSize, versionSize = 16 << 20, 128 << 10
	// readRate is such that a disk needs wholeRead for the store.
	readRate, wholeRead = storeSize, time.Second
)

// newFullCluster returns a cluster whose store takes a while to copy.
func newFullCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.sizes = replica.Sizes{Segment: 4 << 20, Checkpoint: 4 << 20, Keep: 2 << 20}
	each(c.nodes, (*server).restart)
	k := c.newClient()
	for i := range storeSize / versionSize {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, fmt.Sprint(object, i), make([]byte, versionSize))
		})
	}
	k.process.Kill()
	c.RunFor(4 * patience) // A checkpoint takes it all, and the first scrub ends.
	each(c.nodes, func(s *server) { s.disk.ReadRate = readRate })
	return c
}

func (c *cluster) beginSplit() {
	split := &pb.Request{Call: &pb.Request_ChangeMap{ChangeMap: &pb.MapChange{Split: 1}}}
	must.Equal(c.t, c.send(adminID, c.a, split).wait().GetStatus(), pb.Reply_OK)
}

// beginBackup returns a function that reports whether the backup is complete.
func (c *cluster) beginBackup() (done func() bool) {
	d, complete := c.newDesk(), false
	d.Start(adminID, func(p *machine.Process) {
		admin := rescue.New(rescue.Config{
			Runtime: p, Network: p, CA: c.issuer.CA, Addresses: []string{"a", "b", "c"}, Progress: func(string) {},
			As: func(string) (transport.Network, error) { return p, nil },
		})
		_, err := admin.Backup(p.Context(), backup.InDir(p.Dir(d.disk)), rescue.Scope{})
		complete = err == nil
	})
	return func() bool { return complete }
}

// hasJoined reports whether a node's replica of a shard is in its group.
func (s *server) hasJoined(shard uint32) bool {
	call := s.cluster.send(s.identity, s, &pb.Request{Call: &pb.Request_NodeStatus{NodeStatus: new(pb.NodeStatusCall)}})
	s.cluster.RunUntil(moment, call.ended)
	for _, r := range call.reply.GetNodeStatus().GetReplicas() {
		if r.Shard == shard {
			return r.Joined
		}
	}
	return false
}

// finishes waits for the repair of node c, for a split, and for a backup.
func (c *cluster) finishes(backedUp func() bool) {
	c.t.Helper()
	for range 6 {
		if c.eventually(func() bool { return backedUp() && c.c.hasJoined(1) && c.c.hasJoined(2) }) {
			return
		}
	}
	c.t.Fatalf("the background work never ends: backup %t, repair %t, split %t", backedUp(), c.c.hasJoined(1), c.c.hasJoined(2))
}

// shareBesideBackgroundWork counts a writer's commits, first alone and then beside a repair, a split and a backup.
func (c *cluster) shareBesideBackgroundWork() (alone, beside int, backedUp func() bool) {
	l := c.startLoad(1, 100, 10*time.Millisecond)
	c.RunFor(wholeRead)
	alone = l.commits

	c.c.restore(c.empty())
	backedUp = c.beginBackup()
	c.RunFor(wholeRead / 10)
	c.beginSplit()
	l.commits = 0
	c.RunFor(wholeRead)
	l.stopped = true
	return alone, l.commits, backedUp
}

func TestCommitsKeepTheirShareOfTheDiskBesideARepairASplitAndABackup(t *testing.T) {
	c := newFullCluster(t)
	alone, beside, backedUp := c.shareBesideBackgroundWork()
	// A commit needs two disks, and each gives up to half of its time to steps that last as long as five commits.
	// That leaves about a quarter. Work that never rested would leave a thirtieth.
	if t.Logf("%d commits beside the background work, and %d without it", beside, alone); beside < alone/5 {
		t.Error("that is less than a fifth")
	}
	c.finishes(backedUp)
}

// A fault here may show in only some runs, so the test makes many.
func TestCommitsAlwaysKeepAThirdOfTheirRateBesideBackgroundWork(t *testing.T) {
	var broken error
	for try := 0; try < 30 && broken == nil; try++ {
		c := newFullCluster(t)
		c.RunFor(time.Duration(try) * moment) // This gives each try another run.
		for range 7 {                         // A backup of many shards has as many copies under way.
			c.After(wholeRead, func() { c.beginBackup() })
		}
		if alone, beside, _ := c.shareBesideBackgroundWork(); beside < alone/3 {
			broken = fmt.Errorf("in try %d, %d commits beside the background work, and %d without it", try+1, beside, alone)
		}
	}
	must.Equal(t, broken, nil)
}

func TestARepairThatAQuorumWaitsForGoesFirst(t *testing.T) {
	c := newFullCluster(t)
	c.beginSplit()
	c.b.kill()
	c.c.kill()
	c.RunFor(wholeRead)
	c.c.restore(c.empty())
	began := c.Now()
	must.Equal(t, c.eventually(func() bool { return c.c.hasJoined(1) }), true)
	if took := c.Now() - began; took > wholeRead*3/2 {
		t.Errorf("the replica was back after %v, and its copy needs the disk for %v", took, wholeRead)
	}
}

// Beside writes as slow as these, any other repair would rest for half of its time.
func TestARepairThatAQuorumWaitsForDoesNotRestForSlowWrites(t *testing.T) {
	c := newFullCluster(t)
	each(c.nodes, func(s *server) { s.disk.SyncTime, s.disk.Steady = 40*time.Millisecond, true })
	c.ends(c.newClient().put("v1"), "v1")
	c.b.kill()
	c.c.kill()
	c.RunFor(wholeRead)
	c.c.restore(c.empty())
	began := c.Now()
	must.Equal(t, c.eventually(func() bool { return c.c.hasJoined(1) }), true)
	if took := c.Now() - began; took > wholeRead*3/2 {
		t.Errorf("the replica was back after %v, and its copy needs the disk for %v", took, wholeRead)
	}
}

func TestCallersWaitLittleAfterAPowerCutAmidARepairASplitAndABackup(t *testing.T) {
	c := newFullCluster(t)
	l := c.startLoad(4, 100, 10*time.Millisecond)
	c.c.restore(c.empty())
	backedUp := c.beginBackup()
	c.RunFor(wholeRead / 10)
	c.beginSplit()
	c.RunFor(wholeRead / 2)
	each(c.nodes, func(s *server) { s.disk.ReadTime = 2 * time.Millisecond })
	each(c.nodes, (*server).losePower)
	before := l.commits
	c.RunFor(5 * time.Second)
	if l.commits < before+100 {
		t.Errorf("%d commits in the 5 s after the power cut", l.commits-before)
	}
	c.finishes(backedUp)
	if l.worst > 5*time.Second {
		t.Errorf("a caller waited %v", l.worst)
	}
}

func TestACopyCatchesUpWithAShardThatGrowsFast(t *testing.T) {
	c := newFullCluster(t)
	c.startLoad(4, versionSize, versionSize*4*time.Second/(readRate*2/5))
	c.c.restore(c.empty())
	must.Equal(t, c.c.joins(), true)
}
