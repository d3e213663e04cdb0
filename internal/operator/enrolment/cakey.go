package enrolment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
)

// SplitCAKey moves the CA's key out of a profile of the first release, into a file beside it, and returns that file's path.
// The key is durable in its new place before it leaves the old one, so the command can be repeated after any failure.
func SplitCAKey(admin *profile.Profile) (string, error) {
	if admin.Path == "" {
		return "", errors.New("the profile is not a plain file")
	}
	path := filepath.Join(filepath.Dir(admin.Path), profile.CAKeyFile)
	if admin.CAKey == nil {
		return "", fmt.Errorf("%s does not hold the CA's key", admin.Path)
	}
	info, err := os.Stat(admin.Path)
	if err != nil {
		return "", err
	}
	switch found, err := profile.ParseFile(path, profile.UnmarshalCAKey); {
	case errors.Is(err, fs.ErrNotExist):
		data, err := profile.MarshalCAKey(admin.CAKey)
		if err != nil {
			return "", err
		}
		if err := (&newFile{path: path, data: data}).write(); err != nil {
			return "", err
		}
	case err != nil || !found.Equal(admin.CAKey):
		return "", fmt.Errorf("%s exists, and is not this cluster's key: move the profile to a directory of its own", path)
	}
	without := *admin
	without.CAKey = nil
	return path, (&newFile{admin.Path, without.Marshal(), info}).write()
}
