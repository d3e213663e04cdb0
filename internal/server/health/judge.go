package health

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const (
	// IntervalsPerElection is how often a node should call Observe, and send its reports, in an election time-out.
	IntervalsPerElection = 3
	// confirmations is for how many intervals in a row a node must be the slower, or the busier. Trouble that strikes
	// all nodes at once shows in its own metrics before their reports can.
	confirmations = 3

	// A slow node must be quick again for a probation, which is in election time-outs. It doubles with each relapse
	// that comes within relapseWithin of the last one's end. Slowness that wanders is no relapse.
	probation, maxProbation, relapseWithin = 32, 2000, 64
	// A node that is short of processor time looks better as soon as it has given its work away, so it waits this much longer.
	starvedProbation = 4
	// A probation is this much shorter for a node that had no work to give away, or whose peers need it since many have given way.
	neededProbation = 8

	// busyRatePerCore is how many calls a second a node may lead for each core, whatever its peers lead.
	busyRatePerCore, usualCores = 1000, 4
)

// Sample is what a node has measured in one interval.
type Sample struct {
	// These are the worst of the interval, finished or not. They are 0 if there was no write.
	Write, Sync time.Duration
	// Distance is the part of a write that is the way to anchors in other sites and back.
	Distance time.Duration
	// Lateness is how long a goroutine has waited for a processor.
	Lateness time.Duration
	// These are as in Condition.
	Waiting, LastWrite time.Duration
	// Cores is how many the process has lately kept busy, of the MaxCores that it may use.
	Cores, MaxCores float64
	// Busy is the share of their time that is taken, by anything.
	Busy float64
	// Served is the mean time that its clients' commits have lately spent in it.
	Served time.Duration
	// Usages has each of the node's replicas of shards. The control group does not move by load.
	Usages []Usage
	// Forwarded counts the calls that it has passed to other nodes since it started.
	Forwarded float64
	// BusyRate is how many calls a second the node may lead, whatever its peers lead. Zero means as many as suit its cores.
	BusyRate float64
}

// Peer is a node that shares a group with this one.
type Peer struct {
	ID          uint32
	SameAnchors bool
	// Distance is the part of a round trip that any machine of its site would take.
	Distance time.Duration
	// Unreached is set while this node's link to it is broken.
	Unreached bool
}

// Judge is one node's view of its own speed, and of its peers'.
type Judge struct {
	election time.Duration
	// shunned is read for each reply, so it takes no lock.
	shunned atomic.Bool

	mu                    sync.Mutex
	write, sync, lateness window
	peers                 map[uint32]*peer
	own                   *pb.HealthReport
	majorityTrip          time.Duration

	groups    map[uint32]*groupLoad
	forwarded callRate
	busyRate  float64
	busyFor   int // This counts the intervals in a row in which the node was the busier.

	slowerFor int          // This counts the intervals in a row in which the node was the slower.
	slowness  *pb.Slowness // Invariant: this is nil unless own.Slow is set. It is replaced, never changed.
	spell     spell
}

// spell is the latest time for which a node has been slow.
type spell struct {
	slowAt, endedAt time.Duration // It was last found slow at the first, and its probation ended at the second.
	gaveWay         bool          // It led a group when it was found slow.
	starved         bool
	relapses        int
}

// New returns the judge of a node that has measured nothing. All its times are in proportion to the election time-out.
func New(election time.Duration) *Judge {
	return &Judge{election: election, peers: map[uint32]*peer{}, groups: map[uint32]*groupLoad{}, own: new(pb.HealthReport)}
}

