package ledgerlock

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Session is an object's only writer, until another takes the fence. It never opens again by itself.
// It is safe for concurrent use, and needs no closing.
type Session struct {
	client   *Client
	object   string
	known    known
	writer   proof.Writer
	settled  []Verdict
	recorded bool

	mu     sync.Mutex
	head   Head
	fenced error
}

// Open fences every earlier writer of the object, so that its history is final up to the session's Head.
// A write that is still running, with this state directory, closes its ID unless it has committed.
// One with another directory may make a new request, and commit.
// Open also resolves the intents that it finds. See Settled and MissedSince for what the application may not know.
// After an error the fence may have moved all the same, and opening again is safe.
func (c *Client) Open(ctx context.Context, object string) (*Session, error) {
	k, err := c.beginWrite(ctx, object)
	if err == nil && (k.view.keys.Active == 0 || k.hasDisplaced()) {
		err = k.prepare(ctx) // An Open that fails here leaves no record.
	}
	if err != nil {
		return nil, err
	}
	opening, err := k.known.heads.BeginOpen(ctx)
	if err != nil {
		return nil, err
	}
	defer opening.End()
	var state *fact
	var recorded bool
	take := func(token uint64) (_ proof.Writer, err error) {
		state, recorded, err = k.takeFence(ctx, token)
		if err != nil {
			return proof.Writer{}, err
		}
		return state.Fence, nil
	}
	var settled []Verdict
	err = opening.TakeFence(ctx, take)
	if err == nil {
		settled, err = k.settleAll(ctx)
	}
	// One of those may even have passed the fence before it was stopped.
	if err == nil && slices.ContainsFunc(settled, func(v Verdict) bool { return v.Receipt.Head().Version > state.Head.Version }) {
		err = opening.TakeFence(ctx, take)
	}
	if err != nil {
		return nil, err
	}
	for _, v := range settled { // No intent is dropped until all can be reported.
		k.intents.Settle(object, v.ID)
	}
	return &Session{client: c, object: object, known: k.known, writer: state.Fence, head: state.Head, settled: settled, recorded: recorded}, nil
}

// takeFence returns the state that names a new writer generation as the fence, and whether the shard has recorded that as this name's Open.
func (k *call) takeFence(ctx context.Context, token uint64) (_ *fact, recorded bool, _ error) {
	for try := 0; ; try++ {
		if k.turn.Ask(k.pool, 0, try, 0); try == 0 {
			k.turn.AskForOpen(k.rt, k.pool, k.known.getRace())
		}
		writer := successor(k.view.fence)
		open := &pb.Open{Replaces: k.view.fence.Message(), Writer: writer.Message(), Nonce: newNonce(), Token: token}
		reply, facts, err := k.ask(ctx, &pb.Request{Call: &pb.Request_Open{Open: open}})
		if err != nil {
			k.abandon(ctx, ID{})
			return nil, false, err
		}
		if state, err := k.current(ctx, facts, open.Nonce); err != nil || state.Fence == writer {
			return state, proof.WriterOf(reply.LastOpen).Compare(writer) == 0, err
		}
		if (try+1)%attemptsPerPause == 0 {
			host.Sleep(ctx, k.rt, link.Backoff((try+1)/attemptsPerPause))
		}
	}
}

// maxResolving is how many of an object's intents Open resolves at once.
const maxResolving = 1024

// settleAll resolves the object's intents, side by side.
func (k *call) settleAll(ctx context.Context) ([]Verdict, error) {
	ids, err := k.intents.Unsettled(ctx, k.object)
	if err != nil {
		return nil, err
	}
	verdicts := make([]Verdict, len(ids))
	var next atomic.Int64
	var failure atomic.Pointer[error]
	group := host.NewGroup(k.rt)
	for range min(len(ids), maxResolving) {
		group.Go(func() {
			own := k.callOn(k.object, k.known)
			for i := next.Add(1) - 1; i < int64(len(ids)) && failure.Load() == nil; i = next.Add(1) - 1 {
				var err error
				if verdicts[i], err = own.settleIntent(ctx, ids[i]); err != nil {
					failure.CompareAndSwap(nil, &err)
				}
			}
		})
	}
	if group.Wait(); failure.Load() != nil {
		return nil, *failure.Load()
	}
	return verdicts, nil
}

func (k *call) settleIntent(ctx context.Context, id ID) (Verdict, error) {
	saved, err := k.saved(ctx, id)
	if err != nil {
		return Verdict{}, err
	}
	v := k.settle(ctx, id, saved)
	// An ID that the authority won't judge must not keep the object from opening.
	if cause := v.Cause; cause != nil && !errors.Is(cause, ErrTooOld) && !errors.Is(cause, ErrInvalid) {
		return v, fmt.Errorf("resolving the intent %s: %w", id, cause)
	}
	return v, nil
}

// Generation is the session's writer generation.
func (s *Session) Generation() WriterGeneration { return WriterGeneration(s.writer.Number) }

// Recorded reports whether the shard has recorded the Open, as it does once an upgrade from release 0.5 has been finished.
// If not, a running write is stopped only through this state directory, and a restore of that can let it go on.
func (s *Session) Recorded() bool { return s.recorded }

