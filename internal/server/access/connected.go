package access

import (
	"maps"
	"slices"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// The register lacks the names that the first release enrolled, and those that were enrolled offline elsewhere. So a node records
// each such name that connects, and a revocation can then tell it from a misspelling. The record grants and ends nothing.

// maxUnregistered bounds the names that wait to be recorded. Any other is recorded when it connects again.
const maxUnregistered = 1 << 18

// unregistered is the names that have connected, and that the register lacked then.
type unregistered struct {
	added host.Signal

	mu    sync.Mutex
	names map[string]bool
}

// noteName remembers a new connection's name, unless the register has it.
func (s *Clients) noteName(who *pki.Identity) {
	if !who.Revocable() || s.Access.View().Lookup(who.Name).Issued() {
		return
	}
	u := &s.unregistered
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.names) < maxUnregistered {
		u.names[who.Name] = true
		u.added.Notify()
	}
}

// RecordNames has the control group record those names, until the node stops. Change is cluster.Cluster.Change.
func (s *Clients) RecordNames(change func(*pb.ControlCall, func(*pb.Reply))) {
	for s.unregistered.added.Wait(s.Ctx, host.Forever) && s.Ctx.Err() == nil {
		// A restored cluster's admin is checking the log, which must hold still. A short copy can't say what the register lacks.
		for m := s.Map(); m.LevelInUse() < register.Level || m.Access.GetUnconfirmed() || s.Access.Number() < m.Access.GetNumber(); m = s.Map() {
			if !s.Sleep(4 * s.Election) {
				return
			}
		}
		if !s.recordWaitingNames(change) {
			s.unregistered.added.Notify()
		}
		s.Sleep(s.Election) // A fleet that connects takes only a few changes a second.
	}
}

// recordWaitingNames reports whether it has recorded them all.
func (s *Clients) recordWaitingNames(change func(*pb.ControlCall, func(*pb.Reply))) bool {
	u, v := &s.unregistered, s.Access.View()
	u.mu.Lock()
	names := slices.Collect(maps.Keys(u.names))
	u.mu.Unlock()
	slices.Sort(names)
	lacking := v.Table.Lacking(func(yield func(register.Entry) bool) {
		for _, name := range names {
			if !yield(register.Entry{Identity: pki.Identity{Name: name}, Connected: true}) {
				return
			}
		}
	})
	for batch := range register.Batches(lacking, register.MaxChange) {
		record, _ := batch.MarshalVT() // The message has no field that can fail to encode.
		replies := host.NewMailbox[*pb.Reply](s.Runtime)
		change(&pb.ControlCall{Record: record, Author: s.Map().Node(s.ID).GetName()}, func(reply *pb.Reply) { replies.Put(reply) })
		if !replies.Wait(s.Ctx, host.Forever) || replies.Take()[0].Status != pb.Reply_OK {
			return false
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, name := range names {
		delete(u.names, name)
	}
	return true
}
