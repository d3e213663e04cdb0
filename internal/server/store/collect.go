package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Collection drops three things, in steps between checkpoints and never on the path of a commit:
//   - A refusal, once its ID has a later record. No request can hit it (superseded.go).
//   - With a contents retention, replaced contents (sweep.go).
//   - With a history retention, the records before the horizon whose IDs are below the floor. Each object's
//     last receipt before the horizon stays: it is the head, or was replaced less than a retention ago.
//     So does its last State, if that follows the receipt, since no other record has its fence.
//
// A dropped record leaves a hole in its row, so that the others keep their positions.

// recordsPerStep bounds the work of one step in collecting history.
const recordsPerStep = 1 << 18

// Advice is what a store's node knows that bears on collection. The zero value suits a disk with plenty of space.
type Advice struct {
	// Scarce makes a step copy at most Room bytes.
	Scarce bool
	Room   int64
	// Urgent makes a step give back the space of what it drops, at once.
	Urgent bool
	// Contents, unless it is nil, is a newer contents retention than the store's own. It lets a replica
	// make space when it has none for the entries that would bring it that retention.
	Contents *time.Duration
	// AtLeast, unless it is nil, is a newer contents retention that counts only if it is the longer one.
	AtLeast *time.Duration
	// Horizon is one that a peer has applied. Only the sweep follows it, since a record goes only once the floor above it is durable.
	Horizon uint64
	// Confirmed, unless it is nil, is the last reading of the monotonic clock at which the retention was known to be in force,
	// or Never. Contents that have become due since then stay.
	Confirmed *time.Duration
}

// Never is before anything was due.
const Never = time.Duration(math.MinInt64 / 2)

// collector takes the steps of collection.
type collector struct {
	db       *db
	log      *wal.Pins
	memory   interface{ takeSuperseded() []supersession }
	values   interface{ Retention() Retention }
	segments interface {
		pinsMoreThan(count int, before position) bool
		evacuate(evacuation) ([]pin, []Chunk, error)
		unpinReleased()
	}

	elapsed   func() time.Duration
	ageAtZero time.Duration // This was the store's age when elapsed returned 0.

	adviceMu sync.Mutex
	advice   Advice

	collecting  atomic.Bool
	unconfirmed atomic.Bool // The last step left contents that are due, since the retention was not confirmed.

	// The database's dropMu guards these.
	needsReclaim bool // Dropped rows are waiting for reclaim.
	hasReclaimed bool // Until a reclaim has ended, rows that an earlier process dropped may be waiting too.
}

// Advise gives the following steps of collection what they should know about their node.
func (c *collector) Advise(a Advice) {
	c.adviceMu.Lock()
	defer c.adviceMu.Unlock()
	c.advice = a
}

// Collecting reports whether the last step of collection dropped anything, in which case more may be due.
func (c *collector) Collecting() bool { return c.collecting.Load() }

// Unconfirmed reports whether the last step of collection would have dropped more with a later Advice.Confirmed.
func (c *collector) Unconfirmed() bool { return c.unconfirmed.Load() }

// Collect takes one bounded step in dropping what the store, as of its last checkpoint, no longer needs.
// Each checkpoint ends with one. It must not run while a checkpoint is being written.
func (c *collector) Collect() error {
	c.db.dropMu.Lock()
	defer c.db.dropMu.Unlock()
	c.adviceMu.Lock()
	advice := c.advice
	c.unconfirmed.Store(false)
	c.adviceMu.Unlock()
	// This comes second, since the advice leaves out a retention that has been applied.
	applied := c.values.Retention().Contents
	var r Retention
	var swept, dropped bool
	err := c.db.use(func(p *pebble.DB) (err error) {
		metrics := p.Metrics()
		c.db.compactions.review(metrics, advice)
		c.db.refund.follow(c.db.options.Cache, metrics)
		r, err = storedRetention(p)
		return err
	})
	if r.Contents = longer(r.Contents, applied); advice.Contents != nil {
		r.Contents = *advice.Contents
	} else if advice.AtLeast != nil {
		r.Contents = longer(r.Contents, *advice.AtLeast)
	}
	if err == nil {
		err = c.dropSuperseded()
	}
	if advised := (Retention{r.Contents, r.Floor, max(r.Horizon, advice.Horizon)}); err == nil && advised != (Retention{}) {
		swept, err = c.sweep(advised, advice)
	}
	c.segments.unpinReleased()
	if err == nil && r.Horizon > 0 {
		err = c.db.write(0, false, func(p *pebble.DB, b *pebble.Batch) error {
			err := dropHistory(p, b, r)
			dropped = !b.Empty()
			return err
		})
		c.needsReclaim = c.needsReclaim || dropped && advice.Urgent
	}
	c.collecting.Store(err == nil && (swept || dropped))
	c.needsReclaim = c.needsReclaim || advice.Urgent && !c.hasReclaimed
	if err != nil || !c.needsReclaim || !advice.Urgent && (swept || dropped) {
		return err
	}
	err = c.db.use(func(p *pebble.DB) error { return c.reclaim(p, r) })
	if errors.Is(err, pebblefs.ErrPutOff) { // An open snapshot may have kept the dropped rows in its output, so the next step tries again.
		return nil
	}
	c.needsReclaim, c.hasReclaimed = false, true
	return err
}

