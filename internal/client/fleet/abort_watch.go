package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// An abort closes the ID no faster than a run commits it, so the closures alone might never catch up.
// The abort therefore sets a mark first, and a run keeps looking for that. It is still the closures that make an abort final.

const (
	// abortMarks is how many places proof.AbortMark has. It is in the first whose shard still takes the ID, which one with a loss does not.
	abortMarks = 32
	// A commit waits for a new look at the marks once so many have started since the last, or so much time has passed.
	commitsPerLook = 1024
	lookLasts      = time.Second
	// lookEvery is how often a run looks between two commits, so that few have to wait.
	lookEvery = 100 * time.Millisecond
)

// errAborted interrupts the work of a run that has just found the mark.
var errAborted = errors.New("the rollout has been aborted")

// askAbortMark reports whether a plan has the mark. If how is Resolve, it sets it.
func (f Fleet) askAbortMark(ctx context.Context, how idCall, name string, id proof.ID) (bool, error) {
	for i, mark := 1, name+proof.AbortMark; i <= abortMarks; i, mark = i+1, name+proof.AbortMark+strconv.Itoa(i) {
		if a, err := f.ask(ctx, how, mark, id); err == nil || fatal(err) != nil {
			return a.State == Closed, err
		}
	}
	return false, nil
}

// partMark names the mark of an abort that covers only the objects under a narrower prefix. Whoever may write those may set it.
func partMark(prefix string, id proof.ID) string { return proof.OldRecordName(prefix, id) + stopMark }

// abortWatch is how one run learns of an abort. Any goroutine may use it.
type abortWatch struct {
	Fleet
	plan    *plan
	aborted atomic.Bool

	mu      sync.Mutex
	parts   []string      // These prefixes have been aborted by themselves.
	looking bool          // One goroutine looks, and the others wait for it.
	waiting []host.Signal // These are notified when that look has ended.
	// left counts the commits that may start before the next look at all the marks. The plan's own is due again at until.
	left  int
	until time.Duration
}

func (f Fleet) newAbortWatch(p *plan) *abortWatch {
	w := &abortWatch{Fleet: f, plan: p, left: commitsPerLook}
	w.aborted.Store(p.aborted)
	return w
}

// covers reports whether an abort that the run knows of covers an object.
func (w *abortWatch) covers(object string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.aborted.Load() || slices.ContainsFunc(w.parts, func(prefix string) bool { return strings.HasPrefix(object, prefix) })
}

// admit comes just before each commit. It returns nil if that may start.
func (w *abortWatch) admit(ctx context.Context, object string) error {
	for !w.covers(object) {
		w.mu.Lock()
		left, busy := w.left, w.looking
		if left > 0 && w.Runtime.Elapsed() < w.until {
			w.left--
			w.mu.Unlock()
			return nil
		}
		looked := w.Runtime.NewSignal()
		if busy {
			w.waiting = append(w.waiting, looked)
		}
		w.looking = true
		w.mu.Unlock()
		if !busy {
			if err := w.renew(ctx, object, left == 0); err != nil {
				return err
			}
		} else if !looked.Wait(ctx, host.Forever) {
			return context.Cause(ctx)
		}
	}
	return errAborted
}

// lookAhead comes just after a commit has started. If it fails, a later admit meets the same error.
func (w *abortWatch) lookAhead(ctx context.Context) {
	w.mu.Lock()
	due := !w.looking && w.Runtime.Elapsed() > w.until-lookLasts+lookEvery
	w.looking = w.looking || due
	w.mu.Unlock()
	if due {
		_ = w.renew(ctx, "", false)
	}
}

// renew looks for the plan's mark, and perhaps for those of the parts that have an object, and then lets more commits start.
func (w *abortWatch) renew(ctx context.Context, object string, withParts bool) error {
	var err error
	if withParts {
		err = w.sideBySide(ctx, w.look, func(ctx context.Context) error { return w.lookForParts(ctx, object) })
	} else {
		err = w.look(ctx)
	}
	now := w.Runtime.Elapsed()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, looked := range w.waiting {
		looked.Notify()
	}
	if w.looking, w.waiting = false, nil; err != nil {
		return err
	}
	if w.until = now + lookLasts; withParts {
		w.left = commitsPerLook
	}
	return nil
}

// sideBySide has the result of doing first and then, unless that fails, second. A run's commits wait for a look, so each round trip counts.
func (w *abortWatch) sideBySide(ctx context.Context, first, second func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var secondErr error
	other := host.NewGroup(w.Runtime)
	other.Go(func() { secondErr = second(ctx) })
	err := first(ctx)
	if err != nil {
		cancel()
	}
	other.Wait()
	return cmp.Or(err, secondErr)
}

// lookForParts asks about every prefix of an object's name that is narrower than the plan's.
func (w *abortWatch) lookForParts(ctx context.Context, object string) error {
	shortest := len(w.plan.prefix) + 1
	return w.sweep(maxCalls, nil).run(ctx, min(len(object), proof.MaxPlanPrefix)+1-shortest, func(ctx context.Context, i int) error {
		prefix := object[:shortest+i]
		if !utf8.ValidString(prefix) {
			return nil
		}
		marked, err := w.hasMark(ctx, partMark(prefix, w.plan.id), w.plan.id)
		if marked {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.parts = append(w.parts, prefix)
		}
		return err
	})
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
	if w.plan.name == "" { // A revert may run without a stored plan. Its abort closes the ID on the root.
		return w.hasMark(ctx, proof.PlanRoot(w.plan.id), w.plan.id)
	}
	var marked bool
	err := w.sideBySide(ctx, w.checkRoot, func(ctx context.Context) (err error) {
		marked, err = w.askAbortMark(ctx, w.Client.Lookup, w.plan.name, w.plan.id)
		return err
	})
	return marked && err == nil, err
}

func (w *abortWatch) checkRoot(ctx context.Context) error {
	_, err := call(ctx, w.Fleet, func(ctx context.Context) ([]byte, error) { return w.Client.Read(ctx, proof.PlanRoot(w.plan.id), 1) })
	if errors.Is(err, ErrNotFound) || isGone(err) {
		return &brokenPlan{cause: err}
	} else if fatal(err) != nil {
		return fmt.Errorf("the rollout's plan: %w", err)
	}
	return nil
}
