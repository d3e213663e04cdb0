package host_test

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// sharedClock is a process whose machine's clock read some time at its start.
type sharedClock struct {
	stoppedClock
	started time.Time
}

func (c *sharedClock) Now() time.Time { return c.started.Add(c.now) }

func TestBusyCrowdedNodesReadTogetherAndSyncTogetherAfterwards(t *testing.T) {
	const ms = time.Millisecond
	now := time.Unix(1e9, 0)
	node := func(crowded bool, age, write time.Duration) *host.Pace {
		clock := &sharedClock{started: now.Add(-age)}
		pace := host.NewPace(clock, 0)
		pace.Cores = 1
		for pace.Crowded = crowded; clock.now < age; clock.now += ms {
			pace.NoteWrite(write)
			pace.Count(2, 0)
		}
		return pace
	}
	a, b := node(true, 1003*ms, 3*ms), node(true, 2010*ms, 9*ms)
	must.Equal(t, a.ReadRest(ms), b.ReadRest(2*ms))
	must.Equal(t, a.SyncRest(ms), b.SyncRest(5*ms))
	must.Equal(t, (a.SyncRest(0)-a.ReadRest(0)+a.Round())%a.Round(), 3*ms)
	must.Equal(t, a.SyncRest(time.Second) <= 0, true) // A slow disk has gathered enough.
	must.Equal(t, node(true, time.Second, ms).Round(), 0)
	must.Equal(t, node(false, time.Second, 9*ms).InStep(), false)
}
