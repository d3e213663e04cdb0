package gateway

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

var tokenCharacters = regexp.MustCompile(`^[A-Za-z0-9._~+/=-]+$`)

// validToken checks the length apart, since a pattern that counted would take milliseconds to compile in every command.
func validToken(token string) bool {
	return len(token) >= 20 && len(token) <= 1000 && tokenCharacters.MatchString(token)
}

// newToken writes a new token to a file that only its owner can read.
func newToken(dir host.Dir, name string) (string, error) {
	token := rand.Text()
	return token, host.WriteFile(dir, name, []byte(token+"\n"))
}

// keptToken returns the token in a file, which it makes if there is none.
func keptToken(path string) (string, error) {
	text, err := readChecked(path, checkPrivate)
	if errors.Is(err, fs.ErrNotExist) {
		return newToken(host.DirAt(filepath.Dir(path)), filepath.Base(path))
	}
	token := strings.TrimSpace(string(text))
	if err == nil && !validToken(token) {
		err = fmt.Errorf("%s must hold one token of at least 20 letters and digits. Remove it, and the gateway makes one", path)
	}
	return token, err
}

// readChecked reads a small text file, if its owner and mode pass the check.
func readChecked(path string, check func(fs.FileInfo) error) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err == nil {
		err = check(info)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	data, err := io.ReadAll(io.LimitReader(f, 8<<10))
	return profile.Text(data), err
}
