// Package wal is a node's one write-ahead log, shared by all its replicas.
//
// It is a row of segments. Each start of the node begins a new one, so a torn tail is never written
// after. A segment goes once every replica with entries in it has them in its store, so an idle or
// stale replica holds on only to the segments that it wrote in.
package wal

import (
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Log is an open log. One goroutine writes; the other methods are safe from any.
type Log struct {
	dir         host.Dir
	segmentSize int
	growth      growth

	// AwaitRoom pauses before a batch that found the disk full is written again, or returns false to give up. It may be nil.
	AwaitRoom func() bool

	// These belong to the writer:
	promises map[uint32]*pb.Promise // This is the last promise of each shard.
	file     host.File
	next     Place
	room     int
	unit     int // The device takes writes of multiples of this. It is 0 until there is a file.
	buffer   []byte

	mu       sync.Mutex
	segments segmentSet        // The oldest is first. The last is never removed.
	stored   map[uint32]uint64 // Each shard's store is durable up to this index.
	holds    map[uint32]*Hold  // This is the last hold of each shard.
	guards   []*Guard          // These keep some segments.
	// keptAfter has the index after which a follower lacks a shard's entries.
	keptAfter map[uint32]uint64
	// fragments are what Open found of each shard's log, until its replica has joined.
	fragments map[uint32][]*Record
	// ends outlast the fragments, so that a replica that has joined can still be salvaged.
	ends map[uint32]Ends
	// condemned is the newest segment that must go however dense it is (evacuees.go).
	condemned SegmentID
	// current has the shards that had not been dropped, as far as Open could tell. It is never changed.
	current map[uint32]bool
	overlooked
	index
}

type segment struct {
	id            SegmentID
	size          int64             // This is the size of the file, once measure has looked it up.
	highest       map[uint32]uint64 // This is the highest index of each shard that has entries here.
	pinnedBy      []uint32          // These shards have pinned the segment.
	weights       map[uint32]int64  // These shards point to so many of its bytes (evacuees.go).
	weight        int64             // This is the sum of the weights.
	unweighed     int               // So many of the shards that pin it have no weight.
	countedFor    []uint32          // The index has counted part bytes of it for each of these shards.
	part          int64
	readers       int  // This counts the calls of ReadIfKept that are under way.
	stray         bool // Open did not replay it, and no store has been found to point into it.
	used, payload int  // This process wrote this many bytes of batches, and of entries in them.
}

func newLog(dir host.Dir, segmentSize int) *Log {
	return &Log{
		dir: dir, segmentSize: segmentSize, promises: map[uint32]*pb.Promise{}, stored: map[uint32]uint64{}, holds: map[uint32]*Hold{},
		keptAfter: map[uint32]uint64{}, ends: map[uint32]Ends{}, overlooked: overlooked{searched: map[uint32]bool{}},
		index: index{parts: map[uint32]int64{}},
	}
}

// Write makes records durable, with one fsync. After an error the log can only be closed.
func (l *Log) Write(incarnation uint64, records []*Record) error {
	movesOn := l.MustMoveOn()
	if len(records) == 0 && !movesOn {
		return nil
	}
	b := batch{records: l.withLinks(records)}
	size := l.wholeUnits(b.sizeBound())
	starts := size > l.room || movesOn
	if starts {
		b = l.firstBatch(records)
		if err := l.startSegment(incarnation, l.wholeUnits(b.sizeBound())); err != nil {
			return err
		}
		size = l.wholeUnits(b.sizeBound())
	}
	if len(l.buffer) < size || len(l.buffer) > max(size, maxIdleBuffer) {
		l.buffer = host.Blocks(bufferFor(size))
	}
	data, err := b.encode(l.buffer, l.next)
	if err != nil {
		return err
	}
	data = l.fillUnit(data)
	if err := l.writeDurably(data); err != nil {
		return err
	}
	l.next, l.room = l.next.Plus(len(data)), l.room-len(data)

	l.mu.Lock()
	defer l.mu.Unlock()
	if starts {
		l.add(l.next.Segment)
	}
	s := l.segments[len(l.segments)-1]
	s.used += len(data)
	for _, r := range records {
		l.note(s, r)
		l.ends[r.Promise.Shard] = l.ends[r.Promise.Shard].With(r.Promise)
		for _, e := range r.Entries {
			s.payload += len(e.Data)
		}
	}
	return nil
}

// writeDurably writes a batch at the next place. A file system such as NFS sets no space aside, and may report a full disk only at the sync.
// It may have dropped the bytes by then, so a sync is repeated only after the same bytes have been written again.
func (l *Log) writeDurably(data []byte) error {
	for {
		_, err := l.file.WriteAt(data, l.next.Offset)
		if err == nil {
			err = l.file.Sync()
		}
		if !host.NoRoom(err) || l.AwaitRoom == nil || !l.AwaitRoom() {
			return err
		}
	}
}

// maxIdleBuffer bounds the write buffer that is kept after a large write.
const maxIdleBuffer = 32 << 20

// bufferFor leaves a busy log room for its largest batches. Those come when it is behind, which is no time to set up a new buffer.
func bufferFor(size int) int {
	const busy = 128 << 10
	if size < busy {
		return 2 * size
	}
	return max(size, maxIdleBuffer)
}

// add appends a segment that is newer than all others.
func (l *Log) add(id SegmentID) {
	s := &segment{id: id}
	l.segments = append(l.segments, s)
	l.reindex(s)
}

func (l *Log) note(s *segment, r *Record) {
	l.promises[r.Promise.Shard] = r.Promise
	l.noteEntries(s, r)
}

// noteEntries keeps the segment until a store has the record's entries.
func (l *Log) noteEntries(s *segment, r *Record) {
	if shard := r.Promise.Shard; len(r.Entries) > 0 {
		if s.highest == nil {
			s.highest = map[uint32]uint64{}
		}
		s.highest[shard] = max(s.highest[shard], r.Promise.LastIndex)
		l.unstored.put(s, true)
	}
}

func (l *Log) firstBatch(records []*Record) (b batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.neededSegments() {
		b.older = append(b.older, s.id)
	}
	for _, shard := range slices.Sorted(maps.Keys(l.promises)) {
		b.records = append(b.records, &Record{Kind: carry, Promise: l.promises[shard]})
	}
	b.records = append(b.records, records...)
	return b
}

func (l *Log) createSegment(incarnation uint64, size int) error {
	id := SegmentID{incarnation, l.next.Segment.Number + 1}
	f, err := l.dir.CreateDirect(id.String(), int64(size))
	if err != nil {
		return err
	}
	if err := l.dir.SyncDir(); err != nil { // The system may have dropped the file, so the next try makes it again.
		_, _ = f.Close(), l.dir.Remove(id.String())
		return err
	}
	err = l.Close()
	l.file, l.next, l.room, l.unit = f, Place{Segment: id}, size, host.WriteUnit(f)
	return err
}

// needed reports whether a segment holds entries that no store has yet.
func (l *Log) needed(s *segment) bool {
	for shard, highest := range s.highest {
		if highest > l.stored[shard] {
			return true
		}
	}
	return false
}

// Stored notes that a shard's store durably holds all entries up to an index.
func (l *Log) Stored(shard uint32, index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if index < l.stored[shard] { // Its store has been replaced, and may need any segment again.
		l.unstored = slices.Clone(l.segments)
	}
	l.stored[shard] = index
	l.ends[shard] = l.ends[shard].after(index)
}

// Collect removes the segments that nobody needs.
func (l *Log) Collect() error {
	_, err := l.CollectSome(math.MaxInt)
	return err
}

// CollectSome removes up to a number of those, the oldest first, and reports whether more are left.
func (l *Log) CollectSome(limit int) (more bool, err error) {
	var unused segmentSet
	l.mu.Lock()
	// Until this process has written, the newest intact segment may be any of them.
	if n := len(l.segments); n > 0 && l.segments[n-1].used > 0 {
		last := l.segments[n-1]
		for _, s := range l.unpinned.after(l.guarded()) {
			if s == last || l.needed(s) || l.held(s) || l.kept(s) {
				continue
			}
			if more = len(unused) == limit; more {
				break
			}
			unused = append(unused, s)
		}
	}
	for _, s := range unused {
		l.forget(s)
	}
	l.mu.Unlock()
	for _, s := range unused {
		if failure := l.dir.Remove(s.id.String()); !host.Damaged(failure) { // Only fsck can remove a file whose inode is damaged.
			err = errors.Join(err, failure)
		}
	}
	return more, err
}

// Close releases the file. It is for the writer.
func (l *Log) Close() error {
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}

// Drop forgets a shard whose replica is deleted, so that it holds no segment, and another replica of it starts afresh.
func (l *Log) Drop(shard uint32) {
	l.Pins(shard).UnpinAllBut(func(SegmentID) bool { return false })
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.promises, shard)
	delete(l.stored, shard)
	delete(l.holds, shard)
	delete(l.ends, shard)
	delete(l.fragments, shard)
	l.searched[shard] = true
	for _, s := range l.segments {
		delete(s.highest, shard)
	}
}
