package ledger

import (
	"cmp"
	"sort"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Once a history retention has passed a position, no record shows which history it was in. So the state also lists the leaders' tenures.
// A rollback restarts the replicas, and so ends a tenure before the entries that it takes. The next begins with another time.

// maxTenures bounds the list. An election adds two elements.
const maxTenures = 1024

// tenure is a pb.Tenure as a bookmark has it. The zero value says that none is known.
type tenure struct {
	Index      uint64
	TimeMillis int64
}

// BeginEntry comes before each entry. An empty one, as a new leader's first is, has no time.
func (l *Ledger) BeginEntry(at Position) error {
	if term := l.store.Term(); term != l.term {
		l.term = term
		l.termStart.Store(at.Index)
	}
	s := l.state.Load()
	if n := len(s.Tenures); s.Level < pb.Level3 || n > 0 && (s.Tenures[n-1].TimeMs == 0) == (at.TimeMillis == 0) {
		return nil
	}
	_, err := l.amend(s, func(shard *pb.ShardState) {
		kept := shard.Tenures[max(len(shard.Tenures)+1-maxTenures, 0):]
		shard.Tenures = append(kept, &pb.Tenure{Index: at.Index, TimeMs: at.TimeMillis})
	})
	return err
}

// tenureBefore returns that of the last entry before a position.
// Two histories may have empty entries at the same index, so those take the time of the tenure before them.
// If that may have been trimmed, theirs is not known either.
func (s *state) tenureBefore(position uint64) tenure {
	later := sort.Search(len(s.Tenures), func(i int) bool { return startOf(s.Tenures[i].Index) >= position })
	if later == 0 || later == 1 && len(s.Tenures) == maxTenures && s.Tenures[0].TimeMs == 0 {
		return tenure{}
	}
	last, before := s.Tenures[later-1], s.Tenures[max(later-2, 0)]
	return tenure{last.Index, cmp.Or(last.TimeMs, before.TimeMs)}
}
