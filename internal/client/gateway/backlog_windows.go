package gateway

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
)

var wsaPoll = windows.NewLazySystemDLL("ws2_32.dll").NewProc("WSAPoll")

// hasBacklog reports whether a connection may be waiting to be accepted.
func hasBacklog(listener syscall.Conn) (waiting bool) {
	const pollReadNormal = 0x100
	raw, err := listener.SyscallConn()
	if err != nil {
		return true
	}
	return raw.Control(func(socket uintptr) {
		polled := struct {
			socket           uintptr
			events, returned int16
		}{socket: socket, events: pollReadNormal}
		ready, _, _ := wsaPoll.Call(uintptr(unsafe.Pointer(&polled)), 1, 0) // A failure returns -1.
		waiting = int32(ready) != 0
	}) != nil || waiting
}
