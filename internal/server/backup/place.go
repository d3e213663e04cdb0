package backup

import (
	"io"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Place is where a backup's files are. Each is read and written whole, from its start. Any goroutine may use a Place.
type Place interface {
	// Read opens a file, or fails with fs.ErrNotExist. The reader is not disturbed if the file is replaced meanwhile.
	Read(name string) (io.ReadCloser, error)
	// Write makes a file, in place of any with that name. The file has its name only once it is whole and durable.
	// If fill fails, nothing changes.
	Write(name string, fill func(io.Writer) error) error
	Remove(name string) error
	// List returns the files' names.
	List() ([]string, error)
	// Lock keeps other writers away until the result is closed, or fails with host.ErrLocked.
	Lock() (io.Closer, error)
	// String names the place in messages.
	String() string
}

// InDir returns a directory as a Place.
func InDir(dir host.Dir) Place { return directory{dir} }

type directory struct{ host.Dir }

func (d directory) Read(name string) (io.ReadCloser, error) {
	file, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, 0, math.MaxInt64), file}, nil
}

func (d directory) Write(name string, fill func(io.Writer) error) error {
	return host.Replace(d.Dir, name, name+".tmp", func(f host.File) error { return fill(blob.Syncing(f)) })
}

// List leaves out the file by which Windows locks a directory.
func (d directory) List() ([]string, error) {
	names, err := d.Dir.List()
	return slices.DeleteFunc(names, func(name string) bool { return name == ".lock" }), err
}
