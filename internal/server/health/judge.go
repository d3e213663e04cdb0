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
	// confirmations is for how many intervals in a row a node must be the slower. Trouble that strikes
	// all nodes at once shows in its own metrics before their reports can.
	confirmations = 5

	// A slow node must be quick again for a probation, which is in election time-outs. It doubles with each relapse.
	probation, maxProbation = 32, 2000
	// A node that is short of processor time looks better as soon as it has given its work away, so it waits this much longer.
	starvedProbation = 4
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

	slowerFor int           // This counts the intervals in a row in which the node was the slower.
	slowness  *pb.Slowness  // Invariant: this is nil unless own.Slow is set. It is replaced, never changed.
	until     time.Duration // This is when the probation ends, or the last one ended.
	relapses  int
}

// New returns the judge of a node that has measured nothing. All its times are in proportion to the election time-out.
func New(election time.Duration) *Judge {
	return &Judge{election: election, peers: map[uint32]*peer{}, own: new(pb.HealthReport)}
}

// Slower reports whether one machine's delay is so much above another's that callers would gain by the other.
// Beside a quick machine that is twice as much and 15 ms more, with the default time-out. But a machine whose own
// delay is growing is near its limit, and more work would make it far worse. So the margin grows with the square
// of that delay, until it allows four times as much: 6 ms allows 31, 20 ms allows 95, and 50 ms allows 215. From 100 ms on, both are slow.
func Slower(delay, other, election time.Duration) bool {
	strain := min(time.Duration(float64(other)*float64(other)/float64(election/30)), 2*other)
	return other < election/3 && delay > 2*other+election/20+strain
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
	var trip, trustedTrip time.Duration
	for _, info := range peers {
		if info.Unreached {
			unreached = append(unreached, info.ID)
		}
		if p := j.lately(info.ID, now); p != nil {
			p.roundTrips.add(p.worstTrip)
			figure := beyond(p.roundTrips.figure, info.Distance)
			if p.worstTrip = 0; p.roundTrips.added > 0 && (trip == 0 || figure < trip) {
				trip, trustedTrip = figure, beyond(p.roundTrips.trusted, info.Distance)
			}
			heard = append(heard, info)
		}
	}
	j.majorityTrip = 0
	for _, others := range groups {
		j.majorityTrip = max(j.majorityTrip, j.quorumTrip(others, unreached, now))
	}
	j.own = &pb.HealthReport{
		WriteUs: j.write.figure.Microseconds(), SyncUs: j.sync.figure.Microseconds(), RoundTripUs: trip.Microseconds(),
		LatenessUs: j.lateness.figure.Microseconds(), Cores: s.Cores, WaitingUs: s.Waiting.Microseconds(), LastWriteUs: s.LastWrite.Microseconds(),
	}
	j.decide(now, j.compare(j.write.trusted+trustedTrip, trustedTrip, s, heard))
	j.own.Slow = j.slowness != nil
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
			trips = append(trips, p.roundTrips.suspected)
		default:
			trips = append(trips, p.roundTrips.trusted)
		}
	}
	slices.Sort(trips)
	return trips[min(needed, len(trips)-1)]
}

// compare returns why the node is slower than most of its peers, or nil if it isn't.
func (j *Judge) compare(delay, trip time.Duration, s Sample, peers []Peer) *pb.Slowness {
	// A peer that has finished no write since its start would look quick, however slow it is.
	peers = slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return j.peers[p.ID].report.LastWriteUs == 0 })
	// A peer that is slow itself is no measure, unless all are.
	healthy := slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return j.peers[p.ID].report.Slow })
	shortHanded := 3*(len(peers)-len(healthy)) > len(peers)
	if len(healthy) > 0 {
		peers = healthy
	}
	if len(peers) == 0 {
		return nil
	}
	slices.SortStableFunc(peers, func(a, b Peer) int { return cmp.Compare(delayOf(j.peers[a.ID].report), delayOf(j.peers[b.ID].report)) })
	middle := j.peers[peers[len(peers)/2].ID].report
	judged := delay
	if j.slowness != nil {
		judged += delay / 5 // A node on the border would otherwise come and go.
	}
	quickWithSameAnchors := slices.ContainsFunc(peers[:len(peers)/2+1], func(p Peer) bool { return p.SameAnchors })
	cause := causeOf(j.own, middle, quickWithSameAnchors)
	far := cause == pb.Slowness_NETWORK && (!shortHanded || j.slowness != nil) && j.farther(judged, trip, middle)
	if !Slower(judged, delayOf(middle), j.election) && !far {
		return nil
	}
	if cause == pb.Slowness_PROCESSOR && s.Cores > s.MaxCores/2 && s.Cores > middle.Cores*3/4 {
		return nil // It is only busy, and its work would make a peer just as late.
	}
	if cause == pb.Slowness_PROCESSOR && shortHanded && j.slowness == nil {
		return nil // It is late from the work of those who have given way, and passing that on would fell the next.
	}
	return &pb.Slowness{Cause: cause, DelayUs: delay.Microseconds(), PeerDelayUs: delayOf(middle).Microseconds()}
}

// farther reports whether the node is twice as slow as a peer, and its round trips alone show much of that.
// The wider margin beside busy peers is for delays that would move with the work, and this one would not.
func (j *Judge) farther(delay, trip time.Duration, peer *pb.HealthReport) bool {
	other, otherTrip := delayOf(peer), micros(peer.RoundTripUs)
	return delay > 2*other+j.election/20 && Slower(trip, otherTrip, j.election) && trip-otherTrip > (delay-other)/4
}

// causeOf finds the part of a node's delay that accounts for its excess over a peer's.
// A commit waits for a processor many times, and some of those fall within its sync.
func causeOf(own, peer *pb.HealthReport, anchorsAreQuick bool) pb.Slowness_Cause {
	excess := (delayOf(own) - delayOf(peer)).Microseconds()
	sync, lateness := own.SyncUs-peer.SyncUs, own.LatenessUs-peer.LatenessUs
	switch {
	case sync > excess/4 && sync > 6*lateness:
		return pb.Slowness_DISK
	case lateness > excess/16:
		return pb.Slowness_PROCESSOR
	case anchorsAreQuick || own.RoundTripUs-peer.RoundTripUs > excess/8:
		return pb.Slowness_NETWORK
	}
	return pb.Slowness_ANCHORS
}

// decide moves between healthy, slow and recovering, given what the latest comparison has found.
func (j *Judge) decide(now time.Duration, found *pb.Slowness) {
	if j.slowerFor++; found == nil {
		j.slowerFor = 0
	}
	switch was := j.slowness; {
	case j.slowerFor >= confirmations:
		if was == nil {
			if j.relapses++; j.until == 0 || now-j.until > maxProbation*j.election {
				j.relapses = 0
			}
		}
		elections := probation << min(j.relapses, 8)
		if found.Cause == pb.Slowness_PROCESSOR {
			elections *= starvedProbation
		}
		j.slowness, j.until = found, max(j.until, now+time.Duration(min(elections, maxProbation))*j.election)
	case was == nil:
	case now >= j.until:
		j.slowness = nil
	case !was.Recovering:
		j.slowness = was.CloneVT()
		j.slowness.Recovering = true
	}
	cause := j.slowness.GetCause()
	j.shunned.Store(j.slowerFor >= confirmations && (cause == pb.Slowness_NETWORK || cause == pb.Slowness_PROCESSOR))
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
