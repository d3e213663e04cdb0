package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Sink takes what a base holds. Any function may be nil, and none may keep the rows that it is given.
type Sink struct {
	// Rows gets those of one of Backup.Parts, as an Import takes them: contents and records in turns, then the heads, and then the values.
	// It is called side by side for different parts.
	Rows func(part int, rows []*pb.Transfer_Row) error
	// Access gets the changes of the access log, up to the last that the map names.
	Access   func(changes [][]byte) error
	Progress func(step string)

	page func(*pb.RecordPage)
}

// These bound the segments that are read ahead.
const aheadSegments, aheadBytes = 64, 96 << 20

// partsAtOnce bounds those that are being assembled, each of which holds a few frames.
const partsAtOnce = 16

// Read checks every segment, and passes on the state of each part as of its last cut. After an error, that is of no use.
func (b *Base) Read(ctx context.Context, sink Sink) error {
	r := reading{Base: b, sink: sink, at: emptyTip(b.tip.base())}
	spill := store.NewSpill(store.SpillAfter)
	defer spill.Close()
	for i, part := range b.Backup.Parts {
		r.parts = append(r.parts, store.NewAssembler(part.Shard.First, part.Shard.Last, spill, func(rows []*pb.Transfer_Row) error {
			if sink.Rows == nil {
				return nil
			}
			return sink.Rows(i, rows)
		}))
	}
	err := b.eachSegment(ctx, r.take)
	if err == nil && !bytes.Equal(r.at.hash, b.tip.hash) {
		err = b.tip.damaged(errors.New("it has been replaced meanwhile"))
	}
	if isDamage(err) {
		return b.explain(ctx, err)
	}
	return err
}

// fetch is a segment that is being read. The rest is set once done has been notified.
type fetch struct {
	size    int64
	done    host.Signal
	segment *segment
	err     error
}

// eachSegment visits them in order, while it reads and verifies the next ones side by side.
func (b *Base) eachSegment(ctx context.Context, visit func(*segment) error) error {
	ctx, cancel := context.WithCancel(ctx)
	readers, id := host.NewGroup(b.rt), b.tip.base()
	defer readers.Wait()
	defer cancel()
	var ahead []*fetch
	var size int64
	visitUntil := func(enough func() bool) (err error) {
		for err == nil && len(ahead) > 0 && !enough() {
			f := ahead[0]
			f.done.Wait(context.Background(), host.Forever) // Each read ends with its context.
			if ahead, size, err = slices.Delete(ahead, 0, 1), size-f.size, f.err; err == nil {
				err = visit(f.segment)
			}
		}
		return err
	}
	next := uint64(1)
	for object, err := range b.store.List(ctx, id.prefix(), "") {
		if err == nil {
			err = visitUntil(func() bool { return len(ahead) < aheadSegments && size+object.Size <= aheadBytes })
		}
		_, number, ok := parseName(object.Name)
		if err != nil {
			return err
		} else if !ok {
			continue
		} else if number != next || next > b.tip.Number {
			break
		}
		f := &fetch{size: object.Size, done: b.rt.NewSignal()}
		readers.Go(func() {
			f.segment, f.err = b.read(ctx, id, number, whole)
			f.done.Notify()
		})
		ahead, size, next = append(ahead, f), size+f.size, next+1
	}
	if err := visitUntil(func() bool { return false }); err != nil || next > b.tip.Number {
		return err
	}
	return &DamagedError{Segment: id.segment(next), cause: errMissing}
}

type reading struct {
	*Base
	sink  Sink
	at    *tip
	parts []*store.Assembler // One is nil once it has reached its cut.
}

func (r *reading) take(s *segment) (err error) {
	if r.at, err = r.at.extend(s); err != nil {
		return err
	}
	pages := make([][]*pb.RecordPage, len(r.parts))
	for _, p := range s.pages {
		if p.control != nil {
			if err := r.takeAccess(p.control); err != nil {
				return err
			}
			continue
		}
		if r.sink.page != nil {
			r.sink.page(p.records)
		}
		for i := rangeAt(r.tip.state, p.records.Next.First); i <= rangeAt(r.tip.state, p.records.Next.Last); i++ {
			pages[i] = append(pages[i], p.records)
		}
	}
	workers, errs := host.NewGroup(r.rt), make([]error, len(r.parts))
	var taken atomic.Int64
	for range min(partsAtOnce, len(r.parts)) {
		workers.Go(func() {
			for i := int(taken.Add(1)) - 1; i < len(r.parts); i = int(taken.Add(1)) - 1 {
				if r.parts[i] != nil {
					errs[i] = r.assemble(i, pages[i])
				}
			}
		})
	}
	if workers.Wait(); r.sink.Progress != nil {
		r.sink.Progress(fmt.Sprintf("reading the archive: %d of %d segments, %d of %d MiB", s.Number, r.Segments, s.BaseBytes>>20, r.Bytes>>20))
	}
	return errors.Join(errs...)
}

func (r *reading) takeAccess(p *pb.ControlPage) error {
	last, before := r.Backup.Map.Access.GetNumber(), p.Asked.AccessAfter
	if r.sink.Access == nil || len(p.AccessChanges) == 0 || before >= last {
		return nil
	}
	return r.sink.Access(p.AccessChanges[:min(uint64(len(p.AccessChanges)), last-before)])
}

// assemble gives a part its pages, up to its last cut.
func (r *reading) assemble(i int, pages []*pb.RecordPage) error {
	assembler, final := r.parts[i], r.tip.state.Ranges[i]
	for _, p := range pages {
		if err := assembler.Add(p); err != nil {
			return err
		}
		if slices.ContainsFunc(p.Gaps, func(gap *pb.RecordPage_Gap) bool {
			return gap.Link != nil && rangeAt(r.tip.state, proof.Locate(gap.Object)) == i
		}) {
			r.Backup.Parts[i].HasMissing = true
		}
		if p.Archive.Cut && p.Next.Shard == final.Cut.Shard && lastEntry(p) == final.Cut.Index {
			r.parts[i] = nil
			return assembler.Finish()
		}
	}
	return nil
}
