package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A node has crashed after it copied a peer's store, and before it replaced its log, whose oldest segment starts just there.
func TestEntriesOfAnEarlierTermDoNotFollowAStore(t *testing.T) {
	for term, follows := range map[uint64]bool{2: false, 3: true, 4: true} {
		var log tail
		stored := store.Point{Index: 10, Term: 3}
		log.load(&wal.Record{Promise: &pb.Promise{LastIndex: 11, LastTerm: term}, Entries: []*raftpb.Entry{{Index: new(uint64(11)), Term: &term}}}, stored)
		_, _, intact := log.after(stored)
		must.Equal(t, intact, follows)
	}
}
