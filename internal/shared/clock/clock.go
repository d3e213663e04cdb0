// Package clock tells the cluster's time, which no single machine's clock can make wrong.
//
// A node surveys the wall clocks of a few other nodes, and takes the median of theirs and its own. Anchors' clocks
// count only if too few nodes answer. Each machine tells its own clock, never the median, so no error feeds back.
// Between surveys a reading advances with this machine's monotonic time.
package clock

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

const (
	// Tolerance is how far two clocks may differ, and still agree.
	Tolerance = 30 * time.Second
	// maxReadings of each kind are kept, and none for longer than maxAge.
	maxReadings = 8
	maxAge      = 10 * time.Minute
)

// Basis is what a time rests on.
type Basis int

// From the weakest to the strongest:
const (
	OwnClock Basis = iota // Too few other machines have been heard to tell whether this one's clock is right.
	Anchors               // The anchors' clocks had to decide.
	Nodes                 // Most of the nodes that were heard agree, or there are enough for a median.
)

// Clock is a Runtime whose Now is the cluster's time. It is safe for concurrent use.
type Clock struct {
	host.Runtime // This is the machine's own Runtime.

	mu    sync.Mutex // This orders the changes of heard.
	heard atomic.Pointer[readings]
	last  atomic.Pointer[judgement]
}

// judgement is what some readings have said of one millisecond of this machine's clocks. A busy node asks hundreds of times in it.
type judgement struct {
	heard     *readings
	at        Moment
	corrected time.Time // This is zero if the wall clock needs no correction.
	basis     Basis
}

// readings are never changed, only replaced. Each list has the oldest first.
type readings struct{ nodes, anchors []reading }

type reading struct {
	machine string
	millis  int64         // This is what the machine's clock said.
	asked   Moment        // It said so no earlier than this.
	at      time.Duration // This is the monotonic time at which its answer came.
}

// New returns a clock that has heard of no other.
func New(rt host.Runtime) *Clock {
	c := &Clock{Runtime: rt}
	c.heard.Store(new(readings))
	return c
}

// Now is this machine's wall clock, unless others outvote it.
func (c *Clock) Now() time.Time {
	now, _ := c.Read()
	return now
}

// Skew is how far this machine's wall clock is ahead of the cluster's time. It is 0 within the tolerance.
func (c *Clock) Skew() time.Duration {
	own := c.Runtime.Now()
	now, _ := c.decide(own)
	return own.Sub(now)
}

// Describe says what is wrong with a machine whose skew is not 0.
func Describe(skew time.Duration) string {
	direction := "ahead of"
	if skew < 0 {
		direction = "behind"
	}
	return fmt.Sprintf("its clock is %s %s the cluster's time, which it uses instead", skew.Abs().Round(time.Second), direction)
}

// Read is Now, with what that rests on.
func (c *Clock) Read() (time.Time, Basis) {
	own, heard, v := c.Runtime.Now(), c.heard.Load(), c.last.Load()
	if at := (Moment{own.UnixMilli(), c.Elapsed().Truncate(time.Millisecond)}); v == nil || v.heard != heard || v.at != at {
		v = &judgement{heard: heard, at: at}
		if v.corrected, v.basis = c.corrected(own); v.corrected.Equal(own) {
			v.corrected = time.Time{}
		}
		c.last.Store(v)
	}
	if v.corrected.IsZero() {
		return own, v.basis
	}
	return v.corrected, v.basis
}

func (c *Clock) decide(own time.Time) (time.Time, Basis) {
	heard, elapsed := c.heard.Load(), c.Elapsed()
	var room [2*maxReadings + 1]int64
	others := leads(room[:0], heard.nodes, own, elapsed)
	agreeing := 0
	for _, lead := range others {
		if agrees(lead) {
			agreeing++
		}
	}
	if agreeing > 0 && 2*agreeing >= len(others) {
		return own, Nodes
	}
	basis := Nodes
	if len(others) < 2 {
		others, basis = leads(others, heard.anchors, own, elapsed), Anchors
	}
	if len(others) < 2 {
		return own, OwnClock
	}
	all := append(others, 0)
	slices.Sort(all)
	// Of two in the middle it takes the earlier, since an ID from the past is usable and one from the future is not.
	if lead := all[(len(all)-1)/2]; !agrees(lead) {
		return time.UnixMilli(own.UnixMilli() + lead), basis
	}
	return own, basis
}

// leads appends how many milliseconds each of some clocks is ahead of this machine's.
func leads(list []int64, readings []reading, own time.Time, elapsed time.Duration) []int64 {
	for _, r := range readings {
		if age := elapsed - r.at; age < maxAge {
			lead := r.millis + age.Milliseconds() - own.UnixMilli()
			// An answer that came late, as after a pause, does not show that its clock is behind.
			if atMost := min(lead+(r.at-r.asked.elapsed).Milliseconds(), 0); lead < 0 && agrees(atMost) {
				lead = atMost
			}
			list = append(list, lead)
		}
	}
	return list
}

func agrees(leadMillis int64) bool { return max(leadMillis, -leadMillis) <= Tolerance.Milliseconds() }

// NoteNode takes what another node's clock has said, at some time between asked and now.
func (c *Clock) NoteNode(name string, unixMillis int64, asked Moment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.heard.Load()
	c.heard.Store(&readings{with(old.nodes, reading{name, unixMillis, asked, c.Elapsed()}), old.anchors})
}

// NoteAnchor takes what an anchor's clock has said, at some time between asked and now.
func (c *Clock) NoteAnchor(name string, unixMillis int64, asked Moment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.heard.Load()
	c.heard.Store(&readings{old.nodes, with(old.anchors, reading{name, unixMillis, asked, c.Elapsed()})})
}

func with(old []reading, latest reading) []reading {
	list := append(slices.DeleteFunc(slices.Clone(old), func(r reading) bool { return r.machine == latest.machine }), latest)
	return list[max(len(list)-maxReadings, 0):]
}
