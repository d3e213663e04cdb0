package rescue

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// mender gets the contents that one copy lacks from the others.
type mender struct {
	*Admin
	shard  uint32
	find   func(context.Context) // This fills in the next two, when contents first turn out to be damaged. It is nil from then on.
	others []offer               // These peers still answer.
	silent []string              // These have failed to send some contents, each for the first reason given.
	failed map[offer]bool        // These are the copies that silent names for such a failure.
	open   []lender              // These connections stay until hangUp, since a handshake costs far more than a chunk.
	lacks  bool                  // Some contents were found nowhere.
}

type lender struct {
	offer
	*peer
}

func (a *Admin) newMender(v view, shard uint32, copies []offer, source offer) *mender {
	m := &mender{Admin: a, shard: shard, failed: map[offer]bool{}}
	m.find = func(ctx context.Context) {
		own := slices.DeleteFunc(slices.Clone(copies), func(o offer) bool { return o.Aside != 0 })
		m.silent = a.silent(v, v.Map.Shard(shard), own)
		m.others = slices.DeleteFunc(a.withAsides(ctx, v, v.Map.Shard(shard), own), func(o offer) bool {
			return o.node.Id == source.node.Id && o.Aside == source.Aside || o.Unreadable != ""
		})
	}
	return m
}

// mend replaces the placeholders among a frame's rows, where it can.
func (m *mender) mend(ctx context.Context, rows []*pb.Transfer_Row) {
	type loan struct {
		from  offer
		chunk store.Chunk
	}
	borrowed := map[loan][]*pb.Transfer_Row{}
	for _, row := range rows {
		chunk, lost := store.Lost(row)
		maps.DeleteFunc(borrowed, func(l loan, _ []*pb.Transfer_Row) bool { return l.chunk != chunk }) // A chunk's rows come together.
		if lost && m.find != nil {
			m.find(ctx)
			m.find = nil
		}
		for i := 0; lost && i < len(m.others); i++ {
			next, gone := loan{m.others[i], chunk}, false
			contents, asked := borrowed[next]
			if !asked {
				contents, gone = m.borrow(ctx, next.from, chunk)
				borrowed[next] = contents
			}
			if gone {
				m.others, i = slices.Delete(m.others, i, i+1), i-1
			}
			lost = !store.Replace(row, contents)
		}
		m.lacks = m.lacks || lost
	}
}

// unread names the copies that may have contents which were found nowhere else. The mender may be nil.
func (m *mender) unread() []string {
	if m == nil || !m.lacks {
		return nil
	}
	return m.silent
}

// borrow returns what a copy has of a chunk, and reports whether the copy has stopped answering.
// One chunk's failure says nothing of the next, so a copy that still makes its offer is not given up.
func (m *mender) borrow(ctx context.Context, from offer, chunk store.Chunk) (rows []*pb.Transfer_Row, gone bool) {
	rows, err := m.fetch(ctx, from, chunk)
	if err == nil {
		return rows, false
	}
	if gone = !m.stillOffers(ctx, from); !gone {
		rows, err = m.fetch(ctx, from, chunk)
	}
	if err != nil && !m.failed[from] {
		m.failed[from], m.silent = true, append(m.silent, link.Printable(fmt.Sprintf("%s: %v", from, err)))
	}
	return rows, gone
}

func (m *mender) stillOffers(ctx context.Context, from offer) bool {
	p, _, err := m.ask(ctx, from.node, &pb.TransferRequest{Promise: committedTo(m.shard, math.MaxUint64), Aside: from.Aside})
	if err == nil {
		p.close()
	}
	return err == nil
}

func (m *mender) fetch(ctx context.Context, from offer, chunk store.Chunk) ([]*pb.Transfer_Row, error) {
	ask := func(p *peer) ([]*pb.Transfer_Row, error) {
		m.Progress(fmt.Sprintf("shard %d: asking %s for damaged contents", m.shard, from))
		p.Send(&pb.TransferRequest{Promise: &pb.Promise{Shard: m.shard}, Chunk: uint64(chunk), Aside: from.Aside})
		var frame pb.Transfer
		if err := p.receive(&frame); err != nil {
			p.close()
			return nil, err
		}
		m.open = append(m.open, lender{from, p})
		return frame.Rows, nil
	}
	if i := slices.IndexFunc(m.open, func(l lender) bool { return l.offer == from }); i >= 0 {
		p := m.open[i].peer
		m.open = slices.Delete(m.open, i, i+1)
		if rows, err := ask(p); err == nil { // The node may have waited too long, or answer only once, as release 0.6 does.
			return rows, nil
		}
	}
	p, err := m.dial(ctx, from.node, pb.Hello_TRANSFER)
	if err != nil {
		return nil, err
	}
	return ask(p)
}

func (m *mender) hangUp() {
	for _, l := range m.open {
		l.close()
	}
	m.open = nil
}
