package anchoradmin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const (
	askAgainAfter = 25 * time.Millisecond
	// patience is for how many time-outs an anchor may be unready before an upgrade is refused.
	patience = 2
)

// PrepareUpgrade gets every anchor of a map ready for level 2, or says which is not. It must succeed just before the map's level
// is raised, since an anchor that is not ready then becomes cold. It changes nothing that the previous release minds.
func (c Caller) PrepareUpgrade(ctx context.Context, m *pb.ClusterMap) error {
	for end := c.Runtime.Elapsed() + patience*c.Timeout; ; {
		_, failures := c.each(m.Anchors, func(i int) (*pb.AnchorReport, error) { return nil, c.prepare(ctx, m, m.Anchors[i]) })
		// One that does not answer keeps its peers from getting ready, so those are named only if nothing else is wrong.
		if causes := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return err == nil || errors.Is(err, errUnready) }); len(causes) > 0 {
			failures = causes
		}
		err := errors.Join(failures...)
		if err == nil || errors.Is(err, ErrEarlierRelease) || c.Runtime.Elapsed() > end || !host.Sleep(ctx, c.Runtime, askAgainAfter) {
			return err
		}
	}
}

var errUnready = errors.New("is not ready")

func (c Caller) prepare(ctx context.Context, m *pb.ClusterMap, a *pb.AnchorInfo) error {
	call := &pb.AnchorCall_Prepare{Set: m.AnchorSetOf(a.Name)}
	for _, node := range m.Nodes {
		if slices.Contains(node.Anchors, a.Name) {
			call.Nodes = append(call.Nodes, node.Name)
		}
	}
	report, err := c.call(ctx, a, &pb.AnchorCall{Action: &pb.AnchorCall_Prepare_{Prepare: call}})
	if err != nil || report.Level >= pb.LivesLevel {
		return err
	}
	for _, peer := range report.Peers {
		if peer.Problem != "" {
			return fmt.Errorf("%s %w: anchors must be able to dial each other, and it can't reach %s: %s", a.Name, errUnready, peer.Name, peer.Problem)
		}
	}
	if report.Life.GetState() != pb.AnchorLifeState_LIFE_WARM {
		return fmt.Errorf("%s %w: it has yet to copy the other anchors", a.Name, errUnready)
	}
	return nil
}

// FinishUpgrade tells every anchor that the map has level 2. Their nodes do so too, but a set may have none yet.
func (c Caller) FinishUpgrade(ctx context.Context, m *pb.ClusterMap) error {
	_, failures := c.each(m.Anchors, func(i int) (*pb.AnchorReport, error) {
		return c.Start(ctx, m.Anchors[i], m.AnchorSetOf(m.Anchors[i].Name))
	})
	return errors.Join(failures...)
}
