package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/testing/manual"
)

func TestTheWalkThroughRunsAsWritten(t *testing.T) {
	t.Parallel()
	runBlocks(t, blocksOf(t, "docs/walkthrough.md", 9))
}

// guide is a page, with what its reader does besides running its blocks.
type guide struct {
	page string
	// before makes what the page takes for granted, and after checks what it has achieved.
	before, after string
	// edits replace text in the blocks, with the reader's own values and the steps that the page gives in prose.
	edits map[string]string
}

// reader starts every guide's script. Its function ask repeats a command until that prints a token for --confirm.
const reader = `echo 'mtu = 1500' >config.toml
echo a17 >fleet.txt
ask() {
	for _ in {1..60}; do
		token=$("$@" 2>&1 | tee asked | grep -oP -m 1 -- '--confirm \K[\w-]+') && return
		sleep 1
	done
	cat asked
	false
}
confirmed() { ask "$@"; "$@" --confirm $token; }
`

const commitConfig = "ledgerlock commit site/7/config config.toml\n"

// approvers makes the keys, the repository and the appliance of the guide to approvals. It uses nginx where that is installed.
const approvers = `for name in root1 root2 root3 ann bob cy; do ssh-keygen -q -t ed25519 -N '' -C $name -f $name; done
mkdir -p bin etc repo/fleet/a17/nginx/conf.d repo/fleet/a18/nginx
for name in a17 a18; do echo 'events {} include conf.d/*.conf;' >repo/fleet/$name/nginx/nginx.conf; done
echo 'worker_processes 1;' >repo/fleet/a17/nginx/conf.d/workers.conf
git init -q repo
commit() { git -C repo add .; git -C repo -c user.name=ann -c user.email=ann@example.com commit -qm change; }
printf '#!/bin/sh\nexec %s -e stderr -g "pid %s/nginx.pid; error_log stderr;" "$@"\n' "$(command -v nginx || echo true)" "$PWD" >bin/nginx
printf '#!/bin/sh\ncat etc/nginx/conf.d/* >>reloads\n' >bin/systemctl
chmod +x bin/*; PATH=$PWD/bin:$PATH
for name in a17 a18; do ledgerlock enroll $name --read fleet/$name/ --write fleet/$name/status --out $name.toml; done
ledgerlock agent fleet/a18/nginx --profile a18.toml --dir a18 --report fleet/a18/status &
echo 01 >hour
(until ledgerlock fleet status fleet/ | grep -q scheduled; do sleep 0.2; done; echo 02 >hour) >/dev/null 2>&1 &
`

// approvedAgain changes one file, and reverts that outside the window.
const approvedAgain = `echo 'worker_processes 2;' >repo/fleet/a17/nginx/conf.d/workers.conf
ledgerlock approve new --from repo --prefix fleet/ --match 'fleet/*/nginx' --policy repo/policy --out next
for name in ann cy; do confirmed ledgerlock approve sign next --key $name; done
ledgerlock approve pack next --out packed
ledgerlock rollout --from packed --prefix fleet/ --id-file next.id --waves 100% --profile ci.toml >result
grep -q '1 committed' result
echo 03 >hour
ledgerlock rollouts revert "$(cat next.id)" --id-file back.id --profile ci.toml
until [ "$(tr -dc 0-9 <reloads)" = 121 ]; do sleep 0.1; done
`

// blocks returns the guide's whole script, which begins with start.
func (g guide) blocks(t *testing.T, start string) []manual.Block {
	t.Helper()
	blocks := blocksOf(t, g.page, 1)
	var pairs []string
	for old, replacement := range g.edits {
		if !slices.ContainsFunc(blocks, func(b manual.Block) bool { return b.Info == "sh" && strings.Contains(b.Text, old) }) {
			t.Fatalf("no block has %q any more", old)
		}
		pairs = append(pairs, old, replacement)
	}
	for i := range blocks {
		blocks[i].Text = strings.NewReplacer(pairs...).Replace(blocks[i].Text)
	}
	return slices.Concat([]manual.Block{{Info: "sh", Text: reader + start + g.before + "\n"}}, blocks,
		[]manual.Block{{Info: "sh", Text: g.after + "\nkill $(jobs -pr)\nwait\n"}})
}

func TestTheGuidesRunAsWritten(t *testing.T) {
	t.Parallel()
	const start = `ledgerlock up --dir dev --nodes 1 --anchors 1 >up.log 2>&1 &
export LEDGERLOCK_PROFILE=dev/admin.toml
ledgerlock status --wait 2m
`
	const app = "echo '#!/bin/sh' >app; chmod +x app; PATH=$PWD:$PATH\n"
	ports := must(topology.ReservePorts(1))
	t.Cleanup(ports.Release)
	for _, g := range []guide{
		{page: "README.md"},
		{
			page: "docs/agent.md", before: app + commitConfig,
			edits: map[string]string{"systemctl reload app": "cp app.toml reloaded", "site/7/status": "site/7/status &"},
			after: "until cmp -s config.toml reloaded; do sleep 0.1; done",
		},
		{
			page: "docs/backups.md", before: commitConfig + "cp dev/node-1/root-keys .",
			edits: map[string]string{
				"s3://backups/ledgerlock": "archive", "127.0.0.1:7411": "127.0.0.1:0 &", "ledgerlock restore": "confirmed ledgerlock restore",
			},
			after: "until ledgerlock backup verify archive; do sleep 1; done",
		},
		{
			page: "docs/approvals.md", before: approvers, after: approvedAgain,
			edits: map[string]string{"ledgerlock approve sign": "confirmed ledgerlock approve sign", "/etc/nginx": "etc/nginx", "git clone": "commit; git clone", `"$(date +%H)"`: `"$(cat hour)"`},
		},
		{page: "docs/fleet.md", before: app + "echo 'mtu = 9000' >new.toml", edits: map[string]string{"--confirm-within 2m": "--confirm-within 20s"}},
		{page: "docs/gateway.md", edits: map[string]string{"127.0.0.1:8700": ports.Addresses[0]}},
		{page: "docs/identity.md"},
		{page: "docs/joining.md"},
		{page: "docs/leaks.md", before: "ledgerlock enroll a17 --write fleet/a17/ --out a17.toml; ledgerlock commit fleet/a17/config config.toml --profile a17.toml"},
		{page: "docs/objects.md"},
		{page: "docs/storage.md", before: "ledgerlock enroll gateway-1 --write site/ --out gateway-1.toml"},
		{page: "docs/watching.md", before: commitConfig},
	} {
		t.Run(filepath.Base(g.page), func(t *testing.T) {
			t.Parallel()
			runBlocks(t, g.blocks(t, start))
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

// runBlocks runs the sh blocks in one shell, which the wrapper starts if there is one. The lines of a text block must appear,
// in order, among those that the block before it prints.
func runBlocks(t *testing.T, blocks []manual.Block, wrapper ...string) {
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
	args := slices.Concat(wrapper, []string{"bash", "-euc", script})
	cmd, printed := exec.CommandContext(ctx, args[0], args[1:]...), new(output)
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
