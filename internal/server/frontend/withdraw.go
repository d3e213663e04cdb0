package frontend

import (
	"maps"
	"slices"
	"sync/atomic"
)

// A reply with history costs a read of the disk, and much of the network. Under an overload most of that could go to callers
// that have given up. So they withdraw such calls, as the end of their connection does, and a node passes that on to the leader.

// withdrawal is a call's part in that. Any goroutine may use it while the call is under way.
type withdrawal struct {
	done   atomic.Bool
	passOn atomic.Pointer[func()]
}

// Withdrawn reports whether the caller of a read has given up.
func (c *Call) Withdrawn() bool { return c.withdrawal.done.Load() }

// OnWithdrawal has fn called if the call is withdrawn, or at once if it has been. It replaces any earlier function, and must never wait.
func (c *Call) OnWithdrawal(fn func()) {
	if c.withdrawal.passOn.Store(&fn); c.Withdrawn() {
		fn()
	}
}

// Unwanted says why making a large reply would be a waste, or else returns "".
func (c *Call) Unwanted() string {
	switch {
	case c.Withdrawn():
		return withdrawn
	case c.Conn.Overdrawn():
		return tooManyReplies
	}
	return ""
}

const withdrawn = "the caller has given up"

// withdraw takes the news that nobody waits for the reads with a tag, which may be several copies.
func (c *Conn) withdraw(tag uint64) {
	for _, call := range c.reads[tag] {
		if call.withdrawal.done.Swap(true) {
			continue
		}
		if fn := call.withdrawal.passOn.Load(); fn != nil {
			(*fn)()
		}
	}
}

func (c *Conn) withdrawAll() {
	for _, tag := range slices.Sorted(maps.Keys(c.reads)) {
		c.withdraw(tag)
	}
}

func (c *Conn) noteRead(call *Call) {
	if c.reads == nil {
		c.reads = map[uint64][]*Call{}
	}
	c.reads[call.Request.Tag] = append(c.reads[call.Request.Tag], call)
}

func (c *Conn) forgetRead(call *Call) {
	tag := call.Request.Tag
	if rest := slices.DeleteFunc(c.reads[tag], func(other *Call) bool { return other == call }); len(rest) > 0 {
		c.reads[tag] = rest
	} else if delete(c.reads, tag); len(c.reads) == 0 {
		c.reads = nil
	}
}
