package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A new epoch vouches only for what is known to be true history. So its seed differs from its source's part in three ways:
//
//   - It ends before a salvage's first unproven entry that would decide an ID. The heads that those might have moved are doubtful.
//   - It lacks the verdicts that a loss or a restore has given up. A head that can't be put back whole is doubtful.
//   - It keeps the verdicts that one may have given up, but their IDs are too old to tell, and their heads doubtful.
//
// The source stays as it is, so all contents can still be extracted from it.

// SeedEdit is what a part's seed must leave out, or put in doubt.
type SeedEdit struct {
	// Part is as the source has it.
	Part   *pb.Part
	Census *Census
	// Known has the cuts beyond which verdicts were given up, and Unsure those beyond which they may have been. Either may be nil.
	Known, Unsure History
}

// Needed reports whether the seed differs from the part.
func (e SeedEdit) Needed() bool { return len(e.Known)+len(e.Unsure)+len(e.Census.Unproven) > 0 }

// Proven returns a part as a new epoch takes it, without the entries from the first unproven ID on. That is the part itself if it has none.
func (c *Census) Proven(part *pb.Part) *pb.Part {
	if len(c.Unproven) == 0 {
		return part
	}
	part = part.CloneVT()
	endLogAt(part, cmp.Or(c.provenUpTo, store.Point{Index: part.Log.StoreIndex, Term: part.Log.StoreTerm}))
	return part
}

func (e SeedEdit) keeps(object string, shard uint32, index uint64) bool {
	at := proof.Locate(object)
	return e.Known.Contains(at, at, cmp.Or(shard, makerOf(e.Part, index)), index)
}

// Uncuttable reads the part, and returns the objects whose heads can't be put back whole, since a retention has dropped those versions.
func (e SeedEdit) Uncuttable(ctx context.Context, from Source) ([]string, error) {
	cutter := store.NewCutter(e.keeps)
	err := from.frames(ctx, e.Part, func(_ *pb.Part, frame *pb.Transfer) error { return cutter.Survey(frame.Rows) })
	return cutter.Finish(), err
}

// Rewrite edits the seed that WriteSeeds has put in a place, and returns the new one's digest.
// A log that is cut keeps its length, as if those entries had decided nothing.
func (e SeedEdit) Rewrite(seeds backup.Place) (digest []byte, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("cannot leave out of shard %d what was given up or is unproven: %w", e.Part.Shard.Id, err)
		}
	}()
	name := backup.PartName(e.Part.Shard.Id)
	if len(e.Known) == 0 {
		end := e.newEnd(nil)
		return rewriteSeed(seeds, name, end.header, end.edit)
	}
	cutter := store.NewCutter(e.keeps)
	if err := eachFrame(seeds, name, func(frame *pb.Transfer) error { return cutter.Survey(frame.Rows) }); err != nil {
		return nil, err
	}
	end := e.newEnd(cutter.Finish())
	return rewriteSeed(seeds, name, end.header, func(frame *pb.Transfer) (err error) {
		frame.Rows = cutter.Apply(frame.Rows, ledger.ForkCuts)
		for _, entry := range frame.Entries {
			entry.Data, err = replica.Without(entry, func(encoded []byte) bool {
				request := new(pb.Request)
				return request.UnmarshalVTUnsafe(encoded) == nil && request.Object != "" && !e.keeps(request.Object, 0, entry.Index)
			})
			if err != nil {
				return err
			}
		}
		return end.edit(frame)
	})
}

// frames visits those of the seed. It is for an edit with no known cuts, which needs only one reading.
func (e SeedEdit) frames(ctx context.Context, from Source, visit Visitor) error {
	if !e.Needed() {
		return from.frames(ctx, e.Part, visit)
	}
	end := e.newEnd(nil)
	return from.frames(ctx, e.Part, func(header *pb.Part, frame *pb.Transfer) error {
		if err := end.edit(frame); err != nil {
			return err
		}
		return visit(end.header(header), frame)
	})
}

// seedEnd ends a seed's log where it is proven, and adds the values that hold its doubts.
type seedEnd struct {
	proven *pb.Part
	// stored is the entry that the seed's store is at.
	stored store.Point
	doubts map[string][]byte
}

// newEnd takes more objects whose heads are doubtful.
func (e SeedEdit) newEnd(doubtful []string) seedEnd {
	proven := e.Census.Proven(e.Part)
	log := proven.Log
	end := seedEnd{proven, store.Point{Index: log.StoreIndex, Term: log.StoreTerm}, store.HeadDoubts(slices.Concat(doubtful, e.Census.unprovenHeads), log.LastIndex)}
	for _, cut := range e.Unsure {
		beyond := History{{Heir: math.MaxUint32, First: cut.First, Last: cut.Last, Shard: cut.Shard, Index: cut.Index}}
		first := sort.Search(int(log.LastIndex)+1, func(index int) bool {
			return !beyond.Contains(cut.First, cut.Last, makerOf(e.Part, uint64(index)), uint64(index))
		})
		name, data := store.VerdictDoubt(cut.First, cut.Last, uint64(first), log.LastIndex)
		end.doubts[name] = data
	}
	// A store that is at no entry has no values. A log's first entry is its first leader's, and is empty, so the store may as well be at that.
	if log.StoreIndex == 0 && len(end.doubts) > 0 {
		end.stored = store.Point{Index: 1, Term: e.Census.firstTerm}
	}
	return end
}

// header returns a part's first frame as the seed has it.
func (end seedEnd) header(header *pb.Part) *pb.Part {
	header = header.CloneVT()
	endLogAt(header, store.Point{Index: end.proven.Log.LastIndex, Term: end.proven.Log.LastTerm})
	header.Log.StoreIndex, header.Log.StoreTerm = end.stored.Index, end.stored.Term
	return header
}

func (end seedEnd) edit(frame *pb.Transfer) error {
	var kept []*pb.Transfer_Entry
	for _, entry := range frame.Entries {
		if entry.Index > end.stored.Index && entry.Index <= end.proven.Log.LastIndex {
			kept = append(kept, entry)
		} else if requests, _ := replica.RequestsIn(entry); entry.Index == end.stored.Index && len(requests) > 0 { // Verify has decoded it.
			return errors.New("its log's first entry is not empty")
		}
	}
	frame.Entries = kept
	if frame.End {
		for _, name := range slices.Sorted(maps.Keys(end.doubts)) {
			frame.Rows = append(frame.Rows, store.ValueRow(end.stored, name, end.doubts[name]))
		}
	}
	return nil
}
