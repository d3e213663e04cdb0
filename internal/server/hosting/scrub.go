package hosting

import (
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/shard"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Scrub reads a little of one store in each election time-out, and mends what it or any reader has found.
func (h *Host) Scrub() {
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
