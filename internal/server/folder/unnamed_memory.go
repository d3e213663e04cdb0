package folder

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A disk of release 0.4 does not name its anchor's memory, and on loopback that never expires. A run that does not find it
// ends it with a mark, whose path no setting changes. The mark is in no snapshot of a disk, and lasts until a reboot, as the memory does.

const sharedMemory = "/dev/shm/"

func endMark(anchor *pki.Credentials) string {
	return sharedMemory + "ledgerlock-ended-" + MemoryPath("", anchor.CA, anchor.Identity.Name)
}

// EndUnnamedMemory ends the memory that release 0.4 has left for an anchor, wherever on this machine that is.
func EndUnnamedMemory(anchor *pki.Credentials) error {
	mark, err := os.OpenFile(endMark(anchor), os.O_CREATE|os.O_EXCL, 0o400)
	if errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) { // A machine without the mark's directory has no memory that counts.
		return nil
	} else if err != nil {
		return err
	}
	return mark.Close()
}

// UnnamedMemoryEnded reports whether EndUnnamedMemory may have been called for a memory under base.
// Outside the mark's directory that is always so, since the memory could outlast the mark, which systemd-logind deletes at a logout.
func UnnamedMemoryEnded(base string, anchor *pki.Credentials) bool {
	resolved, _ := filepath.EvalSymlinks(base) // After a failure it is empty.
	_, err := os.Lstat(endMark(anchor))
	return !strings.HasPrefix(resolved+"/", sharedMemory) || !errors.Is(err, fs.ErrNotExist)
}
