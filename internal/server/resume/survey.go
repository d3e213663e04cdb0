package resume

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// survey is what the machines of a map have said.
//
// Invariant: the anchors were asked after the nodes had answered. So whatever a node knows to be committed had been anchored
// by then, even in a part of the cluster that still serves.
type survey struct {
	*pb.ClusterMap
	evidence []*pb.NodeEvidence // These are in the order of the map's nodes. One is nil if its node does not answer.
	sets     []*set
}

// set is a set of anchors. Each has either a report or a failure.
type set struct {
	*pb.AnchorSet
	nodes    []string // These use the set.
	reports  []*pb.AnchorReport
	failures []error
}

// survey asks every node, and then every anchor.
func (s *Service) survey() *survey {
	m := s.currentMap()
	found := &survey{ClusterMap: m, evidence: make([]*pb.NodeEvidence, len(m.Nodes))}
	s.inBursts(len(m.Nodes), func(i int) { found.evidence[i] = s.evidenceOf(m.Nodes[i]) })
	for _, anchors := range m.AnchorSets() {
		found.sets = append(found.sets, newSet(m, anchors))
	}
	s.inBursts(len(found.sets), func(i int) { s.inspect(found.sets[i]) })
	return found
}

// currentMap has the addresses of the node's folder, which the map can't learn while nothing serves.
func (s *Service) currentMap() *pb.ClusterMap {
	m := s.Map().CloneVT()
	m.Readdress(s.Addresses)
	return m
}

func newSet(m *pb.ClusterMap, anchors *pb.AnchorSet) *set {
	made := &set{AnchorSet: anchors}
	for _, node := range m.Nodes {
		if slices.Contains(node.Anchors, anchors.Anchors[0].Name) {
			made.nodes = append(made.nodes, node.Name)
		}
	}
	return made
}

func (s *Service) inspect(set *set) {
	set.reports, set.failures = s.caller().InspectAll(s.Ctx, set.Anchors)
}

func (s *Service) callTimeout() time.Duration { return 3 * s.Timeout() }

func (s *Service) caller() anchoradmin.Caller {
	return anchoradmin.Caller{Runtime: s.Runtime, Network: s.Dialer, Timeout: s.callTimeout()}
}

// inBursts runs n calls, and leaves time between them for the node's other work.
func (s *Service) inBursts(n int, call func(i int)) {
	const burst = 32
	calls := host.NewGroup(s.Runtime)
	for i := range n {
		if i > 0 && i%burst == 0 {
			s.Sleep(s.Election / 8)
		}
		calls.Go(func() { call(i) })
	}
	calls.Wait()
}

func (s *Service) ownEvidence() *pb.NodeEvidence {
	e := &pb.NodeEvidence{MapVersion: s.Map().Version}
	s.DescribeDisk(e)
	s.proofs.describe(e)
	return e
}

// evidenceOf returns nil if the node does not answer.
func (s *Service) evidenceOf(node *pb.NodeInfo) *pb.NodeEvidence {
	if node.Id == s.ID {
		return s.ownEvidence()
	}
	conn, release, err := s.DialNode(node, pb.Hello_REQUESTS)
	if err != nil {
		return nil
	}
	defer release()
	_, stop := transport.Watch(s.Ctx, s.Runtime, conn, s.callTimeout())
	defer stop()
	conn.Send(&pb.Request{Tag: 1, Call: &pb.Request_NodeEvidence{NodeEvidence: new(pb.EvidenceCall)}})
	reply := new(pb.Reply)
	if _, err := conn.ReceiveHello(); err != nil || conn.Receive(reply, transport.MaxFrame) != nil {
		return nil
	}
	return reply.NodeEvidence
}

func (v *survey) hasNewerMap() bool {
	return slices.ContainsFunc(v.evidence, func(e *pb.NodeEvidence) bool { return e.GetMapVersion() > v.Version })
}

// anyAnchor reports whether something holds for any report, which may be nil.
func (v *survey) anyAnchor(holds func(*pb.AnchorReport) bool) bool {
	return slices.ContainsFunc(v.sets, func(s *set) bool { return slices.ContainsFunc(s.reports, holds) })
}

// majority is how many anchors a node needs.
func (s *set) majority() int { return len(s.Anchors)/2 + 1 }

// answers counts the anchors that have reported.
func (s *set) answers() int {
	return count(s.reports, func(r *pb.AnchorReport) bool { return r != nil })
}

func count[T any](all []T, holds func(T) bool) (n int) {
	for _, each := range all {
		if holds(each) {
			n++
		}
	}
	return n
}
