package e2e

import (
	"os"

	"golang.org/x/sys/unix"
)

// A new network namespace starts with its loopback interface down.
func init() {
	if os.Getenv(ownNetworkVariable) == "" {
		return
	}
	socket, request := must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)), must(unix.NewIfreq("lo"))
	defer func() { _ = unix.Close(socket) }()
	request.SetUint16(unix.IFF_UP)
	must(0, unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request))
}
