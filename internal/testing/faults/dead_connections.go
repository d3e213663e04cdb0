package faults

import (
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/admin"
)

// deadConnections gives the nodes as many files as docs/scale.md asks for: the fleet fits if one node is lost, but not twice.
// The dead connections are still acknowledged by TCP, as they are behind a load balancer, so no keep-alive ever ends them.
func deadConnections(r *run) {
	room := r.Clients/(r.Nodes-1) + 1
	r.limitClients(room)
	r.tell(order{Do: commit})
	r.inject("every link cut", fmt.Sprintf("%d appliances, on %d nodes with room for %d each", r.Clients, r.Nodes, room))
	r.tell(order{Do: strand})
	r.wait(r.Duration)

	stopAsking, failed := r.keepAskingForStatus(), make(chan bool, 1)
	go func() {
		failed <- r.awaitStatus("fail its status while it turned clients away", func(s *admin.Status) bool {
			return !s.Healthy() && slices.ContainsFunc(s.Nodes, func(n admin.NodeStatus) bool { return n.TurnsClientsAway })
		}) != nil
	}()
	healed := r.inject("links healed", r.Clients)
	r.tell(order{Do: comeBack})
	stopAsking()
	if !<-failed {
		return
	}
	r.noteReturns("time to a verified head and every pending verdict", healed, r.Bound)
	r.recovery()
}

// limitClients restarts each node with files for about so many clients.
func (r *run) limitClients(room int) {
	c := r.cluster
	status := r.awaitStatus("give its status", (*admin.Status).Healthy)
	if status == nil {
		return
	}
	replicas := map[string]int{}
	for _, shard := range status.Shards {
		for _, replica := range shard.Replicas {
			replicas[replica.Node]++
		}
	}
	for _, node := range c.Nodes() {
		limit := filesFor(room, replicas[node], r.Nodes)
		r.must(c.Restart(node, "sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, limit), "sh"))
		r.recovery()
	}
}

// filesFor is a limit on open files that leaves a node room for at least so many clients, by the rules in docs/internals/node.md.
func filesFor(clients, replicas, nodes int) int {
	sockets := max(clients+32, clients*8/7+8)
	return sockets + max(320+12*replicas+4*nodes, min(sockets, 1024))
}

// losesPower picks the appliances whose processes end in the outage, so that they can't name their old connections.
func (a *appliance) losesPower() bool { return a.number%2 == 0 }

func (a *appliance) strand() error {
	a.process.Load().link.change(func(s *linkState) {
		s.era++
		s.abandonedBefore, s.out, s.back = s.era, weather{Cut: true}, weather{Cut: true}
	})
	if a.losesPower() {
		return a.powerOff()
	}
	return nil
}

func (a *appliance) comeBack() error {
	if a.losesPower() {
		return a.powerOn()
	}
	a.process.Load().link.heal(false)
	a.busy.Lock()
	defer a.busy.Unlock()
	return a.catchUp()
}
