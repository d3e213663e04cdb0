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

// Withdrawn implements call.Replier.
func (r *received) Withdrawn() bool { return r.withdrawal.done.Load() }

// OnWithdrawal implements call.Replier.
func (r *received) OnWithdrawal(fn func()) {
	r.withdrawal.passOn.Store(&fn)
	if r.Withdrawn() {
		fn()
	}
}

// Unwanted implements call.Replier.
func (r *received) Unwanted() string {
	switch {
	case r.Withdrawn():
		return givenUp
	case r.from.overdrawn.Load() || r.from.builtTooMuch():
		return tooManyReplies
	}
	return ""
}

const givenUp = "the caller has given up"

// withdraw takes the news that nobody waits for the reads with a tag, which may be several copies.
func (p *payer) withdraw(tag uint64) {
	for _, r := range p.reads[tag] {
		if r.withdrawal.done.Swap(true) {
			continue
		}
		if fn := r.withdrawal.passOn.Load(); fn != nil {
			(*fn)()
		}
	}
}

func (p *payer) withdrawAll() {
	for _, tag := range slices.Sorted(maps.Keys(p.reads)) {
		p.withdraw(tag)
	}
}

func (p *payer) noteRead(r *received) {
	if p.reads == nil {
		p.reads = map[uint64][]*received{}
	}
	p.reads[r.Request.Tag] = append(p.reads[r.Request.Tag], r)
}

func (p *payer) forgetRead(r *received) {
	tag := r.Request.Tag
	if rest := slices.DeleteFunc(p.reads[tag], func(other *received) bool { return other == r }); len(rest) > 0 {
		p.reads[tag] = rest
	} else if delete(p.reads, tag); len(p.reads) == 0 {
		p.reads = nil
	}
}
