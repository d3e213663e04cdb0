package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// badReaders each return a shell whose commands' output goes where nobody takes it.
var badReaders = map[string]func(shell) shell{
	"the reader has gone": func(s shell) shell {
		path := filepath.Join(s.t.TempDir(), "pipe")
		check(s.t, syscall.Mkfifo(path, 0o600))
		return s.redirected(`3<>"$0" >"$0" 2>&1 3<&-`, path)
	},
	"the reader has stopped": func(s shell) shell { return s.redirected(`>"$0" 2>&1`, fullPipe(s.t)) },
	"the disk is full":       func(s shell) shell { return s.redirected(`>"$0" 2>&1`, "/dev/full") },
}

func TestLoggingNeverEndsOrBlocksADaemon(t *testing.T) {
	t.Parallel()
	for name, unread := range badReaders {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Options{Nodes: 1, Anchors: 1})
			c.each(c.Machines(), c.Kill)
			var daemons []*command
			for _, machine := range c.Machines() {
				daemons = append(daemons, unread(c.admin()).spawn("serve", c.Path(machine), "--log-level", "debug"))
			}
			c.admin().run(ok, "status", "--wait", patience.String())
			daemons = append(daemons, unread(c.admin()).spawn("page"))

			a := c.appliance("config")
			a.shell = unread(a.shell)
			done := filepath.Join(a.disk, "done")
			daemons = append(daemons, a.agent(`set -e; seq 100000; seq 100000 >&2; echo $LEDGERLOCK_VERSION >>'`+done+`'`))
			for i, want := range []string{"1\n", "1\n2\n"} {
				a.commit(fmt.Sprint(i))
				eventually(t, "the hook has succeeded", func() bool { return textOf(done) == want })
			}

			dir := t.TempDir()
			sh := newShell(t, filepath.Join(dir, "admin.toml"))
			daemons = append(daemons, unread(sh).spawn("up", "--dir", dir, "--nodes", "1", "--anchors", "1"))
			sh.run(ok, "status", "--wait", patience.String())
			sh.put("a", "one")
			for _, daemon := range daemons {
				if !daemon.Running() {
					t.Fatalf("it has ended: %s", daemon)
				}
			}
			for i := range daemons {
				daemons[len(daemons)-1-i].terminate()
			}
		})
	}
}

func TestWhatAHookLeavesRunningOutlivesTheAgent(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.shell = a.redirected(`>"$0" 2>&1`, filepath.Join(t.TempDir(), "output"))
	gate, done := filepath.Join(a.disk, "gate"), filepath.Join(a.disk, "done")
	check(t, os.WriteFile(gate, nil, 0o600))
	a.commit("one")
	agent := a.agent(`(set -e; while [ -e '` + gate + `' ]; do sleep 0.05; done; seq 100000; echo yes >'` + done + `') &`)
	a.ran("1=one")
	agent.terminate()
	check(t, os.Remove(gate))
	eventually(t, "it has written its output", func() bool { return textOf(done) != "" })
}

// unshared returns a shell whose commands run in namespaces of their own, after a script in which $0 is the path.
func (s shell) unshared(script, path string, flags ...string) shell {
	s.wrapper = append(append([]string{"unshare", "--mount", "--map-root-user"}, flags...), "/bin/sh", "-ec", script+`; exec "$@"`, path)
	if out, err := exec.Command(s.wrapper[0], append(s.wrapper[1:], "true")...).CombinedOutput(); err != nil {
		s.t.Skipf("this machine gives no namespaces: %v: %s", err, out)
	}
	return s
}

const mountReadOnly = `mount --bind "$0" "$0"; mount -o remount,bind,ro "$0"`

func TestAgentRefusesAFileThatItCanNeverReplace(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.commit("one")
	path := file(t, []byte("factory"))
	a.unshared(`mount --bind "$0" "$0"`, path).run(failed, "agent", "config", "--file", path).says("is a mount point", "directory")
	a.unshared(mountReadOnly, filepath.Dir(path)).run(failed, "agent", "config", "--file", path).says("read-only file system")
	a.unshared(mountReadOnly, filepath.Dir(path)).run(failed, "agent", "config", "--file", path+".new").says("read-only file system")
	if left := must(os.ReadDir(filepath.Dir(path))); len(left) != 1 || textOf(path) != "factory" {
		t.Errorf("the directory has %v, and the file %q", left, textOf(path))
	}
}

func TestAgentFollowsItsPathWhenALinkChanges(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	link := filepath.Join(a.disk, "current")
	release := func(name string) {
		check(t, os.Mkdir(filepath.Join(a.disk, name), 0o700))
		check(t, os.Symlink(name, link+".new"))
		check(t, os.Rename(link+".new", link))
	}
	release("v1")
	a.file = filepath.Join(link, "config")
	a.commit("one")
	a.agent("")
	a.ran("1=one")
	release("v2")
	a.ran("1=one 1=one")
	a.commit("two")
	a.ran("1=one 1=one 2=two")
	if textOf(a.file) != "two" {
		t.Errorf("the path shows %q", textOf(a.file))
	}
}

func TestAgentAsAContainersFirstProcessReapsOrphans(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.shell = a.unshared("true", "", "--pid", "--kill-child", "--mount-proc")
	a.commit("one")
	// A hook that restarts a service waits for the old one to go, which a zombie never does. Another orphan ends after the hook.
	agent := a.agent(`orphan=$(sleep 0.1 >/dev/null & echo $!); while kill -0 $orphan 2>/dev/null; do sleep 0.05; done; sleep 0.3 &
		if [ $LEDGERLOCK_VERSION = 1 ]; then kill -9 $$; fi; echo "the hook has ended"`)
	agent.willSay("signal: killed")
	a.commit("two")
	agent.willSay("the hook has ended")
	children := func(pid string) (all []string) {
		for _, list := range must(filepath.Glob("/proc/" + pid + "/task/*/children")) {
			all = append(all, strings.Fields(textOf(list))...)
		}
		return all
	}
	first := children(fmt.Sprint(agent.PID()))
	if len(first) == 0 {
		t.Skip("this kernel does not list a process's children")
	}
	eventually(t, "the agent has no children left", func() bool { return len(children(first[0])) == 0 })
}

func TestReadsWorkWithAReadOnlyStateDirectory(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh := c.admin()
	id := sh.put("a", "one").ID
	c.admin().put("a", "two")
	for _, state := range []string{sh.state, filepath.Join(sh.state, "never", "made")} {
		reader := sh.unshared(mountReadOnly, sh.state)
		reader.state = state
		for _, args := range [][]string{{"get", "a"}, {"log", "a"}, {"lookup", "a", id}, {"watch", "a", "--count", "1"}, {"list"}} {
			if cmd := reader.run(ok, args...); cmd.stdout.String() == "" || cmd.stderr.String() != "" {
				t.Errorf("want a result and no complaint: %s", cmd)
			}
		}
		reader.with("three").run(failed, "commit", "a", "-").says("nothing was sent", "read-only file system")
	}
	sh.holds("a", "two")
}
