package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/local"
)

// TestTheWalkThroughRunsAsWritten runs the page's sh blocks in one shell. The lines of a text block must appear,
// in order, among those that the block before it prints.
func TestTheWalkThroughRunsAsWritten(t *testing.T) {
	t.Parallel()
	const separator = "== the block has ended\n"
	var script string
	var promised []string // This has what each sh block must print.
	for _, block := range regexp.MustCompile("(?ms)^```(sh|text)\n(.*?)^```$").FindAllStringSubmatch(string(must(os.ReadFile("../docs/walkthrough.md"))), -1) {
		if block[1] == "sh" {
			script, promised = fmt.Sprintf("%s%secho %s", script, block[2], separator), append(promised, "")
		} else {
			promised[len(promised)-1] = block[2]
		}
	}
	if len(promised) < 9 {
		t.Fatalf("the page has only %d blocks", len(promised))
	}

	ctx, cancel := context.WithTimeout(t.Context(), 4*patience)
	defer cancel()
	cmd, printed := exec.CommandContext(ctx, "bash", "-euc", script), new(output)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.WaitDelay = t.TempDir(), printed, printed, time.Second
	cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(must(local.Binary()))+":"+os.Getenv("PATH"),
		"XDG_STATE_HOME="+t.TempDir(), "LEDGERLOCK_STATE=", "GORACE=atexit_sleep_ms=0 halt_on_error=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	check(t, cmd.Start())
	if err := cmd.Wait(); err != nil {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // The page did not get as far as ending what it had started.
		t.Fatalf("%v, after it printed:\n%s", err, printed)
	}
	for i, got := range strings.Split(printed.String(), separator)[:len(promised)] {
		pattern := "(?m)"
		for line := range strings.Lines(promised[i]) {
			pattern += "^" + strings.ReplaceAll(regexp.QuoteMeta(line), "…", ".*") + "(?s:.*)"
		}
		if !regexp.MustCompile(pattern).MatchString(got) {
			t.Errorf("block %d printed:\n%sand the page promises:\n%s", i+1, got, promised[i])
		}
	}
}
