package pebblefs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A store that is only read is opened with its manifest mended. Two ways to mend one can be wrong, so the tables must bear them out.
//
//   - The manifest's copy may go on beyond it because a running directory was copied. Some of the later tables are then missing or unfinished.
//   - Wider damage can pass for a flipped bit. The record then describes tables that don't exist.

// Mended shows a reader the manifests with their holes filled and their flipped bits undone, and the markers that are missing.
type Mended struct {
	vfs.FS
	goOn bool // A manifest goes on as far as its copy does.
	// These say what it has done to the manifest that Pebble has read.
	WentOn, Unflipped bool
}

// Mend returns such a view of some files. If goOn is set, a manifest goes on as far as its copy does.
func Mend(files vfs.FS, goOn bool) *Mended { return &Mended{FS: sectorFS{files}, goOn: goOn} }

// Lock lets Pebble do without its lock file. The node has locked the whole data directory,
// and a reader that made that file could keep a store from being deleted.
func (*Mended) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// read returns a manifest as it is shown, and whether its copy's end is part of that.
func (m *Mended) read(path string) (data []byte, wentOn bool, _ error) {
	file, err := readManifest(m.FS, path)
	if m.goOn && len(file.longer) > 0 && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		return file.longer, true, nil
	}
	return file.data, false, err
}

func (m *Mended) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasPrefix(m.PathBase(path), manifestPrefix) {
		return m.FS.Open(path, opts...)
	}
	data, wentOn, err := m.read(path)
	if err != nil {
		return nil, err
	}
	mended := bytes.Clone(data)
	mendManifest(mended)
	m.WentOn, m.Unflipped = wentOn, !bytes.Equal(mended, data)
	return vfs.NewMemFile(mended), nil
}

// List takes the newest manifest that was finished. Such a one starts with a list of tables, and has at least one change to that.
func (m *Mended) List(dir string) ([]string, error) {
	names, err := m.FS.List(dir)
	if err != nil {
		return nil, err
	}
	if lastWith(names, formatMarker) == "" {
		names = append(names, fmt.Sprintf("%s000001.%s", formatMarker, FormatVersion))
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
