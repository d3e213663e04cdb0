package replica

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// leftLog is a replica's log after the committed entry 1, of term 1: its own term, and then that of each entry.
type leftLog struct {
	term   uint64
	terms  []uint64
	joined bool
}

func remainsOf(logs ...leftLog) *Remains {
	rs := NewRemains(1)
	for i, log := range logs {
		frame := &pb.Transfer{
			Offer:   &pb.Offer{Term: log.term, Commit: 1, LastIndex: 1, LastTerm: 1},
			Remains: &pb.Remains{Replica: uint64(i + 1), Voters: []uint64{1, 2, 3}, Joined: log.joined},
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

func committedTerms(rs *Remains) string {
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
		"a replica that runs may not have synced it": {[]leftLog{log(2, 2), {2, []uint64{2}, true}, log(2)}, "[]"},
		"a later leader has another entry":           {[]leftLog{log(2, 2), log(2, 2), log(3, 3)}, "[]"},
		"one got it in a later term":                 {[]leftLog{log(2, 2), log(4, 2)}, "[]"},
		"the third disk is from before that term":    {[]leftLog{log(2, 2), log(4, 2), log(2)}, "[]"},
		"the third disk shows that nobody led since": {[]leftLog{log(2, 2), log(3, 2), log(3)}, "[2]"},
	} {
		if got := committedTerms(remainsOf(c.logs...)); got != c.want {
			t.Errorf("%s: the committed entries have the terms %s, want %s", name, got, c.want)
		}
	}
}

func TestASalvageNeedsAMajorityOfTheVotersThatAChangeLeaves(t *testing.T) {
	rs := remainsOf(leftLog{term: 2, terms: []uint64{2, 2}}, leftLog{term: 2, terms: []uint64{2, 2}})
	members := must.Get((&pb.Members{Voters: []uint64{1, 2, 3, 4}}).MarshalVT())
	for _, e := range rs.pieces {
		if e.Index == 2 {
			e.Type, e.Data = int32(raftpb.EntryConfChange), must.Get(proto.Marshal(&raftpb.ConfChange{Context: members}))
		}
	}
	must.Equal(t, committedTerms(rs), "[]")
}

// The first two replicas held the entry in term 2, so it was acknowledged. The second then voted in term 3.
func TestASalvageKeepsAnEntryWhoseHolderHasSinceVoted(t *testing.T) {
	var broken error
	rs := remainsOf(leftLog{term: 2, terms: []uint64{2}}, leftLog{term: 3, terms: []uint64{2}}, leftLog{term: 2})
	if got := committedTerms(rs); got != "[2]" {
		broken = fmt.Errorf("the committed entries have the terms %s, want [2]", got)
	}
	known.Issue(t, "salvage-omits-commit-before-a-vote", broken)
}
