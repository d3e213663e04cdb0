package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Replay applies an entry of a backup to a store that no replica uses.
func Replay(s *store.Store, e *pb.Transfer_Entry, apply Rehearser) error {
	return rehearseEntry(s, fromTransfer(e), apply, func(request *pb.Request) (*pb.Request, error) { return request, nil })
}

// RequestsIn returns the requests of an entry in a transfer or a backup.
func RequestsIn(e *pb.Transfer_Entry) ([]store.Request, error) {
	if raftpb.EntryType(e.Type) != raftpb.EntryNormal || len(e.Data) == 0 {
		return nil, nil
	}
	var decoded Entry
	_, err := decoded.decode(e.Index, e.Data, wal.Place{})
	return decoded.Requests, err
}
