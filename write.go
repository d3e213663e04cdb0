package ledgerlock

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
	"github.com/ledgerlock/ledgerlock/internal/seal"
)

// WriteOption changes one write.
type WriteOption func(*write)

// WithID names the change. A write that is repeated with its ID, at any time and from any machine, takes effect at most once.
func WithID(id ID) WriteOption { return func(w *write) { w.id, w.named = id, true } }

// WithAttempts sets how many attempts a Put or an Update makes before it closes its ID. The default is 1,000.
func WithAttempts(n int) WriteOption { return func(w *write) { w.attempts = n } }

// Put commits contents on whatever the object's head is. It fences the object's open session, if there is one.
func (c *Client) Put(ctx context.Context, object string, contents []byte, opts ...WriteOption) (Verdict, error) {
	w, err := c.newWrite(ctx, object, contents, opts)
	if err != nil {
		return w.failed(err)
	}
	return w.run(ctx, func(attempt uint32) (*Request, error) {
		if err := w.ready(ctx); err != nil {
			return nil, err
		}
		return w.seal(draft{attempt: attempt, expected: w.view.head}, contents), nil
	})
}

// Commit commits contents if the object's head is the expected one, and closes the ID if not.
// Head{} creates the object, and a head without a hash compares the version alone.
// It is a session of its own, so another writer's commit or Open just before it closes it as fenced.
func (c *Client) Commit(ctx context.Context, object string, expected Head, contents []byte, opts ...WriteOption) (Verdict, error) {
	w, err := c.newWrite(ctx, object, contents, opts)
	if err != nil {
		return w.failed(err)
	}
	w.single = true
	return w.run(ctx, func(uint32) (*Request, error) {
		// There is no second attempt, so a fence that went with another head won't do, nor a hint that may be behind.
		w.stale = w.view.head.Version != expected.Version
		err := w.ready(ctx)
		if err == nil && w.view.head.Version < expected.Version {
			_, err = w.read(ctx, &pb.Read{})
		}
		if err != nil {
			return nil, err
		}
		return w.seal(draft{expected: expected}, contents), nil
	})
}

// Update reads the object, and commits what next makes of it, again and again until no other writer gets between.
// An object that does not exist is a Value with no contents, at version 0.
//
// Each attempt has other contents, so change stands for them: it describes the change, such as "add 5", and an ID
// is reused if it comes with another description. If the ID already has a verdict, next is not called.
// If next fails after an attempt was sent, the ID is closed, with that error as the verdict's Cause.
func (c *Client) Update(ctx context.Context, object string, change []byte, next func(current Value) ([]byte, error), opts ...WriteOption) (Verdict, error) {
	w, err := c.newWrite(ctx, object, nil, opts)
	if err != nil {
		return w.failed(err)
	}
	w.plain, w.update = change, true
	return w.run(ctx, func(attempt uint32) (*Request, error) {
		current, err := w.get(ctx, 0)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return nil, err
		}
		expected := current.Head()
		contents, err := next(current)
		if err == nil {
			err = checkSize(contents)
		}
		if err != nil {
			w.abandoned = true
			return nil, err
		}
		w.stale = false // the read has brought the fence
		if err := w.ready(ctx); err != nil {
			return nil, err
		}
		mine := w.identify(w.view.keys.Secret)
		return w.seal(draft{attempt: attempt, expected: expected, change: mine.change[:]}, contents), nil
	})
}

// Submit sends a request that a session prepared, and returns its verdict.
func (c *Client) Submit(ctx context.Context, r *Request) (Verdict, error) {
	if r == nil || r.saved == nil {
		return Verdict{}, errors.New("the request is empty")
	}
	w, err := c.newWrite(ctx, r.object, nil, []WriteOption{WithID(r.ID())})
	if err == nil && r.cluster != c.cluster {
		err = fmt.Errorf("the request was prepared for cluster %s, not %s", r.cluster, c.cluster)
	}
	if err != nil {
		return w.failed(err)
	}
	w.single, w.prepared = true, r
	return w.run(ctx, func(uint32) (*Request, error) { return r, nil })
}

func checkSize(contents []byte) error {
	if len(contents) > MaxContents {
		return fmt.Errorf("the contents have %d bytes, and the limit is %d (1 MiB)", len(contents), MaxContents)
	}
	return nil
}

func (c *Client) newWrite(ctx context.Context, object string, contents []byte, opts []WriteOption) (*write, error) {
	w := new(write)
	err := w.configure(contents, opts)
	if err == nil {
		w.call, err = c.beginWrite(ctx, object)
	}
	w.object = object
	return w, err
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

// ready makes sure of fresh keys and an ID.
func (w *write) ready(ctx context.Context) (err error) {
	if w.stale {
		w.stale, err = false, w.prepare(ctx)
	} else {
		err = w.freshen(ctx)
	}
	if err == nil && w.id == (ID{}) {
		w.id, err = w.NewID(ctx)
	}
	return err
}

// draft is what a transaction says, beside its ID and its contents.
type draft struct {
	attempt  uint32
	expected Head
	change   []byte
	// writer is nil if the transaction is a session of its own, which replaces the last known fence.
	writer *proof.Writer
}

var scratches = sync.Pool{New: func() any { return new(seal.Scratch) }}

func (w *write) seal(d draft, contents []byte) *Request {
	t := pb.Transaction{Id: w.id[:], Attempt: d.attempt, Expected: d.expected.Message(), Change: d.change}
	if d.writer != nil {
		t.Writer = d.writer.Message()
	} else {
		t.Replaces, t.Writer = w.view.fence.Message(), successor(w.view.fence).Message()
	}
	scratch := scratches.Get().(*seal.Scratch)
	defer scratches.Put(scratch)
	w.view.keys.Seal(&t, w.object, contents, scratch)
	return newRequest(w.cluster, w.object, &t)
}

func successor(fence proof.Writer) proof.Writer {
	return proof.Writer{Epoch: fence.Epoch, Number: fence.Number + 1, Nonce: host.Random()}
}

// identify returns what this call means to commit, as the verdict table compares it.
func (w *write) identify(secret seal.ObjectSecret) contents {
	switch {
	case w.prepared != nil:
		return w.prepared.contents
	case w.update:
		return contents{change: secret.Salt(w.object, w.id).ChangeDigest(w.plain)}
	}
	return contents{digest: secret.Salt(w.object, w.id).Digest(w.plain)}
}
