package machine

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Dir is the process's way to a disk. It stops working when the process ends.
func (p *Process) Dir(d *Disk) host.Dir {
	if !slices.Contains(p.disks, d) {
		p.disks = append(p.disks, d)
	}
	return dir{p, d}
}

type dir struct {
	process *Process
	disk    *Disk
}

func (d dir) String() string { return d.disk.Name }

func (d dir) fail(op, name string, err error) error {
	return &fs.PathError{Op: op, Path: d.disk.Name + "/" + name, Err: err}
}

func (d dir) Open(name string) (host.File, error) {
	f := d.disk.files[name]
	if f == nil {
		return nil, d.fail("open", name, fs.ErrNotExist)
	}
	return &handle{dir: d, file: f, name: name}, nil
}

func (d dir) Create(name string) (host.File, error) { return d.create(name, 0) }

func (d dir) CreateDirect(name string, size int64) (host.File, error) { return d.create(name, size) }

func (d dir) create(name string, direct int64) (host.File, error) {
	if !d.disk.fits(direct) {
		return nil, d.fail("allocate", name, syscall.ENOSPC)
	}
	f := &file{visible: image{size: direct}, writes: []write{{offset: direct}}}
	if direct <= 64<<10 { // saves growing them
		f.visible.data, f.durable.data = make([]byte, 0, direct), make([]byte, 0, direct)
	}
	if err := d.move(move{to: name, file: f}); err != nil {
		return nil, err
	}
	return &handle{dir: d, file: f, name: name, direct: direct > 0}, nil
}

func (d dir) Rename(from, to string) error { return d.move(move{from, to, d.disk.files[from]}) }
func (d dir) List() ([]string, error)      { return d.disk.Names(), nil }

func (d dir) Remove(name string) error {
	err := d.Rename(name, "")
	if err == nil {
		d.disk.chargeRemoval()
	}
	return err
}

func (d dir) move(m move) error {
	if d.process.dead {
		return errKilled
	}
	if m.file == nil {
		return d.fail("move", m.from, fs.ErrNotExist)
	}
	m.apply(d.disk.files)
	d.disk.moves = append(d.disk.moves, m)
	return nil
}

func (d dir) SyncDir() error {
	disk := d.disk
	covered := disk.moved + len(disk.moves)
	return d.sync("", func() {
		for ; disk.moved < covered; disk.moved++ {
			disk.moves[0].apply(disk.durable)
			disk.moves = disk.moves[1:]
		}
	}, func() {
		disk.files, disk.moved, disk.moves = maps.Clone(disk.durable), disk.moved+len(disk.moves), nil
	})
}

// sync waits for the disk, and then either keeps what was written before the call, or loses all that is unsynced.
func (d dir) sync(name string, keep, lose func()) error {
	disk, w := d.disk, d.disk.world
	if disk.OnSync != nil && !d.process.dead {
		disk.OnSync(d.process, false)
	}
	var queued time.Duration
	if disk.SyncsPerSecond > 0 {
		queued = max(disk.nextSync-w.now, 0)
		disk.nextSync = w.now + queued + time.Second/time.Duration(disk.SyncsPerSecond)
	}
	queued = max(queued, disk.readUntil-w.taskTime())
	took := disk.SyncTime
	if !disk.Steady {
		took = w.around(took)
	}
	w.wait(context.Background(), queued+took)
	for disk.stalls > 0 {
		d.waitStalled()
	}
	failure := disk.FailNext
	if disk.FailNext = 0; failure == Lost || failure == FullAtSync {
		lose()
	} else {
		keep()
	}
	if failure == FullAtSync {
		return d.fail("sync", name, syscall.ENOSPC)
	} else if failure != 0 {
		return d.fail("sync", name, syscall.EIO)
	}
	if disk.OnSync != nil {
		disk.OnSync(d.process, true)
	}
	return nil
}

func (d dir) waitStalled() {
	disk, self := d.disk, d.disk.world.current
	disk.stalled = append(disk.stalled, self)
	defer func() { disk.stalled = slices.DeleteFunc(disk.stalled, func(t *task) bool { return t == self }) }()
	disk.world.wait(context.Background(), host.Forever)
}

func (d dir) Lock() (io.Closer, error) {
	if holder := d.disk.holder; holder != nil && !holder.dead {
		return nil, fmt.Errorf("%s: %w", d, host.ErrLocked)
	}
	d.disk.holder = d.process
	return lock{d}, nil
}

type lock struct{ dir }

func (l lock) Close() error {
	if l.disk.holder == l.process {
		l.disk.holder = nil
	}
	return nil
}

type handle struct {
	dir
	file           *file
	name           string
	direct, closed bool
}

func (h *handle) check(op string) error {
	if h.closed || h.process.dead {
		return h.fail(op, h.name, fs.ErrClosed)
	}
	return nil
}

func (h *handle) Close() error {
	defer func() { h.closed = true }()
	return h.check("close")
}

func (h *handle) Size() (int64, error) { return h.file.visible.size, h.check("stat") }

func (h *handle) ReadAt(b []byte, offset int64) (int, error) {
	if err := h.check("read"); err != nil {
		return 0, err
	}
	if h.direct || offset < 0 {
		return 0, h.fail("read", h.name, syscall.EINVAL)
	}
	if h.disk.Unreadable {
		return 0, h.fail("read", h.name, syscall.EIO)
	}
	visible := h.file.visible
	n := int(min(int64(len(b)), max(0, visible.size-offset)))
	h.disk.ChargeRead(n)
	clear(b[copy(b[:n], visible.data[min(offset, int64(len(visible.data))):]):n])
	h.disk.chargeWeakSector(b[:n])
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

func (h *handle) WriteAt(b []byte, offset int64) (int, error) {
	disk, f := h.disk, h.file
	switch err := h.check("write"); {
	case err != nil:
		return 0, err
	case h.direct && (len(b)%host.BlockSize != 0 || offset%host.BlockSize != 0):
		return 0, h.fail("write", h.name, syscall.EINVAL)
	case !disk.fits(offset + int64(len(b)) - f.visible.size):
		return 0, h.fail("write", h.name, syscall.ENOSPC)
	}
	var failure Failure
	if disk.FailNext != 0 && disk.FailNext != FullAtSync && disk.world.Chance(0.5) { // otherwise the sync fails
		failure, disk.FailNext = disk.FailNext, 0
	}
	if failure != Lost && len(b) > 0 {
		w := write{offset, slices.Clone(b)}
		disk.world.noteBytes(b)
		f.visible.apply(w)
		f.writes = append(f.writes, w)
	}
	if failure != 0 {
		return 0, h.fail("write", h.name, syscall.EIO)
	}
	return len(b), nil
}

func (h *handle) Sync() error {
	if h.closed {
		return h.check("sync")
	}
	f := h.file
	covered := f.written + len(f.writes)
	return h.sync(h.name, func() {
		for ; f.written < covered; f.written++ {
			f.durable.apply(f.writes[0])
			f.writes = f.writes[1:]
		}
	}, func() {
		f.visible, f.written, f.writes = f.durable.clone(), f.written+len(f.writes), nil
	})
}
