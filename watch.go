package ledgerlock

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A watch's heartbeat.
const (
	DefaultHeartbeat = time.Minute
	MinHeartbeat     = time.Second
)

const (
	// contactTimeout is how long a watch seeks the cluster before it reports trouble, and pauses. It outlasts a failover.
	contactTimeout = 5 * time.Second
	// pageTimeout bounds a read that may bring megabytes over a slow link, while the cluster is in touch.
	pageTimeout = 5 * time.Minute
	// probeAfter is how long such a read may be silent before the watch tests whether the cluster still answers.
	probeAfter = time.Second
	// maxCrowdPause bounds how long a watch waits to ask again, while its node answers the rest of a crowd.
	maxCrowdPause = time.Second
	// leastConnectTime is how long a watch that is about to give up may still take to connect.
	leastConnectTime = 2 * time.Second
)

// WatchOption changes a watch's defaults.
type WatchOption func(*watch)

// WithoutContents makes a watch yield only verdicts.
func WithoutContents() WatchOption { return func(w *watch) { w.contents = false } }

// WithAuthors makes a watch give each verdict its Author.
func WithAuthors() WatchOption { return func(w *watch) { w.authors = true } }

// WithDifferences makes a watch keep a copy of the latest contents, and fetch only the difference to the next, as [Client.GetSince] does.
// The given contents are those of the head that the watch starts after, or nil if the caller lacks them.
func WithDifferences(contents []byte) WatchOption {
	return func(w *watch) {
		w.differences = true
		w.keepBase(w.at, contents)
	}
}

// OnlyNewest makes a watch that is behind skip to the head, for a caller that wants the present and not the history.
// Versions still only rise, and the first is no older than the head when the watch began.
func OnlyNewest() WatchOption { return func(w *watch) { w.newest = true } }

// WithHeartbeat sets how long an idle watch's connection may be silent before it is tested. That bounds the time
// to notice a dead one, and sets the cost on a metered link. A watch that is out of touch pauses for up to a quarter of it.
func WithHeartbeat(every time.Duration) WatchOption { return func(w *watch) { w.heartbeat = every } }

// OnTrouble has report called with the cause when a watch can't tell whether its object changes, and with nil
// once it can again. It is called between values, by the goroutine that iterates.
func OnTrouble(report func(cause error)) WatchOption { return func(w *watch) { w.report = report } }

// GiveUpAfter ends a watch with an error once it has sought the cluster for so long. By default it never gives up.
func GiveUpAfter(outage time.Duration) WatchOption { return func(w *watch) { w.patience = outage } }

// Watch yields the object's versions after a head, in order and with no gaps, as they commit. It verifies each, with
// its link to the one before. The zero Head starts at version 1, and one without a hash stands for its version.
//
// It outlasts any outage. It ends with an error: that of the context, or one that trying again won't mend,
// such as ErrDenied, ErrRolledBack, or ErrNotFound for a head that is not in the chain.
//
// A caller may take as long over a value as it likes. If a retention overtakes it, it is told with ErrDropped, and
// may go on: that comes with the verdict of a version whose contents are gone, or as a [DroppedError]. It may also go on after a [MissingError].
// A deletion comes with ErrDeleted, so that nobody takes it for empty contents, and the caller may go on after that too.
// A watch WithoutContents has no error for it.
func (c *Client) Watch(ctx context.Context, object string, after Head, opts ...WatchOption) iter.Seq2[Value, error] {
	return func(yield func(Value, error) bool) {
		w := &watch{at: after, yield: yield, contents: true, heartbeat: DefaultHeartbeat, report: func(error) {}}
		var err error
		if w.call, err = c.begin(ctx, object); err == nil {
			for _, opt := range opts {
				opt(w)
			}
			err = w.run(ctx)
		}
		if !errors.Is(err, errEnough) {
			yield(Value{}, err)
		}
	}
}

var errEnough = errors.New("the caller wants no more")

// outage is an error that a watch outlasts.
type outage struct{ error }

var errUnchanged error = outage{errors.New("the node ended the watch, though nothing has changed")}

type watch struct {
	call
	contents, newest bool
	authors          bool
	differences      bool
	heartbeat        time.Duration
	patience         time.Duration // This is 0 if the watch never gives up.
	report           func(error)
	yield            func(Value, error) bool
	watcher          *link.Watcher

	at       Head // This is the last version that was yielded or skipped.
	head     Head // This was the object's head when the watch last made contact.
	failures int  // This counts the failures since the watch last worked.
	troubled bool // The watch has reported that it is failing.

	silentSince time.Duration // Unless this is 0, a page's read has ended since nothing was heard from then on.
	notBefore   time.Duration // The node has asked for no further watch until then.
}

