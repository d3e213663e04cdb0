package ledgerlock

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// WriteOption changes one write.
type WriteOption func(*op)

// WithID names the change. A write that is repeated with its ID, at any time and from any machine, takes effect at most once.
func WithID(id ID) WriteOption { return func(w *op) { w.id, w.named = id, true } }

// WithAttempts sets how many attempts a Put or an Update makes before it closes its ID. The default is 1,000,
// and no ID gets more than 4,096.
func WithAttempts(n int) WriteOption { return func(w *op) { w.attempts = n } }

// Compressed compresses the contents before they are sealed, and lets a reader get them as a difference from another such version.
// Never use it if they hold a secret beside text that an attacker can choose: the sizes, which show on the network and on disks,
// say whether that text resembles the secret. It is the same change either way, so a retry need not repeat this option.
func Compressed() WriteOption { return func(w *op) { w.smallForm = true } }

// Uncompressed seals the contents as they are, which is the default. It overrides [Compressed] and [WithCompression].
func Uncompressed() WriteOption { return func(w *op) { w.plainForm = true } }

// Put commits contents on whatever the object's head is. It fences the object's open session, if there is one.
func (c *Client) Put(ctx context.Context, object string, contents []byte, opts ...WriteOption) (Verdict, error) {
	return c.newWrite(ctx, object, contents, opts).run(ctx)
}

// newWrite returns a Put. If that can't be made, its err says why, and it ends as it starts.
func (c *Client) newWrite(ctx context.Context, object string, contents []byte, opts []WriteOption) *op {
	w := getOp()
	w.begin(ctx, c, object, contents, opts)
	return w
}

func (w *op) begin(ctx context.Context, c *Client, object string, contents []byte, opts []WriteOption) {
	if w.err = w.configure(contents, opts); w.err == nil {
		if c.renewer != nil && !c.rights.Load().CanWrite(object) && c.state.Refresh(ctx) == nil { // It is about to wait for new rights.
			known := c.knownOf(object)
			begun := known.heads.BeginWrite(ctx, known.get().fence)
			defer begun.End()
			w.begunEarly = new(begun)
		}
		w.call, w.err = c.beginWrite(ctx, object)
	}
	w.Client, w.object = c, object
}

func (w *op) configure(contents []byte, opts []WriteOption) error {
	w.plain, w.attempts = contents, defaultAttempts
	for _, opt := range opts {
		opt(w)
	}
	err := checkSize(contents)
	if err == nil && w.named {
		_, err = proof.IDOf(w.id[:])
	}
	return err
}

func checkSize(contents []byte) error {
	if len(contents) > MaxContents {
		return fmt.Errorf("the contents have %d bytes, and the limit is %d (1 MiB)", len(contents), MaxContents)
	}
	return nil
}

// needsAgentCheck reports whether some contents would harm an agent that is too old. A rollout makes that check for all its objects at once.
func (w *op) needsAgentCheck(contents []byte) bool {
	return envelope.Is(contents) && !w.agentsChecked && w.kind != kindPutAt
}

func (w *op) checkAgents(ctx context.Context) error {
	err := w.agents.Check(ctx, w.fleet(0), w.object)
	w.agentsChecked = err == nil
	return err
}

// Commit commits contents if the object's head is the expected one, and closes the ID if not.
// Head{} creates the object, and a head without a hash compares the version alone.
// It is a session of its own, so another writer's commit or Open just before it closes it as fenced.
func (c *Client) Commit(ctx context.Context, object string, expected Head, contents []byte, opts ...WriteOption) (Verdict, error) {
	return c.newWrite(ctx, object, contents, opts).expect(kindCommit, expected).run(ctx)
}

// expect makes it a write of one transaction, on that head.
func (w *op) expect(k kind, expected Head) *op {
	w.kind, w.expected, w.single = k, expected, true
	return w
}

// Update reads the object, and commits what next makes of it, again and again until no other writer gets between.
// An object that does not exist is a Value with no contents, at version 0. One that is deleted has none at the deletion's version.
//
// Each attempt has other contents, so change stands for them: it describes the change, such as "add 5", and an ID
// is reused if it comes with another description. If the ID already has a verdict, next is not called.
// If next fails after an attempt was sent, the ID is closed, with that error as the verdict's Cause.
func (c *Client) Update(ctx context.Context, object string, change []byte, next func(current Value) ([]byte, error), opts ...WriteOption) (Verdict, error) {
	w := c.newWrite(ctx, object, nil, opts)
	w.kind, w.plain, w.update = kindUpdate, change, &update{next: next}
	w.turn.Token = host.Random() | 1
	return w.run(ctx)
}

