package check

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock"
)

// Witness turns the library's answers into events, after verifying each for itself.
type Witness struct {
	Recorder Recorder
	Proofs   *Proofs
	// Now reads the clock that all recorders share, in nanoseconds. It is not the client's clock.
	Now func() int64
}

// Change is what a caller wants to commit.
type Change struct {
	Object string
	ID     ledgerlock.ID
	// Contents are those to commit, or an Update's description.
	Contents []byte
	// Once, unless it is 0, names an application's change that must take effect at most once.
	Once uint64
}

// Client has the library's calls, and records each.
type Client struct {
	name      uint64 // the fingerprint of its enrolled name, if IsNamed has given that
	witness   *Witness
	number    uint32
	library   *ledgerlock.Client
	pipelined *pipelined // This is nil unless the commits go through a pipeline.
}

// Client wraps a client of the library, which reports then know by a number.
func (w *Witness) Client(number uint32, library *ledgerlock.Client) *Client {
	return &Client{witness: w, number: number, library: library}
}

func (c *Client) begin(op Op, object string, id ledgerlock.ID) Event {
	return Event{Op: op, Client: c.number, Object: object, ID: id, Start: c.witness.Now()}
}

// failure is the outcome of a call with no answer.
func failure(cause error) Outcome {
	switch {
	case errors.Is(cause, ledgerlock.ErrNoVerdict):
		return Absent
	case errors.Is(cause, ledgerlock.ErrTooOld):
		return TooOld
	case errors.Is(cause, ledgerlock.ErrRolledBack):
		return Halted
	}
	return Unknown
}

// answer records the end of a call that gives a verdict. Unless it is nil, own says whether
// a statement is about the caller's contents.
func (c *Client) answer(e Event, v ledgerlock.Verdict, err error, own func(*attested) bool) {
	e.End = c.witness.Now()
	if err == nil && v.Outcome != ledgerlock.Unknown {
		e.Outcome = [...]Outcome{ledgerlock.Committed: Committed, ledgerlock.Closed: Closed, ledgerlock.Reused: Reused}[v.Outcome]
		if e.Flaw = c.witness.Proofs.judge(&e, v, own); e.Flaw == "" && v.Author != "" {
			e.Flaw = c.witness.Proofs.judgeAuthor(&e, v)
		}
	} else if e.Outcome = failure(errors.Join(err, v.Cause)); err != nil && e.Op == Write && e.Outcome == Unknown {
		e.Outcome = NotSent
	}
	c.witness.Recorder.Record(e)
}

// judge gives an event its statement, and says why that doesn't prove the verdict, if it doesn't.
func (p *Proofs) judge(e *Event, v ledgerlock.Verdict, own func(*attested) bool) (flaw string) {
	a, err := p.verify(v.Proof())
	switch {
	case err != nil:
		return "the proof does not verify: " + err.Error()
	case a.object != e.Object || a.id != e.ID || v.Object != e.Object || v.ID != e.ID:
		return fmt.Sprintf("the answer is about ID %s of object %q", ledgerlock.ID(a.id), a.object)
	}
	e.Statement = a.Statement
	switch r := v.Receipt; {
	case (r != nil) != (a.Kind == Receipt) || (v.Closure != nil) != (a.Kind == Closure),
		r != nil && (uint64(r.Version) != a.Version || cut(r.Hash[:]) != a.Hash || r.Deleted != (a.digest == deletionDigest) ||
			uint64(r.KeyGeneration) != a.Key || uint64(r.WriterGeneration) != a.Writer):
		return "the verdict shows other values than its statement"
	case own == nil:
	case e.Outcome == Reused && (a.Reason == Resolved || own(a)):
		return "the proof of reuse is not about other contents"
	case e.Outcome != Reused && a.Reason != Resolved && !own(a):
		return "the statement is about other contents"
	}
	return ""
}

// offer records that contents are about to be sent, and returns the event of the call that sends them.
// The statement has the version and the writer that the call asks for, if any.
func (c *Client) offer(change Change, wanted Statement) Event {
	e := c.begin(Offer, change.Object, change.ID)
	e.Request = Fingerprint(change.Contents)
	c.recordOffer(e, e.Request, change.Once, wanted)
	e.Op = Write
	return e
}

func (c *Client) recordOffer(call Event, contents, once uint64, wanted Statement) {
	call.Op, call.End, call.Contents, call.Change, call.Statement = Offer, call.Start, contents, once, wanted
	c.witness.Recorder.Record(call)
}

// write records a call that sends fixed contents.
func (c *Client) write(e Event, change Change, send func(ledgerlock.WriteOption) (ledgerlock.Verdict, error)) (ledgerlock.Verdict, error) {
	v, err := send(ledgerlock.WithID(change.ID))
	c.answer(e, v, err, func(a *attested) bool { return a.change == [32]byte{} && a.hasContents(change.Contents) })
	return v, err
}

// Put records the library's.
func (c *Client) Put(ctx context.Context, change Change) (ledgerlock.Verdict, error) {
	return c.write(c.offer(change, Statement{}), change, func(id ledgerlock.WriteOption) (ledgerlock.Verdict, error) {
		switch p := c.pipelined; {
		case p != nil && change.deletes():
			return p.await(func(done done) error { return p.Delete(ctx, change.Object, done, id) })
		case p != nil:
			return p.await(func(done done) error { return p.Put(ctx, change.Object, change.Contents, done, id) })
		case change.deletes():
			return c.library.Delete(ctx, change.Object, id)
		}
		return c.library.Put(ctx, change.Object, change.Contents, id)
	})
}

