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
	"slices"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A record has format 3 while a version is on trial or rejected, or the agent has roots, since earlier releases would miss that, and so must refuse it.
// At other times it has format 1, and any release can take over. Format 2 is only read (legacy.go).
const plainFormat, format = 1, pb.AgentRecordFormat

// stored is a record on the disk. The fields before it are those of format 1, which name the wanted version.
type stored struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	Object  string `json:"object"`
	File    string `json:"file"`
	// Client is the name in the agent's profile. Releases up to 0.6 wrote none.
	Client string `json:"client,omitzero"`
	version
	Contents ledgerlock.Hash `json:"contents_sha256"`
	// Serial grows with each save, so it tells whether the record or its mirror is the newer. Releases before 0.5 wrote none.
	Serial uint64 `json:"serial,omitzero"`
	record
	legacy
	// hasChecksum is set by readRecord.
	hasChecksum bool
}

const (
	recordName = "record.json"
	// Release 0.4 kept the copy of the good contents under this name, beside the record.
	oldCopyName = "good"
)

var errDamaged = errors.New("the agent's record is damaged")

// records is the folder, within a state directory, for one file's record. One agent at a time has it.
type records struct {
	path            string
	cluster, object string
	client          string
	kept            *target           // Its recovery folder has the copies and the mirror.
	serial          uint64            // This is the highest that has been read or written.
	copied          []ledgerlock.Hash // The last save has made these copies durable.
	disk            disk
	lock            io.Closer
	seen            fs.FileInfo // This is the record's file as it was when saved. It is nil until then.
	seenMirror      fs.FileInfo // This is the mirror as it was then. It is nil if there was none.
}

// openRecords names the folder after the path that the user gave, which stays the same when a link on it changes.
func openRecords(stateDir, cluster, object string, t *target) (*records, error) {
	r, err := lockRecords(filepath.Join(stateDir, "agent", fmt.Sprintf("%.12x", sha256.Sum256([]byte(t.named)))), t.path)
	if err != nil {
		return nil, err
	}
	r.cluster, r.object, r.kept = cluster, object, t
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

// load returns the newer of the record and its mirror, and whether there is a mirror, so that the file can hold no later version.
// It returns no versions if there is neither, or if the file is new to this object. A record with no serial knew nothing of a mirror that it may have left behind.
func (r *records) load() (_ record, mirrored bool, _ error) {
	s, err := readRecord(r.file())
	mirror := r.kept.loadMirror()
	r.serial = max(r.serial, s.Serial, mirror.Serial)
	trust := r.trustOf(s)
	if s.Format == 0 || mirror.Object == r.object {
		trust = trust.Joined(r.trustOf(mirror))
	}
	if mirror.Object != r.object || mirror.Cluster != r.cluster || mirror.Client != "" && mirror.Client != r.client {
		mirror = stored{} // It has come with a copy of another appliance's files.
	}
	if isMissing := s.Format == 0; mirror.Serial > s.Serial && (s.Serial > 0 || isMissing) && (err == nil || errors.Is(err, errDamaged)) {
		mirror.Done = mirror.Done && !isMissing // The hook runs again after any loss of the state directory.
		s, err = mirror, nil
	}
	if err != nil || s.Object != r.object || s.Cluster != r.cluster { // Approvals don't depend on the cluster.
		return record{Trust: trust}, false, err
	}
	if s.File != r.kept.path {
		r.kept.former = s.File
	}
	loaded, isSound := s.record, s.isSound()
	if len(s.Versions) == 0 && !s.installs() && (s.Version > 0 || s.State != "") {
		loaded, isSound = s.convert(s.Serial > 0 && s.Serial == mirror.Serial)
	}
	if !isSound {
		return record{Trust: trust}, false, fmt.Errorf("%w: %s", errDamaged, r.file())
	}
	loaded.fillInChanges()
	loaded.Trust = loaded.Trust.Joined(trust)
	return loaded, s.Serial > 0 && mirror.Serial > 0, nil
}

// trustOf returns what a record says about approvals for this object. Of another object's, only a final change still binds.
func (r *records) trustOf(s stored) approval.Memory {
	if s.Object == r.object {
		return s.Trust
	}
	return s.Trust.ForAnotherObject()
}

// readRecord returns the zero record if there is no such file.
func readRecord(path string) (s stored, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return stored{}, nil
	} else if err != nil {
		return stored{}, err
	}
	err = json.Unmarshal(data, &s)
	body, _, hasChecksum := bytes.Cut(data, []byte(checksumField))
	s.hasChecksum = hasChecksum
	switch {
	case hasChecksum && !bytes.Equal(bytes.TrimSpace(data), withChecksum(body)):
		return stored{}, fmt.Errorf("%w: %s", errDamaged, path)
	case s.Format > format:
		return stored{}, fmt.Errorf("%s has format %d, and this release reads format %d", path, s.Format, format)
	case err != nil || s.Format == 0:
		return stored{}, fmt.Errorf("%w: %s", errDamaged, path)
	}
	return s, nil
}

