//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestADirectoryIsRolledOutComparedAndKept(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("s/1/app")
	out := newTree(t, map[string]string{"s/1/app/main": "one\n", "s/1/app/d/old": "old\n", "s/1/app/key": "hush\n", "s/1/app/.ledgerlock-modes": "secret key\n"})
	rollout := func(code int, flags ...string) *command {
		return a.run(code, append([]string{"rollout", "--from", out.dir, "--prefix", "s/", "--match", "s/*/app", "--id", a.newID()}, flags...)...)
	}
	rollout(ok, "--create")
	a.run(failed, "agent", a.object, "--dir", a.disk).says("its state directory must be elsewhere")
	agent := a.spawn("agent", a.object, "--dir", a.file+"/", "--report", "s/1/status",
		"--check", `! grep -r invalid "$1"`, "--exec", `cd "$LEDGERLOCK_FILE"; echo $(cat main d/* | tr '\n' ,) >>'`+a.log+`'; ! grep fails main`)
	a.ran("one,old,")
	if mode := must(os.Stat(a.file + "/key")).Mode(); mode != 0o600 {
		t.Errorf("the secret has mode %v", mode)
	}

	check(t, os.Remove(out.dir+"/s/1/app/d/old"))
	out.write("s/1/app/d/new", "new\n")
	out.write("s/1/app/key", "whisper\n")
	diff := rollout(ok, "--dry-run", "--diff").says("file d/new: added, with mode 0644\n@@", "file d/old: removed", "file key: changed (secret")
	if diff.said("hush") || diff.said("whisper") || diff.said("file main") {
		t.Errorf("the diff shows too much: %s", diff)
	}
	rollout(ok, "--waves", "100%")
	a.ran("one,old, one,new,")
	rollout(ok).says("1 unchanged")

	check(t, os.WriteFile(a.file+"/d/stray", []byte("x"), 0o600))
	eventually(t, "the repair is reported", func() bool { return a.run(ok, "fleet", "status").said(`repaired: "d/stray" was added`) })
	out.write("s/1/app/main", "invalid\n")
	rollout(6, "--waves", "100%").says("the check failed")
	a.run(ok, "commit", a.object, file(t, []byte("one file")))
	eventually(t, "the refusal is reported", func() bool { return a.run(ok, "fleet", "status").said("it is a single file") })

	a.run(ok, "local", "hold", a.file)
	agent.willSay("is held")
	check(t, os.RemoveAll(a.file+"/d"))
	agent.terminate()
	a.run(ok, "local", "release", a.file)
	a.spawn("agent", a.object, "--dir", a.file).willSay("has been put right").terminate()
	if got := textOf(a.file+"/main") + textOf(a.file+"/d/new"); got != "one\nnew\n" {
		t.Errorf("after the hold, the files have %q", got)
	}

	check(t, os.Symlink("/etc/passwd", filepath.Join(out.dir, "s/1/app/link")))
	if refusal := rollout(failed).says("is a link"); strings.Contains(refusal.String(), "committed") {
		t.Errorf("it went on: %s", refusal)
	}
}
