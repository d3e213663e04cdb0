package manage

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// ChangeMap has the control group make an admin's change, which may be nil, and returns the map after it.
// A refusal is link.ErrInvalid, and comes with the map too.
func ChangeMap(ctx context.Context, p Pool, change *pb.MapChange) (*pb.ClusterMap, error) {
	reply, err := p.Ask(ctx, &pb.Request{Call: &pb.Request_ChangeMap{ChangeMap: change}})
	return reply.GetControl().GetMap(), err
}

// UseLevel puts a feature level in use, unless it is already, or else names the nodes that stand in the way.
// Once it has succeeded, no node can go back to a release that lacks the level.
func UseLevel(ctx context.Context, p Pool, level uint32) error {
	for {
		m, err := ChangeMap(ctx, p, new(pb.MapChange))
		if err != nil || m.LevelInUse() >= level {
			return err
		}
		status, err := ClusterStatus(ctx, p)
		if err != nil {
			return err
		}
		if err := status.CheckLevel(level); err != nil {
			return err
		}
		if change := m.UseLevel(level); change != nil {
			if m, err := ChangeMap(ctx, p, change); err == nil || m == nil { // A refusal without the map is for an anchor's sake.
				return err
			}
		}
		// The control group has yet to record the level, or the map has changed meanwhile.
		host.Sleep(ctx, p.Runtime(), 50*time.Millisecond)
	}
}
