package health

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const (
	election = 300 * time.Millisecond
	interval = election / IntervalsPerElection
	ms       = time.Millisecond
)

var (
	quick    = Sample{Write: 3 * ms, Sync: ms, Lateness: ms, Cores: 1, MaxCores: 4}
	slowDisk = Sample{Write: 50 * ms, Sync: 25 * ms, Lateness: ms, Cores: 1, MaxCores: 4}
	starved  = Sample{Write: 90 * ms, Sync: 30 * ms, Lateness: 30 * ms, Cores: 0.3, MaxCores: 4}
	// waiting has a quick disk and processor, so its writes wait for its anchors.
	waiting = Sample{Write: 90 * ms, Sync: ms, Lateness: ms, Cores: 1, MaxCores: 4}
)

// rig is three nodes that report to each other.
type rig struct {
	now         time.Duration
	judges      [3]*Judge
	samples     [3]Sample
	delays      [3]time.Duration // These are added to what each sends, and stay below an interval.
	lastWrites  [3]time.Duration
	silent      [3]bool
	sameAnchors bool
	rate        float64 // Each node leads a group with so many calls a second, unless it is slow.
	forwarded   [3]float64
	everSlow    [3]bool
}

func newRig() *rig {
	r := &rig{judges: [3]*Judge{New(election), New(election), New(election)}, samples: [3]Sample{quick, quick, quick}, sameAnchors: true}
	r.run(5 * time.Second)
	return r
}

func (r *rig) run(d time.Duration) {
	for end := r.now + d; r.now < end; {
		r.now += interval
		var reports [3][3]*pb.HealthReport
		for i, j := range r.judges {
			others := []Peer{{ID: uint32(i+1) % 3, SameAnchors: r.sameAnchors}, {ID: uint32(i+2) % 3, SameAnchors: r.sameAnchors}}
			sample := r.samples[i]
			r.lastWrites[i] = cmp.Or(sample.Write, r.lastWrites[i])
			sample.LastWrite, sample.Forwarded = r.lastWrites[i], r.forwarded[i]*r.now.Seconds()
			for group := range uint32(3) {
				sample.Usages = append(sample.Usages, Usage{Group: group, Leads: group == uint32(i) && !j.Own().Slow, Calls: r.rate * r.now.Seconds()})
			}
			j.Observe(r.now, sample, others, nil)
			r.everSlow[i] = r.everSlow[i] || j.Own().Slow
			for _, other := range others {
				reports[i][other.ID] = j.ReportFor(other.ID, r.now)
			}
		}
		for from, sent := range reports {
			for to, report := range sent {
				if report != nil && !r.silent[from] {
					r.judges[to].Hear(uint32(from), report, r.now+r.delays[from]+ms/10)
				}
			}
		}
	}
}

// until returns how long it takes the first node to be slow, or healthy again.
func (r *rig) until(slow bool) time.Duration {
	began := r.now
	for r.judges[0].Own().Slow != slow && r.now < began+time.Hour {
		r.run(interval)
	}
	return r.now - began
}

func TestSlowNodeFindsItsCause(t *testing.T) {
	for name, c := range map[string]struct {
		trouble      func(*rig)
		cause        pb.Slowness_Cause
		clientsLeave bool
	}{
		"disk":                      {func(r *rig) { r.samples[0] = slowDisk }, pb.Slowness_DISK, false},
		"processor":                 {func(r *rig) { r.samples[0] = starved }, pb.Slowness_PROCESSOR, true},
		"time taken by its host":    {func(r *rig) { r.samples[0], r.delays[0] = slowDisk, 15*ms }, pb.Slowness_PROCESSOR, true},
		"network to its peers":      {func(r *rig) { r.delays[0] = 30 * ms }, pb.Slowness_NETWORK, true},
		"network to shared anchors": {func(r *rig) { r.samples[0] = waiting }, pb.Slowness_NETWORK, true},
		"anchors of its own":        {func(r *rig) { r.samples[0], r.sameAnchors = waiting, false }, pb.Slowness_ANCHORS, false},
		"beside a dead peer":        {func(r *rig) { r.samples[0], r.silent[1] = slowDisk, true }, pb.Slowness_DISK, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig()
			c.trouble(r)
			must.Equal(t, r.until(true) <= time.Second, true)
			r.run(time.Minute)
			must.Equal(t, r.judges[0].Slowness().GetCause(), c.cause)
			must.Equal(t, r.judges[0].DelaysClients(), c.clientsLeave)
			must.Equal(t, r.everSlow, [3]bool{true, false, false})
			seen, _ := r.judges[2].Of(0, r.now)
			must.Equal(t, seen.Slow, true)
		})
	}
}

