package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// These bound the objects that one pipeline reads ahead.
const aheadObjects, aheadBytes = 64, 48 << 20

// A node that fetches its parts reads so many times as far ahead in the annexes. One slow download holds up all that follow it,
// and each has to wait for its link first.
const nodesLead = 4

// pipeline reads objects side by side, and visits them in order. It visits none after an error.
type pipeline struct {
	rt      host.Runtime
	readers *host.Group
	ahead   []*fetch
	size    int64
	lead    int64 // The bounds are multiplied by this.
	err     error
}

// fetch is an object that is being read. Its error is set once done has been notified.
type fetch struct {
	size  int64
	visit func() error
	done  host.Signal
	err   error
}

func newPipeline(rt host.Runtime) *pipeline {
	return &pipeline{rt: rt, readers: host.NewGroup(rt), lead: 1}
}

// add first visits earlier objects, until there is room.
func (p *pipeline) add(size int64, read, visit func() error) error {
	for p.err == nil && len(p.ahead) > 0 && (int64(len(p.ahead)) >= p.lead*aheadObjects || p.size+size > p.lead*aheadBytes) {
		p.visitNext()
	}
	if p.err != nil {
		return p.err
	}
	f := &fetch{size: size, visit: visit, done: p.rt.NewSignal()}
	p.ahead, p.size = append(p.ahead, f), p.size+size
	p.readers.Go(func() {
		f.err = read()
		f.done.Notify()
	})
	return nil
}

func (p *pipeline) visitNext() {
	f := p.ahead[0]
	f.done.Wait(context.Background(), host.Forever) // Each read ends with its context.
	if p.ahead, p.size, p.err = slices.Delete(p.ahead, 0, 1), p.size-f.size, f.err; p.err == nil {
		p.err = f.visit()
	}
}

// finish visits the rest. It returns the first error, or else that of whatever was to follow.
func (p *pipeline) finish(later error) error {
	for p.err == nil && len(p.ahead) > 0 {
		p.visitNext()
	}
	return cmp.Or(p.err, later)
}
