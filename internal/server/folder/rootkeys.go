package folder

import (
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/keycommand"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

var comment = regexp.MustCompile(`#.*`)

// ParseRootKeys reads one key a line, in hexadecimal or encrypted. A # starts a comment.
func ParseRootKeys(data []byte) (keys seal.RootKeys, err error) {
	for i, field := range strings.Fields(comment.ReplaceAllString(string(profile.Text(data)), "")) {
		if field, err = keycommand.Decrypt(field); err != nil {
			return nil, fmt.Errorf("key %d: %w", i+1, err)
		}
		key, err := hex.DecodeString(field)
		if err != nil || len(key) != seal.KeySize {
			return nil, fmt.Errorf("key %d is not %d hexadecimal digits", i+1, 2*seal.KeySize)
		}
		keys = append(keys, seal.RootKey(key))
	}
	if len(keys) == 0 {
		return nil, errors.New("it holds no key")
	}
	return keys, nil
}

// MarshalRootKeys returns the lines of RootKeysFile. The keys are encrypted if the admin has named commands for that.
func MarshalRootKeys(keys seal.RootKeys) (data []byte, _ error) {
	for _, key := range keys {
		text, err := keycommand.Encrypt(hex.EncodeToString(key[:]))
		if err != nil {
			return nil, err
		}
		data = fmt.Appendf(data, "%s # %s\n", text, key.ID())
	}
	return data, nil
}

func (f *Folder) readRootKeys(path string) (err error) {
	if f.Credentials.Identity.Role == pki.Node {
		f.RootKeys, err = profile.ParseSecret(filepath.Join(path, RootKeysFile), ParseRootKeys)
	}
	return err
}
