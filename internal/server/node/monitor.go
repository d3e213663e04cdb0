package node

import (
	"errors"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Monitor is the process around a node. A simulated node has none.
type Monitor interface {
	// Watch is called once, before the node serves.
	Watch(View)
	// Describe adds what only the process knows: its release, its age and its disk.
	Describe(*pb.NodeFigures)
}

// View is what a node knows of itself. No method asks another machine.
type View struct{ node *node }

// Status describes the node and its replicas.
func (v View) Status() *pb.NodeStatus { return v.node.Status() }

// Health is the part of the status that says what is wrong, for those who ask often.
func (v View) Health() *pb.NodeStatus { return v.node.health() }

// Map is the cluster's layout.
func (v View) Map() *pb.ClusterMap { return v.node.Map() }

// Busy reports whether the node has so many requests that work which can wait should.
func (v View) Busy() bool { return v.node.rounds.Busy() }

// Connections is the number of connections that carry requests.
func (v View) Connections() int { return v.node.clients.Served() }

// AnchorsCold reports whether the node waits for an admin's word.
func (v View) AnchorsCold() bool { return v.node.anchors.Cold() }

// Ready says why clients are better off at another node, if they are. A stale replica is no such reason:
// the node forwards what it does not lead, and one refusing shard must not take every node out of service.
func (v View) Ready() error {
	if v.Map().Node(v.node.ID) == nil {
		return errors.New("it has been removed from the cluster")
	}
	if problem := v.Health().Problem; problem != "" {
		return errors.New(problem)
	}
	if v.node.router.CutOff() {
		return errors.New("it knows of no leader")
	}
	return nil
}
