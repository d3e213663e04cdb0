package check

import (
	"context"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// UsePipeline sends the client's Puts, Commits, Heads and Gets, and its sessions' Commits, through one pipeline.
func (c *Client) UsePipeline(rt host.Runtime, limits ledgerlock.PipelineLimits) {
	c.pipelined = &pipelined{c.library.Pipeline(limits), rt}
}

type pipelined struct {
	*ledgerlock.Pipeline
	rt host.Runtime
}

type done = func(ledgerlock.Verdict, error)

// await starts a write, and waits for its end. The pipeline must report that exactly once, whatever becomes of the context.
func (p *pipelined) await(start func(done) error) (ledgerlock.Verdict, error) {
	return awaitResult(p, start)
}

func (p *pipelined) head(ctx context.Context, object string) (ledgerlock.Head, error) {
	return awaitResult(p, func(done func(ledgerlock.Head, error)) error { return p.Head(ctx, object, done) })
}

func (p *pipelined) get(ctx context.Context, object string) (ledgerlock.Value, error) {
	return awaitResult(p, func(done func(ledgerlock.Value, error)) error { return p.Get(ctx, object, done) })
}

func awaitResult[T any](p *pipelined, start func(func(T, error)) error) (result T, failure error) {
	ended, reported := p.rt.NewSignal(), false
	if err := start(func(v T, err error) {
		if reported {
			panic("the pipeline has reported one call twice")
		}
		result, failure, reported = v, err, true
		ended.Notify()
	}); err != nil {
		return result, err
	}
	ended.Wait(context.Background(), host.Forever)
	return result, failure
}
