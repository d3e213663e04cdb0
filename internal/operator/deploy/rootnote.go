package deploy

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A backup can't know of a later change of the root key, and a file of keys does not say which one is in use.
// So each change leaves a note beside the admin's profile: the cluster, the key's ID, and the time. It holds no secret.

const rootNoteSuffix = ".root-key"

// NoteRootKey records that an admin has put a root key in use.
func NoteRootKey(admin *profile.Profile, id string, now time.Time) error {
	if admin.Path == "" {
		return nil
	}
	note := fmt.Appendln(nil, admin.Credentials.CA.Cluster, id, now.UTC().Format(time.RFC3339Nano))
	return host.WriteFile(host.DirAt(filepath.Dir(admin.Path)), filepath.Base(admin.Path)+rootNoteSuffix, note)
}

// rootKeyNotedSince returns the ID of the root key that an admin last put in use, if that was after a time.
func rootKeyNotedSince(admin *profile.Profile, since time.Time) string {
	note, err := profile.ReadFile(admin.Path+rootNoteSuffix, profile.MaxFile)
	if admin.Path == "" || err != nil {
		return ""
	}
	var cluster, id, date string
	if _, err := fmt.Sscan(string(note), &cluster, &id, &date); err != nil || cluster != admin.Credentials.CA.Cluster.String() {
		return ""
	}
	if at, err := time.Parse(time.RFC3339Nano, date); err != nil || !at.After(since) {
		return ""
	}
	return id
}
