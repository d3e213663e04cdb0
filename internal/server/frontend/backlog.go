package frontend

import (
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
)

// backlog counts two things that other goroutines know before a connection's loop does. Any goroutine may change it, for a call that is under way.
type backlog struct {
	// built is the size of the large replies that wait for their loops. A call is charged only a guess of its reply,
	// so without a limit on these the disk's readers could build a hundred times the credit before a loop saw the first.
	built atomic.Int64
	// parked is the charge of the calls that have found no leader. Without a limit on these,
	// one shard's outage would use up the credit for calls to all the others.
	parked atomic.Int64
}

// tooManyReplies is the detail of a reply that is refused for its size.
const tooManyReplies = "the connection has too many replies to read"

func (p *payer) countBuilt(size int) {
	if p.account.built.Add(int64(size)); p.account.limited() {
		p.budget.built.Add(int64(size))
	}
}

// builtTooMuch reports whether the name has had its share. Once a quarter of the node's budget has been built, that is one reply.
func (p *payer) builtTooMuch() bool {
	b, a := p.budget, p.account
	built := int(a.built.Load())
	return built > a.shares*b.Name || built > 0 && a.limited() && int(b.built.Load()) > b.Node/4
}

// countReply counts a reply that is larger than its call was charged for, or refuses it. One within the charge always gets through.
func (r *received) countReply() {
	if r.Reply == nil || !r.Request.BringsHistory() {
		return
	}
	size, b := r.Reply.SizeVT(), r.from.budget
	switch {
	case size <= r.charge:
	case r.from.builtTooMuch(), r.from.account.limited() && int(b.built.Load()) > b.Node/2:
		r.Reply = call.BusyReply(tooManyReplies)
	default:
		r.built = size
		r.from.countBuilt(size)
	}
}

func (p *payer) countParked(charge int) {
	if p.account.parked.Add(int64(charge)); p.account.limited() {
		p.budget.parked.Add(int64(charge))
	}
}

// NoteParked implements call.Replier. A crowd is other parked calls that
// hold half of a connection's credit for its name, or an eighth of the node's.
func (r *received) NoteParked() (crowded bool) {
	if !r.parked {
		r.parked = true
		r.vacate()
		r.from.countParked(r.charge)
	}
	b, a := r.from.budget, r.from.account
	return int(a.parked.Load())-r.charge > a.shares*b.Conn/2 || a.limited() && int(b.parked.Load())-r.charge > b.Node/8
}
