package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// parsePieces reads unbroken runs of entries, each as index.term, with a bar between two runs.
func parsePieces(text string) pieces {
	ps := pieces{}
	for run := range strings.SplitSeq(text, "|") {
		var previous uint64
		for _, word := range strings.Fields(run) {
			e := &pb.Transfer_Entry{PreviousTerm: previous}
			must.Get(fmt.Sscanf(word, "%d.%d", &e.Index, &e.Term))
			ps.add([]*pb.Transfer_Entry{e})
			previous = e.Term
		}
	}
	return ps
}

// The store ends at entry 2 of term 1, and the promise at entry 6 of term 3.
func TestASpliceJoinsOnlyEntriesThatAreKnownToFollowEachOther(t *testing.T) {
	for _, c := range []struct {
		why, runs  string
		commit     uint64
		wantsTerms string
	}{
		{"overlapping runs", "3.1 4.1 5.3 | 5.3 6.3", 0, "1 1 3 3"},
		{"one term has one leader", "3.1 | 4.1 5.3 | 6.3", 0, "1 1 3 3"},
		{"a deposed leader's entries are passed over", "3.1 4.2 5.2 6.2 | 3.1 4.3 | 5.3 6.3", 0, "1 3 3 3"},
		{"a lost write may have replaced entry 4", "3.1 4.2 | 5.3 6.3", 0, ""},
		{"an entry is missing", "3.1 4.3 | 6.3", 0, ""},
		{"the promised entry is missing", "3.1 4.3 5.3 6.2", 0, ""},
		{"the promised log may have another entry 2", "3.3 4.3 5.3 6.3", 1, ""},
		{"it has the committed entry 2", "3.3 4.3 5.3 6.3", 2, "3 3 3 3"},
		{"it is known to have another entry 2", "2.2 3.3 4.3 5.3 6.3", 1, ""},
	} {
		entries, _, ok := parsePieces(c.runs).splice(store.Point{Index: 2, Term: 1}, &pb.Promise{LastIndex: 6, LastTerm: 3, Commit: c.commit})
		var terms []string
		for i := 0; ok && i < len(entries); i++ {
			terms = append(terms, fmt.Sprint(entries[i].GetTerm()))
		}
		if got := strings.Join(terms, " "); got != c.wantsTerms {
			t.Errorf("%s: the terms are %q, want %q", c.why, got, c.wantsTerms)
		}
	}
}
