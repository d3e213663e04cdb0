package replica

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

var (
	modelSeeds     = flag.Uint64("seeds", 300, "how many random Raft groups are salvaged")
	firstModelSeed = flag.Uint64("first", 0, "the seed of the first of those groups")
)

// modelSalvage is what a salvage of some of a group's disks has made of them.
type modelSalvage struct {
	disks    map[uint64]modelDisk // These are keyed by replica.
	entries  []*pb.Transfer_Entry
	last     store.Point
	recorded uint64
	reached  uint64
}

// salvage reads all current disks, or else any subset, of which each may be from any earlier moment.
func (g *modelGroup) salvage() modelSalvage {
	s := modelSalvage{disks: map[uint64]modelDisk{}, last: modelStart}
	intact := g.IntN(3) == 0
	for _, n := range g.nodes {
		switch fate := g.IntN(6); {
		case intact || fate < 3:
			s.disks[n.id] = n.disk()
		case fate < 5:
			s.disks[n.id] = n.disks[len(n.disks)-1-g.IntN(min(len(n.disks), 2<<g.IntN(6)))]
		}
		if d := s.disks[n.id]; d.state.commit > s.last.Index && g.IntN(4) != 0 { // The best store may be unreadable.
			s.last = pointOf(d.entries[d.state.commit-modelStart.Index-1])
		}
	}
	rs := NewSurvivingLogs(s.last.Index)
	for _, n := range g.nodes {
		if d, survives := s.disks[n.id]; survives {
			offer, entries := (&tail{state: d.state, base: modelStart, entries: d.entries}).offer(modelStart, new(pb.TransferRequest))
			rs.Add(&pb.Transfer{Offer: offer, Pieces: appendRun(nil, s.last.Index, modelStart.Term, entries), Remains: &pb.Remains{
				Replica: n.id, Joined: g.IntN(2) == 0, Ends: d.ends, VoterSets: g.voterSets(d),
			}})
		}
	}
	if s.entries, s.recorded = rs.Committed(); len(s.entries) > 0 {
		s.last = pointOf(fromTransfer(s.entries[len(s.entries)-1]))
	}
	s.reached = Reached(s.last, rs.Ends())
	return s
}

// voterSets returns those that a disk offers if a checkpoint has moved some or all of its committed changes into its store.
func (g *modelGroup) voterSets(d modelDisk) []*pb.VoterSet {
	members, stored := &pb.Members{Voters: g.founders}, int(max(d.state.commit, modelStart.Index)-modelStart.Index)
	if g.IntN(4) == 0 {
		stored = g.IntN(stored + 1)
	}
	for _, e := range d.entries[:stored] {
		if e.GetType() != raftpb.EntryNormal {
			_, members, _ = DecodeChange(e) // The group has applied it.
		}
	}
	return appendChanges(storedVoterSets(members), d.entries[stored:]...)
}

// check compares a salvage with all that the group has decided, before it or since.
func (s modelSalvage) check(decided []decision) error {
	for _, e := range s.entries {
		if i := int(e.Index - modelStart.Index - 1); i < len(decided) && decided[i].GetTerm() != e.Term {
			return fmt.Errorf("it applies entry %d of term %d, but that of term %d is decided", e.Index, e.Term, decided[i].GetTerm())
		}
	}
	for i, d := range decided {
		if d.GetIndex() <= s.last.Index {
			continue
		}
		if !slices.ContainsFunc(d.quorum, func(ack acknowledgement) bool { return !s.disks[ack.replica].descendsFrom(ack.disk) }) {
			return fmt.Errorf("it leaves out entry %d, though it has every disk that acknowledged it", d.GetIndex())
		}
		for _, disk := range s.disks {
			if i < len(disk.entries) && disk.entries[i].GetTerm() == d.GetTerm() && s.reached < d.GetIndex() {
				return fmt.Errorf("it leaves out entry %d, and does not say so", d.GetIndex())
			}
		}
	}
	return nil
}

// descendsFrom reports whether a disk is in a given state or a later one, and has not been emptied in between.
func (d modelDisk) descendsFrom(earlier modelDisk) bool {
	return d.promise != nil && d.emptiedAt == earlier.emptiedAt && d.promise.Stamp.Compare(earlier.promise.Stamp) >= 0
}

func TestSalvagesOfRandomGroupsKeepWhatWasDecidedAndNothingElse(t *testing.T) {
	t.Parallel()
	var total, inferred, reported int
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeeds; seed++ {
		g := newModelGroup(seed)
		var salvages []modelSalvage
		for range 200 {
			g.run(1 + g.IntN(8))
			salvages = append(salvages, g.salvage(), g.salvage())
		}
		g.run(400)
		for _, s := range salvages {
			if err := s.check(g.decided); err != nil {
				for replica, d := range s.disks {
					t.Logf("replica %d has promised %v, after %v", replica, d.promise, d.ends)
				}
				t.Fatalf("a salvage of seed %d is wrong: %v", seed, err)
			}
			if total++; s.last.Index > s.recorded {
				inferred++
			}
			if s.reached != 0 {
				reported++
			}
		}
	}
	if t.Logf("of %d salvages, %d went beyond every commit index, and %d reported a gap", total, inferred, reported); min(inferred, reported) < total/20 {
		t.Error("too few salvages had anything to judge")
	}
}
