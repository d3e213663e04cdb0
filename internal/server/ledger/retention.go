package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A history retention raises the floor in the log, and only then lets the store drop what is below it.
//
// The floor follows the shard's clock, a retention behind. The horizon is the position of the log up to which
// history is dropped. It moves from mark to mark, and reaches one that is a retention old in monotonic time,
// and dated below the floor. So nothing goes until the retention has passed, even on a shard that is years old.

const (
	// MarksPerRetention is how often the horizon moves. History stays for up to one such share longer than it must.
	MarksPerRetention = 16
	maxMarks          = 4 * MarksPerRetention
)

// retain takes in the settings, unless the shard has newer ones, and moves the shard's clock on.
func (l *Ledger) retain(s *state, call *pb.Retention, at Position) error {
	if s.Heir != 0 { // The split child starts from the floor at the split, and needs every record above that.
		return nil
	}
	shard := s.CloneVT()
	if shard.Retention == nil {
		shard.Retention = new(pb.Retention)
	}
	r, kept := shard.Retention, l.store.Retention()
	if call.Revision >= r.Revision {
		r.Revision, r.ContentsMs, r.HistoryMs = call.Revision, call.ContentsMs, call.HistoryMs
	}
	if call.FromMs == r.ClockMs && call.ClockMs > r.ClockMs { // This keeps any period from counting twice.
		for _, m := range r.Marks {
			m.AgeMs += call.ElapsedMs
		}
	}
	r.ClockMs, kept.Contents = max(r.ClockMs, call.ClockMs), time.Duration(r.ContentsMs)*time.Millisecond
	if r.HistoryMs == 0 {
		r.Marks = nil
	} else if reached := mark(r, at); reached != nil {
		floor := floorAt(r.ClockMs - r.HistoryMs)
		raiseFloor(shard, floor)
		if kept.Horizon = reached.Index; floor.Compare(kept.Floor) > 0 {
			kept.Floor = floor
		}
	}
	l.store.Retain(kept)
	return l.save(shard)
}

// mark adds a mark if one is due, and returns the newest that the floor has reached, or nil.
func mark(r *pb.Retention, at Position) (reached *pb.Retention_Mark) {
	if len(r.Marks) == maxMarks { // The shard's clock is far behind the wall clock.
		for i := range maxMarks / 2 {
			r.Marks[i] = r.Marks[2*i]
		}
		r.Marks = r.Marks[:maxMarks/2]
	}
	if n := len(r.Marks); n == 0 || r.Marks[n-1].AgeMs >= r.HistoryMs/MarksPerRetention {
		r.Marks = append(r.Marks, &pb.Retention_Mark{Index: at.Index, WallMs: at.TimeMillis})
	}
	for i, m := range slices.Backward(r.Marks) {
		if m.AgeMs >= r.HistoryMs && m.WallMs <= r.ClockMs-r.HistoryMs {
			r.Marks = r.Marks[i+1:]
			return m
		}
	}
	return nil
}

// floorAt is below every ID of that millisecond, and above all earlier ones.
func floorAt(millis int64) (id proof.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(max(millis, 0))<<16)
	return id
}

func raiseFloor(shard *pb.ShardState, floor proof.ID) {
	if bytes.Compare(floor[:], shard.Floor) > 0 {
		shard.Floor = floor[:]
	}
}

func (s *state) floorMillis() int64 {
	if len(s.Floor) != len(proof.ID{}) {
		return 0
	}
	return proof.ID(s.Floor).Time().UnixMilli()
}

// Earliest is the date that new IDs should at least have, in milliseconds, so that they stay above the floor for a while.
func (l *Ledger) Earliest() int64 { return l.Snapshot().Earliest() }

// Retention is what the shard keeps, or nil if it has never had a retention. It must not be changed.
func (l *Ledger) Retention() *pb.Retention { return l.state.Load().Retention }

// Describe says what the shard keeps.
func (l *Ledger) Describe(status *pb.StoreStatus) {
	s := l.state.Load()
	r := s.Retention
	status.Retention = &pb.Retention{Revision: r.GetRevision(), ContentsMs: r.GetContentsMs(), HistoryMs: r.GetHistoryMs(), ClockMs: r.GetClockMs()}
	status.LastOwned = s.Last
	status.FloorMs, status.Epoch, status.Horizon = s.floorMillis(), s.Epoch, l.store.Retention().Horizon
}
