package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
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
