package frontend

import "time"

// A fleet that returns all at once begins with reads of heads. Those cost a node little, so its network may fill before its processors do.
// Its links to its peers then lose packets too, the reads stall, and each client that probes or resends makes that worse.
// So a loop at which many such reads are overdue asks its clients for patience, and begins their calls in rounds,
// so that they share their packets between the nodes. See journal/a-crowd-on-a-full-network.md.

const (
	// It is a crowd if so many reads of heads have outlived one lease.
	crowdReads = 32
	// The patience starts at firstPatience, and grows twice as fast as the time passes, unless crowdCalm passes with no such reads.
	firstPatience, crowdCalm = time.Second, 15 * time.Second
	// Rounds of this length go on for crowdLasts after the last.
	crowdRound, crowdLasts = 20 * time.Millisecond, 30 * time.Second
)

// crowd is what a loop knows of one. It does no I/O. The zero value has seen none.
type crowd struct {
	began, seen time.Duration
	round       time.Time // The calls of this round have been begun.
}

// noteOverdue takes the number of reads that have just outlived their lease.
func (c *crowd) noteOverdue(reads int, now time.Duration) {
	if reads < crowdReads {
		return
	}
	if c.seen == 0 || now-c.seen >= crowdCalm {
		c.began = now
	}
	c.seen = now
}

// patience is what the loop asks of its clients. It outlasts the overdue reads, since quiet clients send no new ones.
func (c *crowd) patience(now time.Duration) time.Duration {
	patience := min(firstPatience+2*(c.seen-c.began), mostBusy)
	if c.seen == 0 || now-c.seen >= patience/2 {
		return 0
	}
	return patience
}

func (c *crowd) gathers(now time.Duration) bool { return c.seen != 0 && now-c.seen < crowdLasts }

// awaitsRound reports whether calls must wait for the next. Rounds go by the wall clock, so that the nodes keep in step.
func (c *crowd) awaitsRound(now time.Time) bool { return now.Truncate(crowdRound).Equal(c.round) }

func (c *crowd) endRound(now time.Time) { c.round = now.Truncate(crowdRound) }

// A client can't tell a full network from a lossy link of its own. A loop can, since only the first leaves many clients in silence.
// It is many if manySilences probes say so within a second. That holds for crowdLasts, since clients that heed it then probe rarely.
const manySilences = 32

// silences counts the probes that say that their senders have met silence. It does no I/O. The zero value has seen none.
type silences struct {
	count            int // So many have come in the second that began at since.
	since, manyUntil time.Duration
}

func (s *silences) note(now time.Duration) {
	if now-s.since >= time.Second {
		s.count, s.since = 0, now
	}
	if s.count++; s.count >= manySilences {
		s.manyUntil = now + crowdLasts
	}
}

func (s *silences) areMany(now time.Duration) bool { return now < s.manyUntil }
