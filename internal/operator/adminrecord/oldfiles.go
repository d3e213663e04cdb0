package adminrecord

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Releases up to 0.5 had no record. Each admin kept files in ca.register/, which were named by the cluster's tag and these suffixes.
const (
	oldUnlogged  = "" // a packed map, whose values are the enrolments that were in no access log
	oldLog       = ".access"
	oldSettings  = ".settings"  // a packed map
	oldAddresses = ".addresses" // a packed map, with a machine at each address that was seen
	oldLineage   = ".lineage"
	// Beside the profile, a note of a root key has the cluster's tag, the key's ID and a time.
	oldRootNote = ".root-key"
	// importedDir is where they go in ca.register/, once a running cluster's record has them.
	importedDir = "imported"
	// importedTo is the suffix of a file there with the record's place, which a backup from before the upgrade does not name.
	importedTo = ".place"
)

// OldFiles is what releases up to 0.5 have left beside one admin's profile.
type OldFiles struct {
	// Paths are empty if there are none.
	Paths []string
	// LogCut is set if the copy of the access log is damaged or cut short. The changes before the damage count.
	LogCut bool

	dir   string
	log   [][]byte
	entry *pb.RecordEntry
	// rootKeyAt is the time of the newest note of a root key. With onlyAsked, that was written before its change was sent.
	rootKeyAt time.Time
	onlyAsked bool
}

// ReadOldFiles reads them, and changes nothing.
func ReadOldFiles(admin *profile.Profile) (*OldFiles, error) {
	o := &OldFiles{entry: &pb.RecordEntry{OldFiles: new(pb.OldAdminFiles)}}
	if admin.Path == "" {
		return o, nil
	}
	home, tag := filepath.Dir(admin.Path), admin.Credentials.CA.FileTag()
	o.dir = filepath.Join(home, profile.RegisterDir)
	var paths []string
	for _, suffix := range []string{oldUnlogged, oldLog, oldSettings, oldAddresses, oldLineage} {
		paths = append(paths, filepath.Join(o.dir, tag+suffix))
	}
	neighbours, err := os.ReadDir(home)
	if err != nil && !errors.Is(err, fs.ErrPermission) {
		return nil, err
	}
	for _, neighbour := range neighbours {
		if strings.HasSuffix(neighbour.Name(), oldRootNote) && !neighbour.IsDir() {
			paths = append(paths, filepath.Join(home, neighbour.Name()))
		}
	}
	digest := sha256.New()
	for _, path := range paths {
		data, err := profile.ReadFile(path, maxObject)
		// A named admin's profile may lie beside files that are not its own.
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) && !admin.Credentials.Identity.FirstAdmin() {
			continue
		} else if err != nil {
			return nil, err
		}
		own, err := o.take(filepath.Ext(path), data, tag)
		if err != nil {
			return nil, fmt.Errorf("%s is damaged (%w): put back a copy, or delete it and check yourself what it would have said", path, err)
		}
		if own {
			o.Paths = append(o.Paths, path)
			_, _ = fmt.Fprintf(digest, "%x\n", sha256.Sum256(data)) // A hash never fails.
		}
	}
	o.entry.OldFiles.Digest = digest.Sum(nil)
	return o, nil
}

// take reads one file, and reports whether it is this cluster's.
func (o *OldFiles) take(suffix string, data []byte, tag string) (own bool, err error) {
	old, m := o.entry.OldFiles, new(pb.ClusterMap)
	switch suffix {
	case oldLog:
		err = register.ReadStream(bytes.NewReader(data), func(_ *pb.AccessChange, encoded []byte, _ *pb.AccessState) { o.log = append(o.log, encoded) })
		if errors.Is(err, register.ErrDamaged) {
			o.LogCut, err = true, nil
		}
	case oldUnlogged:
		err = register.Unpack(data, m)
		for change := range register.Batches(register.TableOf(m).Entries("", ""), register.MaxChange) {
			encoded, _ := change.MarshalVT() // The message has no field that can fail to encode.
			old.OtherChanges = append(old.OtherChanges, encoded)
		}
	case oldSettings:
		old.Settings, err = m, register.Unpack(data, m)
	case oldAddresses:
		err = register.Unpack(data, m)
		o.entry.NodeAddresses, o.entry.AnchorAddresses = addressesIn(m)
	case oldLineage:
		old.Lineage = profile.Text(data)
	case oldRootNote:
		return o.takeRootNote(strings.Fields(string(profile.Text(data))), tag)
	}
	return true, err
}

