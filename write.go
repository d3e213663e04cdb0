package ledgerlock

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// WriteOption changes one write.
type WriteOption func(*op)

// WithID names the change. A write that is repeated with its ID, at any time and from any machine, takes effect at most once.
func WithID(id ID) WriteOption { return func(w *op) { w.id, w.named = id, true } }

// WithAttempts sets how many attempts a Put or an Update makes before it closes its ID. The default is 1,000,
// and no ID gets more than 4,096.
func WithAttempts(n int) WriteOption { return func(w *op) { w.attempts = n } }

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
func (w *op) compute(ctx context.Context) error {
	w.chooseTurnForAttempt(len(w.update.contents))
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

// ErrDeleted means that a version is a deletion, and has no contents. The Value that comes with it has that version's verdict.
var ErrDeleted = errors.New("the object was deleted")

// Delete commits a deletion on whatever the object's head is, as [Client.Put] commits contents.
//
// The deletion is the object's next version, with an ordinary receipt. Get then finds nothing, and List passes the
// object by. Its history, verdicts and fence stay, and a later commit takes the next version number.
func (c *Client) Delete(ctx context.Context, object string, opts ...WriteOption) (Verdict, error) {
	w := c.newWrite(ctx, object, nil, deleting(opts))
	if c.deletesOnce {
		w.kind, w.turn.token = kindDeleteOnce, host.Random()|1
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
	if w.expected = p.head; p.head.Version == 0 || p.receipts[0].Deletes() {
		if w.cause = fmt.Errorf("%w: %q has no contents at version %d", ErrNotFound, w.object, p.head.Version); w.sent == nil {
			w.giveUpTurn(ctx)
		}
	}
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

// Delete starts a [Client.Delete].
func (p *Pipeline) Delete(ctx context.Context, object string, done func(Verdict, error), opts ...WriteOption) error {
	return p.Put(ctx, object, nil, done, deleting(opts)...)
}

// DeletionsInDoubt is [Client.InDoubt] for the requests that would delete the object.
func (c *Client) DeletionsInDoubt(ctx context.Context, object string) ([]*Request, error) {
	return c.inDoubt(ctx, object, func(_ *call, r *Request) (bool, error) { return r.contents.digest == proof.DeletionDigest, nil })
}

// deleting returns the options of a write that deletes its object.
func deleting(opts []WriteOption) []WriteOption {
	return append([]WriteOption{func(w *op) { w.deletion = true }}, opts...)
}

// requestFormat numbers a saved request's layout: the format (1 byte), the cluster (16), the object's
// length (2), the object, the transaction as on the wire, and a CRC-32 of all that (4).
const requestFormat = 1

const requestHeader = 1 + len(pki.ClusterID{}) + 2

// Request is a sealed transaction, made by [Session.Prepare]. It holds no key and no plain contents.
// Submitting it any number of times, from any process, commits it at most once.
type Request struct {
	cluster  pki.ClusterID
	object   string
	id       ID
	attempt  uint32
	contents contents
	saved    []byte // all of it, in that layout. It never changes.
}

// newRequest encodes a transaction, in the buffer if that has room.
func newRequest(buffer []byte, cluster pki.ClusterID, object string, t *pb.Transaction) *Request {
	size := t.SizeVT()
	b := append(append(slices.Grow(buffer[:0], requestHeader+len(object)+size+crc32.Size), requestFormat), cluster[:]...)
	b = append(binary.BigEndian.AppendUint16(b, uint16(len(object))), object...)
	_, _ = t.MarshalToSizedBufferVT(b[len(b) : len(b)+size]) // The buffer has room, so this can't fail.
	b = b[:len(b)+size]
	return &Request{
		cluster, object, ID(t.Id), t.Attempt, contents{proof.HashOf(t.Digest), proof.HashOf(t.Change)},
		binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)),
	}
}

// Object is what the request changes.
func (r *Request) Object() string { return r.object }

// ID names the change.
func (r *Request) ID() ID { return r.id }

// transaction is as on the wire.
func (r *Request) transaction() []byte {
	return r.saved[requestHeader+len(r.object) : len(r.saved)-crc32.Size]
}

// parse returns a transaction that points into the request.
func (r *Request) parse() *pb.Transaction {
	t := new(pb.Transaction)
	_ = t.UnmarshalVTUnsafe(r.transaction()) // newRequest wrote these bytes, so this can't fail.
	return t
}

func (r *Request) binding() Hash { return proof.Binding(r.cluster, r.object, r.parse()) }

// MarshalBinary returns the request as bytes, for an outbox.
func (r *Request) MarshalBinary() ([]byte, error) { return slices.Clone(r.saved), nil }

// UnmarshalBinary reads what MarshalBinary wrote.
func (r *Request) UnmarshalBinary(data []byte) error {
	damaged, end := errors.New("the saved request is damaged"), len(data)-crc32.Size
	if end < requestHeader {
		return damaged
	}
	if data[0] > requestFormat {
		return fmt.Errorf("the saved request has format %d, and this release reads format %d", data[0], requestFormat)
	}
	body, t := requestHeader+int(binary.BigEndian.Uint16(data[requestHeader-2:])), new(pb.Transaction)
	if crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) || body > end || t.UnmarshalVTUnsafe(data[body:end]) != nil {
		return damaged
	}
	if _, err := proof.IDOf(t.Id); err != nil {
		return damaged
	}
	*r = *newRequest(nil, pki.ClusterID(data[1:]), string(data[requestHeader:body]), t)
	return nil
}

// contents identifies what a transaction would commit, as the verdict table compares it.
type contents struct{ digest, change Hash }

func checkSize(contents []byte) error {
	if len(contents) > MaxContents {
		return fmt.Errorf("the contents have %d bytes, and the limit is %d (1 MiB)", len(contents), MaxContents)
	}
	return nil
}

// newWrite returns a Put. If that can't be made, its err says why, and it ends as it starts.
func (c *Client) newWrite(ctx context.Context, object string, contents []byte, opts []WriteOption) *op {
	w := getOp()
	w.begin(ctx, c, object, contents, opts)
	return w
}

func (w *op) begin(ctx context.Context, c *Client, object string, contents []byte, opts []WriteOption) {
	if w.err = w.configure(contents, opts); w.err == nil {
		w.call, w.err = c.beginWrite(ctx, object)
	}
	w.Client, w.object = c, object
}

// expect makes it a write of one transaction, on that head.
func (w *op) expect(k kind, expected Head) *op {
	w.kind, w.expected, w.single = k, expected, true
	return w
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
