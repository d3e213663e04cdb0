package nodeenv

import (
	"runtime"
	"time"
)

// A node that is short of processor time is late with its own writes, and in reading its peers' answers. If it took that
// for their silence, or for a dead disk, it would give up leaders that work, and every waiting call would be routed again.
// So it measures how long its goroutines wait for a processor, and stretches its time-outs to fit. The kernel favours a thread
// that mostly sleeps, so a busy event loop can be much later than a timer, and its turns count too.
//
// Slow links do the same harm: no candidate would hear its votes in time, and no new leader its followers.
// So the time-outs also follow the round trip to the node's peers.

const (
	// turnsPerRound is about how often a round of Raft waits for a processor, on its way through disk, anchors and peers.
	turnsPerRound = 16
	// loopTurns is how many turns of an event loop a time-out should last. A ping to a peer takes two, and gets half of a time-out.
	loopTurns  = 8
	maxStretch = 16
	// tripsPerTimeout is how many round trips a time-out should last, so that a ping's half of it has room to spare.
	tripsPerTimeout = 3
	// relaxOver is the time, in election time-outs, in which a stretch falls to about a third.
	relaxOver = 8
)

// Timeout is the election time-out, or more while this node is overloaded or its links are slow.
func (e *Env) Timeout() time.Duration { return e.Election + time.Duration(e.stretch.Load()) }

// MeasureLoad keeps Timeout up to date until the node stops.
// It needs two late turns in a row, since a pause of the whole process says nothing about what follows it.
func (e *Env) MeasureLoad() {
	period := e.Election / 5
	var before, stretch time.Duration
	for start := e.Runtime.Elapsed(); e.Sleep(period); {
		runtime.Gosched() // A timer's goroutine jumps the queue.
		now := e.Runtime.Elapsed()
		e.noteRunning(now)
		late := now - start - period
		stretch -= time.Duration(float64(stretch) * min(float64(now-start)/float64(relaxOver*e.Election), 1))
		needed := max(turnsPerRound*min(late, before), loopTurns*e.LongestTurn(), tripsPerTimeout*e.Health.MajorityTrip())
		stretch = max(stretch, min(needed, maxStretch*e.Election)-e.Election)
		e.stretch.Store(int64(stretch))
		start, before = now, late
	}
}