// update is an Update's function, and the contents that it has last made.
type update struct {
	next     func(current Value) ([]byte, error)
	contents []byte
	took     time.Duration // The last read and call of the function took so long.
}

// compute reads the object, and makes the contents of an Update's next attempt.
func (w *op) compute(ctx context.Context) error {
	w.chooseTurnForAttempt(len(w.update.contents))
	current, err := w.get(ctx, 0)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	w.expected = current.Head()
	start, read := w.began, w.rt.Elapsed()
	if w.turn.Taken { // The read has waited in the queue.
		start = read
	}
	if w.update.contents, w.cause = w.update.next(current); w.cause == nil {
		w.cause = checkSize(w.update.contents)
	}
	if w.cause == nil && w.needsAgentCheck(w.update.contents) {
		w.cause = w.checkAgents(ctx)
	}
	now := w.rt.Elapsed() // Only the function can be too slow for any turn, since a slow read keeps its own.
	if w.update.took = max(now-read, min(now-start, pb.MaxTurn)); w.cause != nil && w.sent == nil {
		w.giveUpTurn(ctx)
	}
	return w.cause
}

// giveUpTurn lets the other writers go on at once, if they wait for an Update that will make no attempt.
func (w *op) giveUpTurn(ctx context.Context) {
	if w.turn.Taken {
		_ = w.readHead(ctx) // Otherwise the turn lapses.
	}
}

// Submit sends a request that a session prepared, and returns its verdict.
func (c *Client) Submit(ctx context.Context, r *Request) (Verdict, error) {
	if r == nil || r.saved == nil {
		return Verdict{}, errors.New("the request is empty")
	}
	w := c.newWrite(ctx, r.object, nil, []WriteOption{WithID(r.ID())})
	if w.err == nil && r.cluster != c.cluster {
		w.err = fmt.Errorf("the request was prepared for cluster %s, not %s", r.cluster, c.cluster)
	}
	w.kind, w.single, w.prepared = kindSubmit, true, r
	return w.run(ctx)
}

// Delete commits a deletion on whatever the object's head is, as [Client.Put] commits contents.
//
// The deletion is the object's next version, with an ordinary receipt. Get then finds nothing, and List passes the
// object by. Its history, verdicts and fence stay, and a later commit takes the next version number.
func (c *Client) Delete(ctx context.Context, object string, opts ...WriteOption) (Verdict, error) {
	w := c.newWrite(ctx, object, nil, deleting(opts))
	if c.deletesOnce {
		w.kind, w.turn.Token = kindDeleteOnce, host.Random()|1
	}
	return w.run(ctx)
}

// findContents comes before each attempt of a deletion that must not follow another, as an Update's read does.
func (w *op) findContents(ctx context.Context) error {
	w.chooseTurnForAttempt(0)
	p, err := w.read(ctx, &pb.Read{Limit: 1})
	if err != nil {
		return err
	}
	if w.expected = p.head; p.head.Version > 0 && !p.receipts[0].Deletes() {
		return nil
	}
	if w.sent == nil {
		w.giveUpTurn(ctx)
	}
	if w.sent == nil && w.named { // Another call with this ID may have made the deletion since the first look-up.
		if err := w.lookUpID(ctx); err != nil || w.last != nil {
			return err
		}
	}
	w.cause = fmt.Errorf("%w: %q has no contents at version %d", ErrNotFound, w.object, p.head.Version)
	return w.cause
}

// DeleteIf is [Client.Delete] if the object's head is the expected one, and closes the ID if not, as [Client.Commit] does.
func (c *Client) DeleteIf(ctx context.Context, object string, expected Head, opts ...WriteOption) (Verdict, error) {
	return c.Commit(ctx, object, expected, nil, deleting(opts)...)
}

// Delete is [Session.Commit] for a deletion. The session goes on.
func (s *Session) Delete(ctx context.Context, expected Head, opts ...WriteOption) (Verdict, error) {
	return s.Commit(ctx, expected, nil, deleting(opts)...)
}

// deleting returns the options of a write that deletes its object.
func deleting(opts []WriteOption) []WriteOption {
	return append([]WriteOption{func(w *op) { w.deletion = true }}, opts...)
}
