package frontend

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
)

// visit stands for a connection while a ticket has calls under way at a loop, or waits for a credit. It belongs to that loop.
type visit struct {
	caller
	id     datagram.TicketID
	keys   datagram.Keys
	holder datagram.Holder
	sender access.Sender
	calls  []taggedCall // These have not been answered. Some may lack parts.
	// last is the way back of the last reply, for a credit that comes by itself.
	last wayBack
	// patientUntil is when the client may need another acknowledgement.
	patientUntil time.Duration
}

type taggedCall struct {
	tag  uint64
	call *received
}

// visits are those of one loop.
type visits struct {
	// Invariant: between datagrams, each of these has a call or is listed for a credit.
	byTicket map[uint64]*visit // The key is shortID.
	// assembling counts the calls that lack parts.
	assembling      int
	passes          passes
	spareVisits     []*visit
	spareAssemblies []*datagram.Assembly
}

// shortID is 64 random bits of a ticket's ID. Go's maps have a faster path for such keys.
func shortID(id datagram.TicketID) uint64 { return binary.LittleEndian.Uint64(id[len(id)-8:]) }

const (
	// maxSpare bounds the visits and the assemblies that a loop keeps for reuse.
	maxSpare = 4096
	// maxAssembling bounds a loop's calls that lack parts. They are dropped once no part has come for assemblyTime,
	// which is enough for a link of 4 kbit/s.
	maxAssembling, assemblyTime = 1 << 14, 3 * time.Second
)

// passes remembers which revocations some tickets have passed, as a connection does, since a search of the register misses
// the processor's cache several times. A ticket may take another's place.
type passes []ticketPass

type ticketPass struct {
	id   datagram.TicketID
	pass access.Pass
}

func (p *passes) place(id datagram.TicketID) *ticketPass {
	if *p == nil {
		*p = make(passes, 1<<15)
	}
	return &(*p)[shortID(id)%uint64(len(*p))]
}

func (p *passes) of(id datagram.TicketID) access.Pass {
	if kept := p.place(id); kept.id == id {
		return kept.pass
	}
	return access.Pass{}
}

func (p *passes) keep(id datagram.TicketID, pass access.Pass) { *p.place(id) = ticketPass{id, pass} }

var errOnlyOverTLS = errors.New("this call needs a connection")

// reuse takes the last of some spare things, or makes one.
func reuse[T any](spare *[]*T) *T {
	last := len(*spare) - 1
	if last < 0 {
		return new(T)
	}
	thing := (*spare)[last]
	*spare = (*spare)[:last]
	return thing
}

func keepSpare[T any](spare *[]*T, thing *T) {
	if len(*spare) < maxSpare {
		*spare = append(*spare, thing)
	}
}

// visitOf returns a ticket's visit, which must then be settled. It returns nil for a ticket that no node has made.
func (l *loop) visitOf(ticket *datagram.OpenedTicket) *visit {
	p := &l.port
	if v := p.byTicket[shortID(ticket.ID)]; v != nil {
		if v.id != ticket.ID || v.keys != ticket.Keys { // The thief of a ticket key has given another ticket this ID.
			return nil
		}
		return v
	}
	v := reuse(&p.spareVisits)
	if !ticket.ReadHolder(&v.holder) {
		return nil
	}
	v.id, v.keys, v.patientUntil = ticket.ID, ticket.Keys, 0
	v.sender = l.Datagrams.Guard.NewTicketSender(v.holder.Who, ticket.ID.Key(), v.holder.Ends)
	v.sender.Recall(p.passes.of(v.id))
	v.caller = caller{loop: l, payer: payer{budget: &l.budget, account: l.budget.open(v.holder.Who), replyGuess: firstReplyGuess}}
	if p.byTicket == nil {
		p.byTicket = map[uint64]*visit{}
	}
	p.byTicket[shortID(v.id)] = v
	return v
}

// settleVisit follows each change to a visit, and ends one that nothing needs.
func (l *loop) settleVisit(v *visit) {
	v.left = len(v.calls) == 0 && !v.claims[writes].listed && !v.claims[reads].listed
	v.settle()
	if v.left {
		delete(l.port.byTicket, shortID(v.id))
		l.port.passes.keep(v.id, v.sender.Passed())
		v.keys = datagram.Keys{}
		keepSpare(&l.port.spareVisits, v)
	}
}

// callWith returns the call with a tag that has not been answered, or nil.
func (v *visit) callWith(tag uint64) *received {
	for _, c := range v.calls {
		if c.tag == tag {
			return c.call
		}
	}
	return nil
}

func (v *visit) forget(r *received) {
	v.calls = slices.DeleteFunc(v.calls, func(c taggedCall) bool { return c.call == r })
}

// newCall starts a call with the first of its parts to arrive, and charges for the largest that it could be.
// It returns nil if there is no room for that.
func (l *loop) newCall(v *visit, first *datagram.Part) *received {
	p, charge := &l.port, call.Overhead+first.Count*datagram.MaxSize
	if !v.affords(charge) || first.Count > 1 && p.assembling == maxAssembling {
		return nil
	}
	r := newReceived(&v.caller)
	r.visit, r.lease, r.charge, r.back = v, 0, charge, wayBack{tag: first.Tag}
	v.held += charge
	v.calls = append(v.calls, taggedCall{first.Tag, r})
	if first.Count > 1 {
		r.parts = reuse(&p.spareAssemblies)
		p.assembling++
	}
	return r
}

// endAssembly gives back what newCall has taken, and returns its charge.
func (all *visits) endAssembly(v *visit, r *received) (charge int) {
	if r.parts != nil {
		r.parts.Reset()
		keepSpare(&all.spareAssemblies, r.parts)
		r.parts = nil
		all.assembling--
	}
	v.held -= r.charge
	return r.charge
}

// dropIncomplete drops the calls whose other parts have not come. Their order makes no difference.
func (l *loop) dropIncomplete() {
	p := &l.port
	if p.assembling == 0 {
		return
	}
	for _, v := range p.byTicket {
		v.calls = slices.DeleteFunc(v.calls, func(c taggedCall) bool {
			overdue := c.call.parts != nil && l.now-c.call.sentAt > assemblyTime
			if overdue {
				p.endAssembly(v, c.call)
				p.dropped[incomplete].Add(1)
			}
			return overdue
		})
		l.settleVisit(v)
	}
}
