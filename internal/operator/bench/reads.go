package bench

import (
	"context"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// readStream makes the reads through pipelines, unless the run asks for blocking calls.
func (r *run) readStream() load.Stream {
	if !r.Blocking {
		return load.Stream{Pipeline: r.newReadPipeline}
	}
	return load.Stream{Call: func(ctx context.Context, job load.Job) (load.Outcome, error) {
		return r.objectOf(job.Object).read(ctx, r.ReadContents)
	}}
}

// pipelinedRead is a read in a pipeline.
type pipelinedRead struct {
	*load.Pending
	object *object
	oldest uint64 // This version had been confirmed when the read began.
	// These end it, and are bound only once.
	onHead  func(ledgerlock.Head, error)
	onValue func(ledgerlock.Value, error)
}

func newPipelinedRead(p *load.Pending) *pipelinedRead {
	read := &pipelinedRead{Pending: p}
	read.onHead = func(head ledgerlock.Head, err error) { read.End(read.object.judgeRead(read.oldest, head, err)) }
	read.onValue = func(value ledgerlock.Value, err error) { read.onHead(value.Head(), err) }
	return read
}

func (r *run) newReadPipeline() func(context.Context, *load.Pending) {
	pipeline := r.objects[0].client.Pipeline(ledgerlock.PipelineLimits{Writes: r.InFlight})
	return func(ctx context.Context, p *load.Pending) {
		if p.State == nil {
			p.State = newPipelinedRead(p)
		}
		read, o := p.State.(*pipelinedRead), r.objectOf(p.Object)
		read.object, read.oldest = o, o.confirmed.Load()
		var err error
		if r.ReadContents {
			err = pipeline.As(o.client).Get(ctx, o.name, read.onValue)
		} else {
			err = pipeline.As(o.client).Head(ctx, o.name, read.onHead)
		}
		if err != nil {
			read.onHead(ledgerlock.Head{}, err)
		}
	}
}
