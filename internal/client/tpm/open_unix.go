//go:build !windows

package tpm

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/google/go-tpm/tpm2/transport"
	"github.com/google/go-tpm/tpmutil"
)

// emulatorLimit bounds one use of an emulator, with the wait for other processes.
const emulatorLimit = time.Minute

// open keeps one connection to an emulator, which serves no other meanwhile. Package tpmutil would make one for each command.
func open(device string) (transport.TPMCloser, error) {
	if info, err := os.Stat(device); err != nil || info.Mode()&os.ModeSocket == 0 {
		stream, err := tpmutil.OpenTPM(device)
		return transport.FromReadWriteCloser(stream), err
	}
	for end := time.Now().Add(emulatorLimit); ; time.Sleep(10 * time.Millisecond) {
		conn, err := net.Dial("unix", device)
		if err == nil {
			return transport.FromReadWriteCloser(conn), conn.SetDeadline(end)
		} else if !errors.Is(err, syscall.EAGAIN) || time.Now().After(end) {
			return nil, err
		}
	}
}
