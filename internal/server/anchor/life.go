package anchor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor/quorum"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file says when an anchor's lives begin and end.

// maxBackOffs is how often the pause before a new life doubles, while another copy of the anchor keeps taking its place.
const maxBackOffs = 11

// lives is a server's state for this file.
type lives struct {
	// life is the zero value until the anchor knows its set.
	life quorum.Life
	// evidence is what is known of the disk on which the life began. Only warmth or a first start makes it DISK_OWN again.
	evidence pb.DiskEvidence
	// moves is the highest count of moves under which the anchor has been dialed. It has been replaced if its place has a higher one.
	moves     uint32
	stored    storedLife  // This is what the state has of the three above.
	prepared  bool        // This process has been told of a first start, so its disk holds all that there is.
	outranked host.Signal // This is notified when a new life may be due.
}

type storedLife struct {
	quorum.Standing
	evidence pb.DiskEvidence
	moves    uint32
}

// recall continues the life that is in memory, or else begins one on the disk.
func (s *server) recall() (err error) {
	if s.evidence, err = s.judgeDisk(); err != nil {
		return fmt.Errorf("cannot check whether %s is a copy: %w", s.Dir, err)
	}
	s.state.Level = pb.Level2 // It is first saved with a life, which has the evidence.
	var remembered *pb.AnchorState
	if s.memory, remembered, err = openMemory(s.Memory, s.Logger); err != nil {
		return err
	}
	s.moves = remembered.GetLife().GetMoves() // The disk may be from another address.
	onDisk := s.state.Memories
	if remembered != nil && !s.resume(remembered) {
		s.retire(remembered.Retirement)
	}
	s.state.NamesMemories = true
	s.noteMemories(onDisk...)
	s.noteMemories(s.Memory.location())
	set := s.state.Set
	s.state.Set = nil
	for _, set := range []*pb.AnchorSet{set, remembered.GetSet()} {
		s.learnSet(set, false)
	}
	if s.Set != nil {
		s.addressed(s.Set)
	}
	return nil
}

// judgeDisk returns the evidence of the directory. What an earlier life has found still holds, unless that was only a failed read.
func (s *server) judgeDisk() (pb.DiskEvidence, error) {
	found, err := s.witness.judge(s.state)
	if err != nil {
		return 0, err
	}
	earlier := s.state.Life.GetDisk()
	switch {
	case s.state.Sequence == 0:
		return pb.DiskEvidence_DISK_EMPTY, nil
	case s.state.Level < pb.Level2:
		return judgeLevel1(s.Dir, s.state, found)
	case earlier == pb.DiskEvidence_DISK_LEVEL_1:
		return cmp.Or(found, earlier), nil
	case earlier == pb.DiskEvidence_DISK_OWN && !hasBeenWarm(s.state):
		return pb.DiskEvidence_DISK_UNUSED, nil
	case earlier == pb.DiskEvidence_DISK_UNREADABLE:
		return found, nil
	}
	return cmp.Or(earlier, found), nil
}

// hasBeenWarm reports whether a disk holds anything but what init and cold lives write.
func hasBeenWarm(state *pb.AnchorState) bool {
	return state.Witnessed || state.Life.GetState() == pb.AnchorLifeState_LIFE_WARM || slices.ContainsFunc(state.Nodes, hasRun)
}

// resume goes on with a remembered life, whatever the disk holds. It reports false if that life has nothing to vouch for,
// or if the disk has seen a later one.
func (s *server) resume(remembered *pb.AnchorState) bool {
	standing, place := standingOf(remembered.Life), remembered.Set.Place(s.Name)
	if !standing.Vouches() || place < 0 || quorum.Rank(s.state.Life.GetRank()) > standing.Rank {
		return false
	}
	if !remembered.NamesMemories { // No disk names this memory, so no later life could have ended it.
		return false
	}
	remembered.Sequence, remembered.Witnessed = s.state.Sequence, s.state.Witnessed
	remembered.Retirement = cmp.Or(remembered.Retirement, s.state.Retirement)
	s.state, s.disk.state, s.evidence, s.unsaved = remembered, remembered, remembered.Life.Disk, true
	s.life = quorum.Life{Standing: standing, Size: len(remembered.Set.Anchors), Place: place}
	return true
}

// beginLife starts a life that outranks all that the anchor knows of in its place.
func (s *server) beginLife() {
	known, place := s.life.Ranks, s.state.Set.Place(s.Name)
	if s.life.State == 0 {
		known = standingOf(s.state.Life).Ranks
	}
	s.life = quorum.Begin(len(s.state.Set.Anchors), place, nextRank(known[place], s.Runtime.Now()), known)
	if s.state.FirstWord && !s.MayHaveRun && s.evidence == pb.DiskEvidence_DISK_UNUSED {
		s.life.Attest(uint8(s.state.Set.Budget))
	}
}

// nextRank has a number in its upper half, and random bits that break ties. Taking the number from the clock
// makes it likely that a life on an old disk outranks its predecessors at the first try. Nothing else depends on the clock.
func nextRank(above quorum.Rank, now time.Time) quorum.Rank {
	const year2020 = 1577836800
	number := max(uint64(above>>32)+1, uint64(min(max(now.Unix()-year2020, 0), 1<<31)))
	return quorum.Rank(number<<32 | host.Random()>>32)
}