func (w *watch) run(ctx context.Context) error {
	if w.heartbeat < MinHeartbeat {
		return fmt.Errorf("%w: a heartbeat is at least %s", ErrInvalid, MinHeartbeat)
	}
	if w.at.Version == 0 && !w.at.Hash.IsZero() {
		return fmt.Errorf("%w: version 0 has no hash", ErrInvalid)
	}
	w.watcher = w.pool.NewWatcher(w.heartbeat)
	defer w.watcher.Close()
	for lostAt := w.rt.Elapsed(); ; {
		err := w.makeContact(ctx, w.within(lostAt, contactTimeout))
		if err == nil {
			err = w.followByLease(ctx, &lostAt)
		}
		if err == nil {
			err = w.connect(ctx, lostAt)
		}
		reached := err == nil || errors.Is(err, errUnchanged) // A late copy of a nudge has that effect.
		if reached {
			w.reportContact()
		}
		for err == nil || errors.Is(err, errLate) {
			err = w.next(ctx)
		}
		passing, ok := errors.AsType[outage](err)
		if !ok {
			return err
		}
		if w.silentSince != 0 {
			lostAt, w.silentSince, reached = w.silentSince, 0, false
		} else if reached {
			lostAt = w.rt.Elapsed()
		}
		// One lost connection is no trouble yet.
		if w.failures++; !w.troubled && (!reached || w.failures > 2) && ctx.Err() == nil {
			w.troubled = true
			w.report(passing.error)
		}
		if !host.Sleep(ctx, w.rt, w.within(lostAt, host.Jitter(min(25*time.Millisecond<<min(2*w.failures, 20), w.heartbeat/4)))) {
			return context.Cause(ctx)
		}
		w.watcher.AwaitTurn(ctx, w.within(lostAt, math.MaxInt64/2))
		if w.within(lostAt, contactTimeout) <= 0 {
			return link.Timeoutf("timed out after %s out of touch: %v", w.patience, passing.error)
		}
	}
}

func (w *watch) reportContact() {
	if w.troubled {
		w.troubled = false
		w.report(nil)
	}
}

// followByLease passes on the object's versions until the watch is to have a connection. After an outage a whole fleet wants one,
// so a node holds each watch by datagram until it has room and time for that. Heard is when the watch was last in touch.
func (w *watch) followByLease(ctx context.Context, heard *time.Duration) error {
	for w.watcher.IsLeased(w.at == w.head) {
		w.reportContact()
		var err error
		switch {
		case w.at.Version < w.head.Version:
		case w.at != w.head: // This finds out that the chain lacks the watch's head.
			err = w.readOn(ctx)
		case w.watcher.Await(ctx, contactTimeout) == link.Moved:
			w.head = Head{Version: w.at.Version + 1}
			err = w.readPage(ctx, w.read)
		default:
			w.failures = 0
		}
		for w.at.Version < w.head.Version && (err == nil || errors.Is(err, errLate)) {
			err = w.readOn(ctx)
		}
		*heard = w.rt.Elapsed()
		if err != nil && !errors.Is(err, errLate) {
			return err
		}
		if w.watcher.IsOutOfTurn() {
			return outage{link.ErrOutOfTurn}
		} else if !w.watcher.IsLeased(false) {
			return nil
		}
		if err := w.makeContact(ctx, w.within(*heard, contactTimeout)); err != nil {
			return err
		}
	}
	return nil
}

// connect gets the connection on which a node holds the watch, unless the contact was made on one.
func (w *watch) connect(ctx context.Context, heard time.Duration) error {
	err := w.watcher.Connect(ctx, max(w.within(heard, contactTimeout), leastConnectTime))
	if err != nil && !errors.Is(err, ErrDenied) && !errors.Is(err, ErrClientClosed) {
		return outage{err}
	}
	return err
}

// within shortens a wait to what is left of the watch's patience.
func (w *watch) within(lostAt, wait time.Duration) time.Duration {
	if w.patience <= 0 {
		return wait
	}
	return min(wait, lostAt+w.patience-w.rt.Elapsed())
}

