package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// doubter is a shell whose commits can be left without a verdict.
type doubter struct {
	shell
	cluster  cluster
	trap     *local.Trap
	contents string // large enough for the trap
}

func newDoubter(t *testing.T) doubter {
	trap := new(local.Trap)
	c := startBehind(t, trap)
	return doubter{c.admin(), c, trap, string(bait())}
}

func (d doubter) commit(code int, object string, flags ...string) *command {
	d.t.Helper()
	return d.with(d.contents).run(code, append([]string{"commit", object, "-", "--json"}, flags...)...)
}

// doubt interrupts a commit whose request has arrived, or never will, and returns its ID.
func (d doubter) doubt(arrives bool, object string, flags ...string) string {
	d.t.Helper()
	defer d.trap.Heal()
	moment := d.trap.Hold().Sprung
	if arrives {
		moment = d.trap.LoseReply().Answered
	}
	cmd := d.with(d.contents).spawn(append([]string{"commit", object, "-", "--json", "--timeout", patience.String()}, flags...)...)
	await(d.t, "the request is caught", moment)
	check(d.t, cmd.Signal(os.Interrupt))
	return cmd.exits(unknown).verdict("unknown").ID
}

func (s shell) isAt(object string, version int) {
	s.t.Helper()
	if log := newShell(s.t, s.profile).run(ok, "log", object, "--json"); len(log.verdicts()) != version {
		s.t.Fatalf("want %d versions: %s", version, log)
	}
}

func (c *command) commits(id string, version uint64) *command {
	c.t.Helper()
	if v := c.verdict("committed"); v.ID != id || v.Receipt.Version != version {
		c.t.Fatalf("want version %d under the ID %s: %s", version, id, c)
	}
	return c
}

// redirected returns a shell whose commands have a redirection, in which $0 is the path.
func (s shell) redirected(redirection, path string) shell {
	s.wrapper = []string{"/bin/sh", "-c", `exec "$@" ` + redirection, path}
	return s
}

// fullPipe returns the path of a pipe that nobody reads, and that has no room left.
func fullPipe(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "pipe")
	check(t, syscall.Mkfifo(path, 0o600))
	fd := must(syscall.Open(path, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0))
	t.Cleanup(func() { _ = syscall.Close(fd) })
	for {
		if _, err := syscall.Write(fd, make([]byte, 4096)); err != nil {
			return path
		}
	}
}

// hang starts a commit that can never print its verdict, and returns once that has made the object's first version.
func (s shell) hang(object, contents string) *command {
	s.t.Helper()
	stuck := s.redirected(`>"$0"`, fullPipe(s.t)).with(contents).spawn("commit", object, "-", "--timeout", patience.String())
	watcher := newShell(s.t, s.profile)
	eventually(s.t, "it has committed", func() bool { return watcher.spawn("get", object).code() == ok })
	return stuck
}

// killBeforeVerdict leaves the intent of a commit that has happened.
func (s shell) killBeforeVerdict(object, contents string) {
	s.t.Helper()
	stuck := s.hang(object, contents)
	time.Sleep(300 * time.Millisecond) // A command that drops its intent too soon needs time to write that down.
	check(s.t, stuck.Kill())
}

// unsettled returns the IDs for which a command with no ID of its own has refused to send anything.
func (c *command) unsettled() []string {
	var answer struct {
		Outcome, ID string
		Unsettled   []string
	}
	if json.Unmarshal([]byte(c.stdout.String()), &answer) != nil || answer.Outcome != "unknown" || answer.ID != "" {
		return nil
	}
	return answer.Unsettled
}

func (c *command) refusesFor(ids ...string) *command {
	c.t.Helper()
	if !slices.Equal(c.unsettled(), ids) {
		c.t.Fatalf("want a refusal for %v: %s", ids, c)
	}
	return c
}

func TestACommandWithoutAnIDSendsNothingWhileAnIntentIsUnsettled(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	for object, arrives := range map[string]bool{"arrived": true, "held": false} {
		id := d.doubt(arrives, object)
		d.commit(unknown, object).refusesFor(id).says("ledgerlock commit "+object+" - --id "+id, "ledgerlock resolve "+object+" "+id)
		d.commit(unknown, object, "--expect", "1").refusesFor(id).says("--id " + id + " --expect 1")
		d.with("other contents").run(unknown, "commit", object, "-").says(id)
		d.run(unknown, "delete", object, "--json").refusesFor(id)
		d.spawn("lookup", object, id).code()
		d.commit(unknown, object).refusesFor(id)
		d.put("another object", "is not held up")

		d.commit(ok, object, "--id", id).commits(id, 1).says("an earlier run's", "still the head")
		if v := d.commit(ok, object).verdict("committed"); v.ID == id || v.Receipt.Version != 2 {
			t.Errorf("once the intent is settled, the command is a new change: %+v", v)
		}
	}

	first, second := d.doubt(true, "several"), d.doubt(false, "several", "--id", d.newID())
	d.cluster.each(d.cluster.Nodes(), d.cluster.Kill)
	d.commit(unknown, "several").refusesFor(first, second)
	if other := d.with("other contents").run(unknown, "commit", "several", "-", "--json").refusesFor(first, second); other.said(`"id"`) {
		t.Errorf("it prints another change's ID as its own: %s", other)
	}
	d.cluster.each(d.cluster.Nodes(), d.cluster.restart)
	d.run(ok, "resolve", "several", first)
	d.commit(unknown, "several").refusesFor(second)
	d.run(ok, "reconcile", "several").says("closed", second)
	d.commit(ok, "several")
	d.isAt("several", 2)
}

