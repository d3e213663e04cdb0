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
	// A commit waits for a new look at the marks once so many have started since the last one began, or so much time has passed.
	commitsPerLook = 1024
	lookLasts      = time.Second
	// At full speed, looks overlap, so that one has ended before the commits that the last has allowed run out.
	commitsPerEarlyLook = 256
	earlyLooks          = commitsPerLook / commitsPerEarlyLook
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
	looks   int           // These are under way.
	waiting []host.Signal // These are notified when any of them ends.
	// started counts the commits, and lookedAt is what it was when the last look at all the marks began.
	// Invariant: started <= allowed, which is commitsPerLook more than had started when such a look began that has succeeded.
	started, lookedAt, allowed int
	// until is when the plan's own mark is due again.
	until time.Duration
}

func (f Fleet) newAbortWatch(p *plan) *abortWatch {
	w := &abortWatch{Fleet: f, plan: p, allowed: commitsPerLook}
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
		left := w.allowed - w.started
		if left > 0 && w.Runtime.Elapsed() < w.until {
			w.started++
			w.mu.Unlock()
			return nil
		}
		if w.looks == 0 {
			look := w.beginLook(object, left == 0)
			w.mu.Unlock()
			if err := look(ctx); err != nil {
				return err
			}
			continue
		}
		looked := w.Runtime.NewSignal()
		w.waiting = append(w.waiting, looked)
		w.mu.Unlock()
		if !looked.Wait(ctx, host.Forever) {
			return context.Cause(ctx)
		}
	}
	return errAborted
}

// lookAhead comes just after a commit has started, and makes a look if one is due. If that fails, a later admit meets the same error.
func (w *abortWatch) lookAhead(ctx context.Context, object string) {
	w.mu.Lock()
	byCount := w.started-w.lookedAt >= commitsPerEarlyLook && w.looks < earlyLooks
	byTime := w.looks == 0 && w.Runtime.Elapsed() > w.until-lookLasts+lookEvery
	if !byCount && !byTime {
		w.mu.Unlock()
		return
	}
	look := w.beginLook(object, byCount)
	w.mu.Unlock()
	_ = look(ctx)
}

// beginLook needs the lock, and its result must be called without that. It looks for the plan's mark, and perhaps for those of
// the parts that have an object, and then lets more commits start. A mark may be set while it looks, so it counts those from now.
func (w *abortWatch) beginLook(object string, withParts bool) func(context.Context) error {
	w.looks++
	if !withParts {
		return func(ctx context.Context) error { return w.endLook(w.look(ctx), 0) }
	}
	w.lookedAt = w.started
	allows := w.started + commitsPerLook
	return func(ctx context.Context) error {
		return w.endLook(w.sideBySide(ctx, w.look, func(ctx context.Context) error { return w.lookForParts(ctx, object) }), allows)
	}
}

// endLook wakes the commits that wait, and returns the look's error.
func (w *abortWatch) endLook(err error, allows int) error {
	now := w.Runtime.Elapsed()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, looked := range w.waiting {
		looked.Notify()
	}
	w.looks, w.waiting = w.looks-1, nil
	if err == nil {
		w.allowed, w.until = max(w.allowed, allows), now+lookLasts
	}
	return err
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
		w.mu.Lock()
		defer w.mu.Unlock()
		if marked && !slices.Contains(w.parts, prefix) {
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
