package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// leftLog is a replica's log after the committed entry 1, of term 1: its own term, and then that of each entry.
type leftLog struct {
	term   uint64
	terms  []uint64
	joined bool
	ends   []*pb.Promise
}

func remainsOf(logs ...leftLog) *SurvivingLogs {
	rs := NewSurvivingLogs(1)
	for i, log := range logs {
		frame := &pb.Transfer{
			Offer:   &pb.Offer{Term: log.term, Commit: 1, LastIndex: 1, LastTerm: 1},
			Remains: &pb.Remains{Replica: uint64(i + 1), VoterSets: []*pb.VoterSet{{Voters: []uint64{1, 2, 3}}}, Joined: log.joined, Ends: log.ends},
		}
		for _, term := range log.terms {
			frame.Offer.LastIndex++
			frame.Pieces = append(frame.Pieces, &pb.Transfer_Entry{Index: frame.Offer.LastIndex, Term: term, PreviousTerm: frame.Offer.LastTerm})
			frame.Offer.LastTerm = term
		}
		rs.Add(frame)
	}
	return rs
}

func committedTerms(rs *SurvivingLogs) string {
	entries, _ := rs.Committed()
	terms := []uint64{}
	for _, e := range entries {
		terms = append(terms, e.Term)
	}
	return fmt.Sprint(terms)
}

func TestASalvageCountsOnlyWhatNoLeaderCouldHaveUndone(t *testing.T) {
	log := func(term uint64, terms ...uint64) leftLog { return leftLog{term: term, terms: terms} }
	for name, c := range map[string]struct {
		logs []leftLog
		want string
	}{
		"a majority holds the first two":             {[]leftLog{log(2, 2, 2, 2), log(2, 2, 2), log(2)}, "[2 2]"},
		"two disks are a majority":                   {[]leftLog{log(2, 2), log(2, 2)}, "[2]"},
		"one disk is not":                            {[]leftLog{log(2, 2)}, "[]"},
		"a later term's entry commits those before":  {[]leftLog{log(3, 2, 3), log(3, 2, 3)}, "[2 3]"},
		"a replica that runs may not have synced it": {[]leftLog{log(2, 2), {2, []uint64{2}, true, nil}, log(2)}, "[]"},
		"a later leader has another entry":           {[]leftLog{log(2, 2), log(2, 2), log(3, 3)}, "[]"},
		"one got it in a later term":                 {[]leftLog{log(2, 2), log(4, 2)}, "[]"},
		"the third disk is from before that term":    {[]leftLog{log(2, 2), log(4, 2), log(2)}, "[]"},
		"a repair may have copied it after the vote": {[]leftLog{log(2, 2), log(3, 2), log(3)}, "[]"},
		"one got it from the next term's leader":     {[]leftLog{log(2, 2), log(3, 2, 3)}, "[2]"},
		"a term in between may have had a leader":    {[]leftLog{log(2, 2), log(4, 2, 4)}, "[]"},
	} {
		if got := committedTerms(remainsOf(c.logs...)); got != c.want {
			t.Errorf("%s: the committed entries have the terms %s, want %s", name, got, c.want)
		}
	}
}

// withChanges turns the first entries into changes of the members, which leave these voters.
func withChanges(rs *SurvivingLogs, voters ...[]uint64) *SurvivingLogs {
	for _, e := range rs.pieces {
		if i := int(e.Index - 2); i < len(voters) {
			members := must.Get((&pb.Members{Voters: voters[i]}).MarshalVT())
			e.Type, e.Data = int32(raftpb.EntryConfChange), must.Get(proto.Marshal(&raftpb.ConfChange{Context: members}))
		}
	}
	return rs
}

func TestASalvageNeedsAMajorityOfTheVotersThatAChangeLeaves(t *testing.T) {
	all, first, none := leftLog{term: 2, terms: []uint64{2, 2, 2}}, leftLog{term: 2, terms: []uint64{2}}, leftLog{term: 2}
	two, later := leftLog{term: 2, terms: []uint64{2, 2}}, leftLog{term: 3, terms: []uint64{2, 2, 3}}
	voter := leftLog{term: 3, terms: later.terms, ends: []*pb.Promise{syncedEnd(1, 2, 3, 2), syncedEnd(2, 3, 4, 3)}}
	for name, c := range map[string]struct {
		logs []leftLog
		want string
	}{
		"the founders decide nothing after a second change": {[]leftLog{all, none, all}, "[2 2]"},
		"the new voters have yet to take over":              {[]leftLog{all, first, first, all}, "[2]"},
		"the new voters have taken over":                    {[]leftLog{all, none, two, all}, "[2 2 2]"},
		"they took over in an earlier term":                 {[]leftLog{two, voter, two, later}, "[2 2 3]"},
	} {
		if got := committedTerms(withChanges(remainsOf(c.logs...), []uint64{1, 2, 3, 4}, []uint64{1, 2, 4})); got != c.want {
			t.Errorf("%s: the committed entries have the terms %s, want %s", name, got, c.want)
		}
	}
}

