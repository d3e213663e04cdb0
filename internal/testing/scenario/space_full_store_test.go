package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// overfilled is how many versions overfill commits. They take half as much again as the disk of node c.
const overfilled = 192

// overfill commits versions of some objects in turn, until node c has long been out of room. It returns a piece of a head from before that.
func (c *cluster) overfill(objects int) (piece []byte) {
	c.c.countTables()
	c.c.restart()
	c.c.disk.Limit(2*diskSize, 2*diskSize)
	piece = c.sealedVersions(1, 1500)[0]
	k := c.newClient()
	for i := range overfilled {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, fmt.Sprint(object, i%objects), make([]byte, 250<<10))
		})
		c.RunFor(20 * time.Millisecond)
	}
	c.RunFor(time.Minute)
	must.Equal(c.t, c.c.replica().GetApplied() < c.a.replica().GetApplied(), true)
	return piece
}

// deleteOverfill deletes all but the last 8 MB of overfill under a contents retention.
func (c *cluster) deleteOverfill() {
	c.retainContents(time.Second)
	k := c.newClient()
	for i := range overfilled - 32 {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Delete(ctx, fmt.Sprint(object, i)) })
	}
}

// reliesOnTheFullNode checks that node c soon makes a majority with node a, and then that it has the first version.
func (c *cluster) reliesOnTheFullNode() {
	c.t.Helper()
	if c.RunFor(2 * time.Minute); !c.c.joins() {
		c.t.Fatal("it is still out:", c.c.replica(), c.c.tableBytes.Load(), len(c.c.disk.Names()))
	}
	c.b.kill()
	c.ends(c.newClient().put("v2"), "v2")
	c.a.kill()
	c.b.restore(c.empty())
	c.RunFor(patience)
	read := readRequest()
	read.GetRead().From, read.GetRead().Limit, read.GetRead().Contents = 1, 1, true
	must.Equal(c.t, len(c.send(applianceID, c.c, read).wait().GetContents()[0].GetTransaction().GetCiphertext()) >= 1500, true)
}

// markStore returns a function that reports whether the node still has the store that it has now.
func (s *server) markStore() (kept func() bool) {
	const mark = "store/shard-1/mark"
	must.Do(must.Get(s.store.Create(mark, vfs.WriteCategoryUnspecified)).Close())
	return func() bool {
		_, err := s.store.Stat(mark)
		return err == nil
	}
}

func TestAHistoryRetentionFreesAFullNode(t *testing.T) {
	c := newCluster(t)
	c.overfill(4)
	operator := c.newClientOn(adminID, c.NewDisk("state"))
	retain := func(d time.Duration) {
		get(operator, func(ctx context.Context) (*admin.RetentionStatus, error) {
			return operator.Admin().SetRetention(ctx, func(r *admin.Retention) { r.History = d })
		})
	}
	kept := c.c.markStore()
	retain(time.Minute)
	c.RunFor(2 * time.Minute)
	retain(0)
	c.reliesOnTheFullNode()
	must.Equal(t, kept(), true)
}

func TestDeletingObjectsFreesAFullNode(t *testing.T) {
	for name, before := range map[string]func(*cluster){
		"one shard":              func(*cluster) {},
		"a shard that was split": func(c *cluster) { c.change(&pb.MapChange{Split: 1}); c.RunFor(patience) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			before(c)
			c.overfill(overfilled)
			c.deleteOverfill()
			c.reliesOnTheFullNode()
		})
	}
}

func TestAFullNodeReturnsThoughItRestartsAsItsStoreGoes(t *testing.T) {
	c := newCluster(t)
	c.overfill(overfilled)
	c.c.kill()
	c.deleteOverfill()
	c.RunFor(time.Minute)
	kept := c.c.markStore()
	c.c.start()
	if !c.RunUntil(2*time.Minute, func() bool { return !kept() }) {
		t.Fatal("it has kept its store:", c.c.replica(), c.c.err)
	}
	each([]*server{c.a, c.b}, func(s *server) { must.Equal(t, len(s.replica().Store.Checks) > 0, true) }) // They have read past their caches.
	c.c.restart()
	c.reliesOnTheFullNode()
}

func TestAFullNodeKeepsItsStoreUnlessAMajorityIsWholeWithoutIt(t *testing.T) {
	for name, fault := range map[string]func(c *cluster, piece []byte){
		"a peer is down": func(c *cluster, _ []byte) { c.b.kill() },
		"it has the last copy of a head": func(c *cluster, piece []byte) {
			each([]*server{c.a, c.b}, (*server).kill)
			each([]*server{c.a, c.b}, func(s *server) { s.rotInStore(piece); s.start() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			piece := c.overfill(overfilled)
			c.c.kill()
			c.deleteOverfill()
			c.RunFor(time.Minute)
			fault(c, piece)
			kept := c.c.markStore()
			c.c.start()
			c.RunFor(2 * time.Minute)
			if !c.b.process.Alive() {
				must.Equal(t, kept(), true)
				c.b.start()
			}
			c.reliesOnTheFullNode()
		})
	}
}
