package node

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
)

// A node that is short of processor time is late with its own writes, and in reading its peers' answers. If it took that
// for their silence, or for a dead disk, it would give up leaders that work, and every waiting call would be routed again.
// So it measures how long its tasks wait for a processor, and stretches its time-outs to fit.

const (
	// turnsPerRound is about how often a round of Raft waits for a processor, on its way through disk, anchors and peers.
	turnsPerRound = 16
	maxStretch    = 16
	// relaxOver is the time, in election time-outs, in which a stretch falls to about a third.
	relaxOver = 8
)

// pace is how much longer than usual this node waits.
type pace struct{ stretch atomic.Int64 }

// timeout is the election time-out, or more while this node is overloaded.
func (n *node) timeout() time.Duration { return n.election + time.Duration(n.stretch.Load()) }

// measurePace needs two late turns in a row, since a pause of the whole process says nothing about what follows it.
func (n *node) measurePace() {
	period := n.election / 5
	var before, stretch time.Duration
	for start := n.Runtime.Elapsed(); host.Sleep(n.ctx, n.Runtime, period); {
		runtime.Gosched() // a timer's task jumps the queue
		now := n.Runtime.Elapsed()
		late := now - start - period
		stretch -= time.Duration(float64(stretch) * min(float64(now-start)/float64(relaxOver*n.election), 1))
		stretch = max(stretch, min(turnsPerRound*min(late, before), maxStretch*n.election)-n.election)
		n.stretch.Store(int64(stretch))
		start, before = now, late
	}
}
