package replica

import (
	"slices"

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
	decoded, err := Decode(e)
	return decoded.Requests, err
}

// Decode returns the requests and the time of an entry in a transfer or a backup.
func Decode(e *pb.Transfer_Entry) (decoded *Entry, err error) {
	if decoded = new(Entry); raftpb.EntryType(e.Type) == raftpb.EntryNormal && len(e.Data) > 0 {
		_, err = decoded.decode(e.Index, e.Data, wal.Place{})
	}
	return decoded, err
}

// LatestTime returns when the last of some entries that has a time was proposed, in milliseconds, or 0 if none has.
func LatestTime(entries []*raftpb.Entry) int64 {
	for _, e := range slices.Backward(entries) {
		if decoded, err := Decode(toTransfer(e)); err == nil && decoded.TimeMillis != 0 {
			return decoded.TimeMillis
		}
	}
	return 0
}
