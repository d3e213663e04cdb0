package fleet

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// An abort closes the ID no faster than a run commits it, so the closures alone might never catch up.
// The abort therefore sets a mark first, and a run keeps looking for that. It is still the closures that make an abort final.

const (
	// abortMark follows a plan's name in that of the mark of its abort.
	abortMark = "aborted"
	// abortMarks is how many places that mark has. It is in the first whose shard still takes the ID, which one with a loss does not.
	abortMarks = 32
	// A run looks for the mark again after so many commits, or before any commit that starts after so long.
	commitsPerLook = 1024
	lookLasts      = 100 * time.Millisecond
)

// errAborted interrupts the work of a run that has just found the mark.
var errAborted = errors.New("the rollout has been aborted")

// askAbortMark reports whether a plan has the mark. If how is Resolve, it sets it.
func (f Fleet) askAbortMark(ctx context.Context, how idCall, name string, id proof.ID) (bool, error) {
	for i, mark := 1, name+abortMark; i <= abortMarks; i, mark = i+1, name+abortMark+strconv.Itoa(i) {
		if a, err := f.ask(ctx, how, mark, id); err == nil || fatal(err) != nil {
			return a.State == Closed, err
		}
	}
	return false, nil
}

// abortWatch is how one run learns of an abort. Any goroutine may use it.
type abortWatch struct {
	Fleet
	plan    *plan
	aborted atomic.Bool

	mu      sync.Mutex
	started int // This counts the run's commits.
	// The last look covers the commits up to this number, until this time.
	allowed int
	until   time.Duration
}

func (f Fleet) newAbortWatch(p *plan) *abortWatch {
	w := &abortWatch{Fleet: f, plan: p}
	w.aborted.Store(p.aborted)
	return w
}

// admit comes just before each commit. It returns nil if that may start.
func (w *abortWatch) admit(ctx context.Context) error {
	began := w.Runtime.Elapsed()
	w.mu.Lock()
	w.started++
	number, covered := w.started, w.started <= w.allowed && began < w.until
	w.mu.Unlock()
	if covered && !w.aborted.Load() {
		return nil
	}
	if err := w.look(ctx); err != nil {
		return err
	}
	now := w.Runtime.Elapsed()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.allowed, w.until = number+commitsPerLook, now+max(lookLasts, 10*(now-began)) // Looking takes at most a tenth of a slow link's time.
	return nil
}

// look returns errAborted if the mark is set. It also fails once the plan's root is lost, since no abort could then find the mark's place.
func (w *abortWatch) look(ctx context.Context) error {
	if w.aborted.Load() {
		return errAborted
	}
	marked, err := w.isMarked(ctx)
	if marked {
		w.aborted.Store(true)
		return errAborted
	}
	return err
}

func (w *abortWatch) isMarked(ctx context.Context) (bool, error) {
	root := proof.PlanRoot(w.plan.id)
	if w.plan.name == "" { // A revert may run without a stored plan. Its abort closes the ID on the root.
		return w.hasMark(ctx, root, w.plan.id)
	}
	_, err := call(ctx, w.Fleet, func(ctx context.Context) ([]byte, error) { return w.Client.Read(ctx, root, 1) })
	if errors.Is(err, ErrNotFound) || isGone(err) {
		return false, &brokenPlan{cause: err}
	} else if fatal(err) != nil {
		return false, fmt.Errorf("the rollout's plan: %w", err)
	}
	return w.askAbortMark(ctx, w.Client.Lookup, w.plan.name, w.plan.id)
}
