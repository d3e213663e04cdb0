package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// RequestsIn returns the requests of an entry in a transfer or a backup.
func RequestsIn(e *pb.Transfer_Entry) ([]store.Request, error) {
	if raftpb.EntryType(e.Type) != raftpb.EntryNormal || len(e.Data) == 0 {
		return nil, nil
	}
	var decoded Entry
	_, err := decoded.decode(e.Index, e.Data, wal.Place{})
	return decoded.Requests, err
}
