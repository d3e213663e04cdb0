package anchor

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file has the anchor's side of the rule of feature level 1, which holds until an upgrade is finished. Every anchor answers.
// After a start it is suspect for a node until that node has written to it, and nodes allow for as many suspects
// as the budget to have forgotten something. The record of each node in a copy of the directory is marked. See round.go for the nodes' side.
//
// The upgrade has two steps. First every anchor is prepared: it is attested, as that rule takes it to be, and fills itself, while it
// goes on at level 1. Then the map's level rises, and the nodes tell their anchors. One that is not warm by then becomes cold.

// voucher is a node that has written since this process began, and the place that it wrote to. A process that is
// given its old address back has missed what was written to the other.
type voucher struct {
	node  string
	moves uint32
}

func (s *server) vouch(v voucher) {
	if !s.mode.level2 && !s.vouched[v] {
		s.vouched[v] = true
		s.edition++
	}
}

// holdings lets the running nodes tell an admin which of the others have written to this anchor.
func (s *server) holdings(moves uint32) *pb.AnchorHoldings {
	h := new(pb.AnchorHoldings)
	for _, node := range s.state.Nodes {
		if s.vouched[voucher{node.Name, moves}] {
			h.Written = append(h.Written, node.Name)
		} else if node.Record != nil && node.Copies == 0 {
			h.Kept = append(h.Kept, node.Name)
		}
	}
	return h
}

// markCopy marks every record, until its node writes again.
func (s *server) markCopy() {
	s.Logger.Warn("the data directory is a copy, so this anchor counts against anchor_budget until every node has written to it")
	s.state.UnconfirmedCopy, s.unsaved = true, true
	for _, node := range s.state.Nodes {
		if node.Record != nil {
			node.Copies++
		}
	}
}

// clearCopies takes an admin's word that the directory was only moved.
func (s *server) clearCopies() {
	s.state.UnconfirmedCopy, s.unsaved = false, true
	for _, node := range s.state.Nodes {
		node.Copies = 0
	}
	s.dropNodes()
}

// keepSet records the end of level 1 where no snapshot of the directory can take it back.
func (s *server) keepSet() {
	set := s.state.Set.CloneVT()
	set.Anchors[s.life.Place].Moves = s.moves // An anchor that has been replaced must not start as its successor.
	var err error
	if s.KeepSet != nil {
		err = s.KeepSet(set)
	}
	if err == nil {
		s.Set = set
	} else if !s.keepFailed {
		s.Logger.Warn("cannot record feature level 2 in the anchor's folder, so a disk from before the upgrade would not show it", "error", err)
	}
	s.keepFailed, s.keepAt = err != nil, s.Runtime.Elapsed()+s.Timeout
	s.edition++
}

// knowsLevel1 reports whether level 1 is a fact. An emptied disk, or one from before the upgrade, looks like level 1 until a node has written.
func (s *server) knowsLevel1() bool {
	return len(s.vouched) > 0 || len(s.state.Nodes) == 0 && s.evidence != pb.DiskEvidence_DISK_EMPTY
}

// prepare starts to fill an anchor of level 1. Answers at that level have no ranks, so a write that is under way may still count
// an earlier process. The fill could miss that write, but the anchor has it once every node has written to it.
func (s *server) prepare(call *pb.AnchorCall_Prepare) error {
	if s.level() >= pb.LivesLevel {
		return nil
	}
	place := call.GetSet().Place(s.Name)
	if place < 0 {
		return errOtherSet
	}
	unwritten := slices.DeleteFunc(slices.Clone(call.Nodes), func(name string) bool { return s.vouched[voucher{name, call.Set.Anchors[place].Moves}] })
	if len(unwritten) > 0 {
		return fmt.Errorf("it has had no write from %s since it started", strings.Join(unwritten, ", "))
	}
	if !s.learnSet(call.Set, true) {
		return errOtherSet
	}
	s.addressed(call.Set)
	s.life.Attest(uint8(call.Set.Budget))
	return nil
}
