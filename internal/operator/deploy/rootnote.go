package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A backup can't know of a later change of the root key, and a file of keys does not say which one is in use.
// So each change leaves notes beside the admin's profile, and all notes in that directory count. They hold no secret.
//
//   - PROFILE.root-key has the cluster, the ID of the key in use, the time, and the IDs of the keys that were given up.
//   - PROFILE.asked.root-key is written before a change is sent, since that may finish without the command.
//     It has the cluster, the key's ID, the time, and the time by which the command ends.
const (
	rootNoteSuffix  = ".root-key"
	askedNoteSuffix = ".asked" + rootNoteSuffix
	// noKey is in every list of keys that were given up. That tells a note from an earlier release's, which has no list.
	noKey = "-"
)

type rootNote struct {
	id        string
	at, until time.Time
	givenUp   []string
}

// rootNotes is what a directory's notes say together. A note that is missing has no ID.
type rootNotes struct{ inUse, asked rootNote }

func writeRootNote(path string, ca *pki.CA, id string, at time.Time, more ...string) error {
	fields := append([]string{ca.FileTag(), id, at.UTC().Format(time.RFC3339Nano)}, more...)
	name := filepath.Base(path)
	return host.WriteUsersFile(host.DirAt(filepath.Dir(path)), name, name+".tmp", []byte(strings.Join(fields, " ")+"\n"))
}

func readRootNote(path string) (cluster string, n rootNote, err error) {
	data, err := profile.ReadFile(path, profile.MaxFile)
	if err != nil {
		return "", n, err
	}
	fields := strings.Fields(string(profile.Text(data)))
	if len(fields) >= 3 {
		n.id, n.givenUp = fields[1], fields[3:]
		if n.at, err = time.Parse(time.RFC3339Nano, fields[2]); err == nil && strings.HasSuffix(path, askedNoteSuffix) {
			n.until, err = time.Parse(time.RFC3339Nano, fields[len(fields)-1])
		}
	}
	if n.id == "" || err != nil {
		return "", n, fmt.Errorf("%s is not a note of a root key", path)
	}
	return fields[0], n, nil
}

// readRootNotes returns what it could read, even with an error.
func readRootNotes(admin *profile.Profile) (notes rootNotes, failure error) {
	if admin.Path == "" {
		return notes, nil
	}
	dir := filepath.Dir(admin.Path)
	entries, failure := os.ReadDir(dir)
	var known []string
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), rootNoteSuffix) {
			continue
		}
		cluster, n, err := readRootNote(filepath.Join(dir, entry.Name()))
		if failure = cmp.Or(failure, err); cluster != admin.Credentials.CA.FileTag() {
			continue
		}
		newest := &notes.asked
		if n.until.IsZero() {
			newest, known = &notes.inUse, slices.Concat(known, n.givenUp, []string{n.id})
		}
		if n.at.After(newest.at) {
			*newest = n
		}
	}
	if notes.inUse.givenUp = allBut(notes.inUse.id, known...); notes.inUse.at.After(notes.asked.at) {
		notes.asked = rootNote{}
	}
	return notes, failure
}

func allBut(id string, ids ...string) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), func(other string) bool { return other == id || other == "" })
}

// follow writes the note that puts a key in the place of the noted one, and of any others.
func (n rootNotes) follow(profilePath string, ca *pki.CA, id string, at time.Time, others ...string) error {
	if !at.After(n.inUse.at) { // The clock of the last note's writer may have been ahead.
		at = n.inUse.at.Add(time.Millisecond)
	}
	return writeRootNote(profilePath+rootNoteSuffix, ca, id, at, allBut(id, slices.Concat(n.inUse.givenUp, others, []string{n.inUse.id, noKey})...)...)
}

// NoteRootKey records that an admin has put a root key in use.
func NoteRootKey(admin *profile.Profile, id string, now time.Time) error {
	if admin.Path == "" {
		return nil
	}
	notes, _ := readRootNotes(admin) // A note that can't be read is no reason to lose this one.
	if err := notes.follow(admin.Path, admin.Credentials.CA, id, now); err != nil {
		return err
	}
	if err := os.Remove(admin.Path + askedNoteSuffix); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// NoteRootKeySeen records the key that the cluster uses, if that is news. A key that was given up is not: the cluster may have been rolled back.
func NoteRootKeySeen(admin *profile.Profile, id string, now time.Time) error {
	notes, _ := readRootNotes(admin)
	if admin.Path == "" || id == "" || id == notes.inUse.id || slices.Contains(notes.inUse.givenUp, id) {
		return nil
	}
	return notes.follow(admin.Path, admin.Credentials.CA, id, now)
}

// NoteRootKeyAsked records a change from one key to another, before a command with that time-out sends it.
func NoteRootKeyAsked(admin *profile.Profile, from, to string, now time.Time, timeout time.Duration) error {
	if err := NoteRootKeySeen(admin, from, now); err != nil || admin.Path == "" {
		return err
	}
	notes, _ := readRootNotes(admin)
	if notes.inUse.at.After(now) {
		now = notes.inUse.at
	}
	return writeRootNote(admin.Path+askedNoteSuffix, admin.Credentials.CA, to, now, now.Add(timeout).UTC().Format(time.RFC3339Nano))
}
