package agent

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// TestMain also serves as an agent that kills itself at one step.
func TestMain(m *testing.M) {
	step, isAgent := os.LookupEnv("AGENT_DIES_AT")
	if !isAgent {
		os.Exit(m.Run())
	}
	must.Do(Run(context.Background(), Config{
		Profile: must.Get(ledgerlock.LoadProfile(os.Args[1])), Object: os.Args[2], File: "etc/config", StateDir: "state", Heartbeat: time.Minute,
		Hook: `echo "$LEDGERLOCK_VERSION=$(cat "$LEDGERLOCK_FILE")" >>hooks`, HookTimeout: time.Minute, HookOutput: os.Stderr,
		Installed: func(Version) {}, Trouble: func(error) {},
		Note: func(format string, args ...any) { fmt.Printf(format+"\n", args...) },
		reached: func(reached string) {
			if reached == step {
				_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
				select {}
			}
		},
	}))
}

func TestAgentKilledAtEachStep(t *testing.T) {
	cluster := local.StartTest(t, local.Options{Nodes: 1})
	client := must.Get(ledgerlock.New(cluster.AdminProfile(), ledgerlock.WithStateDir(t.TempDir())))
	t.Cleanup(func() { _ = client.Close() })
	for _, test := range []struct{ step, holds, hooks string }{
		{"recorded", "old", "1=old 2=new"},
		{"created", "old", "1=old 2=new"},
		{"written", "old", "1=old 2=new"},
		{"renamed", "new", "1=old 2=new"},
		{"hooked", "new", "1=old 2=new 2=new"},
		{"done 2", "new", "1=old 2=new"},
	} {
		t.Run(test.step, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
			defer cancel()
			dir := t.TempDir()
			must.Do(os.Mkdir(filepath.Join(dir, "etc"), 0o700))
			read := func(name string) string {
				data, _ := os.ReadFile(filepath.Join(dir, name))
				return strings.Join(strings.Fields(string(data)), " ")
			}
			run := func(diesAt string) string {
				cmd := exec.CommandContext(ctx, must.Get(os.Executable()), cluster.Path("admin.toml"), test.step)
				cmd.Dir, cmd.Env = dir, append(os.Environ(), "AGENT_DIES_AT="+diesAt)
				out, err := cmd.CombinedOutput()
				must.Do(ctx.Err())
				must.Fail(t, err, "killed")
				return string(out)
			}
			put := func(contents string) {
				must.Equal(t, must.Get(client.Put(ctx, test.step, []byte(contents))).Outcome, ledgerlock.Committed)
			}

			put("old")
			run("done 1")
			put("new")
			run(test.step)
			must.Equal(t, read("etc/config"), test.holds)
			must.Equal(t, run("done 2"), "") // a crash is not taken for a restore
			must.Equal(t, read("etc/config"), "new")
			must.Equal(t, read("hooks"), test.hooks)
			must.Equal(t, fmt.Sprint(must.Get(must.Get(host.OpenDir(filepath.Join(dir, "etc"))).List())), "[config]")
		})
	}
}
