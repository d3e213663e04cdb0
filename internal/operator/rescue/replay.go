package rescue

import (
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// A part ends with entries that its store has yet to take. Only deciding those as a replica would tells their verdicts, and that needs the root keys.

// logEnd is such entries, with the objects whose requests are to be decided.
type logEnd struct {
	entries []*pb.Transfer_Entry
	objects map[string]bool
}

// replay fills an empty excerpt from a part's frames, and applies the entries to it. It passes on every request that has committed.
func (end logEnd) replay(excerpt *store.Excerpt, part *pb.Part, frames func(func(*pb.Transfer) error) error, roots seal.RootKeys,
	committed func(index uint64, request []byte),
) (*ledger.Ledger, error) {
	if err := frames(func(frame *pb.Transfer) error { return excerpt.Add(frame.Rows, committed) }); err != nil {
		return nil, err
	}
	if err := excerpt.Finish(store.Point{Index: part.Log.StoreIndex, Term: part.Log.StoreTerm}); err != nil {
		return nil, err
	}
	l, err := ledger.Open(part.LogOf(), excerpt.Store(), roots)
	for _, e := range end.entries {
		if err != nil {
			break
		}
		err = replica.Replay(excerpt.Store(), e, func(request *pb.Request, encoded []byte, e *replica.Entry) error {
			if request.Object != "" && !end.objects[request.Object] { // It can change nothing here, but by starting an epoch.
				request = &pb.Request{Call: &pb.Request_Probe{Probe: new(pb.Probe)}}
			}
			var result ledger.Result
			err := l.Apply(request, encoded, ledger.Position{Index: e.Index, TimeMillis: e.TimeMillis}, &result)
			if result.Committed {
				committed(e.Index, encoded)
			}
			return err
		})
	}
	return l, err
}

// logEndIn returns a part's entries up to an index, or none unless one of them has a request that may have a record in some holes.
func logEndIn(holes store.Holes, dir backup.Place, part *pb.Part, last uint64) (logEnd, error) {
	end, wanted := logEnd{objects: map[string]bool{}}, false
	if !holes.HaveEntries(part.Log.StoreIndex+1, last) {
		return logEnd{}, nil
	}
	err := eachFrame(dir, backup.PartName(part.Shard.Id), func(frame *pb.Transfer) error {
		end.entries = append(end.entries, slices.DeleteFunc(frame.Entries, func(e *pb.Transfer_Entry) bool { return e.Index > last })...)
		return nil
	})
	for _, e := range end.entries {
		eachRequest(e, func(request *pb.Request) {
			if request.Object != "" {
				end.objects[strings.Clone(request.Object)], wanted = true, wanted || holes.HaveEntries(e.Index, e.Index)
			}
		})
	}
	if !wanted {
		return logEnd{}, err
	}
	return end, err
}

// lend visits the rows that the entries add to a part's store.
func (end logEnd) lend(dir backup.Place, part *pb.Part, roots seal.RootKeys, visit func(*pb.Transfer) error) error {
	excerpt, err := store.NewExcerpt(end.objects)
	if err != nil {
		return err
	}
	defer excerpt.Store().Close()
	frames := func(visit func(*pb.Transfer) error) error {
		return eachFrame(dir, backup.PartName(part.Shard.Id), visit)
	}
	if _, err := end.replay(excerpt, part, frames, roots, func(uint64, []byte) {}); err != nil {
		return err
	}
	return excerpt.EachFrameAfter(part.Log.StoreIndex, visit)
}
