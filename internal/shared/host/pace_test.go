package host_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const ms = time.Millisecond

// stoppedClock is a Runtime whose time moves only when a test moves it.
type stoppedClock struct {
	host.Runtime
	started time.Time
	now     time.Duration
}

func (c *stoppedClock) Elapsed() time.Duration { return c.now }
func (c *stoppedClock) Now() time.Time         { return c.started.Add(c.now) }

// paceAfter returns the pace of a node that has had a load for some time. That ends at the same moment for every node.
func paceAfter(age time.Duration, threads, perSecond int, idleCores float64, anchors time.Duration) (*host.Pace, *stoppedClock) {
	clock := &stoppedClock{started: time.Unix(1e9, 0).Add(-age)}
	pace := host.NewPace(clock, host.PaceConfig{Threads: threads, IdleCores: func() float64 { return idleCores }})
	pace.NoteAnchors(anchors)
	for clock.now < age {
		clock.now += 10 * ms
		pace.Count(perSecond/200, perSecond/25) // Half of the load is reads.
	}
	return pace, clock
}

func TestTheRoundFollowsWhatTheProcessorsCanAfford(t *testing.T) {
	for _, c := range []struct {
		name           string
		perSecond      int
		idleCores      float64
		anchors, round time.Duration
	}{
		{"a whole core to spare, at a high rate", 100_000, 1, 0, 0},
		{"most of one", 20_000, 0.9, 0, 0},
		{"half of one", 20_000, 0.5, 0, 3 * ms},
		{"a quarter", 20_000, 0.25, 0, 9 * ms},
		{"none", 20_000, 0, 0, host.MaxRound},
		{"anchors that are short", 20_000, 3, 2500 * time.Microsecond, 2 * ms},
		{"anchors that ask for too much", 20_000, 3, time.Hour, host.MaxRound},
		{"too few requests to gather", 100, 0, 0, 0},
		{"so many that a shorter round is full", 200_000, 0, 0, 3 * ms},
	} {
		pace, clock := paceAfter(time.Second, 4, c.perSecond, c.idleCores, c.anchors)
		if got := pace.Round(); got != c.round || pace.Busy() != (c.perSecond > 20_000) {
			t.Errorf("%s: the round is %v, want %v, and busy is %v", c.name, got, c.round, pace.Busy())
		}
		clock.now += time.Minute
		if pace.Count(1, 0); pace.Round() != 0 || pace.Busy() {
			t.Errorf("%s: after a quiet minute the round is %v", c.name, pace.Round())
		}
	}
}

func TestNodesWithOneRoundReadTogetherAndSyncTogetherAfterwards(t *testing.T) {
	a, _ := paceAfter(1030*ms, 1, 2000, 0, 0)
	b, clock := paceAfter(2010*ms, 1, 2000, 0, 0)
	must.Equal(t, a.ReadRest(0), b.ReadRest(0))
	must.Equal(t, a.SyncRest(ms), b.SyncRest(5*ms))
	must.Equal(t, a.SyncRest(0), 3*ms)
	must.Equal(t, a.EntrySpacing() < a.ReadRest(0), true) // What is read needn't wait again.
	must.Equal(t, a.SyncRest(time.Second), 0)             // A slow disk has gathered enough.
	clock.now += 4 * ms
	must.Equal(t, b.ReadRest(2*ms), 6*ms)
}

func TestEventLoopsKeepARoundThatIsShorterThanTheirThreadsCouldDivide(t *testing.T) {
	pace, _ := paceAfter(time.Second, 4, 20_000, 0.5, 0)
	must.Equal(t, pace.Round(), 3*ms)
	must.Equal(t, pace.ReadRest(0), ms)
}

func TestBatchesCoverAnyTripEvenlyAndAStallLeavesNoTrace(t *testing.T) {
	for _, trip := range []time.Duration{6 * ms, 40 * ms, 700 * ms} {
		var underWay []time.Duration
		stallEnds, begun := 20*trip, 0
		for now := time.Duration(0); now < 40*trip; now += trip / 200 {
			if now < 10*trip || now > stallEnds {
				underWay = slices.DeleteFunc(underWay, func(began time.Duration) bool { return now-began >= trip })
			}
			if len(underWay) > 0 && now < host.NextBatch(underWay[0], underWay[len(underWay)-1]) {
				if waited := now - underWay[len(underWay)-1]; now > stallEnds && waited > trip/6 {
					t.Fatalf("with a trip of %v, a batch has waited %v", trip, waited)
				}
				continue
			}
			if underWay = append(underWay, now); now > 30*trip {
				begun++
			}
		}
		if begun < 7*10 || begun > 10*10 {
			t.Errorf("%d batches began in ten trips of %v", begun, trip)
		}
	}
}
