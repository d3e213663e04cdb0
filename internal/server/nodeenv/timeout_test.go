package nodeenv

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// lateRuntime ends each wait late by the next of its delays, and then stops the node.
type lateRuntime struct {
	host.Runtime
	now    time.Duration
	delays []time.Duration
	env    *Env
}

func (r *lateRuntime) Elapsed() time.Duration { return r.now }
func (r *lateRuntime) NewSignal() host.Signal { return r }
func (r *lateRuntime) Notify()                {}

func (r *lateRuntime) Wait(_ context.Context, timeout time.Duration) bool {
	if len(r.delays) == 0 {
		r.env.Stop(nil)
	} else {
		r.now, r.delays = r.now+timeout+r.delays[0], r.delays[1:]
	}
	return false
}

func timeoutAfter(delays ...time.Duration) time.Duration {
	rt := &lateRuntime{Runtime: host.Real, delays: delays}
	rt.env = New(1, &pb.ClusterMap{Settings: &pb.Settings{ElectionTimeoutMs: 1000}}, rt, nil, nil)
	rt.env.MeasureLoad()
	return rt.env.Timeout()
}

func TestOnlyLastingLoadStretchesTheTimeout(t *testing.T) {
	const late = 250 * time.Millisecond
	must.Equal(t, timeoutAfter(0, time.Minute, 0), time.Second)
	must.Equal(t, timeoutAfter(late, late), turnsPerRound*late)
	must.Equal(t, timeoutAfter(time.Minute, time.Minute), maxStretch*time.Second)
	relaxed := timeoutAfter(append([]time.Duration{late, late}, make([]time.Duration, 500)...)...)
	must.Equal(t, relaxed.Round(time.Millisecond), time.Second)
}

func TestASlowEventLoopStretchesTheTimeout(t *testing.T) {
	rt := &lateRuntime{Runtime: host.Real, delays: []time.Duration{0}}
	rt.env = New(1, &pb.ClusterMap{Settings: &pb.Settings{ElectionTimeoutMs: 1000}}, rt, nil, nil)
	rt.env.LongestTurn = func() time.Duration { return time.Second / 2 }
	rt.env.MeasureLoad()
	must.Equal(t, rt.env.Timeout(), loopTurns*time.Second/2)
}
