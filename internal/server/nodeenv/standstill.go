package nodeenv

import (
	"sync/atomic"
	"time"
)

// While a node is paused, its sockets fill with requests. Their callers give up on it, and get their answers elsewhere.
// If it passed them all on when it wakes, every replica would have to look each one up, and the node's return would cost more than its absence.
// So it turns them away as busy. That is never a verdict, and a caller that is still waiting sends its request again.

// standstillAfter is the shortest pause that counts, in election time-outs. Callers seldom give up on a node sooner.
const standstillAfter = 2

// standstill is what MeasureLoad records of the process's pauses.
type standstill struct {
	ranAt      atomic.Int64 // The process was last seen running then. It is 0 at first.
	staleUntil atomic.Int64 // What has piled up during the last pause should have been read by then.
}

func (e *Env) noteRunning(now time.Duration) {
	if e.stoodStillUntil(now) {
		e.staleUntil.Store(int64(now + e.Election/2))
	}
	e.ranAt.Store(int64(now))
}

func (e *Env) stoodStillUntil(now time.Duration) bool {
	ranAt := time.Duration(e.ranAt.Load())
	return ranAt != 0 && now-ranAt > standstillAfter*e.Timeout()
}

// RunningSince returns when the last pause of the whole process ended, as far as is known at some time. It is 0 or less if there was none.
func (e *Env) RunningSince(now time.Duration) time.Duration {
	if e.stoodStillUntil(now) {
		return now
	}
	return time.Duration(e.staleUntil.Load()) - e.Election/2
}

// MayBeStale reports whether a request that the node read at some time may have waited through a pause of the whole process.
func (e *Env) MayBeStale(readAt time.Duration) bool {
	return e.stoodStillUntil(readAt) || readAt < time.Duration(e.staleUntil.Load())
}
