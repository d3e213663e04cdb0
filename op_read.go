package ledgerlock

import (
	"context"
	"crypto/rand"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file has the steps of a Head or a Get. They run on the state machine of a write (op.go), under the same driver,
// so a blocking call and a Pipeline share them. A read has no ID and saves nothing, and so it has one action:
//
//	startRead, readAnswered, concludeRead

// reading is what a read has beside the fields of a write.
type reading struct {
	// These hold its request, so that making one allocates nothing.
	request pb.Request
	call    pb.Request_Read
	read    pb.Read
	nonce   ID

	answer result // This is the reply, while a goroutine deals with it.

	head  Head // These are the results, once it has ended.
	value Value

	// A read in a pipeline has one of these.
	onHead  func(Head, error)
	onValue func(Value, error)
}

var readings = sync.Pool{New: func() any { return new(reading) }}

// newRead returns a read of the head alone. If that can't be made, its err says why, and it ends as it starts.
func (c *Client) newRead(ctx context.Context, object string) *op {
	w, r := getOp(), readings.Get().(*reading)
	w.kind, w.reading = kindRead, r
	w.call, w.err = c.begin(ctx, object)
	w.Client = c
	return w
}

// newGet is newRead for a version with its contents. Version 0 means the head.
func (c *Client) newGet(ctx context.Context, object string, version Version) *op {
	w := c.newRead(ctx, object)
	read := &w.reading.read
	read.From, read.Limit, read.Contents, read.TakesCompressed = uint64(version), 1, true, !c.plainReads
	return w
}

func (w *op) startRead() action {
	r := w.reading
	rand.Read(r.nonce[:])
	r.read.Nonce, r.call.Read, r.request.Call = r.nonce[:], &r.read, &r.call
	return action{do: doRead, then: (*op).readAnswered}
}

// readAnswered takes the proven answer. If that shows a rollback, the shard must be sent the evidence, which takes a goroutine.
func (w *op) readAnswered(r result) action {
	switch w.reading.answer = r; {
	case r.err != nil:
		return w.endRead(r)
	case len(r.facts) > 0 && !w.covers(r.facts[0].Head):
		return action{do: doTask, task: (*op).concludeRead, then: (*op).endRead}
	}
	return w.endRead(result{err: w.concludeRead(context.Background())})
}

func (w *op) concludeRead(ctx context.Context) error {
	r := w.reading
	p, err := w.checkPage(ctx, &r.read, r.answer.reply, r.answer.facts)
	if r.head = p.head; err == nil && r.read.Contents {
		r.value, err = w.firstValue(p, Version(r.read.From))
	}
	return err
}

func (w *op) endRead(r result) action {
	w.err = r.err
	return action{}
}

// runRead takes a read to its end in the caller's goroutine, and releases it.
func (w *op) runRead(ctx context.Context) (Head, Value, error) {
	defer w.releaseRead()
	_, err := w.finish(ctx)
	return w.reading.head, w.reading.value, err
}

// reportRead passes on the result of a read in a pipeline, and releases it.
func (w *op) reportRead() {
	if r := w.reading; r.onHead != nil {
		r.onHead(r.head, w.err)
	} else {
		r.onValue(r.value, w.err)
	}
	w.releaseRead()
}

func (w *op) releaseRead() {
	*w.reading = reading{}
	readings.Put(w.reading)
	w.release()
}

// Head starts a [Client.Head].
func (p *Pipeline) Head(ctx context.Context, object string, done func(Head, error)) error {
	w := p.client.newRead(ctx, object)
	w.reading.onHead = done
	return p.loop.start(ctx, &entry{write: w})
}

// Get starts a [Client.Get].
func (p *Pipeline) Get(ctx context.Context, object string, done func(Value, error)) error {
	w := p.client.newGet(ctx, object, 0)
	w.reading.onValue = done
	return p.loop.start(ctx, &entry{write: w})
}
