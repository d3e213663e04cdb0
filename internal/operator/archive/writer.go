package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The store is a follower's only memory, and its condition on creating an object is the only lock.
// Of two followers that write the same segment, one is refused. That one drops its pages, and stands by for as long as the other goes on.

const (
	// A follower that stands by takes over after this long without a new segment.
	takeOverAfter = 5 * interval / 2
	// A header has the state if the bodies since the last that had it are stateShare times as large, or are stateEvery in number.
	stateShare, stateEvery = 8, 32
	maxRetryPause          = 2 * time.Second
	// A call to the store has storeLimit, and the time for its bytes at slowStore in a second. A write that runs out of that gets more.
	storeLimit, maxStoreLimit = 10 * time.Second, 10 * time.Minute
	slowStore                 = 1 << 20
)

var errOvertaken = errors.New("another follower has written the segment")

// writer adds segments to one base.
type writer struct {
	*Follower
	tip atomic.Pointer[tip] // This is the last segment that is known to be in the store.
	// successor is set once the base is to be closed.
	successor atomic.Pointer[writer]
	wake      host.Signal
	handover  *handover
	uploading atomic.Int64 // This counts the bytes of the objects that are being created.
	// These belong to the writer's goroutine.
	currentTo  time.Duration // The tip had all that was decided at this moment.
	refreshed  time.Duration // This is when all ranges were last read.
	sinceState int           // These many bytes have been written since a header had the state.
}

func (f *Follower) newWriter(t *tip, h *handover) *writer {
	w := &writer{Follower: f, wake: f.Runtime.NewSignal(), handover: h}
	w.adopt(t)
	return w
}

// adopt takes a tip that was read from the store.
func (w *writer) adopt(t *tip) {
	w.tip.Store(t)
	w.report(t, w.Runtime.Elapsed()-max(w.Pool.Clock().Sub(time.UnixMilli(t.CurrentMs)), 0))
}

// closeFor has the writer end its base, and then wake another. Any goroutine may call it.
func (w *writer) closeFor(successor *writer) {
	if w.successor.Swap(successor) == nil {
		w.wake.Notify()
	}
}

func (w *writer) closing() bool { return w.successor.Load() != nil }

// run returns nil once the base is closed. Any error needs another look at the whole archive.
func (w *writer) run(ctx context.Context) error {
	for patience := time.Duration(0); ; {
		err := w.standBy(ctx, patience)
		if err == nil && w.tip.Load().closed() {
			return nil
		} else if err == nil {
			err = w.work(ctx)
		}
		switch patience = 0; {
		case errors.Is(err, errOvertaken):
			patience = takeOverAfter
		case ctx.Err() != nil, isFatal(err), isDamage(err), errors.Is(err, errLaterEpoch):
			return err
		case err != nil:
			w.complain(ctx, err)
			host.Sleep(ctx, w.Runtime, interval)
		}
	}
}

// standBy follows what others write, until they have written nothing for some time.
func (w *writer) standBy(ctx context.Context, patience time.Duration) error {
	if patience > 0 {
		w.standingBy.Add(1)
		defer w.standingBy.Add(-1)
	}
	for last := w.Runtime.Elapsed(); !w.tip.Load().closed(); {
		var next *tip
		err := w.within(ctx, storeLimit, func(ctx context.Context) (err error) {
			next, err = w.advance(ctx, w.tip.Load())
			return err
		})
		left := last + patience - w.Runtime.Elapsed()
		switch {
		case err == nil:
			w.adopt(next)
			last = w.Runtime.Elapsed()
		case !errors.Is(err, errMissing):
			return err
		case left <= 0 || w.closing() || ctx.Err() != nil:
			return context.Cause(ctx)
		default:
			w.wake.Wait(ctx, min(left, interval/2))
		}
	}
	return nil
}

// work is one stint. It returns nil once it has closed the base.
func (w *writer) work(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	s := &stint{
		writer: w, ctx: ctx, state: w.tip.Load().next(), reads: map[*track]time.Duration{}, checks: map[*track]time.Duration{},
		tracks: map[uint64]*track{}, writes: host.NewGroup(w.Runtime), calls: host.NewGroup(w.Runtime), results: host.NewMailbox[result](w.Runtime),
	}
	s.uploads = uploads{writerID: host.Random(), lastAnnex: w.tip.Load().BaseAnnexes}
	defer s.writes.Wait()
	defer s.calls.Wait()
	defer cancel()
	w.refreshed = w.Runtime.Elapsed()
	s.trackRanges(s.state.Ranges, w.currentTo)
	for hurry := false; ; {
		var err error
		next := w.Runtime.Elapsed() + interval
		switch hurry, err = s.round(hurry); {
		case err != nil:
			w.discard(ctx, s.annexes)
			return err
		case w.tip.Load().closed():
			w.successor.Load().wake.Notify()
			return nil
		case !hurry:
			w.wake.Wait(ctx, max(next-w.Runtime.Elapsed(), 0))
		}
	}
}

// draft is a segment that has yet to be written. Its pages lead to a state.
type draft struct {
	after    *state
	body     *pb.SegmentBody
	annexes  []*annex
	writerID uint64
	stage    pb.SegmentHeader_Stage
	current  time.Duration
}

