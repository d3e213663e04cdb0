package node

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
)

// A notice is a reply to no request.

func (n *node) noteGeneration(generation uint64) {
	if known := n.generation.Load(); generation > known && n.generation.CompareAndSwap(known, generation) {
		n.rotated.Notify()
	}
}

// announceRotations tells clients that their keys are no longer the newest, so that they fetch new
// ones before they seal. An idle client is told once, and then left alone.
func (n *node) announceRotations() {
	const burst, pause = 64, 2 * time.Millisecond
	for n.rotated.Wait(n.ctx, host.Forever) && n.ctx.Err() == nil {
		sent := 0
		for _, owner := range n.conns.Owners() {
			c, generation := owner.(*client), n.generation.Load()
			if told := c.told.Load(); told == 0 || told >= generation || !c.told.CompareAndSwap(told, 0) {
				continue
			}
			c.conn.Send(&pb.Reply{KeyGeneration: generation})
			if sent++; sent%burst == 0 {
				host.Sleep(n.ctx, n.Runtime, pause)
			}
		}
	}
}

// sayFarewell tells this node's clients of other nodes once it is being removed. One that has been connected
// for long may know of none that is left.
func (n *node) sayFarewell(old, latest *pb.ClusterMap) {
	if old != nil && !old.Node(n.ID).GetLeaving() && latest.Node(n.ID).GetLeaving() {
		n.Runtime.Go(func() {
			for _, owner := range n.conns.Owners() {
				if c := owner.(*client); c.who.Role != pki.Node && c.serving.Load() {
					c.conn.Send(&pb.Reply{Addresses: n.otherAddresses()})
				}
			}
		})
	}
}
