package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A session that is opened leaves no record, and only the verdict table can tell whether it moved the fence. So a peer whose store
// is earlier than the asker's applies its log to those objects. It does that in memory, on a store that is open only for reading.
// In the same way it works out the values that have changed since, as they do with each rotation.

// Rehearser applies one logged request to a store, and has no other effect.
type Rehearser func(request *pb.Request, encoded []byte, e *Entry) error

// rehearse tells a patch what became of its objects' fences by a later entry, which is committed. After any failure it tells nothing.
func (r *Replica) rehearse(own *store.Store, t *tail, patch *pb.Patch, at store.Point) {
	opened := map[string]*pb.Patch_Earlier{}
	for _, e := range patch.GetEarlier() {
		if e.Opened != 0 {
			opened[string(e.Key[1:])] = e
		}
	}
	if len(opened) == 0 || r.shard == 0 {
		return
	}
	s := r.applyToScratch(own, t, patch.Index, at, func(request *pb.Request) (*pb.Request, error) {
		switch request.Call.(type) {
		case *pb.Request_Commit, *pb.Request_Resolve, *pb.Request_Lookup, *pb.Request_Open:
			if opened[request.Object] == nil { // It can change nothing but another object.
				return nil, nil
			}
		}
		return request, nil
	})
	for object, e := range opened {
		if s != nil {
			e.Rehearsed = s.Rehearsed(object)
		}
	}
}

var errUnrehearsable = errors.New("the values may depend on more than the requests without an object")

// rehearseValues returns a scratch of a store with the values that it has at a later entry, or nil. It reads no head, since those may be damaged:
// but for evidence, a request about an object changes the values only by starting an epoch, which a probe in its place does as well.
func (r *Replica) rehearseValues(own *store.Store, t *tail, from uint64, at store.Point) *store.Store {
	_, entries, _ := t.after(own.Stored())
	if r.shard == 0 || slices.ContainsFunc(entries, func(e *raftpb.Entry) bool { return e.GetIndex() <= at.Index && e.GetType() != raftpb.EntryNormal }) {
		return nil
	}
	return r.applyToScratch(own, t, from, at, func(request *pb.Request) (*pb.Request, error) {
		switch {
		case request.GetEvidence() != nil:
			return nil, errUnrehearsable
		case request.Object != "":
			return &pb.Request{Call: &pb.Request_Probe{Probe: new(pb.Probe)}}, nil
		}
		return request, nil
	})
}

// applyToScratch returns a scratch of a store that is at one entry, with the log applied up to another, or nil after any failure.
// Choose returns the request to apply in place of each, or nil for none.
func (r *Replica) applyToScratch(own *store.Store, t *tail, index uint64, at store.Point, choose func(*pb.Request) (*pb.Request, error)) *store.Store {
	s, err := own.Scratch()
	if err != nil {
		return nil
	}
	from := s.Stored()
	_, entries, _ := t.after(from)
	if term, err := termAt(from, entries, at.Index); err != nil || term != at.Term || from.Index != index {
		return nil
	}
	apply, err := r.Rehearser(s)
	for _, e := range entries[:at.Index-from.Index] {
		if err == nil {
			err = rehearseEntry(s, e, apply, choose)
		}
	}
	if err != nil {
		return nil
	}
	return s
}

func rehearseEntry(s *store.Store, e *raftpb.Entry, apply Rehearser, choose func(*pb.Request) (*pb.Request, error)) error {
	if s.Begin(pointOf(e)); e.GetType() != raftpb.EntryNormal || len(e.Data) == 0 {
		return nil
	}
	var entry Entry
	if _, err := entry.decode(e.GetIndex(), e.Data, wal.Place{}); err != nil {
		return err
	}
	var decoder pb.RequestDecoder
	for _, logged := range entry.Requests {
		request, err := decoder.Decode(logged.Data)
		if err == nil {
			request, err = choose(request)
		}
		if err == nil && request != nil {
			err = apply(request, logged.Data, &entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
