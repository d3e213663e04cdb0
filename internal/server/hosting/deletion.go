package hosting

import (
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/background"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A move, a split or a retention frees a large part of the disk at once. A disk may serve no sync while it gives back the blocks of a file,
// so files are deleted one at a time, with rests. Segments have a goroutine of their own for that, so that no checkpoint waits for them.

// restPerDeletion is how many times as long as a deletion has taken the disk is then left to the commits. That covers a commit's syncs.
const restPerDeletion = 3

// deleteSegments runs until the node stops.
func (h *Host) deleteSegments() {
	job := h.background.NewJob()
	for h.segmentsFreed.Wait(h.Ctx, host.Forever) && h.Ctx.Err() == nil {
		for more := true; more && h.Ctx.Err() == nil; {
			began := h.Runtime.Elapsed()
			var err error
			more, err = h.WAL.CollectSome(1)
			if err != nil {
				h.Logger.Error("cannot delete a segment of the log; the next start tries again", "error", err)
			}
			h.restAfterDeletion(job, h.Runtime.Elapsed()-began)
		}
	}
}

// deleteDir deletes a store's directory.
func (h *Host) deleteDir(dir string) error {
	job := h.background.NewJob()
	defer job.End()
	names, _ := h.StoreFS.List(dir) // RemoveAll meets any error of these steps again.
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, ".sst") {
			began := h.Runtime.Elapsed()
			_ = h.StoreFS.Remove(h.StoreFS.PathJoin(dir, name))
			h.restAfterDeletion(job, h.Runtime.Elapsed()-began)
		}
	}
	return h.StoreFS.RemoveAll(dir)
}

func (h *Host) restAfterDeletion(job *background.Job, took time.Duration) {
	if took > 0 && !h.Log.NeedsSpace() {
		h.Sleep(min(max(job.Charge(background.Routine, took), restPerDeletion*took), h.Election))
	}
}

// collectLog deletes the segments that nobody needs, or one of them if the rest can wait for deleteSegments.
func (h *Host) collectLog() error {
	if h.Log.NeedsSpace() {
		return h.WAL.Collect()
	}
	more, err := h.WAL.CollectSome(1)
	if more {
		h.segmentsFreed.Notify()
	}
	return err
}