// readWithin is a read for which running out of time is an outage. It keeps its place in a queue that is known to be long.
func (w *watch) readWithin(ctx context.Context, limit time.Duration, read *pb.Read, by reader) (page, error) {
	limited, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	done := w.rt.NewSignal()
	defer done.Notify()
	w.rt.Go(func() {
		if !done.Wait(context.Background(), limit) && w.patience <= 0 {
			if more := w.pool.Backlog(); more > 0 {
				done.Wait(context.Background(), more)
				limit += more
			}
		}
		cancel(fmt.Errorf("tried for %s", limit.Round(time.Millisecond)))
	})
	p, err := by(limited, read)
	if err != nil && limited.Err() != nil {
		err = outage{err}
	}
	return p, err
}

// readWhileInTouch is readWithin for a page. It goes on while a large reply is arriving, or while the shard answers other reads.
func (w *watch) readWhileInTouch(ctx context.Context, read *pb.Read, by reader) (page, error) {
	limited, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var silentSince atomic.Int64
	aside, heardAt := call{Client: w.Client, object: w.object, known: w.known, view: w.view}, w.rt.Elapsed()
	w.rt.Go(func() {
		for host.Sleep(limited, w.rt, w.within(heardAt, 2*probeAfter)/2) {
			var err error
			if aside.pool.LastArrival() <= heardAt {
				probe := aside.complete(&pb.Request{Call: &pb.Request_Read{Read: &pb.Read{Nonce: newNonce()}}})
				_, err = aside.pool.CallWithin(limited, probe, max(w.within(heardAt, contactTimeout), probeAfter))
			}
			if err != nil && aside.pool.LastArrival() <= heardAt {
				silentSince.Store(int64(heardAt))
				cancel(fmt.Errorf("tried for %s", (w.rt.Elapsed() - heardAt).Round(time.Millisecond)))
			}
			heardAt = w.rt.Elapsed()
		}
	})
	p, err := w.readWithin(limited, pageTimeout, read, by)
	if err != nil {
		w.silentSince = time.Duration(silentSince.Load())
	}
	return p, err
}

// makeContact reads the head. So it fetches the keys, and checks the shard against what this client has proof of.
// Without a connection, the same read has the node hold the watch.
func (w *watch) makeContact(ctx context.Context, limit time.Duration) error {
	p, err := w.readWithin(ctx, max(limit, 0), &pb.Read{StandsFor: w.watcher.StandIn(w.at.Message())}, w.read)
	switch w.head = p.head; {
	case err != nil:
		return err
	case w.head.Version < w.at.Version:
		return fmt.Errorf("%w: %q has no version %d, since its head is %d", ErrNotFound, w.object, w.at.Version, w.head.Version)
	case w.head.Version == w.at.Version && w.at.Hash.IsZero():
		w.at = w.head
	}
	return nil
}

// next waits for the versions that follow, and passes them on.
func (w *watch) next(ctx context.Context) error {
	if pause := w.notBefore - w.rt.Elapsed(); pause > 0 && !host.Sleep(ctx, w.rt, pause) {
		return context.Cause(ctx)
	}
	at, start := w.at.Message(), w.rt.Elapsed()
	_, w.seenEpoch = w.known.heads.Seen()
	reply, err := w.pool.Hold(ctx, &pb.Request{Object: w.object, Told: w.toldOf(w.object), Call: &pb.Request_Watch{Watch: &pb.Watch{
		Version: at.Version, Hash: at.Hash, Contents: w.contents, Newest: w.newest, Authors: w.authors, TakesCompressed: w.contents && !w.plainReads,
		IsBase: w.baseMessage() != nil && w.base.Head == w.at,
	}}}, w.heartbeat)
	if w.rt.Elapsed()-start > 4*contactTimeout {
		w.failures = 0
	}
	switch w.view = w.known.get(); { // Other calls may have learned more meanwhile.
	case err != nil:
		return outage{err}
	case reply.Status == pb.Reply_UNAVAILABLE || reply.Status == pb.Reply_BUSY:
		return outage{link.StatusError(reply)}
	case reply.Status == pb.Reply_INVALID:
		return link.StatusError(reply)
	case len(reply.Proofs) == 0:
		return w.readOn(ctx)
	}
	w.notBefore = w.rt.Elapsed() + min(time.Duration(reply.RetryAfterMs)*time.Millisecond, maxCrowdPause)
	w.seen = Head{} // A watch names no head, so only a read can show that a later epoch has the proven head.
	receipts, err := w.accept(reply)
	if err != nil {
		return err
	}
	proven, epoch := w.known.heads.Seen()
	if receipts[0].Kind == proof.Horizon || proven.Version > 0 && receipts[len(receipts)-1].Epoch > epoch {
		return w.readOn(ctx)
	}
	if err := w.pass(ctx, page{receipts: receipts, sealed: reply.Contents}); err != nil {
		return err
	}
	return w.catchUp(ctx)
}

