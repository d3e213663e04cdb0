package link

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// RequireLevel puts a feature level in use, unless it is already, or else names the nodes that stand in the way.
// An admin's command calls it before it uses anything that older nodes would ignore, or apply differently.
// Once it has succeeded, no node can go back to an older release.
func (p *Pool) RequireLevel(ctx context.Context, level uint32) error {
	for {
		m, err := p.ChangeMap(ctx, new(pb.MapChange))
		if err != nil || m.LevelInUse() >= level {
			return err
		}
		status, err := p.ClusterStatus(ctx)
		if err != nil {
			return err
		}
		if err := checkLevels(status, level); err != nil {
			return err
		}
		if change := m.UseLevel(level); change != nil {
			if _, err := p.ChangeMap(ctx, change); err == nil {
				return nil
			}
		}
		// The control group has yet to record the level, or the map has changed meanwhile.
		host.Sleep(ctx, p.rt, 50*time.Millisecond)
	}
}

// checkLevels names the nodes that are below a level. One that does not answer counts only if the level was never reached.
func checkLevels(status *pb.ClusterStatus, level uint32) error {
	var behind []string
	for _, info := range status.Map.GetNodes() {
		switch n := pb.ByID(status.Nodes, info.Id); {
		case n.GetClockMs() == 0 && status.Map.LevelReached() < level:
			behind = append(behind, info.Name+" (which does not answer)")
		case n.GetClockMs() != 0 && n.Level < level:
			behind = append(behind, info.Name)
		}
	}
	if len(behind) == 0 {
		return nil
	}
	slices.Sort(behind)
	return fmt.Errorf("every node must first run a release with feature level %d: upgrade %s", level, strings.Join(behind, ", "))
}