// A leader commits both at once, before the change takes effect.
func TestASalvageKeepsWhatWasCommittedTogetherWithAChange(t *testing.T) {
	both := leftLog{term: 2, terms: []uint64{2, 2}}
	must.Equal(t, committedTerms(withChanges(remainsOf(both, both), []uint64{1, 2, 3, 4})), "[2 2]")
}

// Two of the three former voters held the entry before their leader had applied the change. Both stores have the change now.
func TestASalvageKeepsWhatTheVotersBeforeAStoredChangeCommitted(t *testing.T) {
	holder := leftLog{term: 2, terms: []uint64{2}}
	rs := remainsOf(holder, holder)
	for i := range rs.logs {
		rs.logs[i].voterSets = storedVoterSets(&pb.Members{FormerVoters: []uint64{1, 2, 3}, Voters: []uint64{1, 2, 3, 4}})
	}
	must.Equal(t, committedTerms(rs), "[2]")
}

func syncedEnd(counter, term, lastIndex, lastTerm uint64) *pb.Promise {
	return &pb.Promise{Replica: 2, Term: term, Commit: 1, LastIndex: lastIndex, LastTerm: lastTerm, Stamp: &pb.Stamp{Incarnation: 1, Counter: counter}}
}

// The first two replicas held the entry in term 2, so it was acknowledged. The second then voted in term 3.
func TestASalvageKeepsAnEntryWhoseHolderHasSinceVoted(t *testing.T) {
	voter := leftLog{term: 3, terms: []uint64{2}, ends: []*pb.Promise{syncedEnd(1, 2, 2, 2)}}
	must.Equal(t, committedTerms(remainsOf(leftLog{term: 2, terms: []uint64{2}}, voter, leftLog{term: 2})), "[2]")
}

// The second replica synced the entry, but never anchored it. A repair then left it without the entry, and free to vote.
func TestASalvageDoesNotCountAWriteThatARepairHasDropped(t *testing.T) {
	repaired := leftLog{term: 3, ends: []*pb.Promise{syncedEnd(1, 2, 2, 2), syncedEnd(2, 2, 1, 1)}}
	must.Equal(t, committedTerms(remainsOf(leftLog{term: 2, terms: []uint64{2}}, repaired)), "[]")
}

// Nothing shows any more which entry that of term 3 followed, since the leader of term 4 has replaced it.
func TestASalvageKeepsAnEntryWhoseSuccessorWasReplaced(t *testing.T) {
	voter := leftLog{term: 4, terms: []uint64{2, 4}, ends: []*pb.Promise{syncedEnd(1, 2, 2, 2), syncedEnd(2, 3, 3, 3)}}
	must.Equal(t, committedTerms(remainsOf(leftLog{term: 2, terms: []uint64{2}}, voter)), "[2]")
}

func TestAWriteOfALaterTermAcknowledgesNothingToTheEarlierLeader(t *testing.T) {
	machine.NewWorld(t, 1).NewMachine("node").Do(pki.Identity{}, time.Minute, func(p *machine.Process) {
		m := newMember(&Replica{promise: new(pb.Promise)}, Sizes{})
		m.Runtime, m.Log = p, anchoredlog.New(p, nil, nil)
		vote := &raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), Term: new(uint64(3))}
		m.writer.persist(&raftpb.Message{
			Term: vote.Term, Entries: []*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(2))}},
			Responses: []*raftpb.Message{{Type: raftpb.MsgAppResp.Enum(), Term: new(uint64(2))}, vote},
		})
		must.Equal(t, slices.Equal(m.writer.writes[0].Responses, []*raftpb.Message{vote}), true)
	})
}

// The second replica synced the entry, and stopped before it had anchored that. On another disk it then helped a leader of term 3 to replace the entry.
func withAnUnanchoredWrite() *SurvivingLogs {
	return remainsOf(leftLog{term: 2, terms: []uint64{2}}, leftLog{term: 2, terms: []uint64{2}, ends: []*pb.Promise{syncedEnd(1, 2, 2, 2)}})
}

func TestASalvageDoesNotCountAWriteThatTheAnchorsShowToBeInDoubt(t *testing.T) {
	for incarnation, want := range map[uint64]string{1: "[2]", 2: "[]"} { // Without a restart, the later promise has anchored the write too.
		rs, later := withAnUnanchoredWrite(), syncedEnd(2, 3, 2, 3)
		later.Stamp.Incarnation = incarnation
		rs.AddAnchored(later)
		must.Equal(t, committedTerms(rs), want)
	}
}

// These disks are byte for byte those of a group that has acknowledged the entry, and then lost its power.
// So the entry is kept, but not as one that a replica has recorded as committed. That is what has it named as unproven.
func TestASalvageWithoutAnchorsKeepsAWriteInDoubtAsUnproven(t *testing.T) {
	entries, recorded := withAnUnanchoredWrite().Committed()
	must.Equal(t, len(entries), 1)
	must.Equal(t, recorded, entries[0].Index-1)
}
