package store

import (
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Excerpt makes a store in memory from a backup's rows. It has the values, and the heads and records of a few objects, but no contents.
type Excerpt struct {
	*Import
	objects map[string]bool
}

// NewExcerpt starts one. Its Store has to be closed.
func NewExcerpt(objects map[string]bool) (*Excerpt, error) {
	s, err := Open(Config{
		FS: vfs.NewMem(), Dir: "excerpt", Bulk: math.MaxInt, Logger: slog.New(slog.DiscardHandler), Log: new(wal.Log).Pins(0),
		Elapsed: func() time.Duration { return 0 }, Tune: func(o *pebble.Options) { o.DisableAutomaticCompactions = true },
	})
	if err != nil {
		return nil, err
	}
	return &Excerpt{s.Import(), objects}, nil
}

// Store has the rows once Finish has returned.
func (e *Excerpt) Store() *Store { return e.store }

// Add takes the next rows, and passes on the intact contents among them, each with the index of its entry.
func (e *Excerpt) Add(rows []*pb.Transfer_Row, contents func(index uint64, request []byte)) (err error) {
	var kept []*pb.Transfer_Row
	for _, row := range rows {
		keep := !IsOfObject(row) || row.Key[0] == objectRow && e.objects[proof.ObjectOf(string(row.Key[1:]))]
		if isPositioned(row, contentsRow) && !isPlaceholder(row.Value) {
			contents(positionIn(row.Key).index(), row.Value)
		} else if isPositioned(row, recordsRow) {
			keep, err = keepRecords(row, func(r *Found) bool { return e.objects[proof.ObjectOf(r.Object)] })
		}
		if err != nil {
			return err
		} else if keep {
			kept = append(kept, row.CloneVT()) // It would otherwise keep its whole frame in memory.
		}
	}
	return e.Import.Add(kept)
}

// EachFrameAfter visits the rows of the entries that have been applied after an index, and then the heads and the values.
func (e *Excerpt) EachFrameAfter(index uint64, visit func(*pb.Transfer) error) error {
	if err := e.store.Checkpoint()(); err != nil {
		return err
	}
	snapshot, err := e.store.Snapshot(index)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	for err == nil && !snapshot.Done() {
		frame := new(pb.Transfer)
		if frame.Rows, err = snapshot.Next(1 << 20); err == nil {
			err = visit(frame)
		}
	}
	return err
}

// keepRecords takes the others out of a row of records, and reports whether any is left.
func keepRecords(row *pb.Transfer_Row, keep func(*Found) bool) (bool, error) {
	var stays [chunkRecords]bool
	err := eachRecord(row.Key, row.Value, func(r *Found) { stays[r.position%chunkRecords] = keep(r) })
	var left int
	row.Value, left = withHoles(row.Key, row.Value, func(at position) bool { return stays[at%chunkRecords] })
	return left > 0, err
}

// MayBeMadeBy reports whether the request of an entry is the one that a receipt stands for. If the receipt is missing, only the entry's place in the chain tells.
func (f *Found) MayBeMadeBy(index uint64, t *pb.Transaction) bool {
	if f.Kind == Missing {
		return f.previous.index() <= index
	}
	return f.Kind == proof.Receipt && f.Binding == proof.HashOf(t.Binding)
}
