package scenario

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestANodeThatGivesUpAReplicaGetsItsSpaceBack(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Shards = control.Place(m.Nodes, 2, 3)
		m.Shards[2].Members = m.Shards[1].CloneVT().Members
	})
	c.sizes = replica.Sizes{Segment: 1 << 20, Checkpoint: 4 << 20, Keep: 2 << 10}
	c.c.restart()
	c.c.disk.Limit(8*diskSize, 8*diskSize)
	k := c.newClient()
	for i := range 100 {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, fmt.Sprint(object, i), make([]byte, 50<<10))
		})
	}
	c.RunFor(time.Minute)
	size, before := c.c.disk.Space()
	for _, name := range []string{"d", "e", "f"} {
		c.addNode(name)
	}
	c.RunFor(2 * time.Minute)
	m := c.change(new(pb.MapChange))
	must.Equal(t, m.Shard(1).MemberOn(3) == nil, m.Shard(2).MemberOn(3) != nil)
	must.Equal(t, size-before > 4<<20, true)
	if _, after := c.c.disk.Space(); after-before < (size-before)*3/4 { // The rest has gone into its store.
		t.Errorf("with half of its replicas gone, its log has freed %d of %d bytes", after-before, size-before)
	}
}

// segmentBytes is what a node's log takes.
func (s *server) segmentBytes() (total int) {
	for _, name := range s.disk.Names() {
		total += len(s.disk.Durable(name))
	}
	return total
}

// newSharingCluster has two shards, whose objects' contents fill the segments of all three nodes.
func newSharingCluster(t *testing.T, objects int) *cluster {
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Shards = control.Place(m.Nodes, 2, 3)
		m.Shards[2].Members = m.Shards[1].CloneVT().Members
	})
	c.sizes = replica.Sizes{Segment: 512 << 10, Checkpoint: 2 << 20, Keep: 2 << 10}
	each(c.nodes, (*server).restart)
	k := c.newClient()
	for i := range objects {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, fmt.Sprint(object, i), contentsOf(i))
		})
	}
	c.RunFor(30 * time.Second)
	return c
}

func contentsOf(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 50<<10) }

func (c *cluster) hasObjects(count int) {
	c.t.Helper()
	k := c.newClient()
	for i := range count {
		value := get(k, func(ctx context.Context) (ledgerlock.Value, error) {
			return k.GetVersion(ctx, fmt.Sprint(object, i), 1)
		})
		must.Equal(c.t, bytes.Equal(value.Contents, contentsOf(i)), true)
	}
	k.process.Kill()
}

func (c *cluster) rootKeys() *admin.RootKeyStatus {
	k := c.officer()
	defer k.process.Kill()
	return get(k, k.Admin().RootKeys)
}

// purges reports whether the status comes to say that no disk has old wraps.
func (c *cluster) purges() bool {
	for range 30 {
		if c.rootKeys().Purged {
			return true
		}
		c.RunFor(time.Second)
	}
	return false
}

// hasOldWraps searches a node's files for a key that the old root key opens.
func (s *server) hasOldWraps() bool {
	keys := seal.RootKeys{oldRoot}
	size := len(keys.NewWrapped(0))
	opens := func(data []byte) bool {
		for rest := range bytes.SplitSeq(data, []byte(oldRoot.ID())) {
			for generation := range proof.KeyGeneration(10) {
				if _, err := keys.Unwrap(generation, append([]byte(oldRoot.ID()), rest[:min(len(rest), size-len(oldRoot.ID()))]...)); err == nil {
					return true
				}
			}
		}
		return false
	}
	files := s.save().store
	for _, dir := range must.Get(files.List("store")) {
		names, _ := files.List("store/" + dir) // The ballast is no directory.
		for _, name := range names {
			if data, _ := io.ReadAll(must.Get(files.Open("store/" + dir + "/" + name))); opens(data) {
				return true
			}
		}
	}
	return slices.ContainsFunc(s.disk.Names(), func(name string) bool { return opens(s.disk.Durable(name)) })
}

