package link

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// path is the policy of a client's datagrams: whether calls go that way, when one is sent again, and when to try another node or TLS.
// It does no I/O, takes no lock and reads no clock. datagrams.go and flow.go give it its events, and do what it decides.
//
// Every doubt is settled by a probe: a ping that fills as many datagrams as the call has, and whose pong fills one. So a pong
// shows that its node is alive, and that the largest datagrams pass. If a call has no reply, on a LAN:
//
//	200 ms  Its node is probed. After a pong the call waits on, and is sent again from time to time (RFC 8085).
//	400 ms  Another node is probed. The calls go to the first that answers.
//	700 ms  The path is dark. Probes go round the nodes, and so do dials (pace.go). If TLS answers first, the path is unproven.
//
// A returning fleet can fill the network, where each further probe, copy or handshake only lengthens the queue. A late pong shows that,
// and all these times then grow by twice its delay, or by twice the backlog (backlog.go).
// See journal/datagrams-in-the-client.md and journal/a-crowd-on-a-full-network.md.
type path struct {
	timing *timing
	pace   *pace
	stage  stage

	owed      bool          // Something has been sent since the last sign that datagrams pass.
	owedSince time.Duration // The silence counts from then.
	// unanswered counts the probes in this silence. Invariant: it is at most 2 unless the path is dark.
	unanswered int
	probedAt   time.Duration
	hurried    bool          // The last datagram has been refused, so there is no use in waiting for its answer.
	darkAt     time.Duration // The path last went dark then.
	// refusedAtOnce says that the last silence began with a refusal. It outlasts a fallback.
	refusedAtOnce bool

	pongs     int           // This counts the pongs since the last reply to a call.
	busyUntil time.Duration // The node has said that it is behind, and may be silent until then.
	busyFor   time.Duration // That was so far ahead when it said so.
	queue     time.Duration // Its last reply said that requests wait this long.
	// delay is how long the last probe or dial waited in the network's queues, and delayAt when it ended.
	delay, delayAt time.Duration
	// glimpses counts the dark spells that many clients have shared and a pong has ended, less the calls that have been served since.
	// The last ended at glimpsedAt.
	glimpses   int
	glimpsedAt time.Duration
	backlog    backlog
	// These estimate the time that a call takes, as in RFC 6298. They are 0 until one has been answered.
	smoothed, deviation, tookAt time.Duration

	misses   int // This counts the recent fallbacks, and the probes that have tried to prove the path. Each answer forgives one.
	fellAt   time.Duration
	proofsAt time.Duration // The next such probe is due then.
}

type stage byte

const (
	// Calls go over TLS, and none waits on UDP.
	unproven stage = iota
	// Calls go by datagram.
	working
	// Calls wait for whichever transport first reaches a node.
	dark
)

// step is what a path wants done.
type step byte

const (
	stay step = iota
	probeOwnNode
	probeOtherNode
	// goDark wakes the calls, which then seek a connection too.
	goDark
)

const (
	minProbeWait                     = 200 * time.Millisecond
	minResend, firstResend           = 500 * time.Millisecond, time.Second
	maxResend                        = 4 * time.Second
	minProofGap, maxProofGap         = 250 * time.Millisecond, time.Hour
	forgetMisses, forgetUnheardAfter = 10 * time.Minute, 5 * time.Second
	// A call that has had so many copies, and no reply from a node that answers probes, goes on over TLS.
	maxCopies = 4
	// A shorter delay than leastDelay is no sign of congestion. One counts for congestedFor, and for at most maxDelay.
	leastDelay, maxDelay, congestedFor = 100 * time.Millisecond, 2 * time.Second, 15 * time.Second
	// A node that asks for more patience than this has a lasting crowd.
	crowdedFrom = time.Second
	// After so many glimpses the network counts as having maxDelay, and each one fewer halves that.
	maxGlimpses = 3
)

// sent says that a call has begun.
func (p *path) sent(now time.Duration) {
	forgotten := p.unanswered > 0 && now-max(p.owedSince, p.probedAt) > forgetUnheardAfter+2*p.backlog.delay(now)
	if p.stage == working && (!p.owed || forgotten) {
		p.restart(now, true)
	}
}

func (p *path) restart(since time.Duration, owed bool) {
	p.owed, p.owedSince, p.unanswered, p.hurried = owed, since, 0, false
}