// reclaim has Pebble give back the space of dropped rows. By itself it does that only as more rows are written,
// which may be never on a shard that is idle, or that refuses commits for lack of that very space.
func (c *collector) reclaim(p *pebble.DB, r Retention) error {
	if c.db.options.DisableAutomaticCompactions {
		return nil
	}
	swept, sweptErr := getPosition(p, sweptRow)
	collected, err := getPosition(p, collectedRow)
	err = errors.Join(err, sweptErr)
	ends := [][]byte{swept.key(contentsRow)}
	if collected > 0 {
		ends = append(ends, collected.key(recordsRow), firstSlotAt(r.Floor).prefix())
	}
	for _, end := range ends {
		if err == nil {
			err = c.db.compact(p, end[:1], end)
		}
	}
	return err
}

// withHoles returns a row of records without those that don't stay, and how many are left.
func withHoles(key, row []byte, stays func(position) bool) (punched []byte, left int) {
	for in, at := wal.NewCursor(row), positionIn(key); in.More(); at++ {
		back, body := in.Number(), in.Sized()
		if len(body) > 0 && stays(at) {
			left++
		} else if len(body) > 0 {
			back, body = 0, nil
		}
		punched = wal.AppendSized(binary.AppendUvarint(punched, back), body)
	}
	return punched, left
}

// dropHistory takes one step toward the horizon. It stays behind the sweep of contents, which reads the records.
// It also reads again what earlier steps have left, about a receipt for each object, and drops what has since been replaced.
func dropHistory(p *pebble.DB, b *pebble.Batch, r Retention) error {
	from, err := getPosition(p, collectedRow)
	swept, sweptErr := getPosition(p, sweptRow)
	to := min(swept, firstOf(r.Horizon))
	if err = errors.Join(err, sweptErr); err != nil || to <= from {
		return err
	}
	stays, to, err := survivors(p, b, r.Floor, from, to)
	if err != nil {
		return err
	}
	setPosition(b, collectedRow, to)
	_ = b.DeleteRange([]byte{idRow}, firstSlotAt(r.Floor).prefix(), nil)
	_ = b.DeleteRange(from.key(recordsRow), to.key(recordsRow), nil)
	return scan(p, []byte{recordsRow}, to.key(recordsRow), func(key, row []byte) error {
		punched, left := withHoles(key, row, func(at position) bool { return stays[at] })
		// An earlier store with this horizon may still need a refusal that has been superseded since, and must see that before it borrows.
		kept := left > 0 || supersededAfter(&pb.Transfer_Row{Key: key, Value: punched}, r.Horizon)
		switch old := positionIn(key) < from; {
		case !kept && old:
			return b.Delete(key, nil)
		case kept && (!old || !bytes.Equal(punched, row)):
			return b.Set(key, punched, nil)
		}
		return nil
	})
}

// survivors returns the records that stay, before a position that it may bring nearer. It drops the other receipts' milestones.
func survivors(p *pebble.DB, b *pebble.Batch, floor proof.ID, from, to position) (stays map[position]bool, end position, err error) {
	type receipt struct {
		position
		version proof.Version
	}
	stays, last, old, fresh := map[position]bool{}, map[string]receipt{}, 0, 0
	fences := map[string]position{}
	err = scan(p, []byte{recordsRow}, to.key(recordsRow), func(key, row []byte) error {
		if fresh >= max(recordsPerStep, old) { // This keeps reading the old records again to at most half of the work.
			to = positionIn(key)
			return errStop
		}
		return eachRecord(key, row, func(r *Found) {
			if r.position >= from {
				fresh++
			} else {
				old++
			}
			if r.ID.Compare(floor) >= 0 {
				stays[r.position] = true
			}
			if r.Kind == proof.State {
				fences[r.Object] = r.position
			}
			if !r.isLink() {
				return
			}
			delete(fences, r.Object)
			replaced := last[r.Object]
			last[r.Object] = receipt{r.position, r.Head.Version}
			if replaced.version != 0 && replaced.version%milestoneEvery == 0 {
				_ = b.Delete(replaced.appendTo(versionPrefix(proof.Locate(r.Object), replaced.version)), nil)
			}
			if replaced.version != 0 && replaced.position != r.previous {
				// A peer had dropped the next receipt before it sent the rest, so the sweep never saw these contents replaced.
				_ = b.Delete(replaced.key(contentsRow), nil)
			}
		})
	})
	for _, r := range last {
		stays[r.position] = true
	}
	for _, at := range fences {
		stays[at] = true
	}
	return stays, to, err
}

// firstSlotAt is the first slot that may hold an ID, or any above it.
func firstSlotAt(id proof.ID) slot {
	s, _ := seed{}.slotOf(id, 0)
	return s &^ 0xff
}
