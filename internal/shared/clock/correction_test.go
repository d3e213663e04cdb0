package clock_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/clock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// slight is within the tolerance.
const slight = 20 * time.Second

// hear reads a clock that is wrong by skew. The question and the answer each take some time.
func (m *machine) hear(c *clock.Clock, note func(string, int64, clock.Moment), name int, skew, question, answer time.Duration) {
	asked := c.Moment()
	m.elapsed += question
	told := epoch.Add(m.elapsed + skew).UnixMilli()
	m.elapsed += answer
	note(fmt.Sprint(name), told, asked)
}

func TestASlightErrorIsCorrected(t *testing.T) {
	type skews = []time.Duration
	const rounding = time.Millisecond // A clock may be this much ahead of what it tells.
	for name, c := range map[string]struct {
		own            time.Duration
		nodes, anchors skews
		want           time.Duration
	}{
		"behind":                          {-slight, skews{0, 0}, nil, 0},
		"ahead":                           {slight, skews{0, 0}, nil, rounding},
		"a peer behind":                   {0, skews{-slight, 0}, nil, 0},
		"two of four ahead":               {0, skews{slight, slight, 0}, nil, 0},
		"two of four behind":              {0, skews{-slight, -slight, 0}, nil, 0},
		"two of five behind":              {-slight, skews{-day, 0, 0, 0}, nil, 0},
		"two that differ":                 {0, skews{slight}, nil, 0},
		"two that differ, with anchors":   {-slight, skews{0}, skews{0, 0, -slight}, 0},
		"two that agree, against anchors": {0, skews{0}, skews{slight, slight, slight}, 0},
		"three nodes, against anchors":    {0, skews{0, slight}, skews{slight, slight, slight}, 0},
		"one node, with anchors":          {-slight, nil, skews{0, 0}, 0},
		"one node, against one anchor":    {0, nil, skews{slight}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := &machine{skew: c.own}
			cluster := clock.New(m)
			for i, skew := range c.nodes {
				m.hear(cluster, cluster.NoteNode, i, skew, 0, 0)
			}
			for i, skew := range c.anchors {
				m.hear(cluster, cluster.NoteAnchor, i, skew, 0, 0)
			}
			m.elapsed += 10 * time.Second
			must.Equal(t, cluster.Now().Sub(epoch)-m.elapsed, c.want)
			must.Equal(t, cluster.Correction(), c.want-c.own)
			must.Equal(t, cluster.Skew(), 0)
			m.elapsed += time.Minute
			must.Equal(t, cluster.Correction(), 0)
		})
	}
}

// The first peer's clock is wrong by any amount, and the others are right. Any step may take up to a minute and a half.
func TestNoDelayMovesARightClock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	upTo := func(limits ...time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(limits[random.IntN(len(limits))])))
	}
	delay := func() time.Duration { return upTo(time.Millisecond, time.Second, 3*clock.Tolerance) }
	for range 1000 {
		m, peers := new(machine), 1+random.IntN(10)
		cluster := clock.New(m)
		for range 50 {
			switch peer := random.IntN(peers + 3); {
			case peer == 0:
				m.hear(cluster, cluster.NoteNode, peer, upTo(slight, day)*time.Duration(1-2*random.IntN(2)), delay(), delay())
			case peer < peers:
				m.hear(cluster, cluster.NoteNode, peer, 0, delay(), delay())
			default:
				m.hear(cluster, cluster.NoteAnchor, peer, 0, delay(), delay())
			}
			m.elapsed += delay()
			must.Equal(t, cluster.Now(), m.Now())
		}
	}
}

// Every wall clock goes on, while this machine's monotonic time stands still.
func TestAShortSuspensionMovesNoRightClock(t *testing.T) {
	m := new(machine)
	cluster := clock.New(m)
	for peer := range 2 {
		m.hear(cluster, cluster.NoteNode, peer, 0, 0, 0)
	}
	m.skew += slight
	must.Equal(t, cluster.Now(), m.Now())
}