// checksumField comes last in a record, and covers the bytes before it. Records of earlier releases have none.
const checksumField = `,"crc32":`

// withChecksum ends a record's JSON, which is given without its closing brace.
func withChecksum(body []byte) []byte {
	return fmt.Appendf(nil, "%s%s%d}", body, checksumField, crc32.ChecksumIEEE(body))
}

func (r *records) encode(next record) []byte {
	s := stored{Format: plainFormat, Cluster: r.cluster, Object: r.object, File: r.kept.path, Client: r.client, Serial: r.serial, record: next}
	if next.installs() || next.newest(onTrial, rejected) != nil || !next.Trust.Roots.IsZero() {
		s.Format = format
	}
	if e := next.wanted(); e != nil {
		s.version, s.Contents = e.version, e.Contents
	}
	data, _ := json.Marshal(s) // The record has no field that can fail to encode.
	return append(withChecksum(data[:len(data)-1]), '\n')
}

// touched reports whether something else has changed the record, or its mirror, since it was saved.
func (r *records) touched() bool {
	if r.seen == nil || unchanged(r.file(), r.seen) && (r.seenMirror == nil || unchanged(r.kept.mirrorFile(), r.seenMirror)) {
		return false
	}
	r.seen = nil
	return true
}

// save stores some copies, the mirror and the record, in that order. No install is recorded without its copies, but any other
// record goes wherever there is room.
func (r *records) save(a saveRecord, contents map[ledgerlock.Hash][]byte) (result recordSaved) {
	t, next, copies := r.kept, a.record, a.copies
	r.serial++
	r.seen = nil
	data := r.encode(next)
	for _, sum := range copies {
		if !slices.Contains(r.copied, sum) || t.copyNames()[sum] == "" {
			result.err = cmp.Or(result.err, t.saveCopy(sum, contents[sum]))
		}
	}
	r.copied = nil
	if result.err == nil {
		r.copied = copies
	}
	store := func(write func() error) {
		if result.err == nil || !next.installs() {
			err := write()
			result.err, result.durable = cmp.Or(result.err, err), result.durable || err == nil
		}
	}
	if a.isCurrent || t.mirrorSize() > 0 {
		store(func() error { return t.saveMirror(data, next.installs()) })
	}
	store(func() error { return r.write(data) })
	if result.err == nil && exists(r.oldCopy()) {
		result.err = r.disk.remove(host.DirAt(r.path), oldCopyName)
	}
	if result.err == nil {
		r.seenMirror, _ = os.Stat(t.mirrorFile())
		r.seen, result.err = os.Stat(r.file())
	}
	return result
}

func (r *records) write(data []byte) error {
	dir, err := host.OpenUsersDir(r.path) // The directory is opened afresh, since a restore may have replaced it.
	if err != nil {
		return err
	}
	return r.disk.replace(dir, recordName, recordName+".tmp", func(f host.File) error {
		host.LeaveToOwner(dir, f, ".")
		_, err := f.WriteAt(data, 0)
		return err
	})
}

// The mirror is a second file with the record, in the recovery folder. It is written first, and it stays for good, so trials,
// rejections and approvals outlast the loss or the restore of the state directory. It is written in place, so a full disk
// takes it too. A write that is torn fails its checksum, and the state directory then has the record from before.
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

// loadMirror returns the zero record if there is no sound mirror. Every release has given its mirrors a checksum, so one without is torn.
func (t *target) loadMirror() stored {
	if t.mirrorSize() > 0 {
		if s, _ := readRecord(t.mirrorFile()); s.hasChecksum {
			return s
		}
	}
	return stored{}
}

// saveMirror leaves the record of an install enough room for the trial's failure.
func (t *target) saveMirror(data []byte, installs bool) error {
	size, needed := t.mirrorSize(), len(data)
	if installs {
		needed += mirrorRoom
	}
	padded := func(size int) []byte { return slices.Concat(data, bytes.Repeat([]byte{' '}, size-len(data))) }
	if needed <= size {
		return t.disk.overwrite(host.DirAt(t.folder()), mirrorName, padded(size))
	}
	dir, err := t.openFolder(t.owner())
	if err != nil {
		return err
	}
	return t.disk.replace(dir, mirrorName, mirrorName+".tmp", func(f host.File) error {
		_, err := f.WriteAt(padded(len(data)+mirrorRoom), 0)
		return err
	})
}
