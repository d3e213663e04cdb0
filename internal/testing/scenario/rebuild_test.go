package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// rewrite changes a file of a stopped node's store.
func (s *server) rewrite(name string, change func([]byte) []byte) {
	path := "store/shard-1/" + name
	data := change(must.Get(io.ReadAll(must.Get(s.store.Open(path)))))
	must.Get(must.Get(s.store.Create(path, vfs.WriteCategoryUnspecified)).Write(data))
}

// storesNamed lists the directories of a node's stores that start with a prefix.
func (s *server) storesNamed(prefix string) string {
	names := slices.Sorted(slices.Values(must.Get(s.store.List("store"))))
	return strings.Join(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), " ")
}

func TestAFlippedBitInEveryManifestLosesNothing(t *testing.T) {
	c := newCluster(t)
	c.sealedVersions(40, 1500)
	each(c.nodes, (*server).kill)
	for i, s := range c.nodes {
		name := s.manifest("store/shard-1")
		s.rewrite(name, func(b []byte) []byte { b[len(b)*(i+1)/4] ^= 4; return b })
		s.move("store/shard-1/"+strings.Replace(name, "MANIFEST", "manifest-copy", 1), "gone") // An earlier release leaves none.
	}
	each(c.nodes, (*server).start)
	each(c.nodes, func(s *server) { must.Equal(t, s.joins(), true) })
	c.eachHasAll(40)
}

func TestAFlippedBitInEveryManifestBesideItsCopyLosesNothing(t *testing.T) {
	c := newCluster(t)
	c.sealedVersions(40, 1500)
	each(c.nodes, (*server).kill)
	for i, s := range c.nodes {
		s.rewrite(s.manifest("store/shard-1"), func(b []byte) []byte { b[len(b)*(i+1)/4] ^= 4; return b })
	}
	each(c.nodes, (*server).start)
	each(c.nodes, func(s *server) { must.Equal(t, s.joins(), true) })
	c.eachHasAll(40)
}

func TestAHoleInEveryManifestLosesNothing(t *testing.T) {
	c := newCluster(t)
	c.sealedVersions(40, 1500)
	each(c.nodes, (*server).kill)
	for i, s := range c.nodes {
		s.rewrite(s.manifest("store/shard-1"), func(b []byte) []byte { clear(b[len(b)*(i+1)/5:][:16]); return b })
	}
	each(c.nodes, (*server).start)
	each(c.nodes, func(s *server) { must.Equal(t, s.joins(), true) })
	c.eachHasAll(40)
}

func TestTheLastCopyOfAShardOutlivesItsMissingMarkers(t *testing.T) {
	c := newCluster(t)
	c.sealedVersions(40, 1500)
	each(c.nodes, (*server).kill)
	for _, name := range must.Get(c.a.store.List("store/shard-1")) {
		if strings.HasPrefix(name, "marker.manifest") {
			c.a.move("store/shard-1/"+name, "gone")
		}
	}
	c.b.data, c.c.data = c.empty(), c.empty()
	each(c.nodes, (*server).start)
	must.Equal(t, c.unreadable(40), 0)
}

// No peer has the contents, and the store that is aside can't be read where they should be.
func TestAStoreThatCouldNotBeSearchedIsKept(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(40, 1500)
	each(c.nodes, (*server).kill)
	each(c.nodes, func(s *server) { s.rotInStore(pieces[5]) })
	each(c.nodes, (*server).start)
	c.RunFor(5 * time.Minute)
	each(c.nodes, func(s *server) { must.Equal(t, s.storesNamed("shard-1"), "shard-1 shard-1.unreadable") })
	must.Equal(t, c.unreadable(5), 0)
}

// sites is a cluster with many objects, and a block of its own for every few rows.
type sites struct {
	*cluster
	verdicts []ledgerlock.Verdict // These are the heads'.
}

func newSites(t *testing.T, options ...func(*pb.ClusterMap)) *sites {
	c := &sites{cluster: newCluster(t, options...), verdicts: make([]ledgerlock.Verdict, 30)}
	c.sizes = replica.Sizes{Segment: 512 << 10, Checkpoint: 8 << 20, Keep: 2 << 10}
	each(c.nodes, func(s *server) {
		s.tune = func(o *pebble.Options) { o.Levels[0].BlockSize = 256 }
		s.restart()
	})
	c.awaitLeader(c.a)
	c.putAll()
	c.RunFor(30 * time.Second)
	return c
}

func site(i int) string { return fmt.Sprintf("%s%02d", object, i) }

func (c *sites) beginPut(k *client, i int) write {
	return begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Put(ctx, site(i), []byte(site(i))) })
}

// putAll gives each object its next version.
func (c *sites) putAll() {
	c.t.Helper()
	k := c.newClient()
	for i, before := range c.verdicts {
		version := ledgerlock.Version(1)
		if before.Receipt != nil {
			version += before.Receipt.Version
		}
		c.verdicts[i] = c.ends(c.beginPut(k, i), fmt.Sprint("v", version))
	}
	k.process.Kill()
}