// review returns what is due for a call that waits, or else how long it is until something is.
func (p *path) review(now time.Duration) (_ step, wait time.Duration) {
	due := p.probedAt + p.pongWait(now)
	switch {
	case p.hurried:
		due = 0
	case p.unanswered == 0:
		due = max(p.owedSince, p.busyUntil) + p.quiet(now)
	case p.stage == working && p.unanswered == 2:
		due += minProbeWait / 2
	}
	if p.stage == dark {
		due = max(due, p.pace.probeAt())
	}
	switch {
	case now < due:
		return stay, due - now
	case p.stage == working && p.unanswered == 2:
		p.stage, p.darkAt = dark, now
		return goDark, 0
	}
	next := probeOtherNode
	if p.unanswered == 0 && !p.hurried {
		next = probeOwnNode
	} else if p.unanswered == 0 {
		p.unanswered++
	}
	if !p.hurried {
		p.backlog.missed(now)
	}
	p.unanswered, p.probedAt, p.hurried = p.unanswered+1, now, false
	p.pace.leastGap = 3 * max(p.congestion(now), p.backlog.delay(now))
	p.pace.probed(now)
	return next, 0
}

// quiet is how long a node may be silent before it is probed. A probe costs it a good part of a commit,
// so one that has lately been alive but slow is given longer.
func (p *path) quiet(now time.Duration) time.Duration {
	expected := minProbeWait << min(p.pongs, 3)
	if now-p.tookAt < slowFor {
		expected = max(expected, 2*p.smoothed, 2*p.queue)
	}
	if p.busyFor != 0 { // Its silence counts only from the end of the time that it has asked for.
		return min(expected, maxQuiet) + p.timing.roundTrip*3/2
	}
	return min(expected, maxQuiet) + p.trip(now)
}

func (p *path) pongWait(now time.Duration) time.Duration {
	return minProbeWait + p.trip(now) + 4*p.timing.lag
}

// trip is the time that is allowed for the network.
func (p *path) trip(now time.Duration) time.Duration {
	return p.timing.roundTrip*3/2 + 2*max(p.congestion(now), p.backlog.delay(now))
}

// timeNetwork takes the time of an exchange that no shard has held up: a probe, or TCP's part of a dial.
func (p *path) timeNetwork(took, now time.Duration) {
	p.delay, p.delayAt = min(took-2*p.timing.roundTrip, maxDelay), now
}

// congestion is how long packets have lately waited in the network, or 0. A full queue can also lose them without a delay, so two other
// signs count as one: a node's request for long patience, and pongs that get through while many clients' calls don't.
// A link that is cut or lossy gives none of these.
func (p *path) congestion(now time.Duration) (delay time.Duration) {
	if p.delay >= leastDelay && now-p.delayAt < congestedFor {
		delay = p.delay
	}
	if p.busyFor > crowdedFrom && now < p.busyUntil+p.busyFor {
		delay = max(delay, p.busyFor/(maxBusy/maxDelay))
	}
	if p.glimpses > 0 && now-p.glimpsedAt < 2*congestedFor {
		delay = max(delay, maxDelay>>(maxGlimpses-p.glimpses))
	}
	return max(delay, min(p.backlog.delay(now), maxDelay))
}

// queued takes a sign of life for a dial that has waited for some time. A node is then alive and behind, and probably has the probes
// in its queue too. So a dark path sends no more until the next sign is due, which is well within the patience.
func (p *path) queued(waited, patience, now time.Duration) {
	if p.stage == dark {
		p.timeNetwork(max(waited, p.congestion(now)), now)
		p.pace.next = max(p.pace.next, now+patience*3/5)
	}
}

// served says that a call has had a reply that is no refusal.
func (p *path) served() {
	p.glimpses = max(p.glimpses-1, 0)
	p.backlog.served()
}

// headStart is how long a dial that has reached a machine leaves to the probes, before it shakes hands. A handshake has ten times their packets.
// On a clear network, one more that is lost shows that datagrams don't pass. On a full one, that takes several.
func (p *path) headStart(now time.Duration) time.Duration {
	return leastDelay + p.trip(now) + min(6*p.congestion(now), 3*briskGap)
}

// mostCopies is maxCopies, or more while the network is so full that it loses any.
func (p *path) mostCopies(now time.Duration) int {
	if p.congestion(now) == 0 {
		return maxCopies
	}
	return 2 * maxCopies
}

// resendAfter is how long to wait for the reply to a call that has been sent so often. Behind a backlog, a probe comes first.
func (p *path) resendAfter(copies int, now time.Duration) time.Duration {
	wait := firstResend
	if p.smoothed != 0 {
		wait = max(minResend, p.smoothed+4*p.deviation)
	}
	wait = min(max(wait, 2*p.queue)<<min(copies-1, 3), maxResend)
	return max(wait, p.timing.roundTrip*3/2, min(p.trip(now), maxResend), 4*p.backlog.delay(now)) + host.Jitter(wait/4) - wait/8
}

