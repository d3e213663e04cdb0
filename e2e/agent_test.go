package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// appliance has an agent's file and state directory on one disk. Its hook's log is elsewhere, and outlives a restore.
type appliance struct {
	shell
	cluster                 cluster
	operator                *ledgerlock.Client
	object, disk, file, log string
}

func (c cluster) appliance(object string) *appliance {
	disk := filepath.Join(c.t.TempDir(), "disk")
	check(c.t, os.Mkdir(disk, 0o700))
	a := &appliance{c.admin(), c, c.client(), object, disk, filepath.Join(disk, "config"), filepath.Join(c.t.TempDir(), "log")}
	a.state = filepath.Join(disk, "state")
	return a
}

// agent starts one whose hook logs each version with the file's contents, and then does more.
func (a *appliance) agent(more string, flags ...string) *command {
	hook := fmt.Sprintf(`echo "$LEDGERLOCK_VERSION=$(cat "$LEDGERLOCK_FILE")" >>'%s'; %s`, a.log, more)
	return a.spawn(append([]string{"agent", a.object, "--file", a.file, "--exec", hook, "--heartbeat", "1s"}, flags...)...)
}

func (a *appliance) commit(contents ...string) (last ledgerlock.Verdict) {
	for _, text := range contents {
		if last = must(a.operator.Put(patient(a.t), a.object, []byte(text))); last.Outcome != ledgerlock.Committed {
			a.t.Fatal(last)
		}
	}
	return last
}

func textOf(path string) string {
	data, _ := os.ReadFile(path)
	return string(data)
}

// ran waits until the hook's log is exactly so.
func (a *appliance) ran(want string) {
	a.t.Helper()
	got := func() string { return strings.Join(strings.Fields(textOf(a.log)), " ") }
	eventually(a.t, "the hook's log is "+want, func() bool { return len(got()) >= len(want) })
	if got() != want {
		a.t.Fatalf("the hook's log is %q, want %q", got(), want)
	}
}

func (a *appliance) snapshot() (restore func()) {
	saved := filepath.Join(a.t.TempDir(), "saved")
	check(a.t, local.CopyDir(a.disk, saved))
	return func() {
		check(a.t, os.RemoveAll(a.disk))
		check(a.t, local.CopyDir(saved, a.disk))
	}
}

func (c *command) willSay(phrase string) *command {
	c.t.Helper()
	eventually(c.t, "it says "+phrase, func() bool { return c.said(phrase) || !c.Running() })
	return c.says(phrase)
}

func (c *command) terminate() *command {
	c.t.Helper()
	check(c.t, c.Signal(syscall.SIGTERM))
	return c.exits(ok)
}

func TestAgentKeepsLinkModeAndOwnerAndPassesNamesAsText(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance(`$(touch pwned); "' é`)
	real, told := filepath.Join(a.disk, "real"), filepath.Join(a.disk, "told")
	check(t, os.WriteFile(real, []byte("factory"), 0o600))
	check(t, os.Chmod(real, 0o646))
	check(t, os.Symlink("real", a.file))
	owner := os.Getuid()
	if owner == 0 {
		owner = 1234
		check(t, os.Chown(real, owner, owner))
	}
	agent := a.agent(`printf '%s %s' "$LEDGERLOCK_ID" "$LEDGERLOCK_OBJECT" >'`+told+`'`, "--json").willSay("has no version yet")
	if textOf(a.file) != "factory" {
		t.Error("the file was changed before the object had a version")
	}
	a.agent("").exits(failed).says("another agent")

	a.commit("")
	a.ran("1=")
	v := a.commit("two")
	a.ran("1= 2=two")
	agent.terminate().says(`"version":2,"hash":"` + v.Receipt.Hash.String())
	info := must(os.Lstat(real))
	if must(os.Readlink(a.file)) != "real" || info.Mode() != 0o646 || int(info.Sys().(*syscall.Stat_t).Uid) != owner {
		t.Errorf("the file is now %v, with %+v", info.Mode(), info.Sys())
	}
	if want := v.ID.String() + " " + a.object; textOf(told) != want {
		t.Errorf("the hook was told %q, want %q", textOf(told), want)
	}
}

func TestAgentNoticesEachKindOfRestoreAndConverges(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.commit("one")
	agent := a.agent("")
	a.ran("1=one")
	agent.terminate()
	restore := a.snapshot()

	a.commit("two", "three")
	agent = a.agent("")
	a.ran("1=one 3=three")
	agent.terminate()
	restore()
	agent = a.agent("").willSay("was last given version 1, and the head is 3: this disk was restored")
	a.ran("1=one 3=three 3=three")

	agent.terminate()
	check(t, os.WriteFile(a.file, []byte("one"), 0o600))
	agent = a.agent("").willSay("does not hold version 3")
	a.ran("1=one 3=three 3=three 3=three")

	check(t, a.cluster.Kill("node-1")) // a running agent needs no cluster to mend its disk
	check(t, agent.Signal(syscall.SIGSTOP))
	restore()
	check(t, agent.Signal(syscall.SIGCONT))
	agent.willSay("no longer holds version 3")
	a.ran("1=one 3=three 3=three 3=three 3=three")
}

