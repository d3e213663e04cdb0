package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAgentReportsAHookThatItMayNotKill(t *testing.T) {
	t.Parallel()
	const asOther, noKill = "setpriv --reuid=4001 --regid=4001 --clear-groups", "--bounding-set=-kill"
	if out, err := exec.Command("setpriv", append([]string{noKill}, strings.Fields(asOther+" true")...)...).CombinedOutput(); err != nil {
		t.Skipf("this needs root and setpriv: %v: %s", err, out)
	}
	for name, end := range map[string]string{"the hook itself": "echo $$ >'%s'; exec %s sleep 600", "its child": "%[2]s sleep 600 & echo $! >'%[1]s'; wait"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, pidFile := start(t, local.Options{Nodes: 1}).appliance("config"), filepath.Join(t.TempDir(), "pid")
			end, ended := fmt.Sprintf(end, pidFile, asOther), false
			endHook := func() {
				if pid, err := strconv.Atoi(strings.TrimSpace(textOf(pidFile))); err == nil && !ended {
					ended = syscall.Kill(pid, syscall.SIGKILL) == nil
				}
			}
			t.Cleanup(endHook)
			a.wrapper = []string{"setpriv", noKill}
			a.commit("one")
			// A run that is killed before it has changed its user is simply repeated.
			agent := a.agent(`[ "$LEDGERLOCK_VERSION" = 2 ] && exit; `+end, "--exec-timeout", "1s", "--report", "status")
			agent.willSay("could not kill it")
			check(t, os.Remove(a.log))
			a.commit("two")
			if r := a.reported("2 failed hook, 1 failed hook"); !strings.Contains(r.Error, "has not ended") || textOf(a.file) != "two" || textOf(a.log) != "" {
				t.Fatalf("the report is %#v, the file holds %q, and the hook's log %q", r, textOf(a.file), textOf(a.log))
			}
			endHook()
			a.reported("2 applied, 1 failed hook")
		})
	}
}
