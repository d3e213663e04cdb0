package enrolment

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A name belongs to the key that joins with it. So that key is durable before it is sent, and a repeat finds it:
// in its own file, in a pending one beside the profile, or in the profile itself.
//
// A token that replaces a name takes only a key that was made for it. Any other may be one that it is to end, since the register
// knows neither an enrolled key nor which keys a name had before its last.

const pendingKeySuffix = ".joining"

// Joining is where an appliance keeps what it gets by joining.
type Joining struct {
	Name, Path string
	// KeyFile has the key, and is made if it is missing. If it is empty, the key goes into the profile.
	KeyFile, KeyType string
}

// Save has join get a profile for the appliance's key, by a token, and writes that.
func (j Joining) Save(token renewal.Token, join func(crypto.Signer) (*profile.Profile, error)) (*profile.Profile, error) {
	old, err := j.earlier(token)
	if err != nil {
		return nil, err
	}
	var joined *profile.Profile
	if old == nil {
		joined, err = j.saveNew(token, join)
	} else if joined, err = join(old.Credentials.Key); err == nil {
		if stored := old.Renewal().Stored(); descends(stored, joined.Credentials) {
			joined = old
		} else {
			err = old.Renewal().Write(stored, joined.Credentials)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, path := range []string{j.Path, cmp.Or(j.KeyFile, j.Path)} {
		if err := os.Remove(path + pendingKeySuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return joined, nil
}

// descends reports whether a stored certificate is the one that a join gives, or a renewal of that, which may have brought more rights.
func descends(stored, joined *pki.Credentials) bool {
	has, given := stored.Identity, joined.Identity
	return !has.Expires.Before(given.Expires) && has.Covers(given) && pki.ClientKeyOf(stored.Certificate, has.WithRights(given)) == given.Online.Key
}

// earlier returns the profile that an earlier join of this name and cluster has written, or nil if nothing is there. Anything else is an error.
func (j Joining) earlier(token renewal.Token) (*profile.Profile, error) {
	switch info, err := os.Lstat(j.Path); {
	case errors.Is(err, fs.ErrNotExist) && !strings.HasSuffix(j.Path, "/"):
		return nil, nil
	case err != nil || !info.Mode().IsRegular():
		return nil, fmt.Errorf("%q is not a plain file", j.Path)
	case info.Size() == 0: // mktemp leaves an empty file.
		return nil, nil
	}
	old, err := profile.Load(j.Path)
	if err != nil {
		return nil, fmt.Errorf("%s exists, and is not replaced: %w", j.Path, err)
	}
	if c := old.Credentials; c.Identity.Name != j.Name || c.Identity.Online == nil || c.Enrolled != nil || !c.CA.Key().Equal(token.CA) {
		return nil, fmt.Errorf("%s is the profile of %s in cluster %s, which this join would not repeat, so it is not replaced", j.Path, c.Identity, c.CA.Cluster)
	}
	if token.Replaces != 0 && old.Credentials.Identity.Enrolled != token.Replaces {
		return nil, errOldKey(j.Path)
	}
	return old, profile.CheckKeyType(j.Path, old.Credentials.Key, j.KeyType)
}

func errOldKey(path string) error {
	return fmt.Errorf("%s may hold a key that the token is to end: delete the old profile, and any key file, so that join makes a new key", path)
}

func (j Joining) saveNew(token renewal.Token, join func(crypto.Signer) (*profile.Profile, error)) (*profile.Profile, error) {
	keyPath, reference := j.Path+pendingKeySuffix, ""
	if j.KeyFile != "" {
		var err error
		if keyPath, err = host.Abs(j.KeyFile); err != nil {
			return nil, err
		}
		if reference = keyPath; filepath.Dir(j.KeyFile) == filepath.Dir(j.Path) {
			reference = filepath.Base(keyPath)
		}
		if token.Replaces != 0 {
			if err := makeOwnKey(keyPath, j.KeyType); err != nil {
				return nil, err
			}
		}
	}
	key, err := keyIn(keyPath, j.KeyType)
	if err != nil {
		return nil, err
	}
	joined, err := join(key)
	if err != nil {
		return nil, err
	}
	joined.KeyFile = reference
	name := filepath.Base(j.Path)
	dir, err := host.OpenDir(filepath.Dir(j.Path))
	if err != nil {
		return nil, err
	}
	return joined, host.WriteUsersFile(dir, name, "."+rand.Text(), joined.Marshal())
}

// makeOwnKey makes a key file, and refuses one that is there already. Until the profile is written the file has a pending name too,
// by which a repeat knows it as its own.
func makeOwnKey(path, keyType string) error {
	pending := path + pendingKeySuffix
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		if _, err := keyIn(pending, keyType); err != nil {
			return err
		}
		if err := os.Link(pending, path); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	key, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if own, err := os.ReadFile(pending); err != nil || !bytes.Equal(key, own) {
		return errOldKey(path)
	}
	dir, err := host.OpenDir(filepath.Dir(path))
	if err != nil {
		return err
	}
	return dir.SyncDir()
}

// keyIn returns the key in a file, and durably makes one if that is missing. Two processes that race get the same key.
func keyIn(path, keyType string) (crypto.Signer, error) {
	dir, err := host.OpenDir(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		key, err := profile.NewKey(keyType)
		if err != nil {
			return nil, err
		}
		own := "." + rand.Text()
		if err := host.WriteUsersFile(dir, own, own+".tmp", profile.KeyPEM(key)); err != nil {
			return nil, err
		}
		if err = os.Link(filepath.Join(filepath.Dir(path), own), path); errors.Is(err, fs.ErrExist) {
			err = nil
		}
		if err := errors.Join(err, dir.Remove(own), dir.SyncDir()); err != nil {
			return nil, err
		}
	}
	key, err := profile.ParseSecret(path, profile.ParseClientKey)
	if err != nil {
		return nil, err
	}
	return key, profile.CheckKeyType(path, key, keyType)
}
