package wal

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestALogKeepsItsEndInEachTermUntilTheStoreHasPassedIt(t *testing.T) {
	describe := func(ends Ends) (text string) {
		for _, p := range ends {
			text += fmt.Sprintf("%d.%d in %d, ", p.LastIndex, p.LastTerm, p.Term)
		}
		return text
	}
	const all = "1.1 in 1, 3.1 in 1, 3.3 in 3, "
	vote := &Record{Kind: Append, Promise: &pb.Promise{Shard: 1, Term: 2, LastIndex: 3, LastTerm: 1}}
	r := newRig(t, 1)
	must.Do(r.run(time.Minute, func(l *Log, _ map[uint32]*Record) {
		for _, record := range []*Record{entries(1, 1, 1, 1), entries(1, 1, 2, 2), entries(1, 1, 3, 3), vote, entries(1, 3, 3, 3)} {
			must.Do(l.Write(r.runs, []*Record{record}))
		}
		must.Equal(t, describe(l.Ends(1)), all)
	}))
	must.Do(r.run(time.Minute, func(l *Log, _ map[uint32]*Record) {
		must.Equal(t, describe(l.Fragments(1)[0].Ends), all)
		l.ForgetFragments(1)
		must.Equal(t, describe(l.Ends(1)), all)
		l.Stored(1, 2)
		must.Equal(t, describe(l.Ends(1)), "3.1 in 1, 3.3 in 3, ")
		l.Stored(1, 3)
		must.Equal(t, describe(l.Ends(1)), "3.3 in 3, ")
	}))
}
