package link

import "time"

// A network with deep queues drops nothing. It delivers a returning fleet's packets later and later, until each client has given up
// on every answer, and the servers on each other. That ends only if the fleet sends less than the network passes, however long its queue is.
// So a client that has seen such a queue doubles its waits each time that one of them runs out (RFC 8085, section 3.1.1).
// See journal/deep-queues.md.

const (
	// A pong shows a backlog if it is at least this late, and its node says that many clients have met silence.
	leastBacklog = 500 * time.Millisecond
	// A client then still tries another node, or finds a heal, within about 20 s.
	maxBacklog = 5 * time.Second
	// The client forgets it after so long without such a pong, since the silence may be a cut by then.
	backlogLasts = time.Minute
)

// backlog estimates the delay in those queues. It does no I/O. The zero value has seen none.
type backlog struct {
	estimate, seenAt time.Duration
}

// delay is 0 if there is no backlog.
func (b *backlog) delay(now time.Duration) time.Duration {
	if b.estimate < leastBacklog || now-b.seenAt >= backlogLasts {
		return 0
	}
	return b.estimate
}

// ponged takes a pong's lateness, and its node's word. The first counts for at most maxDelay, since the end of a pause looks the same.
// The estimate falls by at most half, so that a fleet does not all come back at once.
func (b *backlog) ponged(late time.Duration, shared bool, now time.Duration) {
	known := b.delay(now)
	if b.estimate = known / 2; shared && late >= leastBacklog {
		b.estimate, b.seenAt = min(max(late, known/2), max(maxDelay, 4*known), maxBacklog), now
	}
}

// missed says that a call or a probe has had no answer in its time.
func (b *backlog) missed(now time.Duration) { b.estimate = min(2*b.delay(now), maxBacklog) }

// served says that a call has had a reply that is no refusal.
func (b *backlog) served() { b.estimate /= 2 }
