package local

import (
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

// ConfirmMoves tells every anchor that its data was only moved. After RestoreData that hides the restore from the cluster,
// as a snapshot of a block device would. The anchors must be down.
func (c *Cluster) ConfirmMoves() error {
	for _, name := range c.Anchors() {
		if _, err := folder.ConfirmMove(c.Path(name), true); err != nil {
			return err
		}
	}
	return nil
}

// WaitAnchored is WaitHealthy, and also waits until every anchor is ok, so that the whole of the anchor budget is free.
func (c *Cluster) WaitAnchored(ctx context.Context) error {
	return c.await(ctx, func(s *admin.Status) bool {
		return s.Healthy() && !slices.ContainsFunc(s.Anchors, func(a admin.AnchorStatus) bool { return a.Problem != "" })
	})
}
