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
