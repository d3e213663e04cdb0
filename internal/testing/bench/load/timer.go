package load

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

type alarm struct {
	fd int
	f  *os.File
}

func newAlarm() alarm {
	fd, _ := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return alarm{fd, os.NewFile(uintptr(fd), "timer")}
}

func (a alarm) sleep(d time.Duration) {
	unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))}, nil)
	var b [8]byte
	a.f.Read(b[:])
}