// takeRootNote keeps the key of the newest note, whether its change was finished or only asked for.
func (o *OldFiles) takeRootNote(fields []string, tag string) (own bool, _ error) {
	if len(fields) == 0 || fields[0] != tag { // It is another cluster's, or the admin's own file, such as a root key itself.
		return false, nil
	}
	if len(fields) < 3 {
		return false, errors.New("the note of a root key is cut short")
	}
	at, err := time.Parse(time.RFC3339Nano, fields[2])
	if err != nil {
		return false, err
	}
	if !at.Before(o.rootKeyAt) {
		_, notATime := time.Parse(time.RFC3339Nano, fields[len(fields)-1]) // Such a note ends with its command's deadline.
		o.entry.AskedRootKey, o.rootKeyAt, o.onlyAsked = fields[1], at, len(fields) > 3 && notATime == nil
	}
	return true, nil
}

// Entry returns the entry that adds the files to a state, or nil if there are none or the state has them.
// Their copy of the access log becomes the record's if it continues that. Otherwise what it adds counts as State.Outside.
// The noted root key counts as asked for, unless the log knows better: it has that key, or else any key, and the note is of a finished change.
func (o *OldFiles) Entry(s *State) *pb.RecordEntry {
	if len(o.Paths) == 0 || s.imported[string(o.entry.OldFiles.Digest)] {
		return nil
	}
	e, log := o.entry.CloneVT(), s.Log
	if common := shared(s.Log, o.log); common == len(s.Log) {
		s.SetLog(e, o.log)
		log = o.log
	} else {
		e.OldFiles.OtherChanges = append(e.OldFiles.OtherChanges, o.log[common:]...)
	}
	if slices.ContainsFunc(log, func(encoded []byte) bool {
		change := new(pb.AccessChange)
		return change.UnmarshalVTUnsafe(encoded) == nil && (change.RootKey == e.AskedRootKey || change.RootKey != "" && !o.onlyAsked)
	}) {
		e.AskedRootKey = ""
	}
	return e
}

// Import is Read, once the record has some old files. It leaves the files where they are.
func (r *Record) Import(ctx context.Context, o *OldFiles) (*State, error) {
	for {
		s, err := r.Read(ctx)
		if err != nil {
			return nil, err
		}
		e := o.Entry(s)
		if e == nil {
			return s, nil
		}
		added, err := r.Claim(ctx, s.Head, e)
		if err == nil {
			return s, s.Add(added)
		} else if !errors.Is(err, ErrChanged) {
			return nil, err
		}
	}
}

// placeOfImport returns where an admin's old files have gone, or nothing.
func placeOfImport(admin *profile.Profile) (string, error) {
	if admin.Path == "" {
		return "", nil
	}
	where, err := profile.ReadFile(filepath.Join(filepath.Dir(admin.Path), profile.RegisterDir, importedDir, admin.Credentials.CA.FileTag()+importedTo), maxPlace)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(where), err
}

// putAside notes which record has the files, and then moves them to where no command looks for them.
func (o *OldFiles) putAside(r *Record) error {
	aside, name := filepath.Join(o.dir, importedDir), r.admin.CA.FileTag()+importedTo
	dir, err := host.OpenUsersDir(aside)
	if err == nil {
		err = host.WriteUsersFile(dir, name, name+".tmp", []byte(r.Place()))
	}
	if err != nil {
		return err
	}
	for _, path := range o.Paths {
		if err := os.Rename(path, filepath.Join(aside, filepath.Base(path))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// importOldFiles gives the cluster and the record what this admin's old files have, and then puts those aside.
// It reports whether there were any. The record must have the cluster's access log, which knows the root key better than any note.
func (k *Keeper) importOldFiles(ctx context.Context, r *Record) (found bool, _ error) {
	o, err := ReadOldFiles(k.Admin)
	if err != nil || len(o.Paths) == 0 {
		return false, err
	}
	o.entry.AskedRootKey = ""
	s, err := r.Read(ctx)
	if err != nil {
		return true, err
	}
	if err := k.sendLacking(ctx, slices.Concat(o.entry.OldFiles.OtherChanges, o.log[shared(o.log, s.Log):])); err != nil {
		return true, err
	}
	if _, err := r.Import(ctx, o); err != nil {
		return true, err
	}
	_ = o.putAside(r) // Files that stay are known by their digest.
	return true, nil
}

// LockRegisterDir waits for the lock of ca.register/ beside a profile, and makes that if need be.
func LockRegisterDir(ctx context.Context, admin *profile.Profile) (host.Dir, io.Closer, error) {
	dir, err := host.OpenUsersDir(filepath.Join(filepath.Dir(admin.Path), profile.RegisterDir))
	if err != nil {
		return nil, nil, err
	}
	lock, err := dir.Lock()
	for errors.Is(err, host.ErrLocked) && host.Sleep(ctx, host.Real, 5*time.Millisecond) {
		lock, err = dir.Lock()
	}
	return dir, lock, err
}
