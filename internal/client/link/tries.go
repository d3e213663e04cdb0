package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// tries is the one bucket that pays for all that a client sends unasked: each probe, copy, retry, move and dial.
// It gains one try in each gap, and one for each call that is served. Nothing else fills it, and least of all a pong.
// So whatever is wrong, a fleet adds at most its size in each gap to the calls that it makes.
//
// The cluster states the gap, and the depth: how many tries a client has at once after an idle time, when it may be one of a crowd.
// The bucket does no I/O, takes no lock and reads no clock. The zero value has heard of neither. See journal/one-bucket.md.
type tries struct {
	stated allowance
	// debt is how many more tries had been spent than gained at a time. Invariant: debt >= -mostSaved.
	debt     float64
	at       time.Duration
	activeAt time.Duration // A call last began or was served then. It is 0 before the first.
	// queue is how long the last answer waited in the network, or 0. Each try halves it.
	queue time.Duration
	// retryAt is the time of the last try that has paid for retries.
	retryAt time.Duration
	// retryPaid is set from a handshake until a call is served, or its price has covered a retry.
	retryPaid bool

	silence // This counts since a node last answered.
}

// silence is what has been tried in one.
type silence struct {
	dials, probes int  // The second is of the probes since the last dial.
	dialsAtOnce   bool // The first dial need not wait for more probes.
	unrouted      bool // The last try was a probe that found no route.
	refusals      int
	refusers      []string // These addresses have refused a try.
}

// allowance is what a cluster has stated. The zero value is that of one which has stated nothing.
type allowance struct {
	Gap   time.Duration
	Depth int
}

const (
	// A client that has calls served can save so many tries beyond the depth. It loses them after idleFrom without a call.
	mostSaved, idleFrom = 3, 10 * time.Second
	// A dial that comes to a handshake costs so many tries in all.
	handshakePrice = 4
	// After so many refusals, one costs as much as silence.
	cheapRefusals = 64
	// A longer gap is not believed.
	maxGap = time.Minute
	// A client that has no try left for its first dial makes that only after so many probes, or the larger number if it has no depth.
	probesBeforeDial, probesWithoutDepth = 3, 5
	// The second dial comes after so many more, and each later one after twice as many.
	probesPerDial = 4
	// While the network holds packets for longer than an election takes, no shard can keep a leader.
	// A client whose call is stuck then lets that queue drain, and comes back at a random time within stuckSilence.
	deposingDelay, stuckSilence = 300 * time.Millisecond, 4 * pb.LeastGap
	// A machine that has no route looks for one this often.
	unroutedGap = 250 * time.Millisecond
	// On a dial's turn, a probe leaves this much time for the dial to take it.
	giveWay = 30 * time.Millisecond
)

// hear takes a node's word, and reports whether that is news.
func (t *tries) hear(gapMs, depth uint32, now time.Duration) (isNews bool) {
	if gapMs == 0 {
		return false
	}
	stated := allowance{min(max(time.Duration(gapMs)*time.Millisecond, pb.LeastGap), maxGap), int(min(depth, pb.FullDepth))}
	if stated == t.stated {
		return false
	}
	t.spend(0, now)
	t.stated = stated
	return true
}

func (t *tries) gap() time.Duration { return cmp.Or(t.stated.Gap, pb.LeastGap) }

func (t *tries) depth() int {
	if t.stated.Gap == 0 {
		return pb.FullDepth
	}
	return t.stated.Depth
}

// spend takes some tries out of the bucket, or puts them back if the price is negative.
func (t *tries) spend(price float64, now time.Duration) {
	now = max(now, t.at)
	gained := float64(now-t.at) / float64(t.gap())
	t.debt, t.at = max(max(t.debt-gained, -mostSaved)+price, -mostSaved), now
}

// spendOne pays for a try. Behind a queue that takes three times the queue's length, if that is more than a gap.
// The price varies a little, so that clients which met silence together drift apart.
func (t *tries) spendOne(now time.Duration) {
	price := max(1, float64(3*t.queue)/float64(t.gap()))
	t.spend(price*(0.92+float64(host.Random()%1024)/1024*0.12), now)
	t.queue /= 2
}

// metQueue takes the time that an answer has spent in the network's queues, be they the client's own or a crowd's.
// Stuck says that the cluster has the call, and could not serve it.
func (t *tries) metQueue(delay time.Duration, stuck bool, now time.Duration) {
	if t.queue == 0 && t.depth() == pb.FullDepth { // No crowd is large enough to fear, and one late answer may be a stray.
		delay = min(delay, t.gap()/2)
	}
	wait := 2 * delay
	if stuck && delay >= deposingDelay {
		wait = delay + time.Duration(host.Random()%uint64(stuckSilence))
	}
	t.waitBehind(delay, wait, now)
}

// waitBehind empties the bucket for some time, unless there is no queue.
func (t *tries) waitBehind(queue, wait, now time.Duration) {
	if t.queue = queue; queue > 0 {
		t.spend(0, now)
		t.debt = max(t.debt, float64(t.depth()-1)+float64(wait)/float64(t.gap()))
	}
}

// allowsAt returns the time from which the debt is at most so much.
func (t *tries) allowsAt(debt int) time.Duration {
	if t.debt <= float64(debt) {
		return 0
	}
	return t.at + time.Duration((t.debt-float64(debt))*float64(t.gap()))
}

