package health

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// reportLife is how long a report counts, in election time-outs.
const reportLife = 3

// Condition is what is known of a node's speed. The zero value stands for a node that has not reported.
type Condition struct {
	// Slow is set from when the node finds itself much slower than its peers, until it has proved healthy.
	// It is Recovering from when it is quick again, until a relapse would no longer count as one.
	Slow, Recovering bool
	// Delay is what it would add to its slower commits, if it led, and Peak what it would add to the slowest.
	Delay, Peak time.Duration
	// Applied is how many calls a second its groups take, and Led how many those do that it leads.
	Applied, Led float64
	// Fullness is how near it is to its limit, from 0 to 1.
	Fullness float64
	// Waiting is how long its oldest write has waited, and LastWrite how long the latest finished one took.
	Waiting, LastWrite time.Duration
}

func conditionOf(r *pb.HealthReport) Condition {
	return Condition{
		Slow: r.GetSlow(), Recovering: r.GetRecovering(), Delay: delayOf(r), Peak: max(delayOf(r), micros(r.GetPeakUs())),
		Applied: float64(r.GetAppliedRate()), Led: float64(r.GetLedRate()), Fullness: float64(r.GetBusy()),
		Waiting: micros(r.GetWaitingUs()), LastWrite: micros(r.GetLastWriteUs()),
	}
}

func delayOf(r *pb.HealthReport) time.Duration { return micros(r.GetWriteUs() + r.GetRoundTripUs()) }

// workOf is in calls a second. Forwarding a call costs about as much as leading adds to following.
func workOf(r *pb.HealthReport) float64 {
	return float64(r.GetLedRate()) + float64(r.GetForwardedRate())
}

func micros(n int64) time.Duration { return time.Duration(n) * time.Microsecond }

// peer is what a node has heard from another.
type peer struct {
	report  *pb.HealthReport // This is the latest report.
	heardAt time.Duration    // This is when that report came.

	// Each report echoes the oldest one that awaits that, so a round trip includes the wait for a lost packet.
	unechoed   int64
	unechoedAt time.Duration
	worstTrip  time.Duration // This is of the current interval.
	roundTrips window
	clock      clockRate

	// One stall delays every report that is sent during it, each less than the one before. These count only the first of those.
	worstStall time.Duration // This is of the current interval.
	stalls     window
	lastTrip   time.Duration
	lastEchoAt time.Duration // This is when that trip ended.

	// These are when the link from the peer, and the link to it, were last seen to be backlogged. They are 0 if it never was.
	inboundAt, outboundAt time.Duration
	// inboundSince is when that backlog of the link from the peer began. A report that comes between two long frames does not end it.
	inboundSince time.Duration
}

// Hear takes a peer's report, and reports whether it shows that one of this node's has arrived there.
func (j *Judge) Hear(from uint32, report *pb.HealthReport, now time.Duration) (echoed bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	p := j.peers[from]
	if p == nil {
		p = new(peer)
		j.peers[from] = p
	}
	p.clock.add(micros(report.SentUs), now)
	p.report, p.heardAt = report, now
	if p.unechoed == 0 {
		p.unechoed, p.unechoedAt = report.SentUs, now
	}
	if report.EchoUs != 0 {
		// The peer's clock has timed the hold, and its rate is only estimated. A trip that comes out below zero must still displace the old ones.
		sentAt := micros(report.EchoUs)
		trip := max(now-sentAt-p.clock.byOwnClock(micros(report.HeldUs)), time.Microsecond)
		p.worstTrip = max(p.worstTrip, trip)
		if sentAt >= p.lastEchoAt || trip >= p.lastTrip {
			p.worstStall = max(p.worstStall, trip)
		}
		p.lastTrip, p.lastEchoAt = trip, now
	}
	return report.EchoUs != 0
}

// ReportFor returns what to send a peer now.
func (j *Judge) ReportFor(to uint32, now time.Duration) *pb.HealthReport {
	j.mu.Lock()
	defer j.mu.Unlock()
	report := j.own.CloneVT()
	report.SentUs = now.Microseconds()
	if p := j.peers[to]; p != nil && p.unechoed != 0 {
		report.EchoUs, report.HeldUs, p.unechoed = p.unechoed, (now - p.unechoedAt).Microseconds(), 0
	}
	return report
}

// Own returns this node's condition.
func (j *Judge) Own() Condition {
	j.mu.Lock()
	defer j.mu.Unlock()
	return conditionOf(j.own)
}

// Of returns a peer's condition, and whether it has reported lately.
func (j *Judge) Of(node uint32, now time.Duration) (_ Condition, reported bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if p := j.lately(node, now); p != nil {
		return conditionOf(p.report), true
	}
	return Condition{}, false
}

// missedFor is how long a peer that has fallen silent counts as just lost, in election time-outs.
const missedFor = 16

// JustLostPeer reports whether a peer has been silent for longer than a time-out, but only for a few seconds.
func (j *Judge) JustLostPeer(now, timeout time.Duration) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, p := range j.peers {
		if silence := now - max(p.heardAt, p.inboundAt); silence > timeout && silence < missedFor*j.election {
			return true
		}
	}
	return false
}

// Unreached lists the nodes to which a peer has lately said that its link is broken. The caller must not change the list.
func (j *Judge) Unreached(node uint32, now time.Duration) []uint32 {
	j.mu.Lock()
	defer j.mu.Unlock()
	if p := j.lately(node, now); p != nil {
		return p.report.Unreached
	}
	return nil
}

// lately returns a peer if its report still counts, and otherwise nil.
func (j *Judge) lately(node uint32, now time.Duration) *peer {
	if p := j.peers[node]; p != nil && now-p.heardAt < reportLife*j.election {
		return p
	}
	return nil
}