// storeLife brings the state up to date with the life, and tells those who wait for a change.
func (s *server) storeLife() {
	switch s.life.State {
	case 0:
		return
	case quorum.Warm:
		s.evidence, s.state.FirstWord = pb.DiskEvidence_DISK_OWN, false
	case quorum.Outranked:
		s.evidence = cmp.Or(s.evidence, pb.DiskEvidence_DISK_OUTRANKED)
	case quorum.Cold, quorum.Attested:
	}
	old, now := s.stored, storedLife{s.life.Standing, s.evidence, s.moves}
	if now == old {
		return
	}
	s.stored, s.state.Life, s.unsaved = now, s.describeLife(), true
	s.edition++
	if now.Rank != old.Rank || now.State != old.State || now.Budget != old.Budget || now.moves != old.moves {
		s.wakePeers()
	}
	if now.State == quorum.Warm && (old.State == quorum.Cold || old.State == quorum.Attested) {
		_ = s.endOtherMemories() // This only tidies up after a fill. A word tries again.
	}
	if now.State == quorum.Outranked {
		s.outranked.Notify()
		if old.State != quorum.Outranked {
			s.Metrics.Outranked.Add(1)
		}
	}
}

func (s *server) describeLife() *pb.AnchorLife {
	life := &pb.AnchorLife{
		Rank: uint64(s.life.Rank), State: pb.AnchorLifeState(s.life.State), Budget: uint32(s.life.Budget), Moves: s.moves, Disk: s.evidence,
		Unreached: s.unreached, MemoryFailed: s.memoryFailed, MovedPeers: s.movedPeers,
	}
	for _, rank := range s.life.Ranks[:s.life.Size] {
		life.Ranks = append(life.Ranks, uint64(rank))
	}
	return life
}

func standingOf(life *pb.AnchorLife) quorum.Standing {
	standing := quorum.Standing{Rank: quorum.Rank(life.GetRank()), State: quorum.State(life.GetState()), Budget: uint8(life.GetBudget())}
	for place, rank := range life.GetRanks()[:min(len(life.GetRanks()), quorum.MaxAnchors)] {
		standing.Ranks[place] = quorum.Rank(rank)
	}
	return standing
}

// renewOutranked begins a new life after each one that is outranked, unless the anchor has been replaced.
// Two copies of an anchor would take the place from each other without end, so the pause grows until one has kept it for a while.
func (s *server) renewOutranked() {
	shortest, backOffs, last := s.Timeout/64, 0, s.Runtime.Elapsed()
	for s.outranked.Wait(s.ctx, host.Forever) {
		if s.Runtime.Elapsed()-last > 2*shortest<<maxBackOffs {
			backOffs = 0
		}
		host.Sleep(s.ctx, s.Runtime, host.Jitter(shortest<<backOffs))
		if !s.do(func() {
			if s.life.State == quorum.Outranked && !s.replaced(s.life.Place, s.moves) {
				s.beginLife()
				backOffs, last = min(backOffs+1, maxBackOffs), s.Runtime.Elapsed()
			}
		}) {
			return
		}
	}
}

// replaced reports whether the anchor of a place has moved to another address since it had so many moves.
func (s *server) replaced(place int, moves uint32) bool {
	return moves < s.state.Set.Anchors[place].Moves
}

// addressed takes the set from a node or an admin that has dialed this anchor at the address which the set gives it.
func (s *server) addressed(set *pb.AnchorSet) {
	if s.learnSet(set, true) {
		s.moves = max(s.moves, set.Anchors[s.life.Place].Moves)
	}
}

// learnSet takes the addresses that are news, and reports false if the set is not this anchor's.
// With fromMap, it also takes another address under the same count of moves. The state's set is replaced, and never changed.
func (s *server) learnSet(told *pb.AnchorSet, fromMap bool) bool {
	known := s.state.Set
	if known == nil {
		if told.Place(s.Name) < 0 || len(told.Anchors) > quorum.MaxAnchors {
			return false
		}
		if s.state.Set = told; s.life.State == 0 {
			s.beginLife()
		}
		s.startPeers()
		return true
	}
	if !slices.EqualFunc(known.Anchors, told.GetAnchors(), func(a, b *pb.AnchorInfo) bool { return a.Name == b.Name }) {
		return false
	}
	for place, a := range told.Anchors {
		if old := known.Anchors[place]; a.Moves > old.Moves || fromMap && a.Moves == old.Moves && a.Address != old.Address {
			known = &pb.AnchorSet{Anchors: slices.Clone(known.Anchors), Budget: known.Budget}
			known.Anchors[place], s.state.Set, s.unsaved = a, known, true
			if p := s.peers[place]; p != nil {
				p.problem = errMoved.Error()
			}
			s.wakePeers()
		}
	}
	return true
}

// retire ends the anchor's service for good, unless the retirement is nil. Of a later one it takes only the successors.
func (s *server) retire(r *pb.Retirement) {
	if r == nil {
		return
	}
	merged := cmp.Or(s.state.Retirement, r).CloneVT()
	merged.Successors = slices.Compact(slices.Sorted(slices.Values(append(merged.Successors, r.Successors...))))
	if !merged.EqualVT(s.state.Retirement) {
		s.state.Retirement, s.unsaved = merged, true
		s.wakePeers()
	}
}
