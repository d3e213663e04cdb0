package agent

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// The mirror is a second file with the record, in the recovery folder. It is written first, so a trial outlasts the loss or
// the restore of the state directory. It is written in place, so a full disk takes it too. A write that is torn fails
// its checksum, and the state directory then has the record from before.
const (
	mirrorName = "record"
	// mirrorRoom is how much a record may grow within its mirror. It is more than a failure and its longest text need.
	mirrorRoom = 12 << 10
)

func (t *target) mirrorFile() string { return filepath.Join(t.folder(), mirrorName) }

// mirrorSize is 0 unless the agent's own user has made the mirror. The file's owner may write the folder, but has no say in the record.
func (t *target) mirrorSize() int {
	info, err := os.Lstat(t.mirrorFile())
	if err != nil || !info.Mode().IsRegular() || host.OwnerOf(info) != os.Geteuid() {
		return 0
	}
	return int(info.Size())
}

// loadMirror returns the zero record if there is no sound mirror.
func (t *target) loadMirror() (r record) {
	if t.mirrorSize() > 0 {
		r, _ = readRecord(t.mirrorFile())
	}
	return r
}

// saveMirror leaves the record of a trial enough room for the trial's failure.
func (t *target) saveMirror(r record) error {
	data, size := r.encode(), t.mirrorSize()
	needed := len(data)
	if r.Good != nil {
		needed += mirrorRoom
	}
	padded := func(size int) []byte { return append(data, bytes.Repeat([]byte{' '}, size-len(data))...) }
	if needed <= size {
		return t.disk.overwrite(host.DirAt(t.folder()), mirrorName, padded(size))
	}
	dir, err := t.openFolder(t.owner())
	if err != nil {
		return err
	}
	const slack = 2 << 10 // The counts of the trial's runs and waits go here.
	return t.disk.replace(dir, mirrorName, mirrorName+".tmp", func(f host.File) error {
		_, err := f.WriteAt(padded(needed+slack), 0)
		return err
	})
}