// readyAt is the time from which there is a try for a datagram.
func (t *tries) readyAt() time.Duration { return t.allowsAt(t.depth() - 1) }

// hasSpare reports whether there is a try for a move that the client does not need. Without the full depth, it must have saved that.
func (t *tries) hasSpare(now time.Duration) bool {
	if t.depth() < pb.FullDepth {
		return now >= t.allowsAt(1-mostSaved)
	}
	return now >= t.readyAt()
}

// begun sees each call. A ping leaves a client as idle as it was, since a whole fleet checks in all the time.
func (t *tries) begun(isPing bool, now time.Duration) {
	if t.activeAt == 0 || now-t.activeAt >= idleFrom {
		t.spend(0, now)
		if t.debt <= 0 {
			t.debt, t.queue = 0, 0
		}
	}
	if !isPing {
		t.activeAt = max(now, 1)
	}
}

// served says that a call other than a ping has had a reply that is no refusal.
func (t *tries) served(now time.Duration) {
	t.spend(-1, now)
	t.activeAt, t.retryPaid = max(now, 1), false
}

// answered says that a node has been heard, so that the next silence begins with its first turn.
func (t *tries) answered() { t.silence = silence{} }

// empty leaves the bucket with nothing, so that the next try is a whole gap away.
func (t *tries) empty(now time.Duration) {
	t.spend(0, now)
	t.debt = max(t.debt, float64(t.depth()))
}

// wentDark says that the quick probes have had no answer. Resent says that a pong has passed before, and the call has not.
func (t *tries) wentDark(resent bool, now time.Duration) {
	spare := min(pb.FullDepth-t.depth(), 1) // Otherwise the first of a crowd to be served would all dial.
	t.dialsAtOnce = now >= t.allowsAt(t.depth()-1-spare) || resent && t.depth() > 0
}

// retry pays for sending a refused call again, and returns from when that may be. Last is the result for its previous refusal, or 0.
// Calls that are refused together share a try. With the full depth, so do one call's first quick retries.
// A handshake costs more than the bucket holds, so its price includes one such try, unless the network has a queue.
func (t *tries) retry(last, now time.Duration) time.Duration {
	needsTry := t.retryAt == 0 || now >= t.retryAt+maxBackoff || last == t.retryAt && t.depth() < pb.FullDepth
	switch {
	case !needsTry:
	case t.retryPaid && t.queue == 0 && now < t.readyAt():
		t.retryAt, t.retryPaid = now, false
	default:
		t.retryAt = max(now, t.readyAt())
		t.spendOne(now)
	}
	return t.retryAt
}

// shookHands pays the rest of a handshake's price.
func (t *tries) shookHands(rest float64, now time.Duration) {
	t.spend(rest, now)
	t.retryPaid = true
}

func (t *tries) probed(now time.Duration) {
	t.spendOne(now)
	t.probes, t.unrouted = t.probes+1, false
}

func (t *tries) dialed(now time.Duration) {
	t.spendOne(now)
	t.dials, t.probes = t.dials+1, 0
}

// refused gives back part of a try's price, since a machine that refuses it at once shows that no queue has held it.
// An address's first refusal is free, so that a client soon gets through a long list of them. Later ones cost more and more,
// up to one try even after a handshake: a client must go round full nodes until one has room.
func (t *tries) refused(address string, price float64, now time.Duration) {
	t.refusals++
	if slices.Contains(t.refusers, address) {
		price -= float64(min(max(t.refusals, cheapRefusals/4), cheapRefusals)) / cheapRefusals
	} else {
		t.refusers = append(t.refusers, address)
	}
	t.spend(-price, now)
}

// dialRefused is that for a dial. The next follows after one probe, since this one has not tested TCP.
func (t *tries) dialRefused(address string, price float64, now time.Duration) {
	t.refused(address, price, now)
	t.probes = max(t.probes, min(t.dials, 2)*probesPerDial-1)
}

// probeUnrouted gives most of the last try back. It was a probe for which this machine had no route, so nothing was sent.
func (t *tries) probeUnrouted(now time.Duration) {
	t.spend(float64(unroutedGap)/float64(t.gap())-1, now)
	t.unrouted = true
}

// dialUnrouted is that for a dial. A router may have given its error, so it counts only right after such a probe.
func (t *tries) dialUnrouted(now time.Duration) {
	if t.unrouted {
		t.probeUnrouted(now)
		t.unrouted = false
	}
}

// isDialsTurn reports whether a silence's next try is a dial, and not a probe.
func (t *tries) isDialsTurn() bool {
	switch {
	case t.dials > 0:
		return t.probes >= min(t.dials, 2)*probesPerDial
	case t.depth() == 0:
		return t.dialsAtOnce || t.probes >= probesWithoutDepth
	}
	return t.dialsAtOnce || t.probes >= probesBeforeDial
}

// dialsDebt is the most that a client which can send no probe may owe, and still dial.
// So it has the dial that its call needs, and its depth affords it up to two more handshakes.
func (t *tries) dialsDebt() int { return min(t.depth(), pb.FullDepth-1) * handshakePrice }

// dialAt is the time from which a dial may start.
func (t *tries) dialAt(besideProbes bool) time.Duration {
	switch {
	case !besideProbes:
		return t.allowsAt(t.dialsDebt())
	case t.isDialsTurn():
		return t.readyAt()
	}
	return t.at + never
}
