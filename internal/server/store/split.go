package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A child's store is a copy of the rows of its range, at the same positions, and its log goes on from the entry of
// the split. Those rows don't change after that entry, so any later state of any of the parent's stores gives the
// same child. The parent keeps them, but once its child needs them no more it leaves them out of what it sends,
// and drops their contents (splitoff.go).

const splitSnapshotPrefix = "heir/"

// These name the values that hold the clients' growth, and the shard's count of commits.
const (
	GrowthPrefix = "growth/"
	CommitsName  = "commits"
)

// IsTally reports whether a value is one of those. No verdict depends on them, and they change all the time, so no child or archive gets them.
func IsTally(name string) bool { return name == CommitsName || strings.HasPrefix(name, GrowthPrefix) }

func splitSnapshotName(child uint32) string { return fmt.Sprint(splitSnapshotPrefix, child) }

// SaveSplitSnapshot notes that the current entry gives a range to a child.
func (s *valueSet) SaveSplitSnapshot(child uint32, b *pb.Bequest) error {
	s.mu.Lock()
	b.Index, b.Term = s.active.through.Index, s.active.through.Term
	s.mu.Unlock()
	return s.setSplitSnapshot(child, b)
}

// ReleaseSplitSnapshot notes that a child needs its split snapshot no more.
func (s *valueSet) ReleaseSplitSnapshot(child uint32) error {
	data, err := s.Value(splitSnapshotName(child))
	b := new(pb.Bequest)
	if err = errors.Join(err, parseSplitSnapshot(data, b)); err != nil {
		return err
	}
	return s.setSplitSnapshot(child, &pb.Bequest{First: b.First, Spent: true})
}

// EmptySplitSnapshots takes the first values out of every split snapshot but that of one child.
func (s *valueSet) EmptySplitSnapshots(except uint32) error {
	names, err := s.valueNames(splitSnapshotPrefix)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == splitSnapshotName(except) }) {
		data, err := s.Value(name)
		b := new(pb.Bequest)
		if err = errors.Join(err, parseSplitSnapshot(data, b)); err != nil {
			return err
		}
		if !b.Spent { // The row is written even if a copy has left the values out, so that every replica has the same.
			b.Values = nil
			data, _ = b.MarshalVT() // The message has no field that can fail to encode.
			s.SetValue(name, data)
		}
	}
	return err
}

func (s *valueSet) setSplitSnapshot(child uint32, b *pb.Bequest) error {
	data, err := b.MarshalVT()
	s.SetValue(splitSnapshotName(child), data)
	return err
}

func parseSplitSnapshot(data []byte, b *pb.Bequest) error {
	if b.UnmarshalVT(data) != nil {
		return corrupt("a bequest is malformed")
	}
	return nil
}

// SplitIn returns the child and the split snapshot that one of the state machine's values is, or nil if it is none.
func SplitIn(name string, data []byte) (child uint32, _ *pb.Bequest) {
	number, found := strings.CutPrefix(name, splitSnapshotPrefix)
	id, err := strconv.ParseUint(number, 10, 32)
	if b := new(pb.Bequest); found && err == nil && parseSplitSnapshot(data, b) == nil {
		return uint32(id), b
	}
	return 0, nil
}

// eachSplitSnapshot passes on the stored split snapshots, with their names and the entries that last changed them.
func eachSplitSnapshot(r pebble.Reader, visit func(name string, modified uint64, b *pb.Bequest)) error {
	return scanNamed(r, namedKey(valueRow, splitSnapshotPrefix), namedKey(valueRow, splitSnapshotPrefix+"\xff"), func(key, row []byte) error {
		b := new(pb.Bequest)
		err := parseSplitSnapshot(namedValue(row), b)
		if err == nil {
			visit(string(key[1:]), modifiedIn(row), b)
		}
		return err
	})
}

