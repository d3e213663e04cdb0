package deploy

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/host"
)

// ReadOnly is a directory whose files can only be opened and read, as a backup's on a write-protected disk.
func ReadOnly(path string) host.Dir { return readOnlyDir{path: path} }

type readOnlyDir struct {
	host.Dir
	path string
}

func (d readOnlyDir) String() string { return d.path }

func (d readOnlyDir) Open(name string) (host.File, error) {
	f, err := os.Open(filepath.Join(d.path, name))
	return readOnlyFile{f}, err
}

type readOnlyFile struct{ *os.File }

func (f readOnlyFile) Size() (int64, error) { return 0, errors.ErrUnsupported }