func TestAgentOfflineKeepsItsFileAndFinishesItsHook(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.commit("one")
	agent := a.agent("kill -9 $PPID")
	agent.code()
	check(t, a.cluster.Kill("node-1"))

	agent = a.agent("").willSay("will keep trying")
	a.ran("1=one 1=one")
	check(t, a.cluster.Restart("node-1"))
	agent.willSay("in touch with the cluster again")
	a.commit("two")
	a.ran("1=one 1=one 2=two")
}

func TestAgentRepeatsAHookThatFailsOrHangsUntilItSucceeds(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.commit("one")
	agent := a.agent(`case $(($(wc -l <'`+a.log+`'))) in 1) exit 7;; 2) sleep 600;; esac`, "--exec-timeout", "3s")
	a.ran("1=one 1=one 1=one")
	agent.terminate().says("exit status 7", "killed after 3s")
	a.agent("")
	a.commit("two")
	a.ran("1=one 1=one 1=one 2=two")
}

// rollBack commits "kept" and then some more, shows the last to an agent, and restores every machine to before those.
func (a *appliance) rollBack(lost ...string) (agent *command) {
	c, saved := a.cluster, map[string]string{}
	a.commit("kept")
	c.each(c.Machines(), c.Kill)
	c.each(c.Machines(), func(name string) (err error) { saved[name], err = c.SaveData(name); return err })
	c.each(c.Machines(), c.restart)
	a.commit(lost...)
	a.run(ok, "get", a.object)
	agent = a.agent("")
	a.ran(fmt.Sprint(len(lost)+1, "=", lost[len(lost)-1]))
	c.each(c.Machines(), c.Kill)
	c.each(c.Machines(), func(name string) error { return c.RestoreData(name, saved[name]) })
	check(a.t, c.HideRestore(patient(a.t)))
	a.operator = c.client()
	return agent
}

func TestAgentWritesNoOlderVersionThoughTheWholeClusterIsRolledBack(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	a := c.appliance("config")
	a.rollBack("two").terminate()
	proofs := must(filepath.Glob(filepath.Join(a.state, "agent", "*", "proofs"))) // which the library does not sync
	check(t, os.RemoveAll(proofs[0]))
	c.each(c.Machines(), c.restart)
	a.agent("").willSay("has lost version 2").terminate()
	a.commit("forked two", "forked three")
	a.agent("").willSay("has lost version 2").terminate()
	if a.ran("2=two"); textOf(a.file) != "two" {
		t.Errorf("the file holds %q", textOf(a.file))
	}
}

func TestAgentGoesOnAfterAnAcceptedLossWithTheNextCommit(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	a, admin, backup := c.appliance("config"), c.admin(), t.TempDir()
	agent := a.rollBack("two", "three")
	c.each(c.Machines(), c.restart)
	agent.willSay("rolled back")
	admin.run(ok, "backup", "create", backup, "--salvage")
	accept := []string{"accept-loss", "1", "--from", backup}
	admin.run(ok, append(accept, "--confirm", admin.token(accept...))...)
	agent.willSay("accepted the loss of what followed version 1").willSay("has lost version 3").terminate()

	agent = a.agent("")
	eventually(t, "the next agent knows it too", func() bool { return agent.said("has lost version 3") || textOf(a.file) != "three" })
	agent.says("has lost version 3")
	a.commit("anew")
	a.ran("3=three 2=anew")
	a.run(failed, "watch", "config").says("accepted the loss") // the agent has acknowledged it only for itself
}

func TestARevokedAgentTakesUpItsNewProfile(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	a, admin := c.appliance("a1/config"), c.admin()
	a.profile = filepath.Join(t.TempDir(), "a1.toml")
	enroll := []string{"enroll", "a1", "--read", "a1/", "--out", a.profile}
	admin.run(ok, enroll...)
	a.commit("one")
	agent := a.agent("")
	a.ran("1=one")
	revoked := time.Now()
	admin.run(ok, "revoke", "a1")
	a.commit("two")
	agent.willSay("has been revoked")
	a.ran("1=one")
	admin.run(ok, append(enroll, "--readmit")...)
	a.ran("1=one 2=two")
	if time.Since(revoked) >= time.Minute {
		t.Error("it waited for the node to close its connection")
	}
}

func TestAgentRefusesWhatCanNeverWork(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	profile, path := filepath.Join(t.TempDir(), "profile"), filepath.Join(t.TempDir(), "config")
	c.admin().run(ok, "enroll", "site-1", "--read", "site/1/", "--out", profile)
	s := newShell(t, profile)
	s.run(usage, "agent", "site/1/config").says("file")
	s.run(usage, "agent", "site/1/config", "--file", path, "--heartbeat", "1ms").says("at least 1s")
	s.run(usage, "agent", "site/1/config", "--file", path, "--confirm-within", "0s").says("at least 1s")
	s.run(usage, "agent", "site/1/config", "--file", path, "--confirm-within", "1m", "--timeout", "1m").says("can't go with")
	s.run(failed, "agent", "site/2/config", "--file", path).says("may not read")
	s.run(failed, "agent", "site/1/config", "--file", t.TempDir()).says("not a regular file")
	s.run(failed, "agent", "site/1/config", "--file", path+"/missing/file").says("no such file")
}
