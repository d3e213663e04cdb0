package admin

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// FinishUpgrade puts this release's feature level in use, and returns it. No node can then go back to an older release.
// The error names any node that has yet to be upgraded.
func (c *Client) FinishUpgrade(ctx context.Context) (level uint32, err error) {
	return pb.Level, c.pool.RequireLevel(ctx, pb.Level)
}
