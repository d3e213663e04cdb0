package host

import (
	"context"
	"sync"
	"time"
)

// Real is this machine's clock and Go's scheduler.
var Real Runtime = realRuntime{start: time.Now()}

type realRuntime struct{ start time.Time }

func (realRuntime) Now() time.Time           { return time.Now() }
func (r realRuntime) Elapsed() time.Duration { return time.Since(r.start) }
func (realRuntime) Go(fn func())             { go fn() }
func (realRuntime) NewSignal() Signal        { return make(realSignal, 1) }

var timers = sync.Pool{New: func() any { return time.NewTimer(time.Hour) }}

type realSignal chan struct{}

func (s realSignal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s realSignal) Wait(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-s:
		return true
	default:
	}
	var expired <-chan time.Time
	if timeout != Forever {
		timer := timers.Get().(*time.Timer)
		timer.Reset(timeout)
		defer timers.Put(timer)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-s:
		return true
	case <-expired:
	case <-ctx.Done():
	}
	return false
}
