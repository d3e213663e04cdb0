package anchoredlog

import (
	"math"
	"sync/atomic"
)

// A node keeps a reserve on its disk, for the writes that it makes even when it takes no new commits: the entries of
// reads, resolves and key rotations, checkpoints, and the copies that a sweep makes before it can free a segment.
// As the free space falls, it stops, in this order:
//
//	1.25 reserves   copying for a new replica, so that a split or a move never takes the room of commits
//	1 reserve       leading, if it can hand over. It is now short of space, and counts toward no majority for new commits.
//	0.5 reserves    following a group that does without it, and catching up
//
// An entry takes space twice: in the log, and in the checkpoint that lets go of its segment. A write that finds no room waits,
// and a checkpoint that waits holds up every way of making room. So the last threshold counts what earlier entries are still owed.

// MaxReserve is several times what a node's checkpoints and compactions can write at once, however large its stores are.
const MaxReserve = 2 << 30

// plenty stands for the free space of a disk whose size is not known.
const plenty = math.MaxInt64 / 4

// ReserveOf returns the reserve for a disk of some size.
func ReserveOf(size int64) int64 { return min(size/4, MaxReserve) }

// Disk is a measurement of a node's disk, in bytes.
type Disk struct {
	Size    int64 // This is 0 if it is not known.
	Reserve int64 // This is 0 if the disk's size is not known.
	Free    int64
	Ballast int64 // The node holds this part of the reserve in a file, so it is not free.
	Inodes  Inodes
	Short   bool // The node is short of bytes, or of inodes.

	// These are from just before the disk was asked, so that no write is missed both by them and by Free.
	entries
}

// entries is how far the log had come with its entries, in bytes.
type entries struct {
	written  int64 // It had written so many in all.
	unstored int64 // No store had taken these of them yet.
}

// Inodes is a measurement of the files that a disk can still take. It is zero if the disk has no known limit.
type Inodes struct{ Reserve, Free, Ballast int64 }

const (
	maxInodeReserve = 4096
	// inodesPerCheckpoint is more files than one makes.
	inodesPerCheckpoint = 16
)

// InodesOf returns the measurement of a disk with some inodes in all, of which the node holds some as ballast.
func InodesOf(total, free, ballast int64) Inodes {
	if total == 0 {
		return Inodes{}
	}
	return Inodes{min(total/4, maxInodeReserve), free, ballast}
}

func (n Inodes) spare() int64 { return n.Free + n.Ballast - n.Reserve }

// Short reports whether so few are free that a shortage begins, or goes on.
func (n Inodes) Short() bool { return n.spare() < n.Reserve/8 }

// Exhausted reports whether the few that are left must stay for the log.
func (n Inodes) Exhausted() bool { return n.Reserve > 0 && n.Free < inodesPerCheckpoint }

// Spare is what commits may still use. It is negative once the reserve is in use.
func (d *Disk) Spare() int64 { return d.Free + d.Ballast - d.Reserve }

// FitsCopy reports whether a new replica has room for so many more bytes.
func (d *Disk) FitsCopy(size int64) bool { return size <= d.RoomForCopies() }

// RoomForCopies is the number of bytes that new replicas may take. It is negative while inodes are short.
func (d *Disk) RoomForCopies() int64 {
	room := d.Spare() - d.Reserve/4
	if d.Short {
		return min(room, -1)
	}
	return room
}

// FitsEntries reports whether a quarter of the reserve would be left after so many bytes of entries. A retention needs that.
func (d *Disk) FitsEntries(size int64) bool { return d.Free+d.Ballast-size >= d.Reserve/4 }

// Exhausted reports whether half of the reserve is gone.
func (d *Disk) Exhausted() bool { return d.Spare() < -d.Reserve/2 }

// Batch is the most that the node should owe its disk at once, as in entries that await a checkpoint.
func (d *Disk) Batch() int64 { return d.Free / 8 }

// Space holds the latest measurement of a node's disk.
type Space struct {
	latest             atomic.Pointer[Disk]
	submitted, written atomic.Int64 // These count the bytes of all entries.
	measuring          entries      // This belongs to the goroutine that measures the disk.
}

// Unowed returns the latest measurement, less the space that the entries which have been submitted will still take.
func (s *Space) Unowed() Disk {
	d := *s.Disk()
	if d.Size > 0 {
		d.Free -= d.unstored + 2*(s.submitted.Load()-d.written)
	}
	return d
}

// BeginMeasurement comes before the disk is asked for what NoteDisk is told.
func (l *Log) BeginMeasurement() {
	l.measuring.written = l.written.Load()
	l.measuring.unstored = l.WAL.Unstored(MaxReserve)
}

var unmeasured = Disk{Free: plenty}

// Disk returns the latest measurement, which must not be changed.
func (s *Space) Disk() *Disk {
	if d := s.latest.Load(); d != nil {
		return d
	}
	return &unmeasured
}

// NoteDisk takes a measurement of the node's disk. A size of 0 means that none could be made.
func (l *Log) NoteDisk(size, free, ballast int64) { l.NoteDiskAndInodes(size, free, ballast, Inodes{}) }

// NoteDiskAndInodes is NoteDisk for a disk that may run out of inodes too.
func (l *Log) NoteDiskAndInodes(size, free, ballast int64, inodes Inodes) {
	d := &Disk{Size: size, Reserve: ReserveOf(size), Free: free, Ballast: ballast, Inodes: inodes, entries: l.measuring}
	if size == 0 {
		d = new(unmeasured)
	}
	// A shortage ends only with some room to spare, so that it doesn't end and begin with each checkpoint.
	d.Short = d.Spare() < 0 || l.Disk().Short && d.Spare() < d.Reserve/8
	d.Short = d.Short || d.Inodes.spare() < 0 || l.Disk().Short && d.Inodes.Short()
	l.latest.Store(d)
	l.WAL.LimitSegments(d.Batch() / 2)
}

// NeedsSpace reports whether the disk has less than another reserve to spare, so that commits may soon wait for whatever can be deleted.
func (l *Log) NeedsSpace() bool {
	disk := l.Disk()
	return disk.Spare() < disk.Reserve
}
