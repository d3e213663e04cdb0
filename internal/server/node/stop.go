package node

import (
	"github.com/ledgerlock/ledgerlock/internal/server/contact"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// withdraw takes the node out of service for a planned stop. Together its steps take up to 28 s and a few election time-outs.
// The service's unit allows 60 s.
func (n *node) withdraw() {
	n.cluster.AwaitPeers(n.router.HasLeader)
	n.hosting.Retire()
	n.clients.Linger(func() uint64 {
		figures := new(pb.DatagramFigures)
		n.frontend.DescribeDatagrams(figures)
		return figures.Calls
	})
	_ = n.config.Listener.Close() // A load balancer must not bring the clients back.
	n.clients.Drain()
	n.router.Finish()
}

// handOverContacts follows a clean stop. A failure costs only the record.
func (n *node) handOverContacts() {
	if n.config.ReadOnly {
		return
	}
	if err := n.agents.HandOver(n.config.LogDir, n.anchors.Incarnations); err != nil {
		n.Logger.Warn("cannot save the agents' contacts", "error", err)
	}
}

// adoptContacts takes up what the process before has handed over. It comes before the node serves any agent.
func (n *node) adoptContacts() {
	if n.config.ReadOnly {
		return
	}
	handover, err := contact.TakeHandover(n.config.LogDir)
	if err != nil {
		n.Logger.Warn("cannot read the agents' contacts", "error", err)
	} else if handover != nil {
		n.Goroutines.Go(func() { n.agents.Adopt(handover, n.anchors.Incarnations) })
	}
}
