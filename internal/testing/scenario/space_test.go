package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// These are the size of a disk, and free spaces at which its node is short, and has used up most of its reserve.
const diskSize, short, exhausted = 16 << 20, 3 << 20, 1 << 20

// GetDiskUsage answers only the node, and not Pebble's own goroutines.
func (fs watchedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if path != "store" {
		return vfs.DiskUsage{}, vfs.ErrUnsupported
	}
	size, free := fs.server.disk.Space()
	return vfs.DiskUsage{TotalBytes: uint64(size), AvailBytes: uint64(max(free-fs.server.tableBytes.Load(), 0))}, nil
}

// leave limits the disks of some nodes, and gives them time to notice.
func (c *cluster) leave(free int64, on ...*server) {
	each(on, func(s *server) { s.disk.Limit(diskSize, free) })
	c.RunFor(2 * time.Second)
}

// refusesFor checks that a new commit gets no verdict, and that the caller is told of a node that lacks space.
func (c *cluster) refusesFor(short ...*server) ledgerlock.ID {
	c.t.Helper()
	v := c.ends(c.newClient().put("refused"), "unknown")
	if !slices.ContainsFunc(short, func(s *server) bool { return strings.Contains(fmt.Sprint(v.Cause), s.Name+" is short of disk space") }) {
		c.t.Errorf("the cause is: %v", v.Cause)
	}
	return v.ID
}

func (s *server) waitsForSpace() bool {
	return s.cluster.eventually(func() bool { return strings.Contains(s.replica().GetProblem(), "waits for disk space") })
}

func TestNodesThatAreShortOfSpaceDoAllButCommit(t *testing.T) {
	for _, free := range []int64{short, exhausted} {
		c := newCluster(t)
		id := c.ends(c.newClient().put("v1"), "v1").ID
		c.leave(free, c.nodes...)
		refused := c.refusesFor(c.nodes...)
		c.ends(c.newClient().put("v1", ledgerlock.WithID(id)), "v1")
		c.ends(c.newClient().put("other", ledgerlock.WithID(id)), "reused")
		c.ends(c.newClient().resolve(refused), "closed resolved")
		c.rotate(false)
		k := c.newClient()
		for range 2 * free / 4096 { // each takes a block of the log
			get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) })
		}
		c.holds(1)
		c.leave(diskSize/2, c.nodes...)
		c.fill(2, 3)
	}
}

func TestALeaderWithRoomRefusesCommitsForItsFollowersThatHaveNone(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	c.leave(exhausted, c.b, c.c)
	c.refusesFor(c.b, c.c)
	c.holds(1)
	c.leave(diskSize/2, c.b)
	c.fill(2, 3)
}

func TestALeaderThatIsShortOfSpaceHandsOverUntilItHasRoom(t *testing.T) {
	c := newCluster(t)
	c.leave(short, c.a)
	c.fill(1, 3)
	c.RunFor(patience)
	must.Equal(t, c.a.replica().Leader, false)
	c.leave(diskSize/2, c.a)
	c.leadsWith(c.a, 3)
}

func TestAFollowerWithNoSpaceTakesNoContentsAndCatchesUpLater(t *testing.T) {
	c := newCluster(t)
	c.leave(exhausted, c.c)
	k, last := c.newClient(), c.c.replica().Last
	for version := range 8 {
		c.ends(k.put(strings.Repeat("x", 200<<10)), fmt.Sprint("v", version+1))
	}
	c.RunFor(patience)
	must.Equal(t, c.c.replica().Applied < c.a.replica().Applied, true)
	must.Equal(t, c.c.replica().Last, last)
	must.Equal(t, c.c.waitsForSpace(), true)
	c.leave(diskSize/2, c.c)
	must.Equal(t, c.c.joins(), true)
	c.b.kill()
	c.ends(k.put("v9"), "v9")
}

func TestANodeWhoseLogHasNoRoomAtAllWaitsForIt(t *testing.T) {
	c := newCluster(t)
	c.a.kill()
	c.a.disk.Limit(diskSize, 0)
	c.a.start()
	c.fill(1, 3)
	c.leave(diskSize/2, c.a)
	c.leadsWith(c.a, 3)
}

// A split that nobody checked, as one that the control group plans, must not take the room that commits need.
func TestASplitWaitsForRoomWhileItsShardCommits(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	for i := range 24 {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, fmt.Sprint(object, i), make([]byte, 100<<10))
		})
	}
	c.RunFor(patience)
	c.leave(diskSize/4+diskSize/16, c.nodes...)
	split := &pb.Request{Call: &pb.Request_ChangeMap{ChangeMap: &pb.MapChange{Split: 1}}}
	must.Equal(t, c.send(adminID, c.a, split).wait().GetStatus(), pb.Reply_OK) // these nodes have no monitor to report their disks
	c.RunFor(patience)
	must.Equal(t, c.a.waitsForSpace(), true)
	c.fill(1, 3)
	c.leave(diskSize, c.nodes...)
	must.Equal(t, c.a.joins(), true)
	c.holds(3)
}

func TestARetentionThatIsSetLateEmptiesAnIdleShard(t *testing.T) {
	const versions = 140 // each in a checkpoint of its own, and more than one sweep takes
	c := newCluster(t)
	k := c.newClient()
	for version := range versions {
		c.ends(k.put(strings.Repeat("x", 9<<10)), fmt.Sprint("v", version+1))
	}
	c.RunFor(time.Minute)
	operator := c.newClientOn(adminID, c.NewDisk("state"))
	get(operator, func(ctx context.Context) (*admin.RetentionStatus, error) {
		return operator.Admin().SetRetention(ctx, func(r *admin.Retention) { r.Contents = time.Second })
	})
	c.RunFor(3 * time.Second)
	each(c.nodes, func(s *server) {
		if files := len(slices.DeleteFunc(s.disk.Names(), func(name string) bool { return name == "0-map-spare" || name == "0-access" })); files > 4 {
			t.Errorf("node %s still has %d files in its log", s.Name, files)
		}
	})
	get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.Get(ctx, object) })
}
