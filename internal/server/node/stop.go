package node

import "github.com/ledgerlock/ledgerlock/internal/shared/pb"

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
