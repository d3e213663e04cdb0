package transport

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// ErrStuck is why Watch has closed a connection.
var ErrStuck = errors.New("it makes no progress")

// Watch closes a connection once ctx ends, or unless progress is called again within the time-out that it last gave.
// Each part of a long frame that is read or written starts that time-out again.
// It looks once in each period, which is also the time-out at first.
func Watch(ctx context.Context, rt host.Runtime, conn *Conn, period time.Duration) (progress func(timeout time.Duration), stop func()) {
	var deadline, allowed atomic.Int64
	progress = func(timeout time.Duration) {
		deadline.Store(int64(rt.Elapsed() + timeout))
		allowed.Store(int64(timeout))
	}
	progress(period)
	stopped := rt.NewSignal()
	rt.Go(func() {
		for ctx.Err() == nil && int64(rt.Elapsed()) < max(deadline.Load(), conn.movedAt.Load()+allowed.Load()) {
			if stopped.Wait(ctx, period) {
				return
			}
		}
		conn.CloseWith(ErrStuck)
	})
	return progress, stopped.Notify
}