func TestOnlyARunThatHasEndedHoldsUpAnother(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	running := d.hang("a", d.contents)
	d.commit(closed, "a", "--expect", "0")
	d.commit(ok, "a")
	check(t, running.Kill())
	d.commit(unknown, "a").refusesFor(d.run(ok, "log", "a", "--json").verdicts()[0].ID)
	d.isAt("a", 2)
}

func TestAnIntentStaysUntilItsVerdictIsPrinted(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	d.killBeforeVerdict("a", d.contents)
	id := d.run(ok, "log", "a", "--json").verdict("committed").ID
	d.redirected(`>"$0"`, "/dev/full").run(failed, "reconcile", "a")
	d.commit(unknown, "a").refusesFor(id)
}

func TestAStateDirectoryThatGoesBackGivesNoChangeAnEarlierReceipt(t *testing.T) {
	t.Parallel()
	d, snapshot := newDoubter(t), t.TempDir()
	id, log := d.doubt(true, "a"), filepath.Join(d.state, "intents.log")
	size := must(os.Stat(log)).Size()
	check(t, os.CopyFS(snapshot, os.DirFS(d.state)))
	d.commit(ok, "a", "--id", id).commits(id, 1)
	d.put("a", "later")

	check(t, os.Truncate(log, size))
	d.commit(unknown, "a").refusesFor(id)
	d.state = snapshot
	d.commit(unknown, "a").refusesFor(id)
	d.run(ok, "resolve", "a", id)
	d.commit(ok, "a")
	d.isAt("a", 3)
}

func TestADamagedIntentStillHoldsUpACommandWithoutAnID(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	for object, arrives := range map[string]bool{"arrived": true, "held": false} {
		id, path := d.doubt(arrives, object), filepath.Join(d.state, "intents.log")
		log := must(os.ReadFile(path))
		log[len(log)-len(d.contents)/2] ^= 1 // This is within the newest intent.
		check(t, os.WriteFile(path, log, 0o600))
		d.commit(unknown, object).refusesFor(id)
		d.commit(ok, object, "--id", id).commits(id, 1)
		d.isAt(object, 1)
	}
}

func TestAnIDFileMakesACommandSafeToRepeatWithoutItsState(t *testing.T) {
	t.Parallel()
	d, path := newDoubter(t), filepath.Join(t.TempDir(), "job.id")
	id := d.doubt(true, "a", "--id-file", path)
	if kept := string(must(os.ReadFile(path))); kept != id+"\n" {
		t.Fatalf("the file has %q, and the ID is %s", kept, id)
	}
	d.state = t.TempDir()
	d.cluster.each(d.cluster.Nodes(), d.cluster.Kill)
	d.commit(unknown, "a", "--id-file", path, "--timeout", "300ms").says("ledgerlock commit a - --id-file " + path).verdict("unknown")
	d.commit(unknown, "a", "--id-file", path+".new", "--timeout", "300ms").says("nothing was sent")
	d.cluster.each(d.cluster.Nodes(), d.cluster.restart)
	d.put("a", "later")
	d.commit(ok, "a", "--id-file", path).commits(id, 1).says("an earlier run's", "has moved since, to version 2")
	d.with("other contents").run(reused, "commit", "a", "-", "--id-file", path)

	if first := d.run(ok, "delete", "a", "--id-file", path+".new"); first.said("earlier") {
		t.Errorf("this run has made the version: %s", first)
	}
	d.run(ok, "delete", "a", "--id-file", path+".new").says("an earlier run's")
	d.commit(failed, "a", "--id-file", file(t, []byte("mtu = 9000\n"))).says("other than one ID")
	d.commit(usage, "a", "--id-file", path, "--id", id)
	d.commit(usage, "a", "--id-file", "")
	d.isAt("a", 3)
}

func TestARepeatWithAnIDFileCommitsOnceThoughAProgramHasSettledItsIntent(t *testing.T) {
	t.Parallel()
	d, path := newDoubter(t), filepath.Join(t.TempDir(), "job.id")
	id := d.doubt(true, "a", "--id-file", path)
	program := must(ledgerlock.New(d.cluster.AdminProfile(), ledgerlock.WithStateDir(d.state)))
	if settled := must(program.Open(patient(t), "a")).Settled(); len(settled) != 1 || settled[0].ID.String() != id {
		t.Errorf("the program has settled %v, and the command's ID is %s", settled, id)
	}
	check(t, program.Close())
	d.commit(ok, "a", "--id-file", path).commits(id, 1)
	d.isAt("a", 1)
}

