package check

import (
	"context"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// UsePipeline sends the client's Puts and Commits, and those of its sessions, through one pipeline.
func (c *Client) UsePipeline(rt host.Runtime, limits ledgerlock.PipelineLimits) {
	c.pipelined = &pipelined{c.library.Pipeline(limits), rt}
}

type pipelined struct {
	*ledgerlock.Pipeline
	rt host.Runtime
}

type done = func(ledgerlock.Verdict, error)

// await starts a write, and waits for its end. The pipeline must report that exactly once, whatever becomes of the context.
func (p *pipelined) await(start func(done) error) (verdict ledgerlock.Verdict, failure error) {
	ended, reported := p.rt.NewSignal(), false
	if err := start(func(v ledgerlock.Verdict, err error) {
		if reported {
			panic("the pipeline has reported one write twice")
		}
		verdict, failure, reported = v, err, true
		ended.Notify()
	}); err != nil {
		return ledgerlock.Verdict{}, err
	}
	ended.Wait(context.Background(), host.Forever)
	return verdict, failure
}