func TestAChangeOfTheRootKeyLeavesNoOldWrapsWhateverIsPutBack(t *testing.T) {
	const objects = 40
	c := newSharingCluster(t, objects)
	c.giveRoots(c.nodes, oldRoot, newRoot)
	c.rotate(false)
	before := c.c.save()
	must.Equal(t, c.c.hasOldWraps(), true)
	must.Do(c.useRoot(newRoot))
	clean := func() {
		t.Helper()
		must.Equal(t, c.purges() && !slices.ContainsFunc(c.nodes, (*server).hasOldWraps), true)
		c.hasObjects(objects)
	}
	clean()

	for _, mix := range []func(now data) data{
		func(data) data { return before },
		func(now data) data { return data{before.disk, now.store} },
		func(now data) data { return data{now.disk, before.store} }, // Its stores point into segments that have gone.
	} {
		c.c.restore(mix(c.c.save()))
		must.Equal(t, c.c.joins(), true)
		clean()
	}
	each([]*server{c.a, c.b}, func(s *server) {
		s.restore(c.empty())
		must.Equal(t, s.joins(), true)
		c.RunFor(5 * time.Second)
	})
	clean()
}

// The node does the work once. Neither a restart nor a second use of that key has it rewrite what it has logged since.
func TestAPurgeIsRecorded(t *testing.T) {
	c := newSharingCluster(t, 0)
	c.giveRoots(c.nodes, oldRoot, newRoot)
	must.Do(c.useRoot(newRoot))
	must.Equal(t, c.purges(), true)
	c.sealedVersions(30, 50<<10)
	c.c.losePower()
	must.Do(c.useRoot(newRoot))
	must.Equal(t, c.purges() && c.c.segmentBytes() > 1<<20, true)
}

// A leader of the control group that was paused may still send a shard its keys.
func TestKeysThatArriveLateUnderTheOldRootKeyArePurgedToo(t *testing.T) {
	c := newCluster(t)
	c.giveRoots(c.nodes, oldRoot, newRoot)
	must.Do(c.useRoot(newRoot))
	must.Equal(t, c.purges(), true)
	late := control.Rotation(nil, seal.RootKeys{oldRoot}, false).Rotate.To
	c.awaitLeader(c.a)
	must.Equal(t, c.send(c.b.identity, c.a, &pb.Request{Shard: 1, Call: &pb.Request_InstallKeys{InstallKeys: late}}).wait().Status, pb.Reply_OK)
	must.Equal(t, c.a.hasOldWraps() && !c.rootKeys().Purged, true)
	must.Equal(t, c.purges() && !slices.ContainsFunc(c.nodes, (*server).hasOldWraps), true)
}

// Every replica has lost one version, so each keeps the segment that it was in, with the keys that were logged beside it.
func TestANodeIsNotPurgedWhileItCannotLeaveASegment(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	intact := c.c.save()
	each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
	c.giveRoots(c.nodes, oldRoot, newRoot)
	must.Do(c.useRoot(newRoot))
	must.Equal(t, c.purges(), false)
	must.Equal(t, c.rootKeys().Nodes[0].OldWraps, "it has yet to empty 1 of its log's segments")
	c.c.restore(intact)
	c.RunFor(2 * time.Minute)
	must.Equal(t, c.purges() && c.unreadable(12) == 0, true)
}

func TestAStoreThatIsKeptIsNamedForItsOldWraps(t *testing.T) {
	c := newCluster(t)
	c.giveRoots(c.nodes, oldRoot, newRoot)
	must.Do(c.c.store.MkdirAll("store/old", 0o700))
	must.Do(c.useRoot(newRoot))
	must.Equal(t, c.purges(), false)
	if n := c.rootKeys().Nodes[2]; !n.OldWrapsStay || !strings.Contains(n.OldWraps, "data/store/old") {
		t.Errorf("the node says %+v", n)
	}
	must.Do(c.c.store.RemoveAll("store/old"))
	must.Equal(t, c.purges(), true)
}

// holdUpkeepFor leaves the nodes room for checkpoints, and none for upkeep.
func (c *cluster) holdUpkeepFor(d time.Duration) {
	each(c.nodes, func(s *server) { s.disk.Limit(64*diskSize, diskSize) })
	c.RunFor(d)
	each(c.nodes, func(s *server) { s.disk.Limit(0, 0) })
}