func TestADerivedIDIsTheSameOnEveryMachine(t *testing.T) {
	t.Parallel()
	sh, now := start(t, local.Options{Nodes: 1}).admin(), time.Now()
	derive := func(text, at string) string {
		return strings.TrimSpace(newShell(t, "").run(ok, "id", "--from", text, "--at", at).stdout.String())
	}
	id := derive("nowhere/../run 7", now.Format(time.RFC3339))
	sh.with("one").run(ok, "commit", "a", "-", "--json", "--id", id).commits(id, 1)
	sh.with("one").run(ok, "commit", "a", "-", "--json", "--id", derive("nowhere/../run 7", fmt.Sprint(now.Unix()))).commits(id, 1)
	sh.with("one").run(ok, "commit", "a", "-", "--id", derive("run 7", fmt.Sprint(now.Unix())))
	sh.isAt("a", 2)
	sh.run(usage, "id", "--from", "run 7")
	sh.run(usage, "id", "--from", "", "--at", fmt.Sprint(now.Unix()))
}

func TestResolveSettlesAnIDThatIsTooOld(t *testing.T) {
	long(t)
	t.Parallel()
	d := newDoubter(t)
	id, other := d.doubt(true, "a"), d.cluster.admin()
	other.put("a", "later")
	other.run(ok, "retention", "--history", "2s")
	eventually(t, "the ID is too old", func() bool { return other.spawn("lookup", "a", id).code() == unknown })
	other.run(ok, "retention", "--history", "0")
	d.commit(unknown, "a", "--id", id).says("too old")
	d.commit(unknown, "a").refusesFor(id)
	d.holds("a", "later")
	d.run(unknown, "resolve", "a", id).says("too old")
	d.commit(ok, "a")
}

func TestCommitRefusesEmptyContents(t *testing.T) {
	t.Parallel()
	sh := start(t, local.Options{Nodes: 1}).admin()
	sh.put("a", "one")
	sh.with("").run(failed, "commit", "a", "-").says("standard input is empty", "--allow-empty")
	sh.redirected("<&-", "").run(failed, "commit", "a", "-")
	sh.run(failed, "commit", "a", file(t, nil), "--expect", "1", "--id", sh.newID()).says("--allow-empty")
	sh.run(failed, "commit", "a", os.DevNull).says("--allow-empty")
	sh.run(failed, "commit", "a", t.TempDir(), "--allow-empty").says("at least one file")
	sh.redirected(`<"$0"`, t.TempDir()).run(failed, "commit", "a", "-", "--allow-empty").says("is a directory")
	sh.holds("a", "one")
	sh.with("").run(ok, "commit", "a", "-", "--allow-empty")
	sh.holds("a", "")
}

func TestResolveRefusesAMisspeltObject(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	id := d.doubt(true, "site/7/config")
	refused := func() {
		t.Helper()
		if cmd := d.run(failed, "resolve", "site/7/confg", id).says("ledgerlock resolve site/7/config " + id); cmd.stdout.String() != "" {
			t.Errorf("it gave a verdict: %s", cmd)
		}
		if cmd := d.run(unknown, "lookup", "site/7/confg", id).says("lookup site/7/config"); cmd.said("resolve site/7/confg") {
			t.Errorf("it advises closing the misspelt object's ID: %s", cmd)
		}
	}
	refused()
	d.run(ok, "resolve", "site/7/config", id)
	refused() // the intent is gone, and the head's receipt has the ID

	// One ID may be used on many objects.
	d.put("site/8/config", "one")
	d.run(closed, "resolve", "site/8/config", id).says("site/7/config")
	d.doubt(false, "site/9/config", "--id", id)
	d.run(closed, "resolve", "site/9/config", id)
	d.run(closed, "resolve", "site/10/config", d.newID())
	d.run(failed, "resolve", "site/11/config", id).says("ledgerlock resolve site/11/config " + id + " --creation")
	d.run(closed, "resolve", "site/11/config", id, "--creation")
	d.commit(closed, "site/11/config", "--id", id)
}

func TestReconcileListsWhatHasNotBeenPrinted(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh := c.admin()
	sh.put("a", "one")
	id := c.admin().put("a", "two").ID
	sh.run(ok, "resolve", "a", id)
	c.admin().put("a", "three")
	if v := sh.run(ok, "reconcile", "a", "--json").verdict("committed"); v.Receipt.Version != 3 {
		t.Fatalf("reconcile listed %+v", v)
	}
	if again := sh.run(ok, "reconcile", "a", "--json"); len(again.verdicts()) > 0 {
		t.Fatalf("a second reconcile listed more: %s", again)
	}
	c.admin().put("a", "four")
	sh.put("a", "five")
	sh.run(ok, "get", "a")
	if listed := sh.run(ok, "reconcile", "a", "--json"); len(listed.verdicts()) != 2 {
		t.Fatalf("want all that follows the gap: %s", listed)
	}
}
