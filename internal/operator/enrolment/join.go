package enrolment

import (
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
		joined, err = j.saveNew(join)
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
	if err := os.Remove(j.Path + pendingKeySuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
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
	return old, profile.CheckKeyType(j.Path, old.Credentials.Key, j.KeyType)
}

func (j Joining) saveNew(join func(crypto.Signer) (*profile.Profile, error)) (*profile.Profile, error) {
	keyPath, reference := j.Path+pendingKeySuffix, ""
	if j.KeyFile != "" {
		var err error
		if keyPath, err = host.Abs(j.KeyFile); err != nil {
			return nil, err
		}
		if reference = keyPath; filepath.Dir(j.KeyFile) == filepath.Dir(j.Path) {
			reference = filepath.Base(keyPath)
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