// Observe ends an interval, and judges the node against the peers that have reported lately.
// Each of groups lists the other members of a group that this node is in.
func (j *Judge) Observe(now time.Duration, s Sample, peers []Peer, groups [][]uint32) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.write.add(beyond(s.Write, s.Distance))
	j.sync.add(s.Sync)
	j.lateness.add(max(s.Lateness, 1))

	var heard []Peer
	var unreached []uint32
	var trip, trustedTrip, peakTrip time.Duration
	for _, info := range peers {
		if info.Unreached {
			unreached = append(unreached, info.ID)
		}
		if p := j.lately(info.ID, now); p != nil {
			p.stalls.add(p.worstStall)
			p.worstStall = 0
			p.roundTrips.add(p.worstTrip)
			figure := beyond(p.roundTrips.figure, info.Distance)
			if p.worstTrip = 0; p.roundTrips.added > 0 && (trip == 0 || figure < trip) {
				trip, trustedTrip, peakTrip = figure, beyond(p.roundTrips.trusted, info.Distance), beyond(p.roundTrips.peak, info.Distance)
			}
			heard = append(heard, info)
		}
	}
	j.majorityTrip = 0
	for _, others := range groups {
		j.majorityTrip = max(j.majorityTrip, j.quorumTrip(others, unreached, now))
	}
	applied, led, leads := j.measure(now, s.Usages)
	j.forwarded.update(s.Forwarded, now, j.election)
	j.busyRate = cmp.Or(s.BusyRate, busyRatePerCore*cmp.Or(s.MaxCores, usualCores))
	j.own = &pb.HealthReport{
		WriteUs: j.write.figure.Microseconds(), SyncUs: j.sync.figure.Microseconds(), RoundTripUs: trip.Microseconds(),
		LatenessUs: j.lateness.figure.Microseconds(), Cores: s.Cores, WaitingUs: s.Waiting.Microseconds(), LastWriteUs: s.LastWrite.Microseconds(),
		PeakUs: (j.write.peak + peakTrip).Microseconds(), AppliedRate: uint32(applied), LedRate: uint32(led),
		ForwardedRate: uint32(j.forwarded.rate), Busy: float32(fullness(s.Busy, s.Served, j.election)),
	}
	heard, needed := j.measures(heard)
	j.reviewLoad(now, heard)
	found := j.compare(j.write.trusted+trustedTrip, s, leads, heard)
	j.decide(now, found, j.confirmationsBeside(heard, s.Distance), leads > 0, needed)
	j.own.Slow, j.own.Recovering = j.slowness != nil, j.slowness.GetRecovering() || j.slowness == nil && j.spell.justEnded(now, j.election)
}

// measures returns the peers to compare the node with. It also reports whether the node is needed,
// which it is if over a third of its peers and itself would have given way.
func (j *Judge) measures(peers []Peer) (_ []Peer, needed bool) {
	those := func(keep func(*pb.HealthReport) bool) []Peer {
		return slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return !keep(j.peers[p.ID].report) })
	}
	// A peer that has finished no write since its start would look quick, however slow it is.
	peers = those(func(r *pb.HealthReport) bool { return r.LastWriteUs != 0 })
	healthy := those(func(r *pb.HealthReport) bool { return !r.Slow })
	needed = 3*(len(peers)-len(healthy)+1) > max(len(peers)+1, 3)
	// A peer that has given way is no measure, unless all have.
	for _, best := range [][]Peer{healthy, those((*pb.HealthReport).GetRecovering)} {
		if len(best) > 0 {
			return best, needed
		}
	}
	return peers, needed
}

// beyond takes a distance out of a delay. It returns 0 only for 0, which means that nothing was measured.
func beyond(delay, distance time.Duration) time.Duration {
	return max(delay-distance, min(delay, time.Microsecond))
}

// quorumTrip is the round trip within which enough of a group's other members answer to make a majority with this node.
// If too few are alive, it is that of the furthest that is.
//
// Beside a broken link the quickest members may not make a majority, so it counts one more. It then also counts delays that
// only come now and then: no other member can stand in while TCP repeats a lost packet, so an election would gain nothing.
// That takes two stalls, since one may have been a pause of the peer, which breaks the link too.
func (j *Judge) quorumTrip(others, unreached []uint32, now time.Duration) time.Duration {
	isMember := func(id uint32) bool { return slices.Contains(others, id) }
	broken := slices.ContainsFunc(unreached, isMember) || slices.ContainsFunc(others, func(id uint32) bool {
		p := j.lately(id, now)
		return p != nil && slices.ContainsFunc(p.report.Unreached, isMember)
	})
	needed := (len(others) + 1) / 2
	if broken {
		needed++
	}
	trips := []time.Duration{0} // This is the node's own.
	for _, id := range others {
		switch p := j.lately(id, now); {
		case p == nil:
		case broken:
			trips = append(trips, max(p.roundTrips.trusted, p.stalls.suspected))
		default:
			trips = append(trips, p.roundTrips.trusted)
		}
	}
	slices.Sort(trips)
	return trips[min(needed, len(trips)-1)]
}

// compare returns why the node's callers would gain from most of its peers, or nil if they wouldn't.
// It sets its delay against their peaks, so the margin grows with the noise.
func (j *Judge) compare(delay time.Duration, s Sample, leads int, peers []Peer) *pb.Slowness {
	if len(peers) == 0 {
		return nil
	}
	share := float64(j.own.LedRate) / float64(max(min(leads, len(peers)), 1))
	after := func(p Peer) time.Duration {
		return forecast(conditionOf(j.peers[p.ID].report), share, j.busyRate)
	}
	slices.SortStableFunc(peers, func(a, b Peer) int { return cmp.Compare(after(a), after(b)) })
	middle := j.peers[peers[len(peers)/2].ID].report
	judged, expected := delay, after(peers[len(peers)/2])
	if workOf(j.own) > max(j.busyRate, unevenBy*workOf(middle)) {
		expected = waryForecast(conditionOf(middle), share, j.busyRate)
	} else if j.slowness != nil && leads == 0 {
		judged += delay / 4 // It looks better without its work, and on the border it would come and go.
	}
	if !Slower(judged, expected, j.election) {
		return nil
	}
	cause := causeOf(j.own, middle, slices.ContainsFunc(peers[:len(peers)/2+1], func(p Peer) bool { return p.SameAnchors }))
	if cause == pb.Slowness_PROCESSOR && s.Cores > s.MaxCores*3/4 && s.Cores > middle.Cores*3/4 {
		return nil // It has all of its processors and is only busy, so its work would make a peer just as late.
	}
	return &pb.Slowness{Cause: cause, DelayUs: delay.Microseconds(), PeerDelayUs: delayOf(middle).Microseconds()}
}

