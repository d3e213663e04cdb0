package link

import (
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file has the sources of addresses other than the nodes: the profile, and what an earlier process has kept.

// Memory keeps the newest list of nodes for the next process.
type Memory interface {
	// Nodes may wait, and returns nil if it has none.
	Nodes(context.Context) *pb.NodeList
	// KeepNodes never waits.
	KeepNodes(*pb.NodeList)
}

// Remember gives the pool a memory, before its first call.
func (p *Pool) Remember(m Memory) { p.memory, p.search.asked = m, false }

// rereadAddresses follows each dial that has failed. An admin may have edited the profile, or another process have kept a newer list.
// The caller holds no lock.
func (p *Pool) rereadAddresses() {
	var addresses []string
	var kept *pb.NodeList
	if p.ReadAddresses != nil {
		addresses = p.ReadAddresses()
	}
	if p.memory != nil {
		kept = p.memory.Nodes(context.Background())
	}
	p.mu.Lock()
	s := &p.search
	if len(addresses) > 0 {
		p.cluster.Nodes.SetProfile(addresses)
	}
	isNewer := s.asked && !s.recalling && kept.GetEdition() > p.cluster.Nodes.Edition() // The first recall is the search's own.
	p.mu.Unlock()
	if isNewer {
		p.takeNodes(kept)
	}
}

// ProfileAddresses returns the profile's, sorted.
func (p *Pool) ProfileAddresses() []string { return p.cluster.Nodes.Profile() }

// Recall asks the memory for a caller that dials by itself, and reports whether the pool has more addresses for that.
func (p *Pool) Recall(ctx context.Context) bool {
	before := len(p.Addresses())
	return p.memory != nil && p.takeNodes(p.memory.Nodes(ctx)) != nil && len(p.Addresses()) > before
}

// recallAddresses has the memory asked in the background, unless it has been.
func (p *Pool) recallAddresses() {
	p.search.recall()
	if p.search.actions.recall {
		p.act()
	}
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
	all := slices.Concat(p.cluster.Nodes.Stable, p.cluster.Nodes.Learned)
	if c := p.main; c != nil {
		return slices.Insert(slices.DeleteFunc(all, func(address string) bool { return address == c.address }), 0, c.address)
	}
	return all
}

// A client's home is a node that it has reached by that node's own address, and that has answered it without forwarding.
// The next process dials it first, so a fleet that restarts need not move again.

// HomeMemory keeps the address of the home for the next process. Its methods never wait.
// The key stands for the profile's addresses: whoever changes those may want the client to take another way.
type HomeMemory interface {
	// Home returns "" if it has none for the key.
	Home(key string) (address string)
	// KeepHome forgets the home if the address is "".
	KeepHome(key, address string)
}

// keepHome remembers a connection's node. If that is nil or not direct, it forgets the home.
func (p *Pool) keepHome(c *conn) {
	if c == nil {
		p.keepHomeAt("", false)
	} else {
		p.keepHomeAt(c.address, c.direct)
	}
}

func (c *core) keepHomeAt(address string, direct bool) {
	switch {
	case c.Homes == nil:
	case direct:
		c.Homes.KeepHome(c.cluster.Nodes.ProfileKey(), address)
	default:
		c.Homes.KeepHome(c.cluster.Nodes.ProfileKey(), "")
	}
}

// checkHome forgets a home that another node has beaten to the greeting, so that it slows no later start.
func (p *Pool) checkHome(main *conn) {
	if s := &p.search; s.home != "" {
		if s.home != main.address {
			p.keepHome(nil)
		}
		s.home = ""
	}
}
