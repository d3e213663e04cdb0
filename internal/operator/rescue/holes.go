package rescue

import (
	"context"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// If no copy can read some records, a salvage goes on past them, and their range is a hole. The part is then written again,
// with a record for each run of versions that the hole has taken (store/salvage_bridge.go). See journal/salvaging-past-holes.md.

// scavenge takes what any copy has left of the damaged records at which the source has stopped, and has the source go on after that.
// The thinned frames are those of lenders that can read there, but may have dropped some rows.
func (s *stream) scavenge(ctx context.Context, frame *pb.Transfer, thinned []*pb.Transfer) error {
	var answers []*pb.Transfer
	for _, o := range append([]offer{s.source}, s.lenders...) {
		if answer, _ := s.askForFrame(ctx, o, true); answer != nil {
			answers = append(answers, answer)
		}
	}
	rows, reached, hole := store.MergeScavenged(append(answers, thinned...), s.reached, s.log.StoreIndex)
	if frame.Damaged = !store.Advances(reached, s.reached); frame.Damaged {
		return nil
	}
	if hole != nil {
		s.holes = s.holes.With(hole)
	} else {
		s.passedOver = s.passedOver.With(&pb.Hole{From: s.reached.GetContents(), To: reached.Contents})
	}
	return s.resumeAfter(ctx, frame, rows, reached)
}

// markPassedOver writes a part again if it has a receipt whose contents were passed over in some ranges.
func markPassedOver(dir backup.Place, name string, part *pb.Part, ranges store.Holes, progress func()) (*pb.Part, error) {
	if len(ranges) == 0 {
		return part, nil
	}
	passed := store.NewPassedOver(ranges)
	err := eachFrame(dir, name, func(frame *pb.Transfer) error {
		progress()
		return passed.Note(frame)
	})
	if err != nil || !passed.Finish() {
		return part, err
	}
	return rewrite(dir, name, part, func(frame *pb.Transfer) error {
		progress()
		passed.Edit(frame)
		return nil
	})
}

// markDoubt writes a part again with the value that names its doubtful heads, unless that is nil.
func markDoubt(dir backup.Place, name string, part *pb.Part, doubt *pb.Transfer_Row, progress func()) (*pb.Part, error) {
	if doubt == nil {
		return part, nil
	}
	return rewrite(dir, name, part, func(frame *pb.Transfer) error {
		progress()
		at := slices.IndexFunc(frame.Rows, func(row *pb.Transfer_Row) bool { return !store.IsOfObject(row) })
		if at >= 0 && doubt != nil { // It goes first among the values, and every store that has objects has some.
			frame.Rows = slices.Insert(frame.Rows, at, doubt)
			doubt = nil
		}
		return nil
	})
}

// closeChains writes a part again with its heads mended, if any were remade, and with its holes bridged, if it has any.
func closeChains(dir backup.Place, name string, part *pb.Part, progress func()) (_ *pb.Part, err error) {
	if part.RemadeHeads {
		heads := store.NewHeadMender(part.Holes)
		if err := eachFrame(dir, name, func(frame *pb.Transfer) error { progress(); return heads.Note(frame) }); err != nil {
			return nil, err
		}
		heads.Finish()
		part, err = rewrite(dir, name, part, func(frame *pb.Transfer) error { progress(); return heads.Edit(frame) })
	}
	if err != nil || len(part.Holes) == 0 {
		return part, err
	}
	return bridge(dir, name, part, progress)
}

// bridge writes a part that has holes again, with its chains closed. It ends the log before the first entry that a hole might have decided otherwise.
func bridge(dir backup.Place, name string, part *pb.Part, progress func()) (*pb.Part, error) {
	b := store.NewBridge(part.Holes)
	var entries []*pb.Transfer_Entry
	err := eachFrame(dir, name, func(frame *pb.Transfer) error {
		progress()
		entries = append(entries, frame.Entries...)
		return nil
	})
	for _, e := range entries {
		eachRequest(e, b.Expect)
	}
	if err == nil {
		err = eachFrame(dir, name, func(frame *pb.Transfer) error {
			progress()
			return b.Note(frame.Rows)
		})
	}
	if err != nil {
		return nil, err
	}
	b.Finish()
	part = part.CloneVT()
	for i, e := range entries {
		changed := false
		if eachRequest(e, func(request *pb.Request) { changed = changed || b.Changes(request) }); changed {
			endLog(part, entries[:i])
			part.Unread = append(part.Unread, fmt.Sprintf("its log from entry %d on, which has a request that depends on the damaged records", e.Index))
			break
		}
	}
	return rewrite(dir, name, part, func(frame *pb.Transfer) error {
		progress()
		frame.Rows = b.Edit(frame.Rows)
		frame.Entries = slices.DeleteFunc(frame.Entries, func(e *pb.Transfer_Entry) bool { return e.Index > part.Log.LastIndex })
		return nil
	})
}

// endLog has a part end with some of its entries.
func endLog(part *pb.Part, kept []*pb.Transfer_Entry) {
	last := store.Point{Index: part.Log.StoreIndex + uint64(len(kept)), Term: part.Log.StoreTerm}
	if len(kept) > 0 {
		last.Term = kept[len(kept)-1].Term
	}
	part.Halted = false
	endLogAt(part, last)
}

func endLogAt(part *pb.Part, last store.Point) {
	log := part.Log
	part.Inferred -= min(part.Inferred, log.LastIndex-last.Index)
	log.Commit, log.LastIndex, log.LastTerm = last.Index, last.Index, last.Term
}

// fillHoles gives a part that has been copied to a directory what another backup's part has of its holes. That may be of an earlier shard of a map,
// and then lends only what came before the two logs parted. It returns nil if it has nothing, and leaves the file alone.
// Without root keys it can't use the other's last entries, and names those in the part.
func fillHoles(dir backup.Place, m *pb.ClusterMap, part *pb.Part, lender loaded, other *pb.Part, roots seal.RootKeys) (*pb.Part, error) {
	kept := other.Log.LastIndex
	if cut := cutOf(m, part.Shard, other.LogOf().Id, kept); cut != nil {
		kept = cut.Index
	}
	describe := func(p *pb.Part) store.Copy {
		return store.Copy{Shard: p.LogOf(), Index: p.Log.StoreIndex, Holes: p.Holes}
	}
	lent := describe(other)
	end, err := logEndIn(part.Holes, lender.dir, other, kept)
	switch {
	case err != nil:
		return nil, err
	case len(end.entries) > 0 && len(roots) > 0:
		lent.Index = kept
	case len(end.entries) > 0:
		part.Unread = append(part.Unread, fmt.Sprintf("entries %d to %d in %s, which may fill its holes: combine again with --root-keys", lent.Index+1, kept, lender.dir))
	}
	refill, name := store.NewRefill(describe(part), lent, kept), backup.PartName(part.Shard.Id)
	if refill == nil {
		return nil, nil
	}
	if _, err := Verify(lender.dir, other); err != nil { // Only the manifest says how far the file reaches, and which holes it has.
		return nil, err
	}
	if err := eachFrame(dir, name, refill.Note); err != nil {
		return nil, err
	}
	if err := eachFrame(lender.dir, backup.PartName(other.Shard.Id), refill.Borrow); err != nil {
		return nil, err
	}
	if lent.Index > other.Log.StoreIndex {
		if err := end.lend(lender.dir, other, roots, refill.Borrow); err != nil {
			return nil, fmt.Errorf("the last entries of shard %d in %s: %w", other.Shard.Id, lender.dir, err)
		}
	}
	part = part.CloneVT()
	left, err := refill.Finish()
	if err != nil {
		return nil, err
	}
	part.Holes = left
	filled, err := rewrite(dir, name, part, func(frame *pb.Transfer) error {
		store.DropSettledDoubt(frame, part.Log.StoreIndex, left)
		return refill.Edit(frame)
	})
	if err != nil {
		return nil, err
	}
	return closeChains(dir, name, filled, func() {})
}

// eachRequest visits the requests of an entry. A part's check finds one that does not decode.
func eachRequest(e *pb.Transfer_Entry, visit func(*pb.Request)) {
	var decoder pb.RequestDecoder
	requests, _ := replica.RequestsIn(e)
	for _, logged := range requests {
		if request, err := decoder.Decode(logged.Data); err == nil {
			visit(request)
		}
	}
}

// eachFrame reads a part's file.
func eachFrame(dir backup.Place, name string, visit func(*pb.Transfer) error) error {
	r, _, err := backup.OpenPart(dir, name)
	if err != nil {
		return err
	}
	defer r.Close()
	for frame := new(pb.Transfer); !frame.End; {
		frame = new(pb.Transfer)
		if err := r.Read(frame); err != nil {
			return err
		}
		if err := visit(frame); err != nil {
			return err
		}
	}
	return nil
}

// rewrite replaces a part's file with one that has edited frames, and the log and the holes of a manifest's part. It returns that part, brought up to date.
func rewrite(dir backup.Place, name string, part *pb.Part, edit func(*pb.Transfer) error) (*pb.Part, error) {
	r, header, err := backup.OpenPart(dir, name)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	header.Log, header.Holes, header.Inferred, header.Halted = part.Log.CloneVT(), part.Holes, part.Inferred, part.Halted
	missing := false
	saved, err := backup.SavePart(dir, name, header, editing(r, func(frame *pb.Transfer) error {
		err := edit(frame)
		missing = missing || store.HasMissing(frame.Rows)
		return err
	}))
	if err != nil {
		return nil, err
	}
	part = part.CloneVT()
	part.Sha256, part.Bytes, part.HasMissing = saved.Sha256, saved.Bytes, missing
	return part, nil
}

// editing returns a function that reads a part's next frame, edited. It splits one that has grown too large.
func editing(r *backup.Reader, edit func(*pb.Transfer) error) func(*pb.Transfer) error {
	var rest *pb.Transfer
	return func(frame *pb.Transfer) error {
		if rest == nil {
			rest = new(pb.Transfer)
			if err := r.Read(rest); err != nil {
				return err
			}
			if err := edit(rest); err != nil {
				return err
			}
		}
		frame.Rows, rest.Rows = fillFrame(rest.Rows)
		if len(rest.Rows) == 0 {
			frame.Entries, frame.Progress, frame.End = rest.Entries, rest.Progress, rest.End
			rest = nil
		}
		return nil
	}
}