// causeOf finds the part of a node's delay that accounts for its excess over a peer's.
// A commit waits for a processor many times, and some of those fall within its sync.
func causeOf(own, peer *pb.HealthReport, anchorsAreQuick bool) pb.Slowness_Cause {
	excess := (delayOf(own) - delayOf(peer)).Microseconds()
	sync, lateness, trip := own.SyncUs-peer.SyncUs, own.LatenessUs-peer.LatenessUs, own.RoundTripUs-peer.RoundTripUs
	switch {
	case sync > excess/4 && trip > excess/8 && trip > peer.RoundTripUs/2: // It is late in everything, as when its host takes its time.
		return pb.Slowness_PROCESSOR
	case sync > excess/4 && sync > 6*lateness:
		return pb.Slowness_DISK
	case lateness > excess/16:
		return pb.Slowness_PROCESSOR
	case anchorsAreQuick || trip > excess/8:
		return pb.Slowness_NETWORK
	}
	return pb.Slowness_ANCHORS
}

// confirmationsBeside is for how many intervals in a row the node must be slower than these peers.
//
// A write that outlasts an interval is sampled in each. If half of the peers' latest writes do, a few unlucky ones fill a window,
// and the peers may have made too few to show their own. So a healthy node must then stay slower for a whole window.
func (j *Judge) confirmationsBeside(peers []Peer, distance time.Duration) int {
	long := 0
	for _, p := range peers {
		if beyond(micros(j.peers[p.ID].report.LastWriteUs), distance) > j.election/IntervalsPerElection {
			long++
		}
	}
	if j.slowness == nil && 2*long >= len(peers) {
		return windowSamples
	}
	return confirmations
}

// decide moves between healthy, slow and recovering, given what the latest comparison has found.
func (j *Judge) decide(now time.Duration, found *pb.Slowness, confirmedAt int, leads, needed bool) {
	if j.slowerFor++; found == nil {
		j.slowerFor = 0
	}
	switch was := j.slowness; {
	case j.slowerFor >= confirmedAt:
		if was == nil {
			last := j.spell
			if j.spell = (spell{}); last.justEnded(now, j.election) {
				j.spell.relapses = last.relapses + 1
			}
		}
		j.slowness, j.spell.slowAt = found, now
		j.spell.gaveWay = j.spell.gaveWay || leads
		j.spell.starved = j.spell.starved || found.Cause == pb.Slowness_PROCESSOR
	case was == nil:
	case now >= j.spell.slowAt+time.Duration(j.spell.probation(needed))*j.election:
		j.slowness, j.spell.endedAt = nil, now
	case !was.Recovering:
		j.slowness = was.CloneVT()
		j.slowness.Recovering = true
	}
	// A client's move costs a handshake, so it must gain more than a leader's.
	cause, far := found.GetCause(), farSlower(micros(found.GetDelayUs()), micros(found.GetPeerDelayUs()), j.election)
	j.shunned.Store(j.slowerFor >= confirmedAt && far && (cause == pb.Slowness_NETWORK || cause == pb.Slowness_PROCESSOR))
}

func (s spell) justEnded(now, election time.Duration) bool {
	return s.endedAt != 0 && now-s.endedAt < relapseWithin*election
}

// probation is in election time-outs.
func (s spell) probation(needed bool) int {
	elections := probation << min(s.relapses, 8)
	if s.starved {
		elections *= starvedProbation
	}
	elections = min(elections, maxProbation)
	if needed || !s.gaveWay {
		elections /= neededProbation
	}
	return elections
}

// Slowness says why the node is passed over, or is nil. The caller must not change it.
func (j *Judge) Slowness() *pb.Slowness {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.slowness
}

// MajorityTrip is the round trip within which this node hears from a majority of each of its groups.
// It is 0 until that has been measured several times, so a pause or a healed partition doesn't move it.
func (j *Judge) MajorityTrip() time.Duration {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.majorityTrip
}

// DelaysClients reports whether the node slows even the calls that it only forwards. A slow disk does not.
func (j *Judge) DelaysClients() bool { return j.shunned.Load() }
