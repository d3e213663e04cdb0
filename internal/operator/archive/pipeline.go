package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// These bound the objects that one pipeline reads ahead.
const aheadObjects, aheadBytes = 64, 48 << 20

// pipeline reads objects side by side, and visits them in order. It visits none after an error.
type pipeline struct {
	rt      host.Runtime
	readers *host.Group
	ahead   []*fetch
	size    int64
	err     error
}

// fetch is an object that is being read. Its error is set once done has been notified.
type fetch struct {
	size  int64
	visit func() error
	done  host.Signal
	err   error
}

func newPipeline(rt host.Runtime) *pipeline { return &pipeline{rt: rt, readers: host.NewGroup(rt)} }

// add first visits earlier objects, until there is room.
func (p *pipeline) add(size int64, read, visit func() error) error {
	for p.err == nil && len(p.ahead) > 0 && (len(p.ahead) >= aheadObjects || p.size+size > aheadBytes) {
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