// Disinherit takes the first values out of the split snapshots among a shard's rows, if their children are older than that shard.
// Those are of splits that a loss has ended. No child inherits them, so they would keep keys under an old root key for good.
func Disinherit(rows []*pb.Transfer_Row, shard uint32) {
	prefix := namedKey(valueRow, splitSnapshotPrefix)
	for _, row := range rows {
		if !bytes.HasPrefix(row.Key, prefix) {
			continue
		}
		child, b := SplitIn(string(row.Key[1:]), namedValue(row.Value))
		if b == nil || child >= shard {
			continue
		}
		b.Values = nil
		data, _ := b.MarshalVT() // The message has no field that can fail to encode.
		row.Value = append(binary.AppendUvarint(nil, modifiedIn(row.Value)), data...)
	}
}

// LastKept returns the last hash whose rows a store with these values still sends, once some more splits have ended.
func LastKept(values map[string][]byte, ended []uint32) uint64 {
	last := uint64(math.MaxUint64)
	for name, data := range values {
		last = min(last, lastKeptBy(name, data, ended))
	}
	return last
}

// lastKeptBy is LastKept for one value.
func lastKeptBy(name string, data []byte, ended []uint32) uint64 {
	b := new(pb.Bequest)
	if strings.HasPrefix(name, splitSnapshotPrefix) && parseSplitSnapshot(data, b) == nil &&
		(b.Spent || slices.ContainsFunc(ended, func(child uint32) bool { return name == splitSnapshotName(child) })) {
		return b.First - 1
	}
	return math.MaxUint64
}

// mayBeSplit is false only if a shard's store is known to have given no range to a child. A child that is older than the shard is
// that of an earlier epoch. It is for the replica's goroutine.
func (s *valueSet) mayBeSplit(shard uint32) bool {
	names, err := s.valueNames(splitSnapshotPrefix)
	return err != nil || slices.ContainsFunc(names, func(name string) bool {
		child, err := strconv.ParseUint(strings.TrimPrefix(name, splitSnapshotPrefix), 10, 32)
		return err != nil || child > uint64(shard)
	})
}

// HasSplitSnapshot reports whether the split that makes a child has been applied.
func (s *valueSet) HasSplitSnapshot(child uint32) bool {
	data, _ := s.Value(splitSnapshotName(child)) // Whoever reads the value for a transfer finds any error.
	return data != nil
}

// CutsSplitSnapshot reports whether a cut would now have that split. The checkpoint that writes it need not be durable yet:
// its entries are committed, so the store would come to the same rows after a crash.
func (s *valueSet) CutsSplitSnapshot(child uint32) bool {
	data, _ := s.storedValue(splitSnapshotName(child)) // The cut finds any error.
	return data != nil
}

// ErrSpent means that a parent no longer answers for its child's rows.
var ErrSpent = errors.New("the split is over")

// Cut is a snapshot of the rows of a range of hashes.
type Cut struct {
	*Snapshot
	// SplitSnapshot is set if the cut is where a child's log starts.
	SplitSnapshot *pb.Bequest
	first, last   uint64
	forChild      bool
	decoder       pb.RequestDecoder
}

// Cut prepares the rows after the entry at an index: those of a child's range, or if that is nil, the shard's own.
func (s *Store) Cut(since uint64, child *pb.ShardInfo) (*Cut, error) {
	snapshot, err := s.Snapshot(since)
	if err != nil {
		return nil, err
	}
	c := &Cut{Snapshot: snapshot, last: math.MaxUint64, forChild: child != nil}
	err = s.db.use(func(*pebble.DB) error {
		return eachSplitSnapshot(snapshot.snapshot, func(name string, _ uint64, b *pb.Bequest) {
			if child != nil && name == splitSnapshotName(child.Id) {
				c.SplitSnapshot = b
			} else if b.Spent {
				c.last = min(c.last, b.First-1)
			}
		})
	})
	if err == nil && c.SplitSnapshot.GetSpent() {
		err = ErrSpent
	}
	if err != nil {
		snapshot.Close()
		return nil, err
	}
	if child != nil {
		c.first, c.last = child.First, child.Last
		c.skipUnchangedHeads()
	}
	if c.SplitSnapshot != nil {
		c.Point = Point{c.SplitSnapshot.Index, c.SplitSnapshot.Term}
	}
	return c, nil
}

