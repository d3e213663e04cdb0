package agent

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// format numbers the record's format.
const format = 1

const recordName = "record.json"

var errDamaged = errors.New("the agent's record is damaged")

// record is how far the agent has come with the newest version that it has seen.
type record struct {
	Format int `json:"format"`
	Version
	Cluster  string          `json:"cluster"`
	Contents ledgerlock.Hash `json:"contents_sha256"`
	Replaces ledgerlock.Hash `json:"replaces_sha256"` // This is the hash of what the file held before.
	Done     bool            `json:"done"`            // The file holds the contents, and the hook has succeeded since.
}

// records is the folder, within a state directory, for one file's record. One agent at a time has it.
type records struct {
	path  string
	lock  io.Closer
	saved record
	seen  fs.FileInfo // This is the record's file as it was when saved. It is nil until then.
}

func openRecords(stateDir, file string) (*records, error) {
	r := &records{path: filepath.Join(stateDir, "agent", fmt.Sprintf("%.12x", sha256.Sum256([]byte(file))))}
	dir, err := host.OpenDir(r.path)
	if err == nil {
		r.lock, err = dir.Lock()
	}
	if errors.Is(err, host.ErrLocked) {
		return nil, fmt.Errorf("another agent already keeps %s", file)
	}
	return r, err
}

func (r *records) close() { _ = r.lock.Close() }

func (r *records) file() string { return filepath.Join(r.path, recordName) }

// load returns the zero record if there is none.
func (r *records) load() (loaded record, err error) {
	data, err := os.ReadFile(r.file())
	if errors.Is(err, fs.ErrNotExist) {
		return record{}, nil
	} else if err != nil {
		return record{}, err
	}
	err = json.Unmarshal(data, &loaded)
	switch {
	case loaded.Format > format:
		return record{}, fmt.Errorf("%s has format %d, and this release reads format %d", r.file(), loaded.Format, format)
	case err != nil || loaded.Version.Version == 0:
		return record{}, fmt.Errorf("%w: %s", errDamaged, r.file())
	}
	return loaded, nil
}

// touched reports whether something else has changed the record since it was saved. The next save then writes it.
func (r *records) touched() bool {
	if r.seen == nil || unchanged(r.file(), r.seen) {
		return false
	}
	r.seen = nil
	return true
}

// save returns once the record is durable. It writes nothing if it already is.
func (r *records) save(next record) error {
	if next.Format = format; next == r.saved && r.seen != nil {
		return nil
	}
	r.seen = nil
	data, _ := json.Marshal(next)    // The record has no field that can fail to encode.
	dir, err := host.OpenDir(r.path) // The directory is opened afresh, since a restore may have replaced it.
	if err == nil {
		err = host.WriteFile(dir, recordName, append(data, '\n'))
	}
	if err == nil {
		r.saved = next
		r.seen, err = os.Stat(r.file())
	}
	return err
}
