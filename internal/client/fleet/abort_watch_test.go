package fleet

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// abortableFleet is a largeFleet that can close an ID, and lose objects.
type abortableFleet struct {
	*largeFleet
	lostSuffix     atomic.Pointer[string] // A loss has taken the shard of each object whose name ends with this.
	verdictsBefore int                    // There were so many verdicts at the loss, or when a mark was set after it.
}

func (f *abortableFleet) isLost(object string) bool {
	suffix := f.lostSuffix.Load()
	return suffix != nil && strings.HasSuffix(object, *suffix)
}

func (f *abortableFleet) Read(ctx context.Context, object string, version proof.Version) ([]byte, error) {
	if f.isLost(object) {
		return nil, ErrNotFound
	}
	return f.largeFleet.Read(ctx, object, version)
}

func (f *abortableFleet) Lookup(ctx context.Context, object string, id proof.ID) (Answer, error) {
	if f.isLost(object) {
		return Answer{State: Unknown}, link.ErrTooOld
	}
	return f.largeFleet.Lookup(ctx, object, id)
}

func (f *abortableFleet) Resolve(ctx context.Context, object string, id proof.ID) (Answer, error) {
	f.mu.Lock()
	if _, decided := f.receipts[object]; !decided {
		f.receipts[object] = Answer{State: Closed}
	}
	if proof.IsRolloutRecord(object) && !strings.HasSuffix(object, string(PhaseFinished)) { // The run sets that mark itself, after its last commit.
		f.verdictsBefore = len(f.receipts)
	}
	f.mu.Unlock()
	return f.Lookup(ctx, object, id)
}

func TestARunStopsSoonAfterAnAbortThatHasClosedNothingYet(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ lost, prefix string }{
		"nothing is lost":          {"nothing", ""},
		"a part is aborted":        {"nothing", "site/0"},
		"the mark's shard is lost": {proof.AbortMark, ""},
		"a page is lost":           {"/1", ""},
		"the root is lost":         {proof.PlanRoot(largeFleetID), "site/"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &abortableFleet{largeFleet: newLargeFleet()}
			for i := range largeFleetSize { // This run has no waves.
				c.entered[keyOfName(siteName(i))] = true
			}
			f := Fleet{Client: c, Runtime: host.Real, Identity: pki.Identity{Role: pki.Admin}}
			var aborting sync.Mutex // Without it the run could nearly end before the abort, which would then prove nothing.
			c.beforeCommit = func(object string) {
				aborting.Lock()
				defer aborting.Unlock()
				if object == siteName(100) {
					c.lostSuffix.Store(&test.lost)
					c.mu.Lock()
					c.verdictsBefore = len(c.receipts)
					c.mu.Unlock()
					must.Do(f.markAborted(t.Context(), must.Get(f.open(t.Context(), Query{ID: largeFleetID, Prefix: test.prefix}, false))))
				}
			}
			n := must.Get(f.Run(t.Context(), Rollout{ID: largeFleetID, Prefix: "site/", All: true, Progress: func(Counts) {}, Each: func(string, Answer, bool) {}}))
			if n.Committed > c.verdictsBefore+commitsPerLook+2*sealers {
				t.Errorf("%d objects have committed, though the abort came after %d", n.Committed, c.verdictsBefore)
			}
		})
	}
}

// stoppedClock lets no look fall due by time.
type stoppedClock struct{ host.Runtime }

func (stoppedClock) Elapsed() time.Duration { return 0 }

// lateMarks calls a function once, between finding that there is no mark and saying so.
type lateMarks struct {
	*abortableFleet
	meanwhile atomic.Pointer[func()]
}

func (f *lateMarks) Lookup(ctx context.Context, object string, id proof.ID) (Answer, error) {
	a, err := f.abortableFleet.Lookup(ctx, object, id)
	if meanwhile := f.meanwhile.Swap(nil); meanwhile != nil {
		(*meanwhile)()
	}
	return a, err
}

func TestCommitsGoOnDuringALookAndCountFromItsStart(t *testing.T) {
	c := &lateMarks{abortableFleet: &abortableFleet{largeFleet: newLargeFleet()}}
	w := Fleet{Client: c, Runtime: stoppedClock{host.Real}}.newAbortWatch(&plan{id: largeFleetID, prefix: siteName(0)})
	admit := func(most int) (n int) {
		for n < most && w.admit(t.Context(), siteName(0)) == nil {
			n++
		}
		return n
	}
	must.Equal(t, admit(commitsPerEarlyLook), commitsPerEarlyLook)
	during := 0
	c.meanwhile.Store(new(func() {
		must.Get(c.Resolve(t.Context(), proof.PlanRoot(largeFleetID), largeFleetID))
		during = admit(100)
	}))
	w.lookAhead(t.Context(), siteName(0))
	must.Equal(t, during, 100)
	must.Equal(t, during+admit(2*commitsPerLook), commitsPerLook)
}

func TestARunNeedsWavesIfTheirMarkMayBeLost(t *testing.T) {
	c, lost := &abortableFleet{largeFleet: newLargeFleet()}, proof.WavesMark
	c.lostSuffix.Store(&lost)
	r := &run{Fleet: Fleet{Client: c, Runtime: host.Real}, plan: &plan{name: proof.NewPlanName("site/", largeFleetID)}, left: 1}
	must.Equal(t, r.checkWavesKept(t.Context()), errMayNeedWaves)
}
