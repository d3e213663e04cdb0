package clock_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/clock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const day = 24 * time.Hour

var epoch = time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)

// machine has a wall clock that is wrong by skew.
type machine struct {
	host.Runtime
	elapsed, skew time.Duration
}

func (m *machine) Now() time.Time         { return epoch.Add(m.elapsed + m.skew) }
func (m *machine) Elapsed() time.Duration { return m.elapsed }

func TestTimeIsTheMedian(t *testing.T) {
	type skews = []time.Duration
	for name, c := range map[string]struct {
		own            time.Duration
		nodes, anchors skews
		want           time.Duration
		basis          clock.Basis
	}{
		"alone":                          {day, nil, nil, day, clock.OwnClock},
		"own clock ahead":                {day, skews{0, 0}, nil, 0, clock.Nodes},
		"own clock behind":               {-50 * 365 * day, skews{0, 0}, nil, 0, clock.Nodes},
		"a peer ahead":                   {0, skews{day, 0}, nil, 0, clock.Nodes},
		"one peer ahead, one behind":     {0, skews{day, -day}, nil, 0, clock.Nodes},
		"two of five ahead":              {day, skews{day, 0, 0, 0}, nil, 0, clock.Nodes},
		"two of four ahead":              {day, skews{day, 0, 0}, nil, 0, clock.Nodes},
		"within the tolerance":           {20 * time.Second, skews{0, 0}, nil, 20 * time.Second, clock.Nodes},
		"two that agree":                 {0, skews{0}, skews{day, day, day}, 0, clock.Nodes},
		"two that differ":                {0, skews{day}, nil, 0, clock.OwnClock},
		"two that differ, with anchors":  {-day, skews{0}, skews{0, 0, -day}, 0, clock.Anchors},
		"one node, with anchors":         {day, nil, skews{0, 0}, 0, clock.Anchors},
		"one node, with an anchor wrong": {0, nil, skews{-day, 0, 0}, 0, clock.Anchors},
	} {
		t.Run(name, func(t *testing.T) {
			m := &machine{skew: c.own}
			cluster := clock.New(m)
			for i, skew := range c.nodes {
				cluster.NoteNode(fmt.Sprint(i), epoch.Add(skew).UnixMilli(), cluster.Moment())
			}
			for i, skew := range c.anchors {
				cluster.NoteAnchor(fmt.Sprint(i), epoch.Add(skew).UnixMilli(), cluster.Moment())
			}
			m.elapsed = time.Minute
			now, basis := cluster.Read()
			must.Equal(t, now.Sub(epoch)-m.elapsed, c.want)
			must.Equal(t, basis, c.basis)
			must.Equal(t, cluster.Skew(), c.own-c.want)
		})
	}
}

func TestMachineHasOneVoteWhichLapses(t *testing.T) {
	m := new(machine)
	cluster := clock.New(m)
	cluster.NoteNode("right", epoch.UnixMilli(), cluster.Moment())
	for range 5 {
		cluster.NoteNode("wrong", epoch.Add(day).UnixMilli(), cluster.Moment())
	}
	must.Equal(t, cluster.Now(), epoch)
	m.elapsed = time.Hour
	_, basis := cluster.Read()
	must.Equal(t, basis, clock.OwnClock)
}

func BenchmarkNow(b *testing.B) {
	cluster := clock.New(host.Real)
	for _, name := range []string{"a", "b", "c", "d"} {
		cluster.NoteNode(name, time.Now().UnixMilli(), cluster.Moment())
	}
	for b.Loop() {
		cluster.Now()
	}
}