// Commit records the library's.
func (c *Client) Commit(ctx context.Context, expected ledgerlock.Head, change Change) (ledgerlock.Verdict, error) {
	e := c.offer(change, Statement{Version: uint64(expected.Version) + 1})
	return c.write(e, change, func(id ledgerlock.WriteOption) (ledgerlock.Verdict, error) {
		if change.deletes() {
			return c.library.DeleteIf(ctx, change.Object, expected, id)
		}
		if p := c.pipelined; p != nil {
			return p.await(func(done done) error { return p.Commit(ctx, change.Object, expected, change.Contents, done, id) })
		}
		return c.library.Commit(ctx, change.Object, expected, change.Contents, id)
	})
}

// Update records the library's, and what each attempt offers on which version.
func (c *Client) Update(ctx context.Context, change Change, next func(ledgerlock.Value) ([]byte, error)) (ledgerlock.Verdict, error) {
	e := c.begin(Write, change.Object, change.ID)
	e.Request = ^Fingerprint(change.Contents) // never that of a Put with the same bytes
	v, err := c.library.Update(ctx, change.Object, change.Contents, func(current ledgerlock.Value) ([]byte, error) {
		c.learnValue(change.Object, e.Start, current)
		contents, err := next(current)
		if err == nil {
			c.recordOffer(e, Fingerprint(contents), change.Once, Statement{Version: uint64(current.Head().Version) + 1})
		}
		return contents, err
	}, ledgerlock.WithID(change.ID))
	c.answer(e, v, err, func(a *attested) bool { return a.hasChange(change.Contents) })
	return v, err
}

// Resolve records the library's.
func (c *Client) Resolve(ctx context.Context, object string, id ledgerlock.ID) (ledgerlock.Verdict, error) {
	e := c.begin(Resolve, object, id)
	v, err := c.library.Resolve(ctx, object, id)
	c.answer(e, v, err, nil)
	return v, err
}

// Lookup records the library's.
func (c *Client) Lookup(ctx context.Context, object string, id ledgerlock.ID) (ledgerlock.Verdict, error) {
	e := c.begin(Lookup, object, id)
	v, err := c.library.Lookup(ctx, object, id)
	c.answer(e, v, err, nil)
	return v, err
}

// Session has a session's calls, and records each.
type Session struct {
	client  *Client
	object  string
	library *ledgerlock.Session
}

// Open records the library's, and the verdicts of the intents that it settled.
func (c *Client) Open(ctx context.Context, object string) (*Session, error) {
	e := c.begin(Open, object, ledgerlock.ID{})
	s, err := c.library.Open(ctx, object)
	if err != nil {
		c.read(e, ledgerlock.Head{}, err)
		return nil, err
	}
	e.Writer = uint64(s.Generation())
	if s.Recorded() {
		e.Change = recordedOpen
	}
	c.read(e, s.Head(), nil)
	for _, v := range s.Settled() {
		c.learn(object, e.Start, v)
	}
	return &Session{c, object, s}, nil
}

// Head is the library's.
func (s *Session) Head() ledgerlock.Head { return s.library.Head() }

// MissedSince records all that the library's yields, and shows it to visit.
func (s *Session) MissedSince(ctx context.Context, applied ledgerlock.Head, visit func(ledgerlock.Verdict, error)) error {
	return s.client.learnAll(s.object, func(yield func(ledgerlock.Verdict, error) bool) {
		s.library.MissedSince(ctx, applied)(func(v ledgerlock.Verdict, err error) bool {
			visit(v, err)
			return yield(v, err)
		})
	}, nil)
}

func (s *Session) offer(expected ledgerlock.Head, change Change) Event {
	return s.client.offer(change, s.wants(expected))
}

func (s *Session) wants(expected ledgerlock.Head) Statement {
	return Statement{Version: uint64(expected.Version) + 1, Writer: uint64(s.library.Generation())}
}

// Commit records the library's.
func (s *Session) Commit(ctx context.Context, expected ledgerlock.Head, change Change) (ledgerlock.Verdict, error) {
	return s.client.write(s.offer(expected, change), change, func(id ledgerlock.WriteOption) (ledgerlock.Verdict, error) {
		if change.deletes() {
			return s.library.Delete(ctx, expected, id)
		}
		if p := s.client.pipelined; p != nil {
			return p.await(func(done done) error { return p.SessionCommit(ctx, s.library, expected, change.Contents, done, id) })
		}
		return s.library.Commit(ctx, expected, change.Contents, id)
	})
}

// Request is a prepared request, in the form in which an outbox keeps it.
type Request struct {
	change Change
	saved  []byte
	wanted Statement
}

// Prepare records an offer, since anyone may submit the request from now on.
func (s *Session) Prepare(ctx context.Context, expected ledgerlock.Head, change Change) (*Request, error) {
	r, err := s.library.Prepare(ctx, expected, change.Contents, ledgerlock.WithID(change.ID))
	if err != nil {
		return nil, err
	}
	s.offer(expected, change)
	saved, err := r.MarshalBinary()
	return &Request{change, saved, s.wants(expected)}, err
}

// Submit records the library's, with an offer of its own, since this client may become the author.
func (c *Client) Submit(ctx context.Context, r *Request) (ledgerlock.Verdict, error) {
	var request ledgerlock.Request
	if err := request.UnmarshalBinary(r.saved); err != nil {
		return ledgerlock.Verdict{}, err
	}
	return c.write(c.offer(r.change, r.wanted), r.change, func(ledgerlock.WriteOption) (ledgerlock.Verdict, error) {
		return c.library.Submit(ctx, &request)
	})
}
