package store

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Evacuation is the one way in which a store leaves a segment of the log. A retention's sweep does it for the contents that stay,
// and the log asks for it if a segment is sparse, or may hold keys under an older root key (wal/evacuees.go).
//
// The segment may have the only copy of some contents, so these hold at every moment, and after any crash:
//
//  1. A pointer goes only once its contents have been read, have passed their checksum, and are durable in a row of their own.
//     The one exception is for contents that a retention drops in the same batch.
//  2. Contents that can't be read keep their pointer, since the disk may read them again, and no replica may have another copy.
//  3. A pin's row goes in the same batch as the last pointer into its segment.
//  4. The log is told only once that batch is durable, and no reader can still follow one of those pointers.
//
// A crash before the batch leaves rows that nothing reads, and the step is repeated. The store is never in a state
// that release 0.5 could not have left it in.

const (
	// maxEvacuated is about how many bytes one step copies. The next checkpoint waits for it, and each step costs a flush.
	maxEvacuated = 16 << 20
	// maxWeighed is about how many bytes of pointers one step reads to weigh its pins.
	maxWeighed = 2 << 20
	// A segment with contents that could not be read rests while a peer may mend those. That doubles up to so many times.
	evacuateAgainAfter, maxDoublings = 2 * time.Second, 8
)

// stretch is the positions from one up to another. Both are the first of a chunk.
type stretch struct{ from, to position }

func (s stretch) covers(p pin) bool { return s.from <= p.first && p.last < s.to }

// evacuation is one step.
type evacuation struct {
	// stretches rise, and don't overlap. No pointer is left in them, but for those to contents that can't be read.
	stretches []stretch
	// prepare, unless it is nil, adds to the step's batch, and says which contents stay. Otherwise all do.
	prepare func(*pebble.DB, *pebble.Batch) (stays func(position) bool, err error)
}

// evacuate returns the pins that it has released, and the chunks with contents that it could not read. The caller holds dropMu.
func (s *pinSet) evacuate(e evacuation) (released []pin, damaged []Chunk, err error) {
	var unread []wal.SegmentID
	err = s.db.write(0, true, func(p *pebble.DB, b *pebble.Batch) (err error) {
		m := mover{db: p, batch: b, log: s.log.Scanner(), stays: everything, copied: gatherer{db: s.db}}
		defer m.log.Close()
		if e.prepare != nil {
			if m.stays, err = e.prepare(p, b); err != nil {
				return err
			}
		}
		for _, stretch := range e.stretches {
			from, to := stretch.from.key(pointersRow), stretch.to.key(pointersRow)
			_ = b.DeleteRange(from, to, nil)
			if err := scan(p, from, to, m.move); err != nil {
				return err
			}
		}
		unread, damaged = m.unread, m.damaged
		for _, pin := range s.pins {
			if slices.ContainsFunc(e.stretches, func(s stretch) bool { return s.covers(pin) }) && !slices.Contains(unread, pin.segment) {
				_ = b.Delete(pin.key(), nil)
				released = append(released, pin)
			}
		}
		if err := m.copied.write(p, b); err != nil {
			return err
		}
		return m.check(released)
	})
	if err != nil {
		return nil, nil, err
	}
	s.release(released)
	for _, segment := range slices.Compact(unread) {
		if pin := s.unweigh(segment); pin != nil {
			pin.weighAt = s.elapsed() + evacuateAgainAfter<<min(pin.failures, maxDoublings)
			pin.failures++
		}
	}
	return released, damaged, nil
}

// mover takes the rows of pointers of one evacuation, which its batch has deleted.
type mover struct {
	db    *pebble.DB
	batch *pebble.Batch
	log   *wal.Scanner
	stays func(position) bool

	copied  gatherer
	unread  []wal.SegmentID
	damaged []Chunk
	// Of the pointers to contents that stay, it has met so many, and put so many back.
	met, putBack int
}

// check asserts the first three invariants, before the batch is applied. A fault here fails the step, and leaves the store as it was.
func (m *mover) check(released []pin) error {
	if m.copied.written+m.putBack != m.met {
		return fmt.Errorf("an evacuation has met %d pointers, but copied %d and kept %d", m.met, m.copied.written, m.putBack)
	}
	for _, pin := range released {
		if slices.Contains(m.unread, pin.segment) {
			return fmt.Errorf("an evacuation would release segment %s, and keep pointers into it", pin.segment)
		}
	}
	return nil
}