// Head is the newest head that the session has proof of.
func (s *Session) Head() Head {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.head
}

// Settled returns the verdicts of the intents that Open found. One is Unknown only if the authority won't judge its ID,
// which is too old to tell, or dated in the future.
func (s *Session) Settled() []Verdict { return slices.Clone(s.settled) }

// Commit commits contents if the object's head is the expected one, and closes the ID if not.
// Once the session has proof that it was fenced, it sends nothing new, and returns ErrFenced.
func (s *Session) Commit(ctx context.Context, expected Head, contents []byte, opts ...WriteOption) (Verdict, error) {
	w := getOp()
	w.beginIn(ctx, s, contents, opts)
	return w.expect(kindSession, expected).run(ctx)
}

// Prepare seals a commit without sending or saving it, for a caller with an outbox of its own. See [Client.Submit].
// A request that waits through two rotations is closed, as key retired.
func (s *Session) Prepare(ctx context.Context, expected Head, contents []byte, opts ...WriteOption) (*Request, error) {
	w := new(op)
	w.beginIn(ctx, s, contents, opts)
	_, err := w.expect(kindPrepare, expected).finish(ctx)
	return w.prepared, err
}

// beginIn is begin for a write of a session, which has checked its object and has it at hand.
func (w *op) beginIn(ctx context.Context, s *Session, contents []byte, opts []WriteOption) {
	w.call, w.session = s.client.callOn(s.object, s.known), s
	if w.err = w.configure(contents, opts); w.err == nil {
		w.err = w.state.Refresh(ctx)
	}
}

// err is nil until the session has proof that it was fenced.
func (s *Session) err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fenced
}

// observe ends the session only on proof of another's fence at or above its own. The verdict of
// a predecessor's ID names an older fence, even if it says "fenced".
func (s *Session) observe(f *fact) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.Head.Version > s.head.Version {
		s.head = f.Head
	}
	if f.Fence != s.writer && f.Fence.Compare(s.writer) >= 0 {
		s.fenced = fmt.Errorf("%w: writer generation %d of %q has replaced %d", ErrFenced, f.Fence.Number, s.object, s.writer.Number)
	}
}

// MissedSince yields the versions after the last one that the application has applied, up to the session's Head.
// They include its own, if it was killed between a receipt and acting on it. Head{} stands for none applied.
//
// The application keeps that head with what it has applied, in the same file or transaction. Nothing here depends
// on the state directory, so no crash, restore or other user of that can make it skip or repeat a version.
//
// A [DroppedError] stands for versions that a history retention has dropped. It fails with ErrNotFound if the
// applied head is not in the chain, as after an accepted loss, and with ErrFenced if a loss has overtaken the session.
func (s *Session) MissedSince(ctx context.Context, applied Head) iter.Seq2[Verdict, error] {
	return func(yield func(Verdict, error) bool) {
		if err := s.missedSince(ctx, applied, yield); err != nil {
			yield(Verdict{}, err)
		}
	}
}

func (s *Session) missedSince(ctx context.Context, applied Head, yield func(Verdict, error) bool) error {
	k, err := s.client.begin(ctx, s.object)
	if err != nil {
		return err
	}
	notInChain := fmt.Errorf("%w: the chain of %q lacks the version %d that was applied", ErrNotFound, s.object, applied.Version)
	contradicts := func(h Head) bool { return h.Version == applied.Version && !applied.Hash.IsZero() && h != applied }
	end := s.Head()
	if end.Version < applied.Version { // The session hears only of its own commits, and not of a Submit's or another writer's.
		p, err := s.inItsEpoch(&k)(ctx, &pb.Read{From: uint64(applied.Version), Limit: 1})
		switch {
		case err != nil:
			return err
		case p.head.Version < applied.Version, p.horizon != nil && contradicts(p.horizon.Head), contradicts(p.receipts[0].Head):
			return notInChain
		}
		return nil
	}
	if contradicts(end) {
		return notInChain
	}
	if end.Version == applied.Version {
		return s.checkEpoch(ctx, &k)
	}
	_, err = k.walk(ctx, Head{Version: applied.Version}, &end, s.inItsEpoch(&k), func(v Verdict, err error) bool {
		if err == nil && contradicts(Head{Version: v.Receipt.Version - 1, Hash: v.Receipt.Previous}) {
			yield(Verdict{}, notInChain)
			return false
		}
		return yield(v, err)
	})
	return err
}

// inItsEpoch reads only from the history that the session opened on.
func (s *Session) inItsEpoch(k *call) reader {
	return func(ctx context.Context, read *pb.Read) (page, error) {
		p, err := k.read(ctx, read)
		if err == nil && p.state.Epoch != s.writer.Epoch {
			return page{}, s.overtaken()
		}
		return p, err
	}
}

// checkEpoch is for a walk that has nothing to read, and so would not notice a loss.
func (s *Session) checkEpoch(ctx context.Context, k *call) error {
	_, err := s.inItsEpoch(k)(ctx, &pb.Read{})
	return err
}

func (s *Session) overtaken() error {
	return fmt.Errorf("%w: an admin has accepted a loss since it opened %q", ErrFenced, s.object)
}
