package hosting

import (
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/scrub"
	"github.com/ledgerlock/ledgerlock/internal/server/shard"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Scrub reads a little of one store in each election time-out, and mends what it or any reader has found.
func (h *Host) Scrub() {
	var watching atomic.Bool
	for turn := 0; h.Sleep(h.Election); {
		groups, read := h.Router.Groups(), false
		for i, first := 0, turn; i < len(groups); i++ {
			at := (first + i) % len(groups)
			if r := shard.Of(groups[at]).Replica(); r != nil {
				if !read && r.Scrubber.Scrub() {
					read, turn = true, at+1
				}
				r.Scrubber.Mend(h.Ctx)
				r.Scrubber.MendFromOtherStores(h.Ctx, h.Map())
				r.Scrubber.MendFromLog()
			}
		}
		if !watching.Load() && len(h.lackingContents()) > 0 {
			watching.Store(true)
			h.Goroutines.Go(func() {
				defer watching.Store(false)
				h.watchSources()
			})
		}
	}
}

// lackingContents returns the replicas that have sought some contents in vain.
func (h *Host) lackingContents() (lacking []*replica.Replica) {
	for g := range h.Shards.All() {
		if r := g.Replica(); r != nil && r.Scrubber.Lacks() {
			lacking = append(lacking, r)
		}
	}
	return lacking
}

// watchSources tells those replicas how the nodes are, until there are none. It asks each node once for all of them.
func (h *Host) watchSources() {
	for lacking := h.lackingContents(); len(lacking) > 0; lacking = h.lackingContents() {
		m := h.Map()
		statuses := make([]*pb.NodeStatus, len(m.Nodes))
		host.Each(h.Runtime, len(m.Nodes), len(m.Nodes), func(i int) { statuses[i] = h.statusOf(m.Nodes[i].Id) })
		for _, r := range lacking {
			r.Scrubber.NoteNodes(m, statuses)
		}
		if !h.Sleep(scrub.MendAgainAfter * h.Election) {
			return
		}
	}
}

// BeginCheck has all of the node's stores read for a check (scrub/check.go), in the background.
func (h *Host) BeginCheck(check uint64) {
	for g := range h.Shards.All() {
		if r := g.Replica(); r != nil {
			h.beginCheckOf(r, check)
		}
	}
}

func (h *Host) beginCheckOf(r *replica.Replica, check uint64) {
	r.Scrubber.AskForCheck(check)
	h.checkAsked.Notify()
}

// askForCheck asks a replica on any node. Only its status tells whether that has worked.
func (h *Host) askForCheck(w replica.Witness, check uint64) {
	conn, release, err := h.dialTransfer(w.Node)
	if err != nil {
		return
	}
	defer release()
	_, stop := transport.Watch(h.Ctx, h.Runtime, conn, 3*h.Timeout())
	defer stop()
	conn.Send(w.CheckRequest(check))
	if _, err := conn.ReceiveHello(); err == nil {
		_ = conn.Receive(new(pb.Transfer), transport.MaxFrame) // The node hangs up once it has read the request.
	}
}

// runChecks reads one store at a time, until the node stops.
func (h *Host) runChecks() {
	for h.checkAsked.Wait(h.Ctx, host.Forever) {
		for g := range h.Shards.All() {
			if r := g.Replica(); r != nil {
				r.Scrubber.Check(h.Ctx)
			}
		}
	}
}
