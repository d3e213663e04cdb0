package load

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// newAlarm returns a SleepUntil that wakes on time, and a function that frees it.
// On Linux, Go's own timers wake an idle process up to a millisecond late, and the wait would count as each call's latency.
func newAlarm(ctx context.Context) (sleepUntil func(time.Time) bool, free func()) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil { // A fleet may have used up the files.
		return goAlarm(ctx)
	}
	timer, expirations := os.NewFile(uintptr(fd), "timer"), make([]byte, 8)
	stop := context.AfterFunc(ctx, func() { _ = timer.SetReadDeadline(time.Now()) })
	return func(t time.Time) bool {
			wait := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(time.Until(t), 1)))}
			_ = unix.TimerfdSettime(fd, 0, &wait, nil) // It fails only for a bad descriptor or time.
			_, err := timer.Read(expirations)
			return err == nil
		}, func() {
			stop()
			_ = timer.Close()
		}
}
