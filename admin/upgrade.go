package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// FinishUpgrade puts this release's feature level in use, and returns it once every shard has started it.
// No machine can then go back to an earlier release. The error names any that still runs one.
// If it is interrupted, call it again.
func (c *Client) FinishUpgrade(ctx context.Context) (level uint32, err error) {
	if err := c.pool.UseLevel(ctx, pb.Level); err != nil {
		return 0, err
	}
	if err := c.awaitShardsLevel(ctx); err != nil {
		return pb.Level, err
	}
	return pb.Level, c.checkAnchorFolders(ctx)
}

const folderLacksSet = "it can't write anchors.json in its folder, so a disk from before the upgrade would go unnoticed. " +
	"Make the folder writable, or add the file with the contents that the anchor has logged"

// checkAnchorFolders names the anchors that could not record the level. It gives their nodes a moment to connect again.
func (c *Client) checkAnchorFolders(ctx context.Context) error {
	var lacking error
	end := c.rt.Elapsed() + 2*time.Second
	err := c.awaitCluster(ctx, func(s *pb.ClusterStatus) (unheard error) {
		lacking = nil
		for _, a := range s.Map.GetAnchors() {
			if review := s.ReviewAnchor(s.Map, a.Name); review.FolderLacksSet {
				lacking = errors.Join(lacking, fmt.Errorf("the level is in use, but %s has not recorded that: %s", a.Name, folderLacksSet))
			} else if review.Reported && !review.OK() && c.rt.Elapsed() < end {
				unheard = fmt.Errorf("the level is in use, but %s has yet to report it: run this again", a.Name)
			}
		}
		return unheard
	})
	return cmp.Or(lacking, err)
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
