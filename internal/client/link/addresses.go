package link

import (
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A client outlives the nodes of its profile. Every connection brings it a list of nodes, and a new one after each change.
// It keeps the newest, so a node with an old map can't mislead it.

const maxLearned = 8

// Memory keeps the newest list of nodes for the next process.
type Memory interface {
	// Nodes may wait, and returns nil if it has none.
	Nodes(context.Context) *pb.NodeList
	// KeepNodes never waits.
	KeepNodes(*pb.NodeList)
}

// Remember gives the pool a memory, before its first call.
func (p *Pool) Remember(m Memory) { p.memory, p.search.asked = m, false }

// learn takes in a list, which may be nil. The caller holds no lock.
func (p *Pool) learn(list *pb.NodeList) {
	if news := list.GetDisowned(); news != nil {
		p.disowned.add(p.verifier.CA().Current(), news)
		p.dropTicketIfDisowned()
	}
	if news := p.takeNodes(list); news != nil && p.memory != nil {
		p.memory.KeepNodes(news)
	}
}

// takeNodes returns the list as it is worth keeping, or nil.
func (p *Pool) takeNodes(list *pb.NodeList) *pb.NodeList {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &p.search
	if len(list.GetAddresses()) == 0 || list.Edition < s.edition {
		return nil
	}
	addresses := shuffled(list.Addresses[:min(len(list.Addresses), maxLearned)])
	s.edition = list.Edition
	s.learned = slices.DeleteFunc(slices.Clone(addresses), func(a string) bool { return slices.Contains(s.stable, a) })
	if len(s.learned) == 0 {
		return nil
	}
	return &pb.NodeList{Edition: s.edition, Addresses: addresses}
}

// Recall asks the memory for a caller that dials by itself, and reports whether the pool has more addresses for that.
func (p *Pool) Recall(ctx context.Context) bool {
	before := len(p.Addresses())
	return p.memory != nil && p.takeNodes(p.memory.Nodes(ctx)) != nil && len(p.Addresses()) > before
}

// recall is the goroutine that asks the memory for the search.
func (p *Pool) recall() {
	p.takeNodes(p.memory.Nodes(context.Background()))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.search.recalling = false
}
