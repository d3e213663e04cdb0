package local

import (
	"os"

	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

// NewMemoryBase makes a directory for anchors' memory, which the caller removes. It is on tmpfs if this machine has that.
func NewMemoryBase() (string, error) {
	if dir, err := os.MkdirTemp("/dev/shm", "ledgerlock-memory-"); err == nil {
		return dir, nil
	}
	return os.MkdirTemp("", "ledgerlock-memory-")
}

// WithOwnMemory runs a package's tests, and then removes the memory of every anchor that they have started. It is for TestMain.
func WithOwnMemory(run func() int) {
	dir, err := NewMemoryBase()
	if err == nil {
		err = os.Setenv(folder.MemoryVariable, dir)
	}
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	run()
}
