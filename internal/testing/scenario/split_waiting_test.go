package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func newClusterWhoseSplitHasNoRoom(t *testing.T) *cluster {
	c := newLoadedCluster(t)
	c.leave(tight, c.nodes...)
	c.change(&pb.MapChange{Split: 1})
	c.RunFor(patience)
	must.Equal(t, c.change(new(pb.MapChange)).Shard(2).Unborn, true)
	return c
}

func TestASplitThatWaitsForRoomHoldsUpNoBackup(t *testing.T) {
	c := newClusterWhoseSplitHasNoRoom(t)
	d := c.newDesk()
	b := d.backUp(false)
	must.Equal(t, len(b.Parts) == 1 && b.Parts[0].Current && b.Map.Shard(2).Unborn, true)
	each(c.servers(), (*server).kill)
	c.switchTo(c.writeFolders(d, b))
	k := c.newClient()
	for i := range 24 {
		head := get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, fmt.Sprint(object, i)) })
		must.Equal(t, head.Version, 1)
	}
}

func TestASplitThatWaitsForRoomHoldsUpNoRetention(t *testing.T) {
	c := newClusterWhoseSplitHasNoRoom(t)
	c.retainContents(time.Hour)
	c.leave(diskSize, c.nodes...)
	c.RunFor(patience)
	must.Equal(t, c.change(new(pb.MapChange)).Shard(2).Unborn, false)
	k := c.newClientOn(adminID, c.NewDisk("state"))
	status := get(k, func(ctx context.Context) (*admin.RetentionStatus, error) { return k.Admin().Retention(ctx) })
	must.Equal(t, len(status.Shards) == 2 && status.Shards[1].InForce, true)
}

// Slow dials stand in for a round's reading of many heads. Either way more than a small round's worth arrives meanwhile.
func TestASplitEndsThoughNoRoundOfItsCopyIsSmall(t *testing.T) {
	c := newCluster(t)
	c.sizes = replica.Sizes{Segment: 32 << 20, Checkpoint: 16 << 20, Keep: 16 << 20}
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	each(c.nodes, func(s *server) { s.DialTime = 600 * time.Millisecond })
	l := c.startLoad(8, 250<<10, 80*time.Millisecond)
	c.RunFor(time.Second)
	c.beginSplit()
	for seconds := 0; c.change(new(pb.MapChange)).Shard(2).Unborn; seconds++ {
		c.RunFor(time.Second)
		if seconds == 15 {
			t.Fatal("the split still goes on")
		}
	}
	l.stopped = true
}
