package pebblefs

import (
	"bytes"
	"errors"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Rows have copies on other replicas. A manifest has none, since each replica has other tables. So each has a copy beside it,
// which gets every record once the manifest has synced that. It is synced too, but a failure to write it is ignored:
// it may lack any record, but has none that the manifest did not have. Only a reader of a damaged manifest needs it.

const manifestCopyPrefix = "manifest-copy-"

// copyOf returns the path of a manifest's copy, or "" for any other file.
func copyOf(files vfs.FS, path string) string {
	if number, is := strings.CutPrefix(files.PathBase(path), manifestPrefix); is {
		return files.PathJoin(files.PathDir(path), manifestCopyPrefix+number)
	}
	return ""
}

// copyingFS keeps those copies. It holds no file open for them.
type copyingFS struct{ vfs.FS }

func (fs copyingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(path, category)
	if second := copyOf(fs, path); err == nil && second != "" {
		_ = fs.FS.Remove(second)
		return &copiedManifest{File: f, files: fs.FS, second: second}, nil
	}
	return f, err
}

func (fs copyingFS) Remove(path string) error {
	if second := copyOf(fs, path); second != "" {
		_ = fs.FS.Remove(second)
	}
	return fs.FS.Remove(path)
}

type copiedManifest struct {
	vfs.File
	files    vfs.FS
	second   string
	synced   int64
	unsynced []byte
}

func (m *copiedManifest) Write(b []byte) (int, error) {
	had := len(m.unsynced)
	m.unsynced = append(m.unsynced, b...) // A write may change its buffer.
	n, err := m.File.Write(b)
	m.unsynced = m.unsynced[:had+max(n, 0)]
	return n, err
}

func (m *copiedManifest) Sync() error {
	if err := m.File.Sync(); err != nil {
		return err
	}
	if f, err := m.files.OpenReadWrite(m.second, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = f.WriteAt(m.unsynced, m.synced)
		_ = errors.Join(f.Sync(), f.Close())
	}
	m.synced, m.unsynced = m.synced+int64(len(m.unsynced)), nil
	return nil
}

// manifestFile is what has been read of a manifest and its copy.
type manifestFile struct {
	data   []byte // This is the manifest, with the damaged pieces that its copy has intact put right.
	filled bool   // There were such pieces.
	// longer is set if the copy goes on where the manifest ends with a whole piece, or if the manifest is gone. That is damage,
	// unless a copy of a running directory has caught the two at different times. Only the tables can tell.
	longer []byte
}

func readManifest(files vfs.FS, path string) (m manifestFile, err error) {
	second, _ := ReadFile(files, copyOf(files, path)) // This comes first, since the manifest may be growing.
	data, err := ReadFile(files, path)
	switch {
	case host.Damaged(err) && errors.Is(err, ErrCorrupt) && len(second) > 0: // The manifest has a bad sector.
		return manifestFile{data: second, filled: true}, nil
	case errors.Is(err, os.ErrNotExist):
		return manifestFile{longer: second}, err
	case err != nil:
		return m, err
	}
	m.data, m.filled = fillManifest(data, second, len(data) == 0)
	if longer, _ := fillManifest(data, second, true); len(longer) > len(m.data) {
		m.longer = longer
	}
	return m, nil
}

// fillManifest takes from a copy the pieces that are damaged. It goes on beyond a manifest that ends with a whole piece only if told to.
func fillManifest(data, second []byte, goOn bool) (_ []byte, filled bool) {
	mended, at := make([]byte, max(len(data), len(second))), 0
	copy(mended, data)
	for at+pieceHeader <= len(second) && (at != len(data) || goOn) {
		rest := restOfBlock(mended, at)
		own, other := intactPiece(rest), intactPiece(restOfBlock(second, at))
		switch {
		case len(rest) < pieceHeader: // This is padding.
			at += len(rest)
		case own != nil && other != nil && !bytes.Equal(own, other): // An earlier release has written another manifest of this name.
			return data, false
		case own != nil:
			at += len(own)
		case other != nil:
			at, filled = at+copy(rest, other), true
		default:
			return mended[:max(at, len(data))], filled
		}
	}
	return mended[:max(at, len(data))], filled || at > len(data)
}