// headRow returns bytes that only an object's row has: its head's hash, and then its highest ID.
func (c *sites) headRow(i int) []byte {
	return slices.Concat(c.verdicts[i].Receipt.Hash[:], c.verdicts[i].ID[:])
}

// recovers checks that every replica gets a sound store, and that each of those has every head.
func (c *sites) recovers() {
	c.t.Helper()
	c.RunFor(3 * time.Minute)
	for _, s := range c.nodes {
		if status := s.replica(); !status.GetJoined() || status.Store.Damage != "" || s.storesNamed("shard-1") != "shard-1" {
			c.t.Fatalf("%s has %s: %v", s.Name, s.storesNamed("shard-1"), status)
		}
	}
	for _, s := range c.nodes {
		s.kill()
		c.putAll()
		s.start()
		must.Equal(c.t, s.joins(), true)
	}
}

func TestADifferentDamagedHeadOnEveryReplicaLosesNothing(t *testing.T) {
	c := newSites(t)
	each(c.nodes, (*server).kill)
	for i, s := range c.nodes {
		s.rotInStore(c.headRow(7 + 10*i))
	}
	each(c.nodes, (*server).start)
	c.recovers()
}

func TestDamagedHeadsAndDamagedValuesLoseNothing(t *testing.T) {
	c := newSites(t)
	each(c.nodes, (*server).kill)
	c.a.rotInStore(c.headRow(17))
	each([]*server{c.b, c.c}, func(s *server) { s.rotInStore([]byte(oldRoot.ID())) })
	each(c.nodes, (*server).start)
	c.recovers()
}

// stopCheckpoints keeps a node's store at its entry.
func (s *server) stopCheckpoints() { s.tableErr.Store(new(error(syscall.EIO))) }

// restartWith damages one row on each node.
func (c *sites) restartWith(damaged [][]byte) {
	each(c.nodes, (*server).kill)
	for i, s := range c.nodes {
		s.tableErr.Store(nil)
		s.rotInStore(damaged[i])
	}
	each(c.nodes, (*server).start)
}

// Each store is at another entry. In between, a head and a fence have moved in rows that one of them can't read.
func TestHeadsAreRebuiltFromStoresAtDifferentEntries(t *testing.T) {
	c := newSites(t)
	damaged, k := [][]byte{c.headRow(7), c.headRow(17), c.headRow(27)}, c.newClient()
	c.a.stopCheckpoints()
	c.verdicts[28] = c.ends(c.beginPut(k, 28), "v2")
	c.verdicts[7] = c.ends(c.beginPut(k, 7), "v2")
	old := get(k, func(ctx context.Context) (*ledgerlock.Session, error) { return k.Open(ctx, site(26)) })
	c.RunFor(30 * time.Second)
	c.b.stopCheckpoints()
	c.verdicts[17] = c.ends(c.beginPut(k, 17), "v2")
	other := c.newClient()
	get(other, func(ctx context.Context) (*ledgerlock.Session, error) { return other.Open(ctx, site(26)) })
	c.RunFor(30 * time.Second)
	c.restartWith(damaged)
	c.RunFor(3 * time.Minute)
	c.ends(k.commit(old, "fenced out"), "closed fenced")
	c.recovers()
}

// Each replica stops at another entry, which needs a record that only its own store can't read.
func TestRetriesThatMeetDifferentDamagedRecordsAreAnswered(t *testing.T) {
	c := newSites(t)
	old := slices.Clone(c.verdicts)
	c.putAll()
	c.RunFor(30 * time.Second)
	each(c.nodes, (*server).kill)
	for i, s := range c.nodes {
		s.rotInStore(old[7+10*i].Receipt.Binding[:])
	}
	each(c.nodes, (*server).start)
	c.awaitLeader(c.a)
	var calls []*exchange
	for i := 27; i > 0; i -= 10 {
		request := resolveRequest(old[i].ID)
		request.Object = site(i)
		calls = append(calls, c.send(applianceID, c.a, request))
	}
	c.RunFor(time.Second)
	for _, call := range calls {
		call.process.Kill()
	}
	c.recovers()
}

func TestContentsThatNoReplicaHasGetADefiniteError(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
	read := func() error {
		k := c.newClient()
		defer k.process.Kill()
		_, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, object, 4) }).wait()
		return err
	}
	must.Equal(t, errors.Is(read(), ledgerlock.ErrDamaged), true)

	c.c.kill() // Now nobody knows.
	c.RunFor(time.Second)
	err := read()
	must.Fail(t, err, "damaged on the replicas of shard 1 that answer")
	must.Equal(t, errors.Is(err, ledgerlock.ErrDamaged), false)

	c.c.rotInLog(append([]byte{pieces[3][0] ^ 1}, pieces[3][1:]...)) // This undoes it.
	c.c.start()
	must.Do(read())
}

