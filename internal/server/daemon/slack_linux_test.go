package daemon

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARestartRaisesOnlyTheSystemsTimerSlack(t *testing.T) {
	const child = "LEDGERLOCK_TEST_SLACK"
	runtime.LockOSThread() // The thread ends with the test.
	if os.Getenv(child) != "" {
		RestartWithTimerSlack()
		ofAnotherThread := make(chan time.Duration)
		go func() { ofAnotherThread <- timerSlack() }()
		fmt.Printf("%d has %v;", os.Getpid(), <-ofAnotherThread)
		return
	}
	for inherited, want := range map[time.Duration]time.Duration{systemSlack: serverSlack, time.Microsecond: time.Microsecond} {
		if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(inherited), 0, 0, 0); err != nil {
			t.Skip("this system has no timer slack:", err)
		}
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), child+"=1")
		said, _, _ := strings.Cut(string(must.Get(cmd.Output())), ";")
		must.Equal(t, said, fmt.Sprintf("%d has %v", cmd.Process.Pid, want))
	}
}
