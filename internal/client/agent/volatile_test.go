//go:build unix

package agent

import (
	"bytes"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// volatileDisk changes real directories, and keeps track of what a power cut would leave of them. It never really syncs.
type volatileDisk struct {
	dirs   map[string]*volatileDir
	moment func(name string) // This is called before each operation, and after each sync.
	full   bool
	roomy  string // A directory with this prefix is on another disk, which never fills. It is empty for none.
	// events counts what a test has done on other goroutines, while the agent slept.
	events atomic.Int64

	flushed map[uint64]bool // This has the inodes of trees that have been flushed since their names were last used.
	// unflushed has the files and directories that a tree had, without a flush, when it was moved into place.
	unflushed []uint64
	exchanges [][2]string // These have not been synced.
}

func inodeOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func (d *volatileDisk) mounts() []mount { return nil }

func (d *volatileDisk) flush(f *os.File) error {
	if d.catchUp(); d.full {
		return syscall.ENOSPC
	}
	d.moment("flush")
	d.flushed[inodeOf(must.Get(f.Stat()))] = true
	return nil
}

func (d *volatileDisk) exchange(from, to string) error {
	d.moment("exchange")
	isNew := d.flushed[inodeOf(must.Get(os.Lstat(from)))] || !strings.HasSuffix(from, "-displaced") // Otherwise the displaced directory returns.
	if strings.HasSuffix(from, ".tmp") || !strings.Contains(from, "-recovery") && strings.Contains(from, ".ledgerlock-") && isNew {
		must.Do(filepath.Walk(from, func(_ string, info fs.FileInfo, err error) error {
			if !d.flushed[inodeOf(info)] && info.Mode().Type() != fs.ModeSymlink {
				d.unflushed = append(d.unflushed, inodeOf(info))
			}
			return err
		}))
		clear(d.flushed)
	}
	d.exchanges = append(d.exchanges, [2]string{from, to})
	return exchange(from, to)
}

// loseTrees empties what was not flushed, and undoes the exchanges that were not synced.
func (d *volatileDisk) loseTrees(root string, losesNames func(path string) bool) {
	must.Do(filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil && slices.Contains(d.unflushed, inodeOf(info)) {
			return os.RemoveAll(path)
		}
		return nil
	}))
	for _, e := range slices.Backward(d.exchanges) {
		if losesNames(filepath.Dir(e[1])) && exists(e[1]) {
			must.Do(exchange(e[1], e[0]))
		}
	}
	d.unflushed, d.exchanges = nil, nil
}

// catchUp orders those events before what follows. The fake clock alone does not, so each stand-in calls this before it uses the site.
func (d *volatileDisk) catchUp() { d.events.Load() }

type volatileDir struct {
	host.Dir
	moment         func(string)
	synced         func(dir string)
	names, durable map[string]*[]byte // These lead to each file's synced bytes.
}

type volatileFile struct {
	host.File
	moment func(string)
	synced *[]byte
}

// track takes what a directory holds when it is first seen to be durable.
func (d *volatileDisk) track(dir host.Dir) *volatileDir {
	if d.catchUp(); d.dirs[dir.String()] == nil {
		names := map[string]*[]byte{}
		for _, name := range must.Get(dir.List()) {
			names[name] = new(must.Get(host.ReadFile(dir, name)))
		}
		d.dirs[dir.String()] = &volatileDir{dir, d.moment, d.synced, names, maps.Clone(names)}
	}
	return d.dirs[dir.String()]
}

func (d *volatileDisk) replace(dir host.Dir, name, temporary string, fill func(host.File) error) error {
	if d.catchUp(); d.full && (d.roomy == "" || !strings.HasPrefix(dir.String(), d.roomy)) {
		return syscall.ENOSPC
	}
	var open host.File
	defer func() {
		if open != nil {
			_ = open.Close() // A cut may have left it open.
		}
	}()
	return realDisk{}.replace(d.track(dir), name, temporary, func(f host.File) error {
		open = f.(volatileFile).File
		d.moment("write " + temporary)
		return fill(open)
	})
}

// overwrite leaves a torn file if the power is cut before its sync.
func (d *volatileDisk) overwrite(dir host.Dir, name string, data []byte) error {
	synced := d.track(dir).names[name]
	d.moment("overwrite " + name)
	copy(*synced, data[:len(bytes.TrimSpace(data))-20])
	err := os.WriteFile(filepath.Join(dir.String(), name), data, 0o600)
	d.moment("sync")
	*synced = data
	return err
}

func (d *volatileDisk) move(from string, dir host.Dir, name string) error {
	if d.roomy != "" && strings.HasPrefix(from, d.roomy) {
		return syscall.EXDEV
	}
	source, to := d.track(host.DirAt(filepath.Dir(from))), d.track(dir)
	d.moment("move to " + name)
	to.names[name] = source.names[filepath.Base(from)]
	delete(source.names, filepath.Base(from))
	return realDisk{}.move(from, to, name)
}

func (d *volatileDisk) remove(dir host.Dir, name string) error {
	return realDisk{}.remove(d.track(dir), name)
}

func (d *volatileDisk) sync(dir host.Dir) error { return realDisk{}.sync(d.track(dir)) }

func (d *volatileDisk) synced(dir string) {
	d.exchanges = slices.DeleteFunc(d.exchanges, func(e [2]string) bool { return filepath.Dir(e[1]) == dir })
}

// losePower drops all bytes that were not synced. The directories that are chosen also lose such changes to their names.
func (d *volatileDisk) losePower(losesNames func(path string) bool) {
	for path, dir := range d.dirs {
		if !exists(path) {
			continue
		}
		for _, name := range must.Get(dir.List()) {
			must.Do(dir.Dir.Remove(name))
		}
		if losesNames(path) {
			dir.names = dir.durable
		}
		for name, synced := range dir.names {
			must.Do(os.WriteFile(filepath.Join(path, name), *synced, 0o600))
		}
	}
	clear(d.dirs)
}

func (d *volatileDir) Create(name string) (host.File, error) {
	d.moment("create " + name)
	f, err := d.Dir.Create(name)
	d.names[name] = new([]byte)
	return volatileFile{f, d.moment, d.names[name]}, err
}

func (d *volatileDir) Rename(from, to string) error {
	d.moment("rename to " + to)
	d.names[to] = d.names[from]
	delete(d.names, from)
	return d.Dir.Rename(from, to)
}

func (d *volatileDir) Remove(name string) error {
	d.moment("remove " + name)
	delete(d.names, name)
	return d.Dir.Remove(name)
}

func (d *volatileDir) SyncDir() error {
	d.moment("sync the directory")
	d.durable = maps.Clone(d.names)
	d.synced(d.String())
	d.moment("synced the directory")
	return nil
}

func (f volatileFile) Sync() error {
	f.moment("sync")
	*f.synced = make([]byte, must.Get(f.Size()))
	_, err := f.ReadAt(*f.synced, 0)
	return err
}
