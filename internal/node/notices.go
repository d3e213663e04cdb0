package node

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
)

// maxAddresses is the number of nodes that a client is told of.
const maxAddresses = 8

// announce offers each connection a notice, which is a reply to no request. It leaves time for the node's other work.
func (n *node) announce(tell func(*client) (sent bool)) {
	const burst, pause = 64, 2 * time.Millisecond
	sent := 0
	for _, owner := range n.conns.Owners() {
		if !tell(owner.(*client)) {
			continue
		}
		if sent++; sent%burst == 0 {
			host.Sleep(n.ctx, n.Runtime, pause)
		}
	}
}

func (n *node) noteGeneration(generation uint64) {
	if known := n.generation.Load(); generation > known && n.generation.CompareAndSwap(known, generation) {
		n.rotated.Notify()
	}
}

// announceRotations tells clients that their keys are no longer the newest, so that they fetch new
// ones before they seal. An idle client is told once, and then left alone.
func (n *node) announceRotations() {
	for n.rotated.Wait(n.ctx, host.Forever) && n.ctx.Err() == nil {
		n.announce(func(c *client) bool {
			generation, told := n.generation.Load(), c.told.Load()
			if told == 0 || told >= generation || !c.told.CompareAndSwap(told, 0) {
				return false
			}
			c.push(&pb.Reply{KeyGeneration: generation}, nil)
			return true
		})
	}
}

// announceNodes keeps the clients' lists of nodes current. Any node may die before it can name its successors.
func (n *node) announceNodes(old, latest *pb.ClusterMap) {
	if old != nil && old.NodesEdition() != latest.NodesEdition() {
		n.Runtime.Go(func() { n.announce((*client).tellNodes) })
	}
}

func (c *client) tellNodes() (sent bool) {
	if c.who.Role == pki.Node || c.served.Load() == nil {
		return false
	}
	nodes := c.node.nodeList()
	if sent = c.edition.Swap(nodes.Edition) != nodes.Edition; sent {
		c.push(&pb.Reply{Nodes: nodes}, nil)
	}
	return sent
}

// nodeList draws a few of the nodes that stay.
func (n *node) nodeList() *pb.NodeList {
	m := n.Map()
	list, start := &pb.NodeList{Edition: m.NodesEdition()}, int(host.Random()%uint64(len(m.Nodes)))
	for i := 0; i < len(m.Nodes) && len(list.Addresses) < maxAddresses; i++ {
		if info := m.Nodes[(start+i)%len(m.Nodes)]; !info.Leaving {
			list.Addresses = append(list.Addresses, info.Address)
		}
	}
	return list
}