// CutWithoutValues is Cut for the shard's own rows, in a store whose values may be damaged. It goes by their summary.
func (s *Store) CutWithoutValues(since uint64) (*Cut, error) {
	snapshot, err := s.Snapshot(since)
	if err != nil {
		return nil, err
	}
	if !snapshot.summary.present {
		snapshot.Close()
		return s.Cut(since, nil)
	}
	return snapshot.CutAt(snapshot.summary.lastKept), nil
}

// CutAt returns a cut of the snapshot's hashes up to one.
func (s *Snapshot) CutAt(last uint64) *Cut { return &Cut{Snapshot: s, last: last} }

// Next is Snapshot.Next, for the range.
func (c *Cut) Next(size int) ([]*pb.Transfer_Row, error) { return c.Narrow(c.Snapshot.Next(size)) }

// Narrow keeps those of the snapshot's next rows that belong to the cut, and passes on the failure that came with them.
func (c *Cut) Narrow(rows []*pb.Transfer_Row, failure error) ([]*pb.Transfer_Row, error) {
	if !c.forChild && c.last == math.MaxUint64 {
		return rows, failure
	}
	kept := rows[:0]
	for _, row := range rows {
		if keep, err := c.narrow(row); err != nil {
			c.contents, c.records = 0, 0 // The rows that were read don't count as progress.
			return nil, classify(err)
		} else if keep {
			kept = append(kept, row)
		}
	}
	if c.Done() {
		for _, v := range c.SplitSnapshot.GetValues() {
			kept = append(kept, ValueRow(c.Point, v.Name, v.Data))
		}
	}
	return kept, failure
}

// ValueRow is what SetValue would have made of a value at an entry.
func ValueRow(at Point, name string, data []byte) *pb.Transfer_Row {
	return &pb.Transfer_Row{Key: namedKey(valueRow, name), Value: append(binary.AppendUvarint(nil, at.Index), data...)}
}

func (c *Cut) holds(object string) bool {
	at := proof.Locate(object)
	return c.first <= at && at <= c.last
}

// narrow takes out of a row what is not in the range, and reports whether anything is left.
func (c *Cut) narrow(row *pb.Transfer_Row) (bool, error) {
	switch row.Key[0] {
	case objectRow:
		return c.holds(string(row.Key[1:])), nil
	case contentsRow:
		if isPlaceholder(row.Value) {
			receipt, err := c.store.read(positionIn(row.Key))
			if c.PastDamage && IsDamage(err) { // A salvage goes on, and leaves the row out unless it finds the receipt elsewhere.
				return true, nil
			}
			return receipt.Kind == proof.Receipt && c.holds(receipt.Object), err
		}
		request, err := c.decoder.Decode(row.Value)
		return c.holds(request.Object), err
	case recordsRow:
		keep, err := keepRecords(row, func(r *Found) bool { return c.holds(r.Object) })
		// Even an empty row may have to tell an earlier store that it lacks a refusal.
		return keep || !c.forChild && supersededAfter(row, positionIn(row.Key).index()), err
	case valueRow:
		return !c.forChild || c.inherits(row), nil
	}
	return true, nil
}

// inherits reports whether a child gets one of its parent's values. While it has a split child, a parent overwrites none that the child needs.
func (c *Cut) inherits(row *pb.Transfer_Row) bool {
	name := string(row.Key[1:])
	return modifiedIn(row.Value) <= c.Index && !strings.HasPrefix(name, splitSnapshotPrefix) && !IsTally(name)
}

// Last is the last hash of the cut's range.
func (c *Cut) Last() uint64 { return c.last }
