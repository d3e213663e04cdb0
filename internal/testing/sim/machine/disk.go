package machine

import (
	"maps"
	"slices"
	"time"
)

// sector is the unit in which a write can be torn.
const sector = 512

// Failure is what becomes of a write or a sync that returns an error.
type Failure int

// The failures.
const (
	Lost Failure = iota + 1
	StoredAnyway
	// FullAtSync loses the writes, and reports a full disk only at their sync, as NFS does.
	FullAtSync
)

// Disk is one directory, and outlives the processes that use it through Process.Dir.
type Disk struct {
	Name string
	// SyncTime is the usual time that a sync takes.
	SyncTime time.Duration
	// Steady makes every sync take just that long, so that two runs can be compared.
	Steady bool
	// SyncsPerSecond caps their rate, as a cloud disk's IOPS do, unless it is 0.
	SyncsPerSecond int
	// ReadTime is how long a read takes, and many can be under way at once. But all of them together get only
	// ReadRate bytes a second, and a sync waits behind them. Reads take no time while both are 0.
	ReadTime time.Duration
	ReadRate int
	// RemoveTime is how long the disk is busy with each file that is removed. A sync waits behind that too.
	RemoveTime time.Duration
	// OnRead, if set, is told when each read that takes time begins.
	OnRead func(at time.Duration)
	// FailNext makes the next write or sync fail.
	FailNext Failure
	// Unreadable fails every read with an I/O error, though no byte is damaged.
	Unreadable bool
	// WeakSector, if set, is bytes that take 10 s to read.
	WeakSector []byte
	// Full fails whatever needs more space.
	Full bool
	// OnSync, if set, is called by the task that syncs: as it begins to wait, and once its writes are durable.
	OnSync func(p *Process, durable bool)

	capacity  capacity
	world     *World
	files     map[string]*file // as a process sees them
	durable   map[string]*file
	moves     []move        // from durable to files
	moved     int           // moves that have left the list
	nextSync  time.Duration // This is when the cap lets the next one start.
	readUntil time.Duration // The reads so far keep the disk busy until then.
	stalls    int
	stalled   []*task
	holder    *Process // of the lock
	locks     *lockFile
	identity  uint64
	tags      []*pathTag
}

// move is a creation, a removal or a rename. It happens whole or not at all.
type move struct {
	from, to string
	file     *file
}

func (m move) apply(files map[string]*file) {
	if delete(files, m.from); m.to != "" {
		files[m.to] = m.file
	}
}

type file struct {
	visible, durable image
	writes           []write // from durable to visible
	written          int     // writes that have left the list
}

// image is a file's bytes. Those from len(data) to size are zeros.
type image struct {
	data   []byte
	size   int64
	shared bool // with a clone, so data is copied before it is changed
}

func (i *image) clone() image {
	i.shared = true
	return *i
}

// write with no data only makes the file longer.
type write struct {
	offset int64
	data   []byte
}

func (i *image) apply(w write) {
	end := w.offset + int64(len(w.data))
	if i.size = max(i.size, end); len(w.data) > 0 {
		if i.shared {
			i.data, i.shared = slices.Clone(i.data), false
		}
		i.data = append(i.data, make([]byte, max(0, int(end)-len(i.data)))...)
		copy(i.data[w.offset:], w.data)
	}
}

// NewDisk returns an empty directory.
func (w *World) NewDisk(name string) *Disk {
	return &Disk{Name: name, SyncTime: 300 * time.Microsecond, world: w, files: map[string]*file{}, durable: map[string]*file{}}
}

// Names lists the files, sorted.
func (d *Disk) Names() []string { return slices.Sorted(maps.Keys(d.files)) }

// Stall keeps every sync waiting until release is called.
func (d *Disk) Stall() (release func()) {
	d.stalls++
	return func() {
		d.stalls--
		for _, t := range d.stalled {
			d.world.wake(t)
		}
	}
}

// LosePower decides what becomes of everything unsynced: it is all lost, all kept,
// cut off at some point, or kept sector by sector and name by name at random.
func (d *Disk) LosePower() {
	r := d.world.Rand
	left := r.IntN(12)
	survives := []func() bool{
		func() bool { return false },
		func() bool { return true },
		func() bool { left--; return left >= 0 },
		func() bool { return r.IntN(2) == 0 },
	}[r.IntN(4)]
	for _, m := range d.moves {
		if survives() {
			m.apply(d.durable)
		}
	}
	d.files, d.moves = maps.Clone(d.durable), nil
	for _, name := range d.Names() {
		f := d.files[name]
		for _, w := range f.writes {
			for more := true; more; more = len(w.data) > 0 {
				n := min(len(w.data), int(sector-w.offset%sector))
				if survives() {
					f.durable.apply(write{w.offset, w.data[:n]})
				}
				w = write{w.offset + int64(n), w.data[n:]}
			}
		}
		f.visible, f.writes = f.durable.clone(), nil
	}
}

// Copy returns a new disk that durably holds what a process would read from this one now.
func (d *Disk) Copy() *Disk {
	c := d.world.NewDisk(d.Name)
	c.ReplaceWith(d)
	return c
}

// ReplaceWith deletes the directory, with its numbered locks, and puts a copy of another in its place.
func (d *Disk) ReplaceWith(other *Disk) {
	d.files, d.durable = map[string]*file{}, map[string]*file{}
	d.moved, d.moves = d.moved+len(d.moves), nil
	d.locks, d.identity = nil, other.identity
	for name := range other.files {
		other.CopyFile(name, d)
	}
}

// Exchange moves each of two directories to the other's path, with its numbered locks. Nobody may be writing to either.
func (d *Disk) Exchange(other *Disk) {
	here, there := d.Copy(), other.Copy()
	ourLocks, theirLocks := d.locks, other.locks
	d.ReplaceWith(there)
	other.ReplaceWith(here)
	d.locks, other.locks = theirLocks, ourLocks
}

// CopyFile puts a file on another disk, durably, if it exists. A copy that takes time is made of these.
func (d *Disk) CopyFile(name string, to *Disk) { d.CopyFileAs(name, to, name) }

// CopyFileAs is CopyFile, under another name.
func (d *Disk) CopyFileAs(name string, to *Disk, as string) {
	if f := d.files[name]; f != nil {
		c := &file{visible: f.visible.clone(), durable: f.visible.clone()}
		to.files[as], to.durable[as] = c, c
	}
}

// Durable returns what a file is sure to hold after a loss of power, less any zeros that were never written.
// It must not be changed.
func (d *Disk) Durable(name string) []byte {
	if f := d.durable[name]; f != nil {
		return f.durable.data
	}
	return nil
}

// Damage replaces a file's bytes, behind the back of whoever uses it, with what change makes of them.
// If the result is shorter, the file is cut there.
func (d *Disk) Damage(name string, change func([]byte) []byte) {
	f := d.files[name]
	data := change(slices.Clone(f.visible.data))
	if len(data) < len(f.visible.data) {
		f.visible.size = int64(len(data))
	}
	f.visible.data = data
	f.durable, f.written, f.writes = f.visible.clone(), f.written+len(f.writes), nil
}

// Delete removes a file behind the back of whoever uses it.
func (d *Disk) Delete(name string) {
	delete(d.files, name)
	delete(d.durable, name)
}