func TestSlowNodeGivesWayToBusyPeers(t *testing.T) {
	r := newRig()
	r.samples = [3]Sample{slowDisk, slowDisk, slowDisk}
	r.run(5 * time.Second)
	r.samples[0] = Sample{Write: 6 * slowDisk.Write, Sync: 6 * slowDisk.Write}
	r.run(time.Minute)
	must.Equal(t, r.everSlow, [3]bool{true, false, false})
	must.Equal(t, r.judges[0].Own().Slow, true)
}

func TestAMildlySlowNodeGivesWayToPeersWithTimeToSpare(t *testing.T) {
	r := newRig()
	r.rate = 4000
	calm := Sample{Write: 20 * ms, Busy: 0.7, Served: 13 * ms}
	r.samples = [3]Sample{calm, calm, calm}
	r.run(5 * time.Second)
	r.samples[0].Write = 35 * ms
	must.Equal(t, r.until(true) <= 900*ms, true)
	must.Equal(t, r.judges[0].DelaysClients(), false)
}

// On borrowed machines, a node with two shards beside busy loops took 57 ms where its peers took 20, and kept both.
func TestMoreWorkExcusesOnlyADelayInProportion(t *testing.T) {
	for write, slow := range map[time.Duration]bool{35 * ms: false, 50 * ms: true} {
		r := newRig()
		r.rate, r.forwarded = 4000, [3]float64{4000}
		calm := Sample{Write: 20 * ms, Busy: 0.7, Served: 13 * ms}
		r.samples = [3]Sample{calm, calm, calm}
		r.run(5 * time.Second)
		r.samples[0].Write = write
		r.run(5 * time.Second)
		must.Equal(t, r.everSlow[0], slow)
	}
}

// A node that has passed a hot shard on still forwards its calls for a while.
func TestForwardingExcusesADelayOnlyIfPeersForwardLess(t *testing.T) {
	for forwarded, slow := range map[[3]float64]bool{{4000, 0, 0}: false, {4000, 4000, 4000}: true} {
		r := newRig()
		r.rate, r.forwarded = 4000, forwarded
		calm := Sample{Write: 20 * ms, Busy: 0.7, Served: 13 * ms}
		r.samples = [3]Sample{calm, calm, calm}
		r.run(5 * time.Second)
		r.samples[0].Write = 35 * ms
		r.run(5 * time.Second)
		must.Equal(t, r.everSlow[0], slow)
	}
}

// After a power cut, one node has joined its anchors and writes, while its peers are still waiting for theirs.
func TestAPeerThatHasNotWrittenIsNoMeasure(t *testing.T) {
	r := &rig{judges: [3]*Judge{New(election), New(election), New(election)}, samples: [3]Sample{{Write: time.Second, Sync: time.Second}}}
	r.run(5 * time.Second)
	must.Equal(t, r.everSlow, [3]bool{})
}

func TestANodeThatStaysSlowerThanSlowPeersGivesWay(t *testing.T) {
	r := newRig()
	r.samples = [3]Sample{{Write: 900 * ms}, {Write: 140 * ms}, {Write: 140 * ms}}
	must.Equal(t, r.until(true) < 4*time.Second, true)
}

