package agent

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A record has the higher format only while it guards the file against a version: during a trial that can go back, and
// after going back. Earlier releases would install a rejected version or miss the good copy, and so must refuse it.
const (
	plainFormat = 1
	format      = 2
)

func (r *record) lowestFormat() int {
	if r.countsRuns() || r.wentBack() || len(r.Rejected) > 0 {
		return format
	}
	return plainFormat
}

const (
	recordName = "record.json"
	// Release 0.4 kept the copy of the good contents under this name, beside the record.
	oldCopyName = "good"
)

var errDamaged = errors.New("the agent's record is damaged")

// records is the folder, within a state directory, for one file's record. One agent at a time has it.
type records struct {
	path   string
	kept   *target // Its recovery folder has the copy and the mirror.
	serial uint64  // This is the highest that has been read or written.
	disk   disk
	lock   io.Closer
	saved  record
	seen   fs.FileInfo // This is the record's file as it was when saved. It is nil until then.
}

// openRecords names the folder after the path that the user gave, which stays the same when a link on it changes.
func openRecords(stateDir string, t *target) (*records, error) {
	r, err := lockRecords(filepath.Join(stateDir, "agent", fmt.Sprintf("%.12x", sha256.Sum256([]byte(t.named)))), t.path)
	if err != nil {
		return nil, err
	}
	r.kept = t
	folders, err := os.ReadDir(filepath.Dir(r.path))
	for i := 0; err == nil && i < len(folders); i++ {
		err = r.takeOver(filepath.Join(filepath.Dir(r.path), folders[i].Name()), t.path)
	}
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func lockRecords(path, file string) (*records, error) {
	r := &records{path: path, disk: realDisk{}}
	dir, err := host.OpenUsersDir(r.path)
	if err == nil {
		r.lock, err = dir.Lock()
	}
	if errors.Is(err, host.ErrLocked) {
		return nil, anotherAgent(file)
	}
	return r, err
}

// takeOver moves another folder's record, copy and proofs here, if they are the file's newest.
// The file may have been named by another path before, and earlier releases named the folder after a link's target.
func (r *records) takeOver(path, file string) error {
	if found, _ := readRecord(filepath.Join(path, recordName)); path == r.path || found.File != file { // What can't be read is another file's.
		return nil
	}
	other, err := lockRecords(path, file)
	if err != nil {
		return err
	}
	defer other.close()
	theirs, err := os.Stat(other.file())
	if own, missing := os.Stat(r.file()); err != nil || missing == nil && !theirs.ModTime().After(own.ModTime()) {
		return err
	}
	if _, err := os.Stat(other.proofs()); err == nil { // They go first, so that the next start finishes a move that was cut short.
		if err := errors.Join(os.RemoveAll(r.proofs()), os.Rename(other.proofs(), r.proofs())); err != nil {
			return err
		}
	}
	if err := os.Rename(other.oldCopy(), r.oldCopy()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Rename(other.file(), r.file())
}

// proofs is the state directory of the agent's client.
func (r *records) proofs() string { return filepath.Join(r.path, "proofs") }

func (r *records) close() { _ = r.lock.Close() }

func (r *records) file() string { return filepath.Join(r.path, recordName) }

func (r *records) oldCopy() string { return filepath.Join(r.path, oldCopyName) }

// load returns the newer of the record and its mirror, or the zero record if there is neither.
// A record with no serial is from an earlier release, which knew nothing of a mirror that it may have left behind.
func (r *records) load() (record, error) {
	loaded, err := readRecord(r.file())
	mirror := r.kept.loadMirror()
	r.serial = max(r.serial, loaded.Serial, mirror.Serial)
	if mirror.Serial > loaded.Serial && (loaded.Serial > 0 || loaded.State == "") && (err == nil || errors.Is(err, errDamaged)) {
		if loaded.State == "" { // The hook runs again after any loss of the state directory.
			mirror.fileChanged()
		}
		return mirror, nil
	}
	return loaded, err
}

// readRecord returns the zero record if there is no such file.
func readRecord(path string) (loaded record, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return record{}, nil
	} else if err != nil {
		return record{}, err
	}
	if err = json.Unmarshal(data, &loaded); loaded.State == "" { // Earlier releases knew only these two states.
		if loaded.State = trying; loaded.Done {
			loaded.State = keeping
		}
	}
	switch body, _, hasChecksum := bytes.Cut(data, []byte(checksumField)); {
	case hasChecksum && !bytes.Equal(bytes.TrimSpace(data), withChecksum(body)):
		return record{}, fmt.Errorf("%w: %s", errDamaged, path)
	case loaded.Format > format:
		return record{}, fmt.Errorf("%s has format %d, and this release reads format %d", path, loaded.Format, format)
	case err != nil || !loaded.isSound():
		return record{}, fmt.Errorf("%w: %s", errDamaged, path)
	}
	return loaded, nil
}

// checksumField comes last in a record, and covers the bytes before it. Records of earlier releases have none.
const checksumField = `,"crc32":`

// withChecksum ends a record's JSON, which is given without its closing brace.
func withChecksum(body []byte) []byte {
	return fmt.Appendf(nil, "%s%s%d}", body, checksumField, crc32.ChecksumIEEE(body))
}

func (r *record) encode() []byte {
	data, _ := json.Marshal(r) // The record has no field that can fail to encode.
	return append(withChecksum(data[:len(data)-1]), '\n')
}

// touched reports whether something else has changed the record since it was saved. The next save then writes it.
func (r *records) touched() bool {
	if r.seen == nil || unchanged(r.file(), r.seen) {
		return false
	}
	r.seen = nil
	return true
}

// save returns once the record is durable, with the good contents that it names. Those are nil if they are not known.
// It writes nothing that is there already. No trial is recorded without its copy, but any other record goes wherever there is room.
func (r *records) save(next record, good []byte) (err error) {
	next.Format, next.Serial = next.lowestFormat(), r.saved.Serial
	t, copied := r.kept, next.copied()
	hasCopy := copied != nil && good != nil // A record whose copy is gone may be from a snapshot, so it starts no mirror.
	if reflect.DeepEqual(next, r.saved) && r.seen != nil && (!hasCopy || t.mirrorSize() > 0) {
		return nil
	}
	r.serial++
	next.Serial, r.seen = r.serial, nil
	if hasCopy {
		err = t.saveCopy(copied.Contents, good)
	}
	if (err == nil || next.Good == nil) && (hasCopy || t.mirrorSize() > 0) {
		err = cmp.Or(err, t.saveMirror(next))
	}
	if err == nil || next.Good == nil {
		err = cmp.Or(err, r.write(next))
	}
	if err == nil && exists(r.oldCopy()) {
		err = r.disk.remove(host.DirAt(r.path), oldCopyName)
	}
	if err == nil {
		r.saved = next
		r.seen, err = os.Stat(r.file())
	}
	return err
}

func (r *records) write(next record) error {
	dir, err := host.OpenUsersDir(r.path) // The directory is opened afresh, since a restore may have replaced it.
	if err != nil {
		return err
	}
	return r.disk.replace(dir, recordName, recordName+".tmp", func(f host.File) error {
		host.LeaveToOwner(dir, f, ".")
		_, err := f.WriteAt(next.encode(), 0)
		return err
	})
}