// catchUp reads on for as long as the watch is far behind, since reads can be made ahead.
func (w *watch) catchUp(ctx context.Context) (err error) {
	ahead := readAhead{client: w.Client, object: w.object}
	defer ahead.stop()
	for err == nil && !w.newest && !w.differences && w.head.Version > w.at.Version+2*historyPage {
		err = w.readPage(ctx, ahead.through(ctx, w.read))
	}
	return err
}

// readOn takes one step with ordinary reads, which find out why the node had nothing to say.
func (w *watch) readOn(ctx context.Context) error {
	if w.at.Version > 0 && !w.at.Hash.IsZero() {
		p, err := w.readWithin(ctx, contactTimeout, &pb.Read{From: uint64(w.at.Version), Limit: 1}, w.read)
		if err != nil && !errors.As(err, new(*MissingError)) {
			return err
		}
		if err == nil && p.horizon == nil && (len(p.receipts) == 0 || p.receipts[0].Head != w.at) {
			return fmt.Errorf("%w: the chain of %q has no version %d with the hash %s", ErrNotFound, w.object, w.at.Version, w.at.Hash)
		}
	}
	return w.readPage(ctx, w.read)
}

// readPage passes on the next versions.
func (w *watch) readPage(ctx context.Context, by reader) error {
	read := &pb.Read{From: uint64(w.at.Version) + 1, Limit: historyPage, Contents: w.contents, Authors: w.authors, Base: w.baseMessage()}
	if w.newest {
		read.From = 0
	}
	if !w.pool.IsConnected() && (w.newest || w.head.Version == w.at.Version+1) { // One version can come by datagram.
		read.Limit = 1
	}
	p, err := w.readWhileInTouch(ctx, read, by)
	switch missing, isMissing := errors.AsType[*MissingError](err); {
	case w.newest && errors.Is(err, ErrDamaged): // The next version will do.
		return outage{err}
	case isMissing && missing.Last > w.at.Version:
		if w.at = (Head{Version: missing.Last}); !w.yield(Value{}, missing) {
			return errEnough
		}
		return nil
	case err != nil:
		return err
	case p.head.Version <= w.at.Version:
		return errUnchanged
	}
	return w.pass(ctx, p)
}

// pass yields a page's versions.
func (w *watch) pass(ctx context.Context, p page) error {
	if p.horizon != nil && !w.newest {
		if w.at = p.horizon.Head; !w.yield(Value{}, p.dropped()) {
			return errEnough
		}
	}
	for i := range p.receipts {
		r := &p.receipts[i]
		follows := r.Head.Version == w.at.Version+1 && (w.at.Hash.IsZero() || r.Previous == w.at.Hash)
		skips := w.newest && r.Head.Version > w.at.Version+1
		if r.Kind != proof.Receipt || !follows && !skips {
			return w.brokenChain(w.at.Version + 1)
		}
		if w.prove(r) {
			return errLate
		}
		value, err := w.open(p, i)
		if errors.Is(err, errWrongBase) {
			return nil // The watch asks for this version again, and has no base now.
		}
		if w.at, w.failures = r.Head, 0; w.newest && w.at.Version < w.head.Version {
			continue // This version was read for other watchers, just before this watch made contact.
		}
		if err := w.show(ctx, r, value, err); err != nil {
			return err
		}
	}
	return nil
}

// open returns the contents of one of a page's versions, if the watch is for contents.
func (w *watch) open(p page, i int) (Value, error) {
	if !w.contents {
		return Value{}, nil
	}
	value, err := w.value(p, i)
	if err == nil {
		w.keepBase(value.Head(), value.Contents)
	}
	return value, err
}

// keepBase copies the contents, since the caller may change its own.
func (w *watch) keepBase(head Head, contents []byte) {
	if w.base != nil {
		w.base = newBase(head, append(w.base.Contents[:0], contents...))
	} else if w.differences {
		w.base = newBase(head, slices.Clone(contents))
	}
}

// show yields a version, given what came of opening it.
func (w *watch) show(ctx context.Context, r *fact, value Value, err error) error {
	switch dropped := errors.Is(err, ErrDropped); {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case dropped && w.newest:
		return nil // Its contents were dropped, so this version is no longer the newest.
	case err != nil && !dropped && !r.Deletes():
		return err
	}
	if value.Verdict = r.verdict(); !w.yield(value, err) {
		return errEnough
	}
	return nil
}