// The parent may have the last copy of what its child has not read yet.
func TestAParentKeepsItsChildsContentsUntilThatIsWhole(t *testing.T) {
	const objects = 40
	c := newSharingCluster(t, objects)
	before := c.a.segmentBytes()
	for _, id := range []uint32{1, 2} {
		must.Equal(t, c.eventually(func() bool { return c.change(&pb.MapChange{Split: id}) != nil }), true)
	}
	must.Equal(t, c.eventually(func() bool { m := c.change(nil); return m.Shard(3).Settled() && m.Shard(4).Settled() }), true)
	c.holdUpkeepFor(time.Minute)
	each([]*server{c.b, c.c}, (*server).kill)
	c.RunFor(time.Minute)
	must.Equal(t, c.a.segmentBytes() >= before*3/4, true)
	each([]*server{c.b, c.c}, (*server).start)
	c.RunFor(time.Minute)
	must.Equal(t, c.a.segmentBytes() < before/2, true)
	c.hasObjects(objects)
}

func TestLateKeysThatNeverCommitArePurgedToo(t *testing.T) {
	t.Run("while the node runs", func(t *testing.T) { lateKeysNeverCommit(t, func(*cluster) {}) })
	t.Run("after a power cut", func(t *testing.T) { lateKeysNeverCommit(t, func(c *cluster) { c.a.losePower() }) })
}

func lateKeysNeverCommit(t *testing.T, meanwhile func(*cluster)) {
	c := newCluster(t)
	c.giveRoots(c.nodes, oldRoot, newRoot)
	must.Do(c.useRoot(newRoot))
	must.Equal(t, c.purges() && !c.a.hasOldWraps(), true)
	late := control.Rotation(nil, seal.RootKeys{oldRoot}, false).Rotate.To
	c.awaitLeader(c.a)
	heal := c.a.part(c.b, c.c)
	c.send(c.b.identity, c.a, &pb.Request{Shard: 1, Call: &pb.Request_InstallKeys{InstallKeys: late}})
	c.awaitLeader(c.b, c.c)
	must.Equal(t, c.a.hasOldWraps(), true)
	meanwhile(c)
	heal()
	c.RunFor(10 * time.Second)
	must.Equal(t, c.purges() && !c.a.hasOldWraps(), true)
}

func TestAStoreThatHasFailedKeepsNoSegmentOnceItWorksAgain(t *testing.T) {
	for name, fail := range map[string]func(*cluster){
		"to open": func(c *cluster) {
			c.c.openErr.Store(new(error(syscall.EMFILE)))
			c.c.restart()
		},
		"to write": func(c *cluster) {
			c.c.tableErr.Store(new(error(syscall.EIO)))
			c.sealedVersions(12, 14<<10)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.giveRoots(c.nodes, oldRoot, newRoot)
			fail(c)
			c.RunFor(30 * time.Second)
			c.c.reports("failed, and will be tried again")
			c.c.openErr.Store(nil)
			c.c.tableErr.Store(nil)
			c.RunFor(time.Minute)
			must.Do(c.useRoot(newRoot))
			must.Equal(t, c.purges(), true)
		})
	}
}

func TestAReplicaWhoseCopyWaitsForRoomLeavesTheSegmentsThatAMoveHasMadeSparse(t *testing.T) {
	const objects = 80
	c := newSharingCluster(t, objects)
	heal := c.c.part(c.a, c.b)
	k := c.newClient()
	for i := range 60 {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, fmt.Sprint(object, "-later-", i), make([]byte, 250<<10))
		})
	}
	c.RunFor(30 * time.Second)
	c.leave(exhausted, c.c)
	heal()
	must.Equal(t, c.c.waitsForSpace(), true)
	before := c.c.segmentBytes()
	for _, name := range []string{"d", "e", "f"} {
		c.addNode(name)
	}
	c.RunFor(2 * time.Minute)
	m := c.change(new(pb.MapChange))
	must.Equal(t, m.Shard(1).MemberOn(3) == nil, m.Shard(2).MemberOn(3) != nil)
	if after := c.c.segmentBytes(); after > before/2 {
		t.Errorf("with half of its replicas gone, its log has gone from %d bytes to %d", before, after)
	}
	c.hasObjects(objects)
}
