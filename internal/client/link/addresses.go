package link

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A client outlives the nodes of its profile. Every connection brings it a list of nodes, and a new one after each change.
// It keeps the newest, so a node with an old map can't mislead it.

const (
	maxLearned = 8
	// A client that has lost its connection, and has no call to make, dials after between half this time and all of it.
	outOfTouch = 10 * time.Minute
)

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

// recall is the goroutine that asks the memory for the search.
func (p *Pool) recall() {
	p.takeNodes(p.memory.Nodes(context.Background()))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.search.recalling = false
}

// stayInTouch gets an idle client a new main connection some time after it has lost one, so that it goes on hearing of changes.
func (p *Pool) stayInTouch() {
	if p.closed || p.absence != nil {
		return
	}
	back := p.rt.NewSignal()
	p.absence = back
	p.rt.Go(func() {
		for !back.Wait(context.Background(), host.Jitter(outOfTouch)) {
			p.seek()
		}
	})
}

// inTouch ends the goroutine of stayInTouch.
func (p *Pool) inTouch() {
	if p.absence != nil {
		p.absence.Notify()
		p.absence = nil
	}
}

// seek searches for a while, as a call would.
func (p *Pool) seek() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lacksMain() {
		signal, timeout := p.rt.NewSignal(), p.timing.dial(p.search.dials)
		w := &Call{wake: signal}
		p.waitForMain(w)
		p.unlocked(func() { signal.Wait(context.Background(), timeout) })
		p.stopWaiting(w)
	}
}
