package link

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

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
	s.list = nil
	if len(s.learned) > 0 {
		s.list = &pb.NodeList{Edition: s.edition, Addresses: addresses}
	}
	return s.list
}

// FollowAddresses gives the pool a way to read its profile's addresses again, before its first call. That may wait.
func (p *Pool) FollowAddresses(read func() []string) { p.readAddresses = read }

// setAddresses makes some addresses the profile's. The caller holds the mutex, unless the pool is new.
func (p *Pool) setAddresses(addresses []string) {
	sorted := slices.Sorted(slices.Values(addresses))
	sum := sha256.Sum256([]byte(strings.Join(sorted, "\n")))
	p.profileAddresses.Store(&sorted)
	p.search.stable, p.homeKey = shuffled(addresses), hex.EncodeToString(sum[:8])
}

// rereadAddresses follows each dial that has failed. An admin may have edited the profile, or another process have kept a newer list.
// The caller holds no lock.
func (p *Pool) rereadAddresses() {
	var addresses []string
	var kept *pb.NodeList
	if p.readAddresses != nil {
		addresses = p.readAddresses()
	}
	if p.memory != nil {
		kept = p.memory.Nodes(context.Background())
	}
	p.mu.Lock()
	s := &p.search
	if len(addresses) > 0 && !slices.Equal(slices.Sorted(slices.Values(addresses)), p.ProfileAddresses()) {
		p.setAddresses(addresses)
		s.learned = slices.DeleteFunc(s.learned, func(a string) bool { return slices.Contains(s.stable, a) })
	}
	isNewer := s.asked && !s.recalling && kept.GetEdition() > s.edition // The first recall is the search's own.
	p.mu.Unlock()
	if isNewer {
		p.takeNodes(kept)
	}
}

// ProfileAddresses returns the profile's, sorted.
func (p *Pool) ProfileAddresses() []string { return slices.Clone(*p.profileAddresses.Load()) }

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

// Addresses returns all that the pool knows. That of its main connection is first.
func (p *Pool) Addresses() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := slices.Concat(p.search.stable, p.search.learned)
	if c := p.main; c != nil {
		return slices.Insert(slices.DeleteFunc(all, func(address string) bool { return address == c.address }), 0, c.address)
	}
	return all
}
