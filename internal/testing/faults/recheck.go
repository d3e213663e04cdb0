package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// recheck resolves again every ID that got a verdict between two times, and every one that was closed before the second.
// The checker then compares the answers. The fleets must have ended, so that their records are whole.
func (r *run) recheck(from, to int64) error {
	ids := map[check.Pending]bool{}
	err := check.Scan(r.records("fleet-*"), func(e check.Event) {
		if e.IsVerdict() && e.ID != [16]byte{} && e.End <= to && (e.End >= from || e.Kind == check.Closure) {
			ids[check.Pending{Object: e.Object, ID: e.ID}] = true
		}
	})
	if err != nil {
		return err
	}
	r.say("asking again for %d verdicts", len(ids))
	return inParallel(r.ctx, patience, mostAtOnce, slices.Collect(maps.Keys(ids)), func(p check.Pending, ctx context.Context) error {
		v, err := r.admin.Resolve(ctx, p.Object, p.ID)
		if err = errors.Join(err, v.Cause); v.Outcome == ledgerlock.Unknown && !errors.Is(err, ledgerlock.ErrTooOld) {
			return fmt.Errorf("resolving %v of %q again: %w", p.ID, p.Object, err)
		}
		return nil
	})
}

// records returns the paths of those whose names match a pattern.
func (r *run) records(pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(r.Dir, pattern+recordSuffix))
	return paths
}