// write makes the next segment, once its annexes exist. It waits for as long as the store is away.
func (w *writer) write(ctx context.Context, d draft) error {
	data, digest := storeBody(d.body)
	for _, a := range d.annexes {
		if err := a.wait(); err != nil {
			return err
		}
	}
	header := w.nextHeader(d, digest)
	encoded := encode(header)
	hash := sha256.Sum256(encoded)
	seal, err := w.askControl(ctx, &pb.ReadControl{Seal: hash[:]})
	if err != nil {
		w.discard(ctx, d.annexes)
		return err
	}
	written := &tip{segment{SegmentHeader: header, hash: hash[:]}, d.after.ArchiveState, d.after.sizes}
	head := encodeHead(&pb.SealedHeader{Header: encoded, Seal: seal.signed}, seal.control.GetLevel())
	err = w.persist(ctx, written.name(), len(head)+len(data), func(ctx context.Context) error { return w.tryToCreate(ctx, written, head, data) })
	if errors.Is(err, errOvertaken) {
		w.discard(ctx, d.annexes)
	}
	if err != nil {
		return err
	}
	w.tip.Store(written)
	w.report(written, d.current)
	return nil
}

func (w *writer) nextHeader(d draft, body *pb.BodyDigest) *pb.SegmentHeader {
	last, ca, after := w.tip.Load(), w.Verifier.CA().Current(), d.after.ArchiveState
	h := &pb.SegmentHeader{
		Cluster: ca.Cluster[:], Rehearsal: ca.Rehearsal(), Ca: last.Ca, Epoch: last.Epoch, Base: last.Base, Number: last.Number + 1,
		Previous: last.hash, Body: body, BaseBytes: last.BaseBytes + body.Bytes, BaseAnnexes: last.BaseAnnexes + uint64(len(d.annexes)), Writer: d.writerID,
		Stage: d.stage, ReadyIn: last.ReadyIn, ReadyMs: last.ReadyMs, StateIn: last.StateIn,
		AccessNumber: new(after.Access.GetNumber()),
		CurrentMs:    w.Pool.Clock().Add(d.current - w.Runtime.Elapsed()).UnixMilli(),
	}
	for _, a := range d.annexes {
		h.Annexes, h.BaseBytes = append(h.Annexes, a.digest), h.BaseBytes+a.digest.Bytes
	}
	if h.Number == 1 {
		h.Ca, h.FirstBounds = ca.Key(), last.FirstBounds
	}
	if !last.ready() && d.stage == pb.SegmentHeader_READY {
		h.ReadyIn, h.ReadyMs = h.Number, wholeUntil(after)
	}
	if w.sinceState += int(body.Bytes); h.Number == 1 || len(h.Annexes) > 0 || h.Number >= h.StateIn+stateEvery || w.sinceState >= stateShare*after.SizeVT() {
		h.State, h.Sizes, h.StateIn, w.sinceState = after, d.after.sizes.encode(), h.Number, 0
	}
	return h
}

// persist tries to create an object of some size until it exists.
func (w *writer) persist(ctx context.Context, name string, size int, try func(context.Context) error) error {
	limit := storeLimit + time.Duration(w.uploading.Add(int64(size)))*time.Second/slowStore // It shares the link with the others.
	defer w.uploading.Add(-int64(size))
	for pause := interval / 10; ; pause = min(2*pause, maxRetryPause) {
		began := w.Runtime.Elapsed()
		err := w.refusal(w.within(ctx, limit, try))
		if err == nil {
			w.countSegment(size)
		}
		if err == nil || errors.Is(err, errOvertaken) {
			w.admitted.Store(true)
			return err
		}
		if ctx.Err() != nil || isDamage(err) || isFatal(err) {
			return err
		}
		if w.Runtime.Elapsed()-began >= limit {
			limit = min(2*limit, maxStoreLimit)
		}
		w.complain(ctx, fmt.Errorf("writing %s: %w", name, err))
		host.Sleep(ctx, w.Runtime, host.Jitter(pause))
	}
}

// tryToCreate may find its own segment, after a lost reply.
func (w *writer) tryToCreate(ctx context.Context, t *tip, head, body []byte) error {
	err := w.Store.Create(ctx, t.name(), func(to io.Writer) error {
		_, err := to.Write(head)
		if err == nil {
			_, err = to.Write(body)
		}
		return err
	})
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	found, err := w.read(ctx, t.base(), t.Number, headerOnly)
	if err == nil && !bytes.Equal(found.hash, t.hash) {
		return errOvertaken
	}
	return err
}

// within bounds a call to the store, whose connection may have died silently.
func (f *Follower) within(ctx context.Context, limit time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	f.Runtime.Go(func() {
		if host.Sleep(ctx, f.Runtime, limit) {
			cancel(fmt.Errorf("%s has not answered in %s", f.Store, limit.Round(time.Second)))
		}
	})
	if err := call(ctx); err == nil || ctx.Err() == nil {
		return err
	}
	return context.Cause(ctx)
}
