package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A session that is opened leaves no record, and only the verdict table can tell whether it moved the fence. So a peer whose store
// is earlier than the asker's applies its log to those objects. It does that in memory, on a store that is open only for reading.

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
	s, err := own.Scratch()
	if err != nil {
		return
	}
	from := s.Stored()
	_, entries, _ := t.after(from)
	if term, err := termAt(from, entries, at.Index); err != nil || term != at.Term || from.Index != patch.Index {
		return
	}
	apply, err := r.Rehearser(s)
	for _, e := range entries[:at.Index-from.Index] {
		if err == nil {
			err = rehearseEntry(s, e, apply, opened)
		}
	}
	for object, e := range opened {
		if err == nil {
			e.Rehearsed = s.Rehearsed(object)
		}
	}
}

// rehearseEntry leaves out the requests that can change nothing but another object.
func rehearseEntry(s *store.Store, e *raftpb.Entry, apply Rehearser, objects map[string]*pb.Patch_Earlier) error {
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
		if err != nil {
			return err
		}
		switch request.Call.(type) {
		case *pb.Request_Commit, *pb.Request_Resolve, *pb.Request_Lookup, *pb.Request_Open:
			if objects[request.Object] == nil {
				continue
			}
		}
		if err := apply(request, logged.Data, &entry); err != nil {
			return err
		}
	}
	return nil
}
