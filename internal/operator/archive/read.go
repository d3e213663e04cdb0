package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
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
	// Only, unless it is nil, has the places of the parts that are wanted. The others are not checked, and little of them is read.
	Only []int
	// KeepsHistory is as in store.Assembler.
	KeepsHistory bool
	// Access gets the changes of the access log, up to the last that the map names.
	Access func(changes [][]byte) error
	// Progress gets the bytes that have been read, and those of all layers.
	Progress func(done, total int64)

	page func(*pb.RecordPage)
}

const (
	// partsAtOnce bounds those that are being assembled, each of which holds a few frames.
	partsAtOnce = 16
	// An annex is mostly of one part. So that the parts are assembled side by side, up to batchBytes gather while the last batch is.
	batchBytes = 48 << 20
)

// Read checks every segment, and passes on the state of each part as of its last cut. After an error, that is of no use.
func (b *Base) Read(ctx context.Context, sink Sink) error {
	var taken, total int64
	for layer := b; layer != nil; layer = layer.under {
		total += layer.tip.BaseBytes
	}
	for layer := b; layer != nil; layer = layer.under {
		r := reading{Base: b, tip: layer.tip, sink: sink, taken: taken, total: total}
		if err := r.readLayer(ctx, layer); err != nil {
			return err
		}
		sink.Access, taken = nil, r.taken
	}
	return nil
}

// Swept returns, for each of Backup.Parts, how far a retention had swept when its last page was read. It reads only the last segments.
// It gives 0 for a part if it meets a fault, which Read will name.
func (b *Base) Swept(ctx context.Context) []uint64 {
	swept := make([]uint64, len(b.Backup.Parts))
	for layer := b; layer != nil; layer = layer.under {
		unseen := map[int]bool{}
		for i, part := range b.Backup.Parts {
			if b.layerOf(part.Shard.First) == layer {
				unseen[i] = true
			}
		}
		note := func(p page) bool {
			if r := p.records; r != nil {
				for i := rangeAt(b.state, r.Next.GetFirst()); i <= rangeAt(b.state, r.Next.GetLast()); i++ {
					if b.layerOf(b.Backup.Parts[i].Shard.First) == layer {
						// A parent goes on sweeping after a split, at positions that its child uses for other entries.
						swept[i] = max(swept[i], min(r.Archive.GetSwept(), r.Next.GetNext()))
						delete(unseen, i)
					}
				}
			}
			return false
		}
		for number := layer.tip.Number; number > 0 && len(unseen) > 0; number-- {
			if _, err := b.findPage(ctx, layer.tip.base(), number, nil, note); err != nil {
				break
			}
		}
	}
	return swept
}

// ownHeads is how many heads the reader of only some parts holds, in about 250 MB. That is a node, which has nothing else to do.
const ownHeads = 1 << 20

// spillAfter returns the limit for all hashes that gives the wanted parts their heads.
func (b *Base) spillAfter(only []int) int {
	if len(only) == 0 {
		return store.SpillAfter
	}
	var share float64
	for _, i := range only {
		share += float64(b.Backup.Parts[i].Shard.Last-b.Backup.Parts[i].Shard.First) / math.MaxUint64
	}
	return int(min(ownHeads/share, math.MaxInt32))
}

func (r *reading) readLayer(ctx context.Context, layer *Base) error {
	b, sink := r.Base, r.sink
	spill := store.NewSpill(b.spillAfter(sink.Only))
	defer spill.Close()
	r.assembling, r.batch = host.NewGroup(b.rt), make([][]*pb.RecordPage, len(b.Backup.Parts))
	if sink.Only != nil {
		r.wanted = controlPages
	}
	for i, part := range b.Backup.Parts {
		if b.layerOf(part.Shard.First) != layer || sink.Only != nil && !slices.Contains(sink.Only, i) {
			r.parts = append(r.parts, nil)
			continue
		}
		if sink.Only != nil {
			r.wanted = append(r.wanted, part.Shard.First, part.Shard.Last)
		}
		assembler := store.NewAssembler(part.Shard.First, part.Shard.Last, spill, func(rows []*pb.Transfer_Row) error {
			if sink.Rows == nil {
				return nil
			}
			return sink.Rows(i, rows)
		})
		assembler.KeepsHistory = sink.KeepsHistory
		r.parts = append(r.parts, assembler)
	}
	err := r.takeAll(ctx)
	if err == nil {
		err = r.assembleBatch()
	}
	r.assembling.Wait()
	err = cmp.Or(err, r.failure)
	unfinished := slices.ContainsFunc(r.parts, func(a *store.Assembler) bool { return a != nil })
	if err == nil && (unfinished || !bytes.Equal(r.at.hash, r.tip.hash)) {
		err = r.tip.damaged(errReplaced)
	}
	if isDamage(err) {
		return b.explain(ctx, err)
	}
	return err
}

