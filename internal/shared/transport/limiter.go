package transport

import (
	"runtime"
	"sync"
)

// limiter bounds how many handshakes compute at once. Go's run queue has no priorities, so a crowd of them would
// put seconds of work ahead of every request and timer. See journal/handshake-limiter.md.
//
// A handshake holds a slot while it computes, and none while it reads or writes.
type limiter struct {
	slots chan struct{}
	// entrance is held by the one new handshake that may ask for a slot. So those that have begun go first:
	// they hold the most memory, and the other end takes a long silence for a dead machine.
	entrance chan struct{}
}

// newLimiter leaves a third of the threads for other work. One of those must be free to poll the network.
func newLimiter() *limiter {
	return &limiter{slots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*2/3)), entrance: make(chan struct{}, 1)}
}

// dialLimiter is shared by all the clients in a process. A gateway has thousands, and they lose their node together.
var dialLimiter = sync.OnceValue(newLimiter)

// turn is one handshake's use of a limiter. The zero value is not limited.
type turn struct {
	limiter *limiter
	holding bool
}

// begin waits for a new handshake's first slot. Admit is called once the handshake is first in line, and may hold the line up.
// If it returns false then so does begin, without a slot.
func (t *turn) begin(l *limiter, admit func() bool) bool {
	l.entrance <- struct{}{}
	if Trial("door") {
		admitted := admit()
		if admitted {
			l.slots <- struct{}{}
			t.limiter, t.holding = l, true
		}
		<-l.entrance
		runtime.Gosched()
		return admitted
	}
	defer func() { <-l.entrance }()
	if !admit() {
		return false
	}
	t.limiter = l
	t.resume()
	return true
}

// pause gives the slot back, if it holds one.
func (t *turn) pause() {
	if t.holding {
		t.holding = false
		<-t.limiter.slots
	}
}

// resume waits for a slot again.
func (t *turn) resume() {
	if t.limiter != nil {
		t.limiter.slots <- struct{}{}
		t.holding = true
		runtime.Gosched() // A goroutine that is handed a slot runs next, so one handshake after another would keep the thread.
	}
}

// end lifts the limit, once the handshake is over.
func (t *turn) end() {
	t.pause()
	t.limiter = nil
}
