package admin

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// FinishUpgrade puts this release's feature level in use, and returns it. No node can then go back to the first release.
// The error names any node that still runs that. The second release has the same level.
func (c *Client) FinishUpgrade(ctx context.Context) (level uint32, err error) {
	return pb.Level, c.pool.RequireLevel(ctx, pb.Level)
}