func TestNobodyIsSlow(t *testing.T) {
	for name, story := range map[string]func(*rig){
		"all are, each a little later than the last": func(r *rig) {
			for i := range r.samples {
				r.samples[i] = slowDisk
				r.run(interval)
			}
		},
		"all are, and one three intervals sooner": func(r *rig) {
			r.samples[0] = slowDisk
			r.run(3 * interval)
			r.samples = [3]Sample{slowDisk, slowDisk, slowDisk}
		},
		"all are, and one's first write is unlucky": func(r *rig) {
			usual := Sample{Write: 140 * ms}
			for waited := interval; waited <= 9*interval; waited += interval {
				r.samples = [3]Sample{{Write: waited}, usual, usual}
				r.run(interval)
			}
			r.samples[0] = usual
		},
		"all are very slow, and one more so": func(r *rig) {
			r.samples = [3]Sample{{Write: 2 * time.Second}, {Write: 600 * ms}, {Write: 600 * ms}}
		},
		"all are near their limit, and one is on a noisy host": func(r *rig) {
			r.rate = 20000
			r.samples = [3]Sample{{Write: 20 * ms, Busy: 0.9, Served: 40 * ms}, {Write: 20 * ms, Busy: 0.9, Served: 40 * ms}, {Write: 22 * ms, Busy: 0.9, Served: 40 * ms}}
			r.run(5 * time.Second)
			r.samples[0] = Sample{Write: 88 * ms, Sync: 50 * ms, Busy: 0.9, Served: 40 * ms}
		},
		"one has a hiccup now and then": func(r *rig) {
			for range 20 {
				r.samples[0] = Sample{Write: 400 * ms}
				r.run(4 * interval)
				r.samples[0] = quick
				r.run(3 * time.Second)
			}
		},
		"one is slower by too little to matter": func(r *rig) { r.samples[0].Write = 15 * ms },
		"one is late from its own work":         func(r *rig) { r.samples[0] = starved; r.samples[0].Cores = 3.8 },
		"one has no peer to compare with":       func(r *rig) { r.silent = [3]bool{false, true, true}; r.run(time.Second); r.samples[0] = slowDisk },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig()
			story(r)
			r.run(time.Minute)
			must.Equal(t, r.everSlow, [3]bool{})
		})
	}
}

func TestSlowPeerIsNoMeasure(t *testing.T) {
	r := newRig()
	r.samples[1] = Sample{Write: time.Second, Sync: time.Second}
	r.run(2 * time.Second)
	r.samples[0] = slowDisk
	r.run(2 * time.Second)
	must.Equal(t, r.everSlow, [3]bool{true, true, false})
}

func TestStarvationDoesNotSpread(t *testing.T) {
	r := newRig()
	r.samples[1] = starved
	r.run(2 * time.Second)
	r.samples[0], r.samples[1] = starved, quick // The work has moved, and has filled the next node's processors.
	r.samples[0].Cores = 3.5
	r.run(30 * time.Second)
	must.Equal(t, r.everSlow, [3]bool{false, true, false})
}

func TestProbationDoublesWithEachRelapse(t *testing.T) {
	r := newRig()
	relapse := func(trouble Sample) (probation time.Duration) {
		r.samples[0] = trouble
		r.run(3 * time.Second)
		r.samples[0] = quick
		r.run(2500 * ms) // The bad samples leave the window.
		must.Equal(t, r.judges[0].Slowness().GetRecovering(), true)
		must.Equal(t, r.judges[0].DelaysClients(), false)
		return r.until(false).Round(time.Second)
	}
	for _, seconds := range []int{10, 19, 38, 77, 154, 307, 600, 600} {
		must.Equal(t, relapse(slowDisk), time.Duration(seconds)*time.Second)
	}
	r.run(time.Minute)
	must.Equal(t, relapse(starved), 38*time.Second)
}

func TestANodeThatIsNeededReturnsSooner(t *testing.T) {
	r := newRig()
	r.samples[0] = starved
	r.until(true)
	r.samples[0], r.samples[1] = quick, slowDisk
	must.Equal(t, r.until(false) < 8*time.Second, true)
}

