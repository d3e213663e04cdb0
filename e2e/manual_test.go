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

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/manual"
)

func TestTheWalkThroughRunsAsWritten(t *testing.T) {
	t.Parallel()
	runBlocks(t, blocksOf(t, "docs/walkthrough.md", 9))
}

// TestTheGuidesRunAsWritten gives each page a cluster of its own, and the files and objects that the page takes for granted.
func TestTheGuidesRunAsWritten(t *testing.T) {
	t.Parallel()
	const start = `ledgerlock up --dir dev --nodes 1 --anchors 1 >up.log 2>&1 &
export LEDGERLOCK_PROFILE=dev/admin.toml
ledgerlock status --wait 2m
echo 'mtu = 1500' >config.toml
echo a17 >fleet.txt
`
	const commit = "ledgerlock commit site/7/config config.toml"
	for page, setUp := range map[string]string{
		"README.md":        "",
		"docs/backups.md":  commit + "; cp dev/node-1/root-keys .",
		"docs/disaster.md": commit + "; ledgerlock backup create backups/monday",
		"docs/fleet.md":    "echo 'mtu = 9000' >new.toml; echo '#!/bin/sh' >app; chmod +x app; PATH=$PWD:$PATH",
		"docs/gateway.md":  "",
		"docs/identity.md": "",
		"docs/joining.md":  "",
		"docs/leaks.md":    "ledgerlock enroll a17 --write fleet/a17/ --out a17.toml; ledgerlock commit fleet/a17/config config.toml --profile a17.toml",
		"docs/objects.md":  "",
		"docs/scaling.md":  "",
		"docs/storage.md":  "ledgerlock enroll gateway-1 --write site/ --out gateway-1.toml",
		"docs/watching.md": commit,
	} {
		t.Run(filepath.Base(page), func(t *testing.T) {
			t.Parallel()
			blocks := append([]manual.Block{{Info: "sh", Text: start + setUp + "\n"}}, blocksOf(t, page, 1)...)
			runBlocks(t, append(blocks, manual.Block{Info: "sh", Text: "kill $(jobs -pr)\nwait\n"}))
		})
	}
}

// blocksOf returns a page's blocks, of which at least so many must be ones to run.
func blocksOf(t *testing.T, page string, least int) []manual.Block {
	t.Helper()
	text := string(must(os.ReadFile("../" + page)))
	if n := strings.Count(text, "```sh\n"); n < least {
		t.Fatalf("the page has only %d blocks to run", n)
	}
	return manual.Blocks(text)
}

// runBlocks runs the sh blocks in one shell. The lines of a text block must appear,
// in order, among those that the block before it prints.
func runBlocks(t *testing.T, blocks []manual.Block) {
	t.Helper()
	const separator = "== the block has ended\n"
	var script string
	var promised []string // This has what each sh block must print.
	for _, block := range blocks {
		switch block.Info {
		case "sh":
			script, promised = fmt.Sprintf("%s%secho %s", script, block.Text, separator), append(promised, "")
		case "text":
			promised[len(promised)-1] = block.Text
		}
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
