package admin

import (
	"context"
	"errors"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// FinishUpgrade puts this release's feature level in use, and returns it once every shard has started it.
// No machine can then go back to an earlier release. The error names any that still runs one.
// If it is interrupted, call it again.
//
// A cluster of release 0.5 gets its admins' record now, in the place that $LEDGERLOCK_RECORD names. Only a development cluster has a default.
func (c *Client) FinishUpgrade(ctx context.Context) (level uint32, err error) {
	return c.FinishUpgradeWithRecord(ctx, "")
}

// FinishUpgradeWithRecord is FinishUpgrade with the record's place: a shared directory, or s3://bucket/prefix.
func (c *Client) FinishUpgradeWithRecord(ctx context.Context, place string) (level uint32, err error) {
	useLevel := func() error {
		if err := manage.UseLevel(ctx, c.pool, pb.Level); err != nil {
			return err
		}
		return c.restoreIssuerKey(ctx) // A restore by release 0.5 has made none.
	}
	if err := c.recorder.Upgrade(ctx, place, useLevel); err != nil {
		return 0, err
	}
	return pb.Level, c.awaitShardsLevel(ctx)
}

// awaitShardsLevel waits until every shard has the keyring's present revision, which carries the level in use.
func (c *Client) awaitShardsLevel(ctx context.Context) error {
	var keyring keyringGoal
	return c.awaitCluster(ctx, func(s *pb.ClusterStatus) error {
		if !keyring.installed(s) {
			return errors.New("the level is in use, but not every shard has started it yet: run this again once all serve")
		}
		return nil
	})
}