type reading struct {
	*Base
	tip    *tip // This ends the layer that is being read.
	sink   Sink
	at     *tip
	state  *state // This has taken the annexes of the next segment so far.
	wanted spans
	// These count bytes.
	taken, total int64

	// batch has the pages of each part that wait to be assembled, and batched is their size.
	batch   [][]*pb.RecordPage
	batched int
	// assembling has at most one goroutine, which owns parts and failure while busy is set.
	assembling *host.Group
	busy       atomic.Bool
	parts      []*store.Assembler // One is nil once it has reached its cut, or if it is not wanted from this layer.
	failure    error
}

// moveTo starts on the segment after a tip.
func (r *reading) moveTo(at *tip) {
	r.at, r.state = at, at.next()
	r.state.wanted = r.wanted
}

// takeAll takes the segments in order, each after its annexes. Only a segment names those, so there are two stages of reading ahead.
func (r *reading) takeAll(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	segments, annexes, id := newPipeline(r.rt), newPipeline(r.rt), r.tip.base()
	if r.wanted != nil {
		annexes.lead = nodesLead
	}
	defer segments.readers.Wait()
	defer annexes.readers.Wait()
	defer cancel()
	next := uint64(1)
	for object, err := range r.store.List(ctx, id.prefix(), "") {
		_, number, ok := parseName(object.Name)
		if err != nil {
			return err
		} else if !ok {
			continue
		} else if number != next || next > r.tip.Number {
			break
		}
		var s *segment
		read := func() (err error) { s, err = r.read(ctx, id, number, whole); return err }
		if err := segments.add(object.Size, read, func() error { return r.enqueue(ctx, annexes, s) }); err != nil {
			return annexes.finish(err)
		}
		next++
	}
	if err := annexes.finish(segments.finish(nil)); err != nil || next > r.tip.Number {
		return err
	}
	return &DamagedError{Segment: id.segment(next), cause: errMissing}
}

func (r *reading) enqueue(ctx context.Context, to *pipeline, s *segment) error {
	if s.Number == 1 {
		r.moveTo(emptyTip(s.base(), s.FirstBounds...))
	}
	for i, digest := range s.Annexes {
		var pages []page
		read := func() (err error) { pages, err = r.readAnnex(ctx, s, i); return err }
		size := digest.Bytes
		if !r.wanted.needAnnex(digest) {
			size, read = 0, func() error { return nil }
		}
		err := to.add(size, read, func() error {
			if err := r.state.addAll(pages); err != nil {
				return s.damaged(err)
			}
			return r.takePages(pages, digest.Bytes)
		})
		if err != nil {
			return err
		}
	}
	return to.add(s.Body.Bytes, func() error { return nil }, func() error { return r.take(s) })
}

func (r *reading) take(s *segment) error {
	next, err := r.at.extendFrom(r.state, s)
	if err != nil {
		return err
	}
	r.moveTo(next)
	return r.takePages(s.pages, s.Body.Bytes)
}

func (r *reading) takePages(all []page, size int64) error {
	for _, p := range all {
		if !r.wanted.needPage(p) {
			continue
		}
		if p.control != nil {
			if err := r.takeAccess(p.control); err != nil {
				return err
			}
			continue
		}
		if r.sink.page != nil {
			r.sink.page(p.records)
		}
		for i := rangeAt(r.Base.state, p.records.Next.First); i <= rangeAt(r.Base.state, p.records.Next.Last); i++ {
			r.batch[i] = append(r.batch[i], p.records)
		}
	}
	for _, p := range all { // A page keeps its whole annex in memory.
		r.batched += p.size
	}
	r.taken += size
	if r.busy.Load() && r.batched < batchBytes {
		return nil
	}
	return r.assembleBatch()
}

// assembleBatch waits for the last batch, and starts on the next.
func (r *reading) assembleBatch() error {
	r.assembling.Wait()
	if r.failure != nil {
		return r.failure
	}
	pages, taken := r.batch, r.taken
	r.batch, r.batched = make([][]*pb.RecordPage, len(pages)), 0
	r.busy.Store(true)
	r.assembling.Go(func() {
		defer r.busy.Store(false)
		errs := make([]error, len(pages))
		host.Each(r.rt, partsAtOnce, len(pages), func(i int) {
			if r.parts[i] != nil {
				errs[i] = r.assemble(i, pages[i])
			}
		})
		r.failure = errors.Join(errs...)
		if r.sink.Progress != nil {
			r.sink.Progress(taken, r.total)
		}
	})
	return nil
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
	assembler, final := r.parts[i], r.Base.state.Ranges[i]
	for _, p := range pages {
		if err := assembler.Add(p); err != nil {
			return err
		}
		if slices.ContainsFunc(p.Gaps, func(gap *pb.RecordPage_Gap) bool {
			return gap.Link != nil && rangeAt(r.Base.state, proof.Locate(gap.Object)) == i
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
