package anchor

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor/quorum"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

var (
	errOtherLife   = errors.New("it has restarted since it was inspected")
	errUnannounced = errors.New("too few of the other anchors have answered it since it started: check that they run, and can dial each other")
)

// callerSilence is after how many time-outs a report leaves out a silent node, whose host may be gone.
const callerSilence = 4

// answerCall serves an admin's connection, which carries one call. Package anchoradmin has the other side.
func (s *server) answerCall(conn *transport.Conn, level uint32) error {
	_, stop := transport.Watch(s.ctx, s.Runtime, conn, s.Timeout<<maxDoublings)
	defer stop()
	call := new(pb.AnchorCall)
	if err := conn.Receive(call, transport.MaxFrame); err != nil {
		return err
	}
	var report *pb.AnchorReport
	// An anchor that has just started may not have heard from its peers yet.
	for end := s.Runtime.Elapsed() + s.Timeout/2; ; host.Sleep(s.ctx, s.Runtime, s.Timeout/64) {
		var refusal error
		if !s.do(func() {
			refusal = s.carryOut(conn.Peer(), level, call)
			report = s.report(refusal)
		}) {
			return nil
		}
		if !errors.Is(refusal, errUnannounced) || s.Runtime.Elapsed() > end {
			break
		}
	}
	conn.Send(report)
	_ = conn.Receive(call, transport.MaxFrame) // The caller hangs up once it has the report.
	return nil
}

// carryOut takes the feature level of the caller's release. A node below the level in use has been removed, and judges by an old map and old rules.
func (s *server) carryOut(caller pki.Identity, level uint32, call *pb.AnchorCall) error {
	if caller.Role == pki.Node && level < s.state.LevelInUse {
		return errors.New("the node that calls it runs an earlier release than the cluster")
	}
	switch action := call.Action.(type) {
	case *pb.AnchorCall_Attest_:
		return s.attest(action.Attest)
	case *pb.AnchorCall_Start:
		if !s.learnSet(action.Start, true) {
			return errOtherSet
		}
		s.addressed(action.Start)
	case *pb.AnchorCall_Retire:
		if caller.Role != pki.Admin {
			return errors.New("only the first admin may retire a cluster")
		}
		s.retire(&pb.Retirement{Admin: caller.Name, TimeMs: s.Runtime.Now().UnixMilli(), Reason: action.Retire.GetReason(), Successors: action.Retire.GetSuccessors()})
	}
	return nil
}

// id names what an admin's word is given for.
func (s *server) id() uint64 { return uint64(s.life.Rank) }

func (s *server) attest(word *pb.AnchorCall_Attest) error {
	switch {
	case s.state.Retirement != nil:
		return errors.New("its cluster has been retired")
	case word.GetLife() != s.id():
		return errOtherLife
	case s.state.Set == nil:
		return errors.New("no node has told it its set yet")
	case s.life.State == quorum.Warm:
		return nil
	case !s.life.Filling():
		return errors.New("another copy of it has taken its place")
	case word.Budget > quorum.MaxAnchors || slices.ContainsFunc(word.First, func(n *pb.AnchorState_Node) bool { return n.Claimed > 0 || hasRun(n) }):
		return errors.New("the word is malformed")
	case word.Prepare:
		s.mergeNodes(word.First)
		s.evidence, s.prepared, s.state.Witnessed, s.unsaved = pb.DiskEvidence_DISK_OWN, true, true, true
		return nil
	case !s.life.Announced(uint8(word.Budget)):
		return errUnannounced
	}
	if err := s.endOtherMemories(); err != nil {
		return fmt.Errorf("it may have left its memory in another directory, which must end first: %w", err)
	}
	s.Logger.Warn("an admin has given the word for this anchor's disk", "disk", s.evidence, "budget", word.Budget)
	s.mergeNodes(word.First)
	s.life.Attest(uint8(word.Budget))
	return nil
}

func (s *server) report(refusal error) *pb.AnchorReport {
	r := &pb.AnchorReport{
		Level: pb.Level2, Id: s.id(), Set: s.state.Set, Retirement: s.state.Retirement, Nodes: s.copyNodes(),
		Remembers: s.memory.works(),
	}
	if refusal != nil {
		r.Refusal = refusal.Error()
	}
	if s.storeLife(); s.life.State != 0 {
		r.Life = s.describeLife()
	}
	for _, c := range s.callers {
		if c != nil && s.Runtime.Elapsed()-c.heard < callerSilence*s.Timeout {
			r.Callers = append(r.Callers, c.name)
		}
	}
	for _, p := range s.peers {
		if p != nil {
			r.Peers = append(r.Peers, &pb.AnchorReport_Peer{Name: s.state.Set.Anchors[p.place].Name, Problem: p.problem})
		}
	}
	return r
}