// leastResend is resendAfter once a pong has shown that nothing holds the call up. A first copy is then due at once, as after TCP's loss probe.
func (p *path) leastResend(copies int, now time.Duration) time.Duration {
	return min(minProbeWait<<min(max(copies-1, 0), 5), maxResend) + p.trip(now)
}

// putOff returns when to send a copy that is due at some time. A node that is behind probably has the last one in its queue.
func (p *path) putOff(due, copiedAt time.Duration) time.Duration {
	return max(due, min(p.busyUntil, copiedAt+max(p.busyFor, maxResend)))
}

// mayResend is false while a probe is unanswered. More copies would only add to whatever has lost that.
func (p *path) mayResend() bool { return p.stage == working && p.unanswered == 0 }

// refused takes a hint that the last datagram will get no answer.
func (p *path) refused() {
	if p.hurried = p.stage != unproven && p.owed; p.hurried && p.unanswered == 0 {
		p.refusedAtOnce = true
	}
}

// described takes what any reply of the client's own node says of its load.
func (p *path) described(now, queue, busyFor time.Duration) {
	p.queue, p.tookAt = queue, now
	if busyFor == 0 { // Its earlier word holds for the calls that were under way, but the crowd has passed.
		p.busyFor = 0
	} else {
		p.busyFor = min(busyFor, maxBusy)
		p.busyUntil = now + p.busyFor
	}
}

// measure takes the time of a call that was sent only once.
func (p *path) measure(took time.Duration) {
	if p.smoothed == 0 {
		p.smoothed, p.deviation = max(took, 1), took/2
		return
	}
	p.deviation += ((p.smoothed - took).Abs() - p.deviation) / 4
	p.smoothed = max(p.smoothed+(took-p.smoothed)/8, 1)
}

// answered says that the oldest call has its reply. Replies to later ones show nothing, since only its datagrams may be too large to pass.
// If calls are left, the oldest of them was sent at since. It reports whether they must be sent again.
func (p *path) answered(since time.Duration, callsLeft bool) (resend bool) {
	p.pongs, p.misses = 0, max(p.misses-1, 0)
	return p.recover(since, callsLeft)
}

// ponged says that a probe has been answered, by the client's own node or by one that now takes its place.
// Shared is that node's word that many other clients have met silence too.
func (p *path) ponged(now time.Duration, own, shared, callsLeft bool) (resend bool) {
	if p.stage == dark && shared {
		p.glimpses, p.glimpsedAt = min(p.glimpses+1, maxGlimpses), now
	}
	if p.pongs++; !own {
		p.pongs, p.busyUntil, p.busyFor, p.queue = 0, 0, 0, 0
	}
	return p.recover(now, callsLeft)
}

func (p *path) recover(since time.Duration, callsLeft bool) (wasDark bool) {
	wasDark, p.stage, p.refusedAtOnce = p.stage == dark, working, false
	p.restart(since, callsLeft)
	p.pace.answered()
	return wasDark
}

// outlasts reports whether the client's own node has left a probe unanswered, and has been silent on a connection for as long.
func (p *path) outlasts(heardAt time.Duration) bool {
	return p.unanswered >= 2 && heardAt < p.owedSince
}

// losesTo reports whether a connection that was last heard at some time shows that only datagrams fail.
func (p *path) losesTo(heardAt time.Duration) bool { return p.stage == dark && heardAt >= p.darkAt }

// fallBack sends the calls over TLS, until a probe is answered. The more often that happens, the longer the first probe waits.
func (p *path) fallBack(now time.Duration) {
	if now-p.fellAt > forgetMisses {
		p.misses = 0
	}
	p.stage, p.fellAt = unproven, now
	p.restart(0, false)
	if p.proofsAt = now; p.misses > 0 {
		p.proofsAt += p.proofGap()
	}
	p.misses++
}

// startProof has the next probe sent at once, as for a new ticket.
func (p *path) startProof() { p.proofsAt = 0 }

// proves reports whether an unproven path is to be probed now, in the background. If not, it says how soon.
func (p *path) proves(now time.Duration) (_ bool, wait time.Duration) {
	if now < p.proofsAt {
		return false, p.proofsAt - now
	}
	p.misses++
	p.proofsAt = now + max(p.proofGap(), p.pongWait(now))
	return true, p.proofsAt - now
}

func (p *path) proofGap() time.Duration {
	return host.Jitter(min(minProofGap<<min(p.misses, 16), maxProofGap))
}
