package deploy

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/keycommand"
)

var errNoKeyCommands = fmt.Errorf("name the commands in %s and %s first", keycommand.EncryptVariable, keycommand.DecryptVariable)

// EncryptRootKeys replaces a file of root keys with one in which each is newly encrypted.
func EncryptRootKeys(path string) error {
	if !keycommand.InUse() {
		return errNoKeyCommands
	}
	keys, err := profile.ParseSecret(path, folder.ParseRootKeys)
	if err != nil {
		return err
	}
	data, err := folder.MarshalRootKeys(keys)
	if err != nil {
		return err
	}
	return writeFile(path, data)
}

// EncryptCAKey does the same for the file of the CA's key.
func (r *CARotation) EncryptCAKey() error {
	if !keycommand.InUse() {
		return errNoKeyCommands
	}
	if r.Admin.CAKey != nil {
		return errors.New("the profile holds the CA's key itself: run keys ca split, which moves it out and encrypts it")
	}
	issuer, err := r.Admin.Issuer()
	if err != nil {
		return err
	}
	return writeCAKey(r.Admin.CAKeyPath(), issuer.Key)
}

func writeCAKey(path string, key ed25519.PrivateKey) error {
	data, err := profile.MarshalCAKey(key)
	if err != nil {
		return err
	}
	return writeFile(path, data)
}

// encryptKeys runs the admin's commands ahead of time. Their outputs are remembered, so writing the cluster can't fail on them.
func (c newCluster) encryptKeys() error {
	if _, err := folder.MarshalRootKeys(c.rootKeys); err != nil {
		return err
	}
	_, err := profile.MarshalCAKey(c.issuer.Key)
	return err
}