// move copies the contents that stay, and puts back the pointers to those that it can't read.
func (m *mover) move(key, row []byte) error {
	ps, err := parsePointers(positionIn(key), row)
	if err != nil {
		return err
	}
	var read []*pb.Transfer_Row
	var left Positions
	for _, p := range ps.list {
		if m.stays(p.position) {
			left |= bitOf(p.position)
			m.met++
		}
	}
	err = ps.readOrLost(m.log, m.stays, func(at position, request []byte) {
		if !isPlaceholder(request) {
			read = append(read, &pb.Transfer_Row{Key: at.key(contentsRow), Value: bytes.Clone(request)}) // Its buffer also has those that go.
		}
	})
	if err != nil {
		return err
	}
	for _, row := range read {
		if err := m.copied.add(m.db, m.batch, row); err != nil {
			return err
		}
		left &^= bitOf(positionIn(row.Key))
	}
	if left == 0 {
		return nil
	}
	ps.list = slices.DeleteFunc(ps.list, func(p pointer) bool { return left&bitOf(p.position) == 0 })
	m.putBack += len(ps.list)
	m.unread, m.damaged = append(m.unread, ps.segment), append(m.damaged, Chunk(positionIn(key)))
	return m.batch.Set(key, ps.appendTo(nil), nil)
}

// evacuees returns the stretches for the next step that the log asks for.
func (s *pinSet) evacuees(room int64) (stretches []stretch) {
	if len(s.pins) == 0 {
		return nil
	}
	var size int64
	for _, segment := range s.log.Evacuees(room) {
		i, pinned := s.find(segment)
		if !pinned { // The store has left it already.
			continue
		}
		if size += s.pins[i].weight; size > maxEvacuated && len(stretches) > 0 {
			break
		}
		stretches = append(stretches, s.stretchOf(i))
	}
	return stretches
}

// stretchOf returns the positions of a pin's pointers. It starts where the pin before ends,
// since the first release could leave pointers into a segment before the first that its pin names.
func (s *pinSet) stretchOf(i int) stretch {
	whole := stretch{to: s.pins[i].last.chunk() + chunkRecords}
	if i > 0 {
		whole.from = s.pins[i-1].last.chunk() + chunkRecords
	}
	return whole
}

// leave evacuates some stretches for the log, and tells that the store has no weight left in their segments.
func (s *pinSet) leave(stretches []stretch) ([]Chunk, error) {
	released, damaged, err := s.evacuate(evacuation{stretches: stretches})
	for _, pin := range released {
		s.log.Weigh(pin.segment, 0)
	}
	s.unpinReleased()
	return damaged, err
}

// needsWeighing reports whether the pin's weight should be read from its pointers now. No row has it, so each start does that once.
func (s *pinSet) needsWeighing(p pin) bool { return !p.weighed && s.elapsed() >= p.weighAt }

// weighingDue reports whether any pin needs that.
func (s *pinSet) weighingDue() bool {
	s.allWeighed = s.allWeighed || !slices.ContainsFunc(s.pins, func(p pin) bool { return !p.weighed })
	return !s.allWeighed && slices.ContainsFunc(s.pins, s.needsWeighing)
}

// weigh takes one step through those pins.
func (s *pinSet) weigh() error {
	return s.db.lookUp(func(p *pebble.DB) error {
		for i, read := 0, 0; i < len(s.pins) && read < maxWeighed; i++ {
			pin := &s.pins[i]
			if !s.needsWeighing(*pin) {
				continue
			}
			from, to := pin.pointerKeys()
			pin.weight = 0
			err := scan(p, from, to, func(key, row []byte) error {
				ps, err := parsePointers(positionIn(key), row)
				pin.weight, read = pin.weight+ps.weight(), read+len(key)+len(row)
				return err
			})
			if err != nil {
				return err
			}
			pin.weighed = true
			s.log.Weigh(pin.segment, pin.weight)
		}
		return nil
	})
}

// unweigh makes a segment no evacuee until the store has weighed it again. It returns the segment's pin, or nil.
func (s *pinSet) unweigh(segment wal.SegmentID) *pin {
	i, pinned := s.find(segment)
	if !pinned {
		return nil
	}
	s.pins[i].weighed, s.allWeighed = false, false
	s.log.Unweigh(segment)
	return &s.pins[i]
}
