package bench

import (
	"context"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// commitStream makes the commits through pipelines, unless the run asks for blocking calls. Update has no other form.
func (r *run) commitStream() (s load.Stream) {
	for _, change := range r.Changes {
		s.Changes = append(s.Changes, load.RateChange{At: change.At, Rate: change.Rate / float64(r.Parts)})
	}
	if r.Blocking || r.Call == Update {
		s.Call = r.commit
	} else {
		s.Pipeline = r.newPipeline
	}
	return s
}

func (r *run) commit(ctx context.Context, job load.Job) (load.Outcome, error) {
	size := r.drawSize()
	outcome, err := r.objectOf(job.Object).commit(ctx, r.Call, r.contents(job.Scratch, size))
	r.recordSize(size, job.Due, outcome, err)
	return outcome, err
}

// pipelined is a commit in a pipeline.
type pipelined struct {
	*load.Pending
	run      *run
	size     int
	checksum uint64
	done     func(ledgerlock.Verdict, error) // This is end, bound only once.
}

func (r *run) newPipeline() func(context.Context, *load.Pending) {
	pipeline := r.objects[0].client.Pipeline(ledgerlock.PipelineLimits{Writes: r.InFlight, Bytes: maxBytesInFlight})
	return func(ctx context.Context, p *load.Pending) {
		o := r.objectOf(p.Object)
		if o.doubt != nil { // Resolving that takes a blocking call.
			job := load.Job{Object: p.Object, Due: p.Due, Scratch: load.NewScratch()}
			go func() { p.End(r.commit(ctx, job)) }()
			return
		}
		c, ok := p.State.(*pipelined)
		if !ok {
			c = &pipelined{Pending: p, run: r}
			c.done, p.State = c.end, c
		}
		contents := r.contents(p.Scratch, r.drawSize())
		c.size, c.checksum = len(contents), checksum(contents)
		if err := o.start(ctx, pipeline, r.Call, contents, c.done); err != nil {
			c.end(ledgerlock.Verdict{}, err)
		}
	}
}

func (c *pipelined) end(v ledgerlock.Verdict, err error) {
	outcome := load.Failed
	if err == nil {
		outcome, err = c.run.objects[c.Object].accept(v, c.checksum)
	}
	c.run.recordSize(c.size, c.Due, outcome, err)
	c.End(outcome, err)
}
