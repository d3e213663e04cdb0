//go:build !unix

package gateway

import (
	"errors"
	"io/fs"
	"net"
)

func listenPrivately(string) (net.Listener, error) {
	return nil, errors.New("on this system a socket's file can't keep other users out: listen on loopback")
}

// checkPrivate has no modes to go by. The file has the access of its directory.
func checkPrivate(fs.FileInfo) error { return nil }

func checkUnwritable(fs.FileInfo) error { return nil }
