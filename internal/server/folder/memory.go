package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// An anchor keeps a second copy of its state in a directory on tmpfs, called its memory. That outlasts the anchor's process,
// is in no snapshot of a disk, and ends with a reboot.

// MemoryVariable names the directory under which anchors keep their memory.
const MemoryVariable = "LEDGERLOCK_MEMORY_DIR"

// MemoryBase returns that directory. Systemd sets RUNTIME_DIRECTORY.
func MemoryBase() string {
	runtime := filepath.SplitList(os.Getenv("RUNTIME_DIRECTORY"))
	return cmp.Or(os.Getenv(MemoryVariable), cmp.Or(runtime...), fmt.Sprint("/dev/shm/ledgerlock-", os.Geteuid()))
}

// MemoryPath is the directory of one anchor's memory. No two anchors of a CA ever have the same name.
func MemoryPath(base string, ca *pki.CA, anchor string) string {
	return filepath.Join(base, ca.FileTag()+"-"+anchor)
}

// OpenMemory makes and locks an anchor's memory. It fails unless that is on tmpfs, where no other user can replace it.
func OpenMemory(base string, anchor *pki.Credentials) (host.Dir, io.Closer, error) {
	path := MemoryPath(base, anchor.CA, anchor.Identity.Name)
	if err := os.MkdirAll(base, 0o700); err != nil {
		return nil, nil, err
	}
	if err := checkMemoryBase(base); err != nil {
		return nil, nil, err
	}
	dir, err := host.OpenDir(path)
	if err != nil {
		return nil, nil, err
	}
	if info, err := os.Lstat(path); err != nil || !info.IsDir() || host.OwnerOf(info) != os.Geteuid() {
		return nil, nil, cmp.Or(err, fmt.Errorf("%s is not this user's directory", path))
	}
	lock, err := dir.Lock()
	return dir, lock, err
}

// EndMemory does to a stopped anchor what a reboot would. It fails if the anchor runs.
func EndMemory(base string, ca *pki.CA, anchor string) error {
	path := MemoryPath(base, ca, anchor)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	lock, err := host.DirAt(path).Lock()
	if err != nil {
		return fmt.Errorf("%s still runs on this machine: %w", anchor, err)
	}
	return errors.Join(os.RemoveAll(path), lock.Close())
}
