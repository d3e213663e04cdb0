package link

import (
	"context"
	"runtime"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

const (
	// maxBackoff is low, since a client that backs off is owed a verdict.
	maxBackoff        = 400 * time.Millisecond
	maxRetryAfter     = 5 * time.Second
	minQuiet, minPong = 150 * time.Millisecond, 350 * time.Millisecond
	maxQuiet          = 16 * minQuiet
	// maxBusy is the longest silence that one word from a node excuses.
	maxBusy = 10 * time.Second
	// slowFor is how long a slow reply is taken as a guide to the next.
	slowFor      = 5 * time.Second
	maxLag       = 500 * time.Millisecond
	maxRoundTrip = 3 * time.Second
	// A large request may take much longer to send than a round trip.
	large       = 16 << 10
	maxSlowness = 5
	maxAlarms   = 4
	calmFor     = 2 * time.Second
)

// Backoff is the pause after some tries have failed: none after the first, then more, with jitter, up to a low cap.
func Backoff(try int) time.Duration {
	if try <= 0 {
		return 0
	}
	return host.Jitter(min(5*time.Millisecond<<min(try, 10), maxBackoff))
}

// await is Signal.Wait for a goroutine that blames a node if its time runs out. It first lets the goroutines that are ready run,
// as one may have the news. A timer's goroutine would jump that queue, and hide how far behind this process is.
func await(ctx context.Context, signal host.Signal, timeout time.Duration) (notified bool) {
	notified = signal.Wait(ctx, timeout)
	if !notified {
		runtime.Gosched()
	}
	return notified
}

// timing derives every time-out from what the link has shown.
type timing struct {
	roundTrip time.Duration // This is 0 until it is measured.
	// slowness counts how often the time for sending a large request has been quadrupled.
	slowness int
	// lag is how late this process's timers have lately been. Its readers are no quicker.
	lag time.Duration
	// alarms is how often the shortest wait for a pong has been doubled. If every node is slow, dials only make
	// them slower, so each one that silence starts makes the next rarer, until replies are prompt again.
	alarms    int
	calmSince time.Duration // This is the time of the last reply that was slow, or that lowered alarms.
}

// RoundTrip is the time that the link has shown, or 0 before the first connection.
func (p *Pool) RoundTrip() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.timing.roundTrip
}

// measure takes a time that is all network, or a busy node's delay in reading.
func (t *timing) measure(sample time.Duration) {
	if t.roundTrip != 0 {
		sample = (t.roundTrip + sample) / 2
	}
	t.roundTrip = min(max(sample, 1), maxRoundTrip)
}

// answered takes the time that a request took. That includes the shard's work, so it is only an upper bound.
func (t *timing) answered(size int, took, now time.Duration) {
	t.overslept(0)
	if took >= t.quiet() {
		t.calmSince = now
	} else if now-t.calmSince >= calmFor {
		t.alarms, t.calmSince = max(t.alarms-1, 0), now
	}
	t.roundTrip = min(t.roundTrip, max(took, 1)) // A dial's sample may have included a partition, or a queue of handshakes.
	if size > large && t.slowness > 0 && took < t.transfer(size)/8 {
		t.slowness--
	}
}

func (t *timing) alarmed() { t.alarms = min(t.alarms+1, maxAlarms) }

// abandoned notes that a connection was given up while it may only have been slow to carry a request.
func (t *timing) abandoned(size int) {
	if size > large {
		t.slowness = min(t.slowness+1, maxSlowness)
	}
}

// overslept takes the time by which a wait passed its time-out.
func (t *timing) overslept(by time.Duration) { t.lag = max(t.lag*3/4, min(by, maxLag)) }

// quiet is how long a node may be silent, while it owes a reply, before it is pinged.
func (t *timing) quiet() time.Duration { return minQuiet + 2*t.roundTrip }

// transfer is the time allowed for sending so many bytes.
func (t *timing) transfer(size int) time.Duration {
	perMiB := (250*time.Millisecond + 64*t.roundTrip) << (2 * t.slowness)
	return perMiB >> 10 * time.Duration(size>>10)
}

// pong is how long a ping may take behind a request of this size. It leaves TCP time to resend twice.
func (t *timing) pong(size int) time.Duration {
	return max(minPong+6*t.roundTrip, minPong<<t.alarms) + 4*t.lag + t.transfer(size)
}

// overdue is when to send a request again to a node that answers pings. It is past the node's own time-out.
func (t *timing) overdue(size int) time.Duration { return 2*time.Second + 4*t.pong(size) }

// stagger is how long a dial runs before the next starts beside it. So it bounds the wait after a partition
// heals. A client's very first wait is shorter, since nothing says that its node is alive.
func (t *timing) stagger(first bool) time.Duration {
	if t.roundTrip == 0 && first {
		return 400 * time.Millisecond
	}
	return 500*time.Millisecond + host.Jitter(600*time.Millisecond) + 4*t.roundTrip
}

// handshake is stagger for a dial that has reached a machine. If that has a queue, its sign of life comes well within this time.
// A client's very first wait still leaves time to try another node within a second.
func (t *timing) handshake(first bool) time.Duration {
	return max(t.stagger(first), 850*time.Millisecond)
}

// headStart is how long a dial to the node that was lost has to itself, in each round of an outage.
func (t *timing) headStart() time.Duration { return 50*time.Millisecond + 2*t.roundTrip }

// reach is how long a dial may take to reach a machine. Every eighth gets a long time-out, for a link that is slower than it was.
// In an outage the others end as the next starts. TCP repeats each one's SYN, so all that are left would connect at the heal.
func (t *timing) reach(dials int, inOutage bool) time.Duration {
	switch {
	case isLongDial(dials):
		return t.dial(dials)
	case inOutage:
		return 700*time.Millisecond + 4*t.roundTrip
	}
	return 2500*time.Millisecond + 10*t.roundTrip
}

const longDialEvery = 8

func isLongDial(dials int) bool { return dials%longDialEvery == 1 }

// dial is a whole dial's time-out, with its wait in a busy node's queue of handshakes.
// It grows with the number of dials that have brought no connection.
func (t *timing) dial(failed int) time.Duration {
	return min(20*time.Second+time.Duration(failed)*time.Second, transport.MaxDial) + 10*t.roundTrip
}

// ExchangeTime is a generous estimate of the network's part in some round trips that carry so many bytes.
func (p *Pool) ExchangeTime(roundTrips, size int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Duration(roundTrips)*p.timing.roundTrip + p.timing.transfer(size)
}
