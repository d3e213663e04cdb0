package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Replay applies an entry of a backup to a store that no replica uses.
func Replay(s *store.Store, e *pb.Transfer_Entry, apply func(request *pb.Request, encoded []byte, e *Entry) error) error {
	s.Begin(store.Point{Index: e.Index, Term: e.Term})
	entry, err := Decode(e)
	if err != nil {
		return err
	}
	var decoder pb.RequestDecoder
	for _, logged := range entry.Requests {
		request, err := decoder.Decode(logged.Data)
		if err == nil {
			err = apply(request, logged.Data, entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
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

// Without returns the data of an entry in a backup, less some of its requests.
func Without(e *pb.Transfer_Entry, drop func(request []byte) bool) ([]byte, error) {
	entry, err := Decode(e)
	if err != nil || len(entry.Requests) == 0 {
		return e.Data, err
	}
	var calls []Call
	for _, request := range entry.Requests {
		if !drop(request.Data) {
			calls = append(calls, loggedCall(request))
		}
	}
	return appendEntry(nil, wal.NewCursor(e.Data).Number(), entry.TimeMillis, calls), nil
}

// loggedCall is a request that is in an entry already.
type loggedCall store.Request

func (c loggedCall) Logged() ([]byte, uint32) { return c.Data, c.Checksum }

// LatestTime returns when the last of some entries that has a time was proposed, in milliseconds, or 0 if none has.
func LatestTime(entries []*raftpb.Entry) int64 {
	for _, e := range slices.Backward(entries) {
		if decoded, err := Decode(toTransfer(e)); err == nil && decoded.TimeMillis != 0 {
			return decoded.TimeMillis
		}
	}
	return 0
}
