package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// overfilled is how many versions overfill commits. They take half as much again as the disk of node c.
const overfilled = 192

// overfill commits versions of some objects in turn, until node c has long been out of room.
func (c *cluster) overfill(objects int) {
	c.c.countTables()
	c.c.restart()
	c.c.disk.Limit(2*diskSize, 2*diskSize)
	c.fill(1, 1)
	k := c.newClient()
	for i := range overfilled {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, fmt.Sprint(object, i%objects), make([]byte, 250<<10))
		})
		c.RunFor(20 * time.Millisecond)
	}
	c.RunFor(time.Minute)
	must.Equal(c.t, c.c.replica().GetApplied() < c.a.replica().GetApplied(), true)
}

// deleteOverfill deletes the objects of overfill under a contents retention.
func (c *cluster) deleteOverfill() {
	c.retainContents(time.Second)
	k := c.newClient()
	for i := range overfilled {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Delete(ctx, fmt.Sprint(object, i)) })
	}
}

// reliesOnTheFullNode checks that node c soon makes a majority with node a, and then that it has the first version.
func (c *cluster) reliesOnTheFullNode() {
	c.t.Helper()
	c.RunFor(2 * time.Minute)
	c.b.kill()
	c.fill(2, 2)
	c.a.kill()
	c.b.restore(c.empty())
	c.RunFor(patience)
	c.holds(2)
}

func (s *server) hasDeletedItsStore() bool { return strings.Contains(s.logged(), "deleting a store to make room") }

func TestAHistoryRetentionFreesAFullNode(t *testing.T) {
	c := newCluster(t)
	c.overfill(4)
	operator := c.newClientOn(adminID, c.NewDisk("state"))
	retain := func(d time.Duration) {
		get(operator, func(ctx context.Context) (*admin.RetentionStatus, error) {
			return operator.Admin().SetRetention(ctx, func(r *admin.Retention) { r.History = d })
		})
	}
	c.b.kill() // With one peer, it may not delete its store.
	retain(time.Minute)
	c.b.start()
	c.RunFor(2 * time.Minute)
	retain(0)
	c.reliesOnTheFullNode()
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
