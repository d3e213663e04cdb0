package link

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// balance is the policy of one kind of new work at one node: which call may begin, and when. It does no I/O.
// The zero value is not rationed. docs/internals/protocol.md has its rules, under Credits.
type balance struct {
	rationed bool
	// easing says that the node no longer rations, or has been left. The calls that still wait must not all go at once.
	easing bool
	spare  int // Invariant: this is 0 while a call waits that has the time to use one.
	// If no credit comes or is spent for lapse, a call begins without. It is its own probe, so a held call needs no other.
	lapse, lapseAt time.Duration
	spentAt        time.Duration
	lapsed         bool // A call has begun so, and the node has said nothing of credits since.
	// These calls wait, oldest first. Those that are late have used a third of their time. Some of both may have ended.
	held, late []*waiter
}

// waiter is a call that waits for a credit.
type waiter struct {
	wake  host.Notifier
	since time.Duration
	// patience is the time that it had then, or 0 if it has no deadline.
	patience time.Duration
	state    waiterState
}

type waiterState uint8

const (
	waiting waiterState = iota
	granted
	gone // Its owner has ended it.
)

// enoughTime is what a call should have left when it is sent to a node that rations, unless it never had twice as much.
const enoughTime = time.Second

func (w *waiter) isLate(now time.Duration) bool { return w.patience != 0 && now-w.since > w.patience/3 }

// isTooLate reports whether a call would probably end in doubt.
func (w *waiter) isTooLate(now time.Duration) bool {
	return w.patience != 0 && w.since+w.patience-now < min(w.patience/2, enoughTime)
}

// credit takes a node's word. The client has so many calls under way.
func (b *balance) credit(c *pb.Credit, underWay int, now time.Duration) {
	b.rationed, b.easing, b.lapse = true, false, min(maxBusy, time.Duration(c.LapseMs)*time.Millisecond)
	b.lapseAt, b.lapsed = now+b.lapse, false
	b.add(int(min(c.Calls, 1<<16)), underWay, now)
}

func (b *balance) add(calls, underWay int, now time.Duration) {
	for calls > 0 && b.grant(now) {
		calls--
	}
	b.spare = min(b.spare+calls, underWay+1)
}

// admit reports whether a new call may begin at once. A node's word does not hold for long after its lapse.
func (b *balance) admit(now time.Duration) bool {
	if b.rationed && now >= b.lapseAt+maxBusy {
		b.end(now)
	}
	if b.spare == 0 {
		return !b.rationed
	}
	b.spare--
	b.spend(now)
	return true
}

func (b *balance) spend(now time.Duration) { b.spentAt, b.lapseAt = now, now+b.lapse }

func (b *balance) hold(w *waiter) {
	b.held, b.late = append(dropEnded(b.held), w), dropEnded(b.late)
}

func dropEnded(list []*waiter) []*waiter {
	for len(list) > 0 && list[0].state != waiting {
		list[0], list = nil, list[1:]
	}
	return list
}

// grant lets one call begin, and reports whether any could. Calls go in order, as long as that leaves them most of their time.
// In a longer queue the first would all be about to give up.
func (b *balance) grant(now time.Duration) bool {
	var w *waiter
	for w == nil && len(b.held) > 0 {
		if first := b.held[0]; first.state == waiting && first.isLate(now) {
			b.late = append(b.late, first)
		} else if first.state == waiting {
			w = first
		}
		b.held[0], b.held = nil, b.held[1:]
	}
	for w == nil && len(b.late) > 0 {
		last := len(b.late) - 1
		if newest := b.late[last]; newest.state == waiting && !newest.isTooLate(now) {
			w = newest
		}
		b.late[last], b.late = nil, b.late[:last]
	}
	if w == nil {
		return false
	}
	w.state = granted
	w.wake.Notify()
	b.spend(now)
	return true
}

// review lets a call begin if the credit has lapsed, and returns how soon a waiter should look again.
// A node that only ever asks for more patience holds no call for longer than maxBusy.
func (b *balance) review(w *waiter, now time.Duration) time.Duration {
	if due := min(b.lapseAt, max(w.since, b.spentAt)+maxBusy); now < due {
		return min(due-now, b.lapse)
	}
	if b.easing {
		b.end(now)
		return easingLapse
	}
	b.grant(now)
	b.lapsed = true
	return b.lapse
}

// easingLapse is how long calls wait for another reply, once the rationing has ended. Those under way may be for a lost shard.
const easingLapse = 500 * time.Millisecond

// ease lets some calls begin, and stops the rationing if no more wait.
func (b *balance) ease(calls int, now time.Duration) {
	b.easing, b.lapse, b.spare = true, easingLapse, 0
	for range calls {
		if !b.grant(now) {
			*b = balance{}
			return
		}
	}
	b.held = dropEnded(b.held)
	if len(b.held) > 0 {
		b.held[0].wake.Notify() // It learns of the shorter lapse.
	} else if len(b.late) > 0 {
		b.late[len(b.late)-1].wake.Notify()
	} else {
		*b = balance{}
	}
}

// end stops the rationing.
func (b *balance) end(now time.Duration) {
	for b.grant(now) {
	}
	*b = balance{}
}