func TestLostContentsDoNotKeepAScrubFromReplacingAStore(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	first := get(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Put(ctx, site(0), nil) })
	pieces := c.sealedVersions(12, 14<<10)
	each(c.nodes, (*server).kill)
	each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
	c.b.rotInStore(first.Receipt.Binding[:])
	each(c.nodes, (*server).start)
	c.RunFor(40 * time.Second)
	must.Equal(t, c.b.joins(), true)
	c.b.kill()
	c.b.rotInStore(first.Receipt.Binding[:]) // This fails unless the store has the intact receipt again.
}

// damagedRecords flips a bit in another old receipt on the nodes a and b, and starts them again.
func (c *cluster) damagedRecords() (verdicts []ledgerlock.Verdict) {
	k := c.newClient()
	for version := range 24 {
		verdicts = append(verdicts, c.ends(k.put(strings.Repeat("x", 200<<10)), fmt.Sprint("v", version+1)))
	}
	c.RunFor(30 * time.Second)
	for i, s := range []*server{c.a, c.b} {
		s.kill()
		s.rotInStore(verdicts[3+10*i].Receipt.Binding[:])
		s.start()
	}
	return verdicts
}

func TestADamagedStoreStaysInUseWhileANewOneWouldNotFit(t *testing.T) {
	c := newCluster(t)
	c.damagedRecords()
	c.leave(diskSize/4+diskSize/8, c.a, c.b)
	c.RunFor(time.Minute)
	for _, s := range []*server{c.a, c.b} {
		must.Equal(t, s.replica().Joined && s.replica().Store.Damage != "" && s.storesNamed("shard-1") == "shard-1", true)
	}
	must.Equal(t, c.c.replica().Leader, true)
	must.Equal(t, c.unreadable(24), 0)

	each([]*server{c.a, c.b}, func(s *server) { s.disk.Limit(4*diskSize, 3*diskSize) })
	c.RunFor(time.Minute)
	each(c.nodes, func(s *server) { must.Equal(t, s.replica().Joined && s.replica().Store.Damage == "", true) })
}

func TestAScrubGivesUpNoStoreThatTheQuorumNeeds(t *testing.T) {
	c := newCluster(t)
	c.damagedRecords()
	c.c.kill()
	c.RunFor(time.Minute)
	for _, s := range []*server{c.a, c.b} {
		must.Equal(t, s.replica().Joined && s.replica().Store.Damage != "", true)
	}
	c.c.start()
	c.RunFor(time.Minute)
	each(c.nodes, func(s *server) { must.Equal(t, s.replica().Joined && s.replica().Store.Damage == "", true) })
}

// Node a copies the store of b, which has a placeholder for contents that only the store that a has put aside still has.
func TestACopyTakesMissingContentsFromTheStoreThatItReplaces(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(40, 1500)
	each(c.nodes, (*server).kill)
	c.a.move(c.a.tableWith(pieces[5]), "gone")
	c.b.rotInStore(pieces[30])
	c.c.data = c.empty()
	each(c.nodes, (*server).start)
	c.RunFor(time.Minute)
	must.Equal(t, c.unreadable(40), 0)
}

// The only store that is left can be read, but its own node has no room to rebuild it.
func TestAWipedReplicaCopiesAStoreThatItsPeerCannotRebuild(t *testing.T) {
	c := newCluster(t)
	c.sealedVersions(40, 100<<10)
	each(c.nodes, (*server).kill)
	c.a.rewrite(c.a.manifest("store/shard-1"), func(b []byte) []byte { b[len(b)/2] ^= 4; return b })
	c.a.disk.Limit(diskSize, exhausted)
	c.b.data, c.c.data = c.empty(), c.empty()
	each(c.nodes, (*server).start)
	must.Equal(t, c.unreadable(40), 0)
}

// busyHeads stops the stores at three entries, with every object changed in between, and damages another new head in each.
func (c *sites) busyHeads(change func()) {
	var damaged [][]byte
	for i, s := range c.nodes {
		change()
		c.RunFor(30 * time.Second)
		damaged = append(damaged, c.headRow(7+10*i))
		s.stopCheckpoints()
	}
	c.restartWith(damaged)
}

func TestHeadsThatHaveChangedBetweenTheStoresAreBroughtForward(t *testing.T) {
	c := newSites(t)
	c.busyHeads(c.putAll)
	c.recovers()
}

// The last sessions have committed nothing. They must still be able to commit afterwards, and the ones that they replaced must not.
func TestHeadsWhoseSessionsHaveChangedBetweenTheStoresAreRebuilt(t *testing.T) {
	c := newSites(t)
	first, last := c.newClient(), c.newClient()
	sessions := map[*client][]*ledgerlock.Session{}
	c.busyHeads(func() {
		c.putAll()
		for _, k := range []*client{first, last} {
			sessions[k] = nil
			for i := range c.verdicts {
				sessions[k] = append(sessions[k], get(k, func(ctx context.Context) (*ledgerlock.Session, error) { return k.Open(ctx, site(i)) }))
			}
		}
	})
	c.RunFor(3 * time.Minute)
	for i := range c.verdicts {
		c.ends(first.commit(sessions[first][i], "fenced out"), "closed fenced")
		c.verdicts[i] = c.ends(last.commit(sessions[last][i], "next"), "v5")
	}
	c.recovers()
}
