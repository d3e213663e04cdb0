package link

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A fleet that is cut off must not fill the network that is left, or drown the nodes when they return. So in the first
// allowanceFor of an outage, a client makes fewer than maxTries tries. A try is a dial or a probe.
// Nothing but a try shows that a silent network has healed. So it spends most of them early, when callers are waiting for their verdicts,
// and the last few on dials, which TCP keeps up between them. A try that never leaves the machine is free. See journal/pacing-tries.md.
const (
	allowanceFor, maxTries = 5 * time.Minute, 100
	// So many tries go by their own timers. That is enough to pass two nodes that hang.
	freeTries = 6
	// Until briskFor, and up to briskTries, they are about briskGap apart. What is left is then spread over the rest of the time.
	briskFor, briskTries, briskGap = 125 * time.Second, 91, 1430 * time.Millisecond
	// If a machine refuses connections, its node is probably restarting, and soon back. The gaps are then this share of the outage so far.
	restartShare = 20
	lateGap      = 3 * time.Second
	// Up to this many probes lie between two dials, since a probe costs a node far less than a handshake.
	probesPerDial = 7
	// On a full network at least this many do.
	probesPerDialIfFull = 3
	// If datagrams did not pass before the outage, the dials have the larger share.
	roundsPerProbe = 8
	// A machine that has no route looks for one this often.
	unroutedGap = 250 * time.Millisecond
	// A kind of try that does not have the next turn leaves this much time for the other to take it.
	giveWay = 30 * time.Millisecond
)

// pace spaces the tries of both transports, for as long as no node answers. It does no I/O. The zero value has made none.
type pace struct {
	tries, dials int
	excused      int           // So many more tries are free.
	probes       int           // This many have been made since the last dial.
	restarting   bool          // A machine has refused a connection.
	scarce       bool          // The gap is far longer than TCP's first waits.
	unrouted     bool          // The last try was a probe that found no route.
	began, last  time.Duration // These are the times of the first try and the latest.
	leastGap     time.Duration // This is 0 unless the network is full. It binds the free tries too.
	next         time.Duration // No try is made before then.
}

// answered says that a node has answered, which ends the outage.
func (p *pace) answered() { *p = pace{} }

// excuse frees one more try, so that a client soon gets through a long list of addresses that refuse it.
func (p *pace) excuse() {
	if p.excused++; !p.binds() {
		p.next = 0
	}
}

// binds reports whether the free tries are used up.
func (p *pace) binds() bool { return p.tries >= freeTries+p.excused }

func (p *pace) dialed(now time.Duration) {
	p.spend(now)
	p.dials, p.probes = p.dials+1, 0
}

func (p *pace) probed(now time.Duration) {
	p.spend(now)
	p.probes, p.unrouted = p.probes+1, false
}

// probeUnrouted gives back the last try, a probe for which this machine had no route. So nothing was sent.
func (p *pace) probeUnrouted(now time.Duration) {
	p.refund(now)
	p.unrouted = true
}

// dialUnrouted is that for a dial. A router may have given its error, so it counts only right after such a probe.
func (p *pace) dialUnrouted(now time.Duration) {
	if p.unrouted {
		p.refund(now)
		p.unrouted = false
	}
}

func (p *pace) refund(now time.Duration) {
	p.tries, p.scarce, p.next = max(p.tries-1, 0), false, now+unroutedGap
}

func (p *pace) spend(now time.Duration) {
	if p.tries == 0 || now-p.last > allowanceFor {
		*p = pace{began: now, excused: p.excused, restarting: p.restarting, unrouted: p.unrouted, leastGap: p.leastGap}
	}
	p.tries, p.last = p.tries+1, now
	if p.binds() {
		p.spaceOut(now)
	}
	if p.leastGap > 0 {
		p.next = max(p.next, now+p.leastGap/2+host.Jitter(p.leastGap)*2/3)
	}
}

// spaceOut keeps the next try within the allowance.
func (p *pace) spaceOut(now time.Duration) {
	gap, age := briskGap, now-p.began
	if p.restarting {
		gap = max(maxBackoff, age/restartShare)
	}
	switch {
	case age >= allowanceFor:
		gap = lateGap
	case age >= briskFor && !p.restarting || p.tries >= briskTries:
		gap = max(gap, (allowanceFor-age)/time.Duration(max(maxTries-1-p.tries, 1))+gap/16)
	}
	p.scarce = gap > 2*lateGap && !p.restarting
	p.next = now + gap + host.Jitter(min(gap, briskGap)/8) - min(gap, briskGap)*3/32
}

func (p *pace) isDialsTurn() bool {
	between := min(p.dials, probesPerDial)
	if p.leastGap > 0 {
		between = max(between, probesPerDialIfFull)
	}
	return p.scarce || p.probes >= between
}

// dialAt is the time from which a dial may start. Beside says that probes are being sent too.
func (p *pace) dialAt(beside bool) time.Duration {
	if beside && p.next != 0 && !p.isDialsTurn() {
		return p.next + giveWay
	}
	return p.next
}

// probeAt is the time from which a probe may be sent.
func (p *pace) probeAt() time.Duration {
	if p.next != 0 && p.isDialsTurn() {
		return p.next + giveWay
	}
	return p.next
}
