package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A store that is only read is opened with its manifest mended. Two ways to mend one can be wrong, so the tables must bear them out.
//
//   - The manifest's copy may go on beyond it because a running directory was copied. Some of the later tables are then missing or unfinished.
//   - Wider damage can pass for a flipped bit. The record then describes tables that don't exist.

// openMended opens a store's database for reading.
func openMended(c Config) (*db, error) {
	files := &mendedFS{FS: sectorFS{c.FS}, goOn: true}
	d, err := files.open(c)
	if err != nil && files.wentOn {
		return (&mendedFS{FS: files.FS}).open(c)
	}
	return d, err
}

// mendedFS shows a reader the manifests with their holes filled and their flipped bits undone, and the markers that are missing.
type mendedFS struct {
	vfs.FS
	goOn bool // A manifest goes on as far as its copy does.
	// These say what it has done to the manifest that Pebble has read.
	wentOn, unflipped bool
}

func (m *mendedFS) open(c Config) (*db, error) {
	tune := c.Tune
	c.FS, c.Tune = locklessFS{m}, func(o *pebble.Options) {
		if tune != nil {
			tune(o)
		}
		o.ReadOnly, o.DisableConsistencyCheck, o.DisableAutomaticCompactions = true, true, true
	}
	d, err := openDB(c)
	if err != nil || !m.wentOn && !m.unflipped {
		return d, err
	}
	if err := d.use(func(p *pebble.DB) error { return d.confirmTables(p, m.unflipped) }); err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

// read returns a manifest as it is shown, and whether its copy's end is part of that.
func (m *mendedFS) read(path string) (data []byte, wentOn bool, _ error) {
	file, err := readManifest(m.FS, path)
	if m.goOn && len(file.longer) > 0 && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		return file.longer, true, nil
	}
	return file.data, false, err
}

func (m *mendedFS) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasPrefix(m.PathBase(path), manifestPrefix) {
		return m.FS.Open(path, opts...)
	}
	data, wentOn, err := m.read(path)
	if err != nil {
		return nil, err
	}
	mended := bytes.Clone(data)
	mendManifest(mended)
	m.wentOn, m.unflipped = wentOn, !bytes.Equal(mended, data)
	return vfs.NewMemFile(mended), nil
}

// List takes the newest manifest that was finished. Such a one starts with a list of tables, and has at least one change to that.
func (m *mendedFS) List(dir string) ([]string, error) {
	names, err := m.FS.List(dir)
	if err != nil {
		return nil, err
	}
	if lastWith(names, formatMarker) == "" {
		names = append(names, fmt.Sprintf("%s000001.%s", formatMarker, pebbleFormat))
	}
	left := slices.Clone(names)
	for _, name := range names {
		if number, is := strings.CutPrefix(name, manifestCopyPrefix); is && m.goOn {
			left = append(left, manifestPrefix+number)
		}
	}
	for lastWith(names, manifestMarker) == "" && lastWith(left, manifestPrefix) != "" {
		newest := lastWith(left, manifestPrefix)
		data, _, err := m.read(m.PathJoin(dir, newest))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if records, _ := mendManifest(data); records >= 2 {
			names = append(names, manifestMarker+"000001."+newest)
		}
		left = slices.DeleteFunc(left, func(name string) bool { return name == newest })
	}
	return names, nil
}

// confirmTables fails unless each table that the manifest lists is there, with the size that it gives, and if wanted with those keys.
func (d *db) confirmTables(p *pebble.DB, keys bool) error {
	levels, err := p.SSTables()
	if err != nil {
		return err
	}
	next := nextSequence(p)
	for _, table := range slices.Concat(levels...) {
		name := table.BackingSSTNum.String() + ".sst"
		file, err := d.options.FS.Stat(d.options.FS.PathJoin(d.dir, name))
		if err != nil {
			return err
		}
		mismatch := corrupt(name + " is not as its mended manifest says")
		if uint64(file.Size()) != table.Size || table.LargestSeqNum >= next {
			return mismatch
		}
		if !keys {
			continue
		}
		err = d.readTable(name, func(rows sstable.Iterator) error {
			if kv := rows.First(); kv != nil && bytes.Compare(kv.K.UserKey, table.Smallest.UserKey) < 0 || rows.Error() != nil {
				return cmp.Or(rows.Error(), mismatch)
			}
			if kv := rows.Last(); kv != nil && bytes.Compare(kv.K.UserKey, table.Largest.UserKey) > 0 {
				return mismatch
			}
			return rows.Error()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkAgainstCopy is checkManifest for a store that has yet to be opened. A manifest that is shorter than its copy is damaged
// only if the copy leads to later rows, and has their tables.
func checkAgainstCopy(c Config, files vfs.FS, names []string) error {
	reach := func(goOn bool) pebble.SeqNum {
		d, err := (&mendedFS{FS: sectorFS{c.FS}, goOn: goOn}).open(c)
		if err != nil {
			return 0
		}
		defer func() { _ = d.close() }() // It is only read.
		return nextSequence(d.pebble)
	}
	err := checkManifest(files, c.Dir, names)
	if errors.Is(err, errShorterThanCopy) && reach(true) <= reach(false) {
		return nil
	}
	return err
}
