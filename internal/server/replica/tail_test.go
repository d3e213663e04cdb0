package replica

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The oldest segment that is left starts just after the store's entry. The node may have copied that store from a peer,
// and crashed before it replaced its log.
func TestEntriesFollowAStoreOnlyIfTheirLogHadItsEntry(t *testing.T) {
	stored := store.Point{Index: 10, Term: 3}
	for name, c := range map[string]struct {
		before       store.Point // The log ended here when entry 11 was written.
		term, commit uint64
		follows      bool
	}{
		"an earlier term":                    {store.Point{Index: 10, Term: 2}, 2, 9, false},
		"a later term after another entry":   {store.Point{Index: 10, Term: 2}, 4, 9, false},
		"a later term after one of its own":  {store.Point{Index: 10, Term: 4}, 4, 9, false},
		"a later term over another log":      {store.Point{Index: 12, Term: 2}, 4, 9, false},
		"the store's term":                   {stored, 3, 9, true},
		"a later term after the store's":     {stored, 4, 9, true},
		"a later term over the store's":      {store.Point{Index: 12, Term: 3}, 4, 9, true},
		"a later term after a committed one": {store.Point{Index: 12, Term: 4}, 5, 10, true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := must.Get(host.OpenDir(t.TempDir()))
			disk, _, err := wal.Open(dir, host.BlockSize)
			must.Do(err)
			for _, last := range []store.Point{c.before, {Index: 11, Term: c.term}} {
				must.Do(disk.Write(1, []*wal.Record{{
					Kind: wal.Append, Promise: &pb.Promise{Shard: 1, LastIndex: last.Index, LastTerm: last.Term, Commit: c.commit},
					Entries: []*raftpb.Entry{{Index: &last.Index, Term: &last.Term, Data: make([]byte, host.BlockSize)}},
				}}))
			}
			must.Do(errors.Join(disk.Close(), dir.Remove(disk.Segments()[0].String())))
			_, logs, err := wal.Open(dir, host.BlockSize)
			must.Do(err)
			must.Equal(t, len(logs[1].Entries), 1)

			var log tail
			log.load(logs[1], stored)
			_, _, intact := log.after(stored)
			must.Equal(t, intact, c.follows)
		})
	}
}
