package archive

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A store may lose or alter an object that it has taken, as when its disk is restored. So a writer's word is not the follower's status:
// that has only what readBack has since found in the store. Damage further back is found by the scrub.

// readBack makes each tip that a writer claims the status, once the store has the base up to there. It ends with the context, or at damage.
func (f *Follower) readBack(ctx context.Context) error {
	var found *tip
	for ; ctx.Err() == nil; f.claimed.Wait(ctx, host.Forever) {
		t, current := f.newestReady()
		if t == nil {
			continue
		}
		limit := storeLimit
		if found == nil || found.base() != t.base() || found.Number == 0 {
			found, limit = emptyTip(t.base()), maxStoreLimit
		}
		switch err := f.within(ctx, limit, func(ctx context.Context) error { return f.audit(ctx, found, t) }); {
		case err == nil:
			found = t
			f.publish(t, current)
		case isDamage(err) && f.isNewest(t):
			return err
		default:
			f.complain(ctx, err)
		}
	}
	return nil
}

// watchBegun checks the base that is being made, since a restore reads that too while a shard refuses (layers.go). It ends with the context, or at damage.
func (f *Follower) watchBegun(ctx context.Context) error {
	var listed *tip
	var scrubbed uint64
	for host.Sleep(ctx, f.Runtime, glanceEvery/2) {
		t := f.newestBegun()
		if t == nil || t.Number == 0 {
			continue
		} else if listed == nil || listed.base() != t.base() {
			listed, scrubbed = emptyTip(t.base()), 0
		}
		err := f.within(ctx, maxStoreLimit, func(ctx context.Context) (err error) {
			if err = f.audit(ctx, listed, t); err == nil {
				listed = t
				scrubbed, err = f.scrub(ctx, t, scrubbed)
			}
			return err
		})
		if now := f.newestBegun(); isDamage(err) && now != nil && now.base() == t.base() {
			return err
		}
		f.complain(ctx, err)
	}
	return nil
}

const (
	// scrubWithin is the longest that a pass over a base should take.
	scrubWithin = 24 * time.Hour
	// A glance may read at least leastScrub bytes. Each segment counts as segmentCost more than it has, which bounds the requests.
	leastScrub, segmentCost = 4 << 20, 64 << 10
)

// scrub reads one glance's share of a base, as a restore would, after the segment with a number. It returns the last that it has read,
// or 0 once a pass has ended.
func (s source) scrub(ctx context.Context, t *tip, after uint64) (last uint64, _ error) {
	share := max(leastScrub, (t.BaseBytes+int64(t.Number)*segmentCost)/int64(scrubWithin/glanceEvery))
	for last = after; last < t.Number; last++ {
		if share <= 0 {
			return last, nil
		}
		next, err := s.read(ctx, t.base(), last+1, whole)
		if err != nil {
			return last, err
		}
		share -= segmentCost + next.Body.Bytes
		for i, digest := range next.Annexes {
			if _, err := s.readAnnex(ctx, next, i); err != nil {
				return last, err
			}
			share -= digest.Bytes
		}
	}
	return 0, nil
}
