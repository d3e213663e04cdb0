package ledgerlock

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/intent"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

const (
	defaultAttempts = 1000
	// A refusal brings the head at the moment when the winner learns it too, so the attempt right after one has
	// an even chance, and one after a pause has little. A writer makes this many in a row before it pauses.
	attemptsPerPause = 3
	maxPause         = time.Second
	// Larger contents take several round trips to send, so it is worth one to ask whether their ID has a verdict.
	maxBlindRetry = 64 << 10
)

// write takes one ID to its verdict. It keeps these rules:
//   - A request is durable in the intent store before it is sent, and stays there until the ID is settled.
//   - Once one may have been sent, there is no error, only Unknown, until a proof says more.
//   - The ID never changes. A new attempt is made only with proof that the last can never commit.
type write struct {
	call
	id       ID   // zero until it is minted
	named    bool // by the caller, so it may have a past
	attempts int

	single   bool     // a plain commit: its one transaction is attempt 0
	plain    []byte   // the contents, or an Update's description of its change
	update   bool     // plain is the latter
	prepared *Request // stands in for plain

	stale     bool     // the view's head and fence are known to be old
	abandoned bool     // the application has given the change up
	sent      *Request // the last that may have left
}

// run drives the write. build makes the request for an attempt.
func (w *write) run(ctx context.Context, build func(attempt uint32) (*Request, error)) (Verdict, error) {
	f, err := w.resume(ctx)
	if err != nil {
		return w.failed(err)
	}
	var mine contents
	if f != nil {
		mine = w.identify(f.secret)
	}
	for made := 0; f == nil || !settles(f, mine); made++ {
		attempt := uint32(1)
		if f != nil {
			if attempt = f.Attempt + 1; w.single || made >= max(w.attempts, 1) || attempt == 0 {
				return w.giveUp(ctx, mine, nil)
			}
		}
		start := w.rt.Elapsed()
		r, err := build(attempt)
		if err != nil && w.abandoned && w.sent != nil {
			return w.giveUp(ctx, mine, err)
		}
		if err == nil {
			f, err = w.send(ctx, r)
		}
		if err != nil {
			return w.failed(err)
		}
		if mine = r.contents; !settles(f, mine) && (made+1)%attemptsPerPause == 0 {
			took := max(w.rt.Elapsed()-start, time.Millisecond)
			host.Sleep(ctx, w.rt, host.Jitter(min(took<<min((made+1)/attemptsPerPause, 12), max(maxPause, 8*took))))
			w.stale = true
		}
	}
	return w.conclude(f, mine), nil
}

// settles reports whether a fact ends a write of these contents: it is a verdict, or shows that the ID is reused.
func settles(f *fact, mine contents) bool {
	return f.IsVerdict() || !f.Concerns(mine.digest, mine.change)
}

// resume returns what has become of the caller's ID so far, or nil if nothing is known.
// An unsettled request is sent again as it is, since it may have committed, or may yet.
func (w *write) resume(ctx context.Context) (*fact, error) {
	if !w.named {
		return nil, nil
	}
	saved, err := w.saved(ctx, w.id)
	switch {
	case err != nil:
		return nil, err
	case saved != nil:
		return w.send(ctx, saved)
	case w.update, len(w.plain) > maxBlindRetry:
		return w.lookup(ctx, w.id)
	}
	return nil, nil
}

// saved returns the ID's unsettled request, or nil. A damaged one counts as lost, which the protocol allows for.
func (k *call) saved(ctx context.Context, id ID) (*Request, error) {
	data, err := k.intents.Load(ctx, k.object, id)
	var r Request
	if err != nil || data == nil || r.UnmarshalBinary(data) != nil || r.cluster != k.cluster || r.object != k.object || r.ID() != id {
		return nil, err
	}
	return &r, nil
}

// send makes a request durable, sends it, and returns the proven answer.
// One that came from the store is saved again, since whoever wrote it may have died before the sync.
func (w *write) send(ctx context.Context, r *Request) (*fact, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	first := w.newCall(new(pb.Request), r.transaction())
	if err := w.save(ctx, r, first.Handover()); err != nil {
		return nil, fmt.Errorf("cannot save the intent: %w", err)
	}
	w.sent = r
	_, facts, err := w.await(ctx, first)
	if err != nil {
		return nil, err
	}
	f, err := decision(facts, w.id, proof.Receipt, proof.Closure, proof.Refusal)
	switch {
	case err != nil:
		return nil, err
	case settles(f, r.contents):
		w.intents.Settle(w.object, w.id)
	case f.Attempt < r.attempt:
		return nil, fmt.Errorf("%w: it refuses attempt %d, not %d", ErrBadProof, f.Attempt, r.attempt)
	}
	return f, nil
}

// save makes a request durable. The state directory's writer then sends it, which spares this task a waking.
func (w *write) save(ctx context.Context, r *Request, send host.Handover) error {
	if d, ok := w.intents.(*intent.Directory); ok {
		return d.SaveThen(ctx, w.object, w.id, r.saved, send)
	}
	return w.intents.Save(ctx, w.object, w.id, slices.Clone(r.saved))
}

// giveUp closes the ID, unless another copy of this call has committed it.
func (w *write) giveUp(ctx context.Context, mine contents, cause error) (Verdict, error) {
	f, err := w.resolve(ctx, w.id)
	if err != nil {
		return w.failed(err)
	}
	w.intents.Settle(w.object, w.id)
	v := w.conclude(f, mine)
	if v.Outcome == Closed {
		v.Cause = cause
	}
	return v, nil
}

func (w *write) conclude(f *fact, mine contents) Verdict {
	v := w.report(f.verdictOn(mine))
	// A receipt comes without hints only if it was just made, which spares the usual commit a hash of its contents.
	if f.Reason != proof.Resolved && (w.hinted || f.Kind != proof.Receipt) {
		v.Earlier = w.sent == nil || f.Binding != w.sent.binding()
	}
	return v
}

// failed ends a write that has no proof. A later error never hides an earlier try.
func (w *write) failed(err error) (Verdict, error) {
	v := Verdict{Object: w.object, ID: w.id, Cause: err}
	if w.sent != nil {
		return v, nil
	}
	return v, err
}

// report moves the cursor over a commit that the application is about to be told of.
func (k *call) report(v Verdict) Verdict {
	if v.Outcome == Committed {
		k.known.heads.Reported(Head{Version: v.Receipt.Version - 1, Hash: v.Receipt.Previous}, v.Receipt.Head())
	}
	return v
}
