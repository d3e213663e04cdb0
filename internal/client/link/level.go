package link

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// UseLevel puts a feature level in use, unless it is already, or else names the nodes that stand in the way.
// Once it has succeeded, no node can go back to a release that lacks the level.
func (p *Pool) UseLevel(ctx context.Context, level uint32) error {
	for {
		m, err := p.ChangeMap(ctx, new(pb.MapChange))
		if err != nil || m.LevelInUse() >= level {
			return err
		}
		status, err := p.ClusterStatus(ctx)
		if err != nil {
			return err
		}
		if err := status.CheckLevel(level); err != nil {
			return err
		}
		if change := m.UseLevel(level); change != nil {
			if m, err := p.ChangeMap(ctx, change); err == nil || m == nil { // A refusal without the map is for an anchor's sake.
				return err
			}
		}
		// The control group has yet to record the level, or the map has changed meanwhile.
		host.Sleep(ctx, p.rt, 50*time.Millisecond)
	}
}
