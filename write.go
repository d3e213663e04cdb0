package ledgerlock

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// WriteOption changes one write.
type WriteOption func(*write)

// WithID names the change. A write that is repeated with its ID, at any time and from any machine, takes effect at most once.
func WithID(id ID) WriteOption { return func(w *write) { w.id, w.named = id, true } }

// WithAttempts sets how many attempts a Put or an Update makes before it closes its ID. The default is 1,000,
// and no ID gets more than 4,096.
func WithAttempts(n int) WriteOption { return func(w *write) { w.attempts = n } }

// Put commits contents on whatever the object's head is. It fences the object's open session, if there is one.
func (c *Client) Put(ctx context.Context, object string, contents []byte, opts ...WriteOption) (Verdict, error) {
	return c.newWrite(ctx, object, contents, opts).run(ctx)
}

// Commit commits contents if the object's head is the expected one, and closes the ID if not.
// Head{} creates the object, and a head without a hash compares the version alone.
// It is a session of its own, so another writer's commit or Open just before it closes it as fenced.
func (c *Client) Commit(ctx context.Context, object string, expected Head, contents []byte, opts ...WriteOption) (Verdict, error) {
	return c.newWrite(ctx, object, contents, opts).expect(kindCommit, expected).run(ctx)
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
	w.turn.token = host.Random() | 1
	return w.run(ctx)
}

// update is an Update's function, and the contents that it has last made.
type update struct {
	next     func(current Value) ([]byte, error)
	contents []byte
	took     time.Duration // The last read and call of the function took so long.
}

// compute reads the object, and makes the contents of an Update's next attempt.
func (w *write) compute(ctx context.Context) error {
	w.prepareToLose(len(w.update.contents))
	current, err := w.get(ctx, 0)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	w.expected = current.Head()
	start := w.began
	if w.turn.taken { // The read has waited in line.
		start = w.rt.Elapsed()
	}
	if w.update.contents, w.cause = w.update.next(current); w.cause == nil {
		w.cause = checkSize(w.update.contents)
	}
	if w.update.took = w.rt.Elapsed() - start; w.cause != nil && w.sent == nil {
		w.giveUpTurn(ctx)
	}
	return w.cause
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

func checkSize(contents []byte) error {
	if len(contents) > MaxContents {
		return fmt.Errorf("the contents have %d bytes, and the limit is %d (1 MiB)", len(contents), MaxContents)
	}
	return nil
}

// newWrite returns a Put. If that can't be made, its err says why, and it ends as it starts.
func (c *Client) newWrite(ctx context.Context, object string, contents []byte, opts []WriteOption) *write {
	w := getWrite()
	w.begin(ctx, c, object, contents, opts)
	return w
}

// writes keeps the memory of those that have ended, which is half of what a commit would otherwise allocate.
var writes = sync.Pool{New: func() any { return new(write) }}

const maxKeptBuffer = 16 << 10

func getWrite() *write { return writes.Get().(*write) }

// release ends the use of a write, and of the requests that it has built.
func (w *write) release() {
	buffer := w.buffer
	if w.bufferHeld || cap(buffer) > maxKeptBuffer {
		buffer = nil
	}
	*w = write{buffer: buffer}
	writes.Put(w)
}

func (w *write) begin(ctx context.Context, c *Client, object string, contents []byte, opts []WriteOption) {
	if w.err = w.configure(contents, opts); w.err == nil {
		w.call, w.err = c.beginWrite(ctx, object)
	}
	w.Client, w.object = c, object
}

// expect makes it a write of one transaction, on that head.
func (w *write) expect(k kind, expected Head) *write {
	w.kind, w.expected, w.single = k, expected, true
	return w
}

func (w *write) configure(contents []byte, opts []WriteOption) error {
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

var scratches = sync.Pool{New: func() any { return new(seal.Scratch) }}

// build seals the request of an attempt.
func (w *write) build() *Request {
	contents, expected := w.plain, w.expected
	t := pb.Transaction{Id: w.id[:]}
	switch w.kind {
	case kindPut:
		expected = w.view.head
	case kindPutAt:
		// The closure of a single transaction is the ID's verdict, and says that the head moved.
		w.single = w.view.head.Version > expected.Version
	case kindUpdate:
		mine := w.identify(w.view.keys.Secret)
		contents, t.Change = w.update.contents, mine.change[:]
	}
	if t.Expected = expected.Message(); !w.single {
		t.Attempt = w.number
	}
	if w.session != nil {
		t.Writer = w.session.writer.Message()
	} else {
		t.Replaces, t.Writer = w.view.fence.Message(), successor(w.view.fence).Message()
	}
	scratch := scratches.Get().(*seal.Scratch)
	defer scratches.Put(scratch)
	switch keys := w.sealingKeys(); {
	case w.deletion:
		keys.SealDeletion(&t, w.object, scratch)
	case w.reuseSeal(&t, keys):
	case w.compresses():
		keys.SealCompressed(&t, w.object, contents, scratch)
	default:
		keys.Seal(&t, w.object, contents, scratch)
	}
	if w.sending != nil { // The store has an earlier request until this one replaces it.
		return newRequest(nil, w.cluster, w.object, &t)
	}
	r := newRequest(w.buffer, w.cluster, w.object, &t)
	w.buffer = r.saved
	return r
}

func successor(fence proof.Writer) proof.Writer {
	return proof.Writer{Epoch: fence.Epoch, Number: fence.Number + 1, Nonce: host.Random()}
}

// identify returns what this call means to commit, as the verdict table compares it.
func (w *write) identify(secret seal.ObjectSecret) contents {
	switch w.kind {
	case kindSubmit:
		return w.prepared.contents
	case kindUpdate:
		return contents{change: secret.Salt(w.object, w.id).ChangeDigest(w.plain)}
	}
	if w.deletion {
		return contents{digest: proof.DeletionDigest}
	}
	return contents{digest: secret.Salt(w.object, w.id).Digest(w.plain)}
}