func TestNodeWithoutWritesProvesNothing(t *testing.T) {
	r := newRig()
	r.samples[0] = slowDisk
	r.until(true)
	r.samples = [3]Sample{}
	r.run(time.Hour)
	must.Equal(t, r.judges[0].Own().Slow, true)
}

func TestAnchorIsJudgedAgainstItsSet(t *testing.T) {
	find := func(took [3]time.Duration, sync, later time.Duration) *pb.Slowness {
		set := []*Anchor{{}, {}, {}}
		for now := time.Duration(0); now < windowSamples*interval; now += interval {
			for i, a := range set {
				a.Answered(now, took[i], sync)
				a.EndInterval(now, 0)
			}
		}
		return set[0].Among(set, windowSamples*interval+later, election)
	}
	one := [3]time.Duration{50 * ms, ms, ms}
	must.Equal(t, find(one, 30*ms, 0).GetCause(), pb.Slowness_DISK)
	must.Equal(t, find(one, ms, 0).GetCause(), pb.Slowness_NETWORK)
	must.Equal(t, find(one, 0, 0).Cause, pb.Slowness_UNKNOWN)
	must.Equal(t, find(one, ms, time.Hour), nil)
	must.Equal(t, find([3]time.Duration{50 * ms, 50 * ms, ms}, ms, 0), nil)
}

// Without a broken link the quicker peer makes the majority. With one, in either direction, the group may need the peer that loses packets.
func TestBesideABrokenLinkTheMajoritysTripCountsLostPackets(t *testing.T) {
	const sound, lossy = 1, 2
	for name, c := range map[string]struct {
		unreached bool
		reported  []uint32
		late      int
		want      time.Duration
	}{
		"no broken link":            {late: 3, want: ms},
		"its own link is broken":    {unreached: true, late: 3, want: 200 * ms},
		"a peer's link is broken":   {reported: []uint32{sound}, late: 3, want: 200 * ms},
		"a link to another group's": {reported: []uint32{9}, late: 3, want: ms},
		"one pause":                 {unreached: true, late: 1, want: ms},
	} {
		j := New(election)
		for i := range windowSamples {
			now := time.Second + time.Duration(i)*interval
			trip := ms
			if i < c.late {
				trip = 200 * ms
			}
			j.Hear(sound, &pb.HealthReport{SentUs: now.Microseconds(), EchoUs: (now - ms).Microseconds()}, now)
			j.Hear(lossy, &pb.HealthReport{SentUs: now.Microseconds(), EchoUs: (now - trip).Microseconds(), Unreached: c.reported}, now)
			j.Observe(now, quick, []Peer{{ID: sound, Unreached: c.unreached}, {ID: lossy}}, [][]uint32{{sound, lossy}})
		}
		if got := j.MajorityTrip(); got != c.want {
			t.Errorf("%s: the trip is %v, want %v", name, got, c.want)
		}
	}
}

// A paused peer wakes to a backlog of reports, and echoes ever younger ones until it has read them all.
func TestOnePauseOfAPeerDoesNotLengthenTheMajoritysTrip(t *testing.T) {
	const sound, paused = 1, 2
	j, now := New(election), time.Second
	observe := func(trips ...time.Duration) {
		for _, trip := range trips {
			now += interval
			j.Hear(sound, &pb.HealthReport{SentUs: now.Microseconds(), EchoUs: (now - ms).Microseconds()}, now)
			if trip != 0 {
				j.Hear(paused, &pb.HealthReport{SentUs: now.Microseconds(), EchoUs: (now - trip).Microseconds()}, now)
			}
			j.Observe(now, quick, []Peer{{ID: sound}, {ID: paused, Unreached: true}}, [][]uint32{{sound, paused}})
		}
	}
	observe(slices.Repeat([]time.Duration{ms}, windowSamples)...)
	observe(make([]time.Duration, 30)...)
	observe(3*time.Second, time.Second, 400*ms, ms)
	must.Equal(t, j.MajorityTrip(), ms)

	observe(0, 0, 0, 0, 0, 500*ms) // A second stall may well be followed by a third.
	must.Equal(t, j.MajorityTrip(), 500*ms)
}
