package access

import (
	"iter"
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
// It also records each enrolled client that connects with a certificate of a new CA, since only that shows that its new profile has reached it.

// maxUnregistered bounds the names that wait to be recorded. Any other is recorded when it connects again.
const maxUnregistered = 1 << 18

// unregistered is the connections of which the register lacked a record when they were made.
type unregistered struct {
	added host.Signal

	mu    sync.Mutex
	names map[string]bool
	// arrivals has the names that have connected under a new CA, each with that CA's key.
	arrivals map[string]string
}

// noteName remembers a new connection's name and CA, unless the register has them.
func (g *Guard) noteName(who *pki.Identity) {
	v := g.Access.View()
	unknown := who.Revocable() && !v.Lookup(who.Name).Issued()
	arrives := who.NewCA != nil && who.Role == pki.Client && who.Online == nil && !v.Table.ConnectedUnder(who.NewCA, who.Name)
	if !unknown && !arrives {
		return
	}
	u := &g.unregistered
	u.mu.Lock()
	defer u.mu.Unlock()
	if unknown && len(u.names) < maxUnregistered {
		u.names[who.Name] = true
	}
	if u.arrivals == nil {
		u.arrivals = map[string]string{}
	}
	if arrives && len(u.arrivals) < maxUnregistered {
		u.arrivals[who.Name] = string(who.NewCA)
	}
	u.added.Notify()
}

// RecordNames has the control group record those names, until the node stops. Change is cluster.Cluster.Change.
func (g *Guard) RecordNames(change func(*pb.ControlCall, func(*pb.Reply))) {
	for g.unregistered.added.Wait(g.Ctx, host.Forever) && g.Ctx.Err() == nil {
		for !g.ask(change, new(pb.ControlCall)) { // This fetches the map. An old one hides how short the log's copy is.
			if !g.Sleep(4 * g.Election) {
				return
			}
		}
		// A restored cluster's admin is checking the log, which must hold still. A short copy can't say what the register lacks.
		for m := g.Map(); m.Access.GetUnconfirmed() || g.Access.Number() < m.Access.GetNumber(); m = g.Map() {
			if !g.Sleep(4 * g.Election) {
				return
			}
		}
		if !g.recordWaitingNames(change) {
			g.unregistered.added.Notify()
		}
		g.Sleep(g.Election) // A fleet that connects takes only a few changes a second.
	}
}

// recordWaitingNames reports whether it has recorded them all.
func (g *Guard) recordWaitingNames(change func(*pb.ControlCall, func(*pb.Reply))) bool {
	u, v := &g.unregistered, g.Access.View()
	u.mu.Lock()
	names, arrivals := slices.Collect(maps.Keys(u.names)), maps.Clone(u.arrivals)
	u.mu.Unlock()
	slices.Sort(names)
	if !g.recordConnected(change, v.Table.Lacking(connected(names)), nil) {
		return false
	}
	byCA := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(arrivals)) {
		if ca := arrivals[name]; !v.Table.ConnectedUnder([]byte(ca), name) {
			byCA[ca] = append(byCA[ca], name)
		}
	}
	for _, ca := range slices.Sorted(maps.Keys(byCA)) {
		if !g.recordConnected(change, connected(byCA[ca]), []byte(ca)) {
			return false
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, name := range names {
		delete(u.names, name)
	}
	maps.DeleteFunc(u.arrivals, func(name, ca string) bool { return arrivals[name] == ca })
	return true
}

// connected yields the entries which say that some names have connected.
func connected(names []string) iter.Seq[register.Entry] {
	return func(yield func(register.Entry) bool) {
		for _, name := range names {
			if !yield(register.Entry{Identity: pki.Identity{Name: name}, Connected: true}) {
				return
			}
		}
	}
}

// recordConnected reports whether the control group has taken all such entries. The CA may be nil.
func (g *Guard) recordConnected(change func(*pb.ControlCall, func(*pb.Reply)), entries iter.Seq[register.Entry], ca []byte) bool {
	for batch := range register.Batches(entries, register.MaxChange) {
		batch.ConnectedCa = ca
		record, _ := batch.MarshalVT() // The message has no field that can fail to encode.
		if !g.ask(change, &pb.ControlCall{Record: record, Author: g.Map().Node(g.ID).GetName()}) {
			return false
		}
	}
	return true
}

// ask reports whether the control group has taken a call.
func (g *Guard) ask(change func(*pb.ControlCall, func(*pb.Reply)), call *pb.ControlCall) bool {
	replies := host.NewMailbox[*pb.Reply](g.Runtime)
	change(call, func(reply *pb.Reply) { replies.Put(reply) })
	return replies.Wait(g.Ctx, host.Forever) && replies.Take()[0].Status == pb.Reply_OK
}
