//go:build unix

package gateway

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"syscall"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// listenPrivately makes a socket that has mode 0600 from its first moment. The mask is the whole process's,
// but nothing that the client creates meanwhile is meant for other users either.
func listenPrivately(path string) (net.Listener, error) {
	defer syscall.Umask(syscall.Umask(0o077))
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// checkPrivate refuses a secret's file that any user could read, or that another could have written. A group may read it.
func checkPrivate(info fs.FileInfo) error {
	if info.Mode().Perm()&0o027 != 0 {
		return errors.New("other users can read or change it: give it mode 0600, or 0640 to share it with a group")
	}
	return checkUnwritable(info)
}

// checkUnwritable refuses a file that another user could change.
func checkUnwritable(info fs.FileInfo) error {
	if owner := host.OwnerOf(info); owner != 0 && owner != os.Geteuid() {
		return errors.New("it belongs to another user")
	}
	if info.Mode().Perm()&0o022 != 0 {
		return errors.New("other users can change it: give it mode 0644")
	}
	return nil
}
