package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/local"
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

func TestARepeatedCommitLineCommitsOnce(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	for _, test := range []struct {
		object  string
		arrives bool
		flags   []string
	}{
		{"reply lost", true, nil}, {"request lost", false, nil},
		{"reply lost, expecting", true, []string{"--expect", "0"}}, {"request lost, expecting", false, []string{"--expect", "0"}},
	} {
		id := d.doubt(test.arrives, test.object, test.flags...)
		d.run(ok, "keys", "rotate")
		if cmd := d.commit(ok, test.object, test.flags...).commits(id, 1).says("resuming"); cmd.said("has moved") {
			t.Errorf("the head has not moved: %s", cmd)
		}
		d.isAt(test.object, 1)
		if v := d.commit(ok, test.object).verdict("committed"); v.ID == id || v.Receipt.Version != 2 {
			t.Errorf("once its verdict is shown, the line is a new change: %+v", v)
		}
	}

	id := d.doubt(true, "offline")
	check(t, d.cluster.Kill("node-1"))
	d.commit(unknown, "offline", "--timeout", "300ms").says(id)
	check(t, d.cluster.Restart("node-1"))
	d.commit(ok, "offline").commits(id, 1)
}

func TestARepeatedCommitLineNotesAHeadThatHasMoved(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	id := d.doubt(true, "a")
	d.put("a", "other contents are another change")
	d.commit(ok, "a").commits(id, 1).says("has moved", "version 2")
	d.holds("a", "other contents are another change")

	id = d.doubt(false, "b")
	d.put("b", "between")
	d.commit(ok, "b").commits(id, 2).says("had moved")
}

func TestACommitLineThatExpectsAnotherVersionSettlesTheEarlierOne(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	id := d.doubt(true, "arrived")
	d.commit(ok, "arrived", "--expect", "0").commits(id, 1)

	id = d.doubt(false, "guarded")
	d.commit(closed, "guarded", "--expect", "7").says(id)
	d.isAt("guarded", 0)

	id = d.doubt(false, "unguarded", "--expect", "7")
	d.commit(ok, "unguarded").says(id)
	d.run(closed, "lookup", "unguarded", id)
	d.isAt("unguarded", 1)

	d.doubt(false, "twice")
	id = d.doubt(true, "twice", "--id", d.newID())
	d.commit(ok, "twice").commits(id, 1)
	d.isAt("twice", 1)
}

func TestAnIntentStaysUntilItsVerdictIsShown(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	deaf := d
	deaf.shell = d.redirected(`>"$0"`, "/dev/full")
	deaf.commit(ok, "a")
	d.commit(ok, "a")
	d.isAt("a", 1)

	id := d.doubt(true, "b")
	deaf.run(ok, "resolve", "b", id)
	deaf.run(failed, "reconcile", "b")
	d.commit(ok, "b").commits(id, 1)

	id = d.doubt(false, "c")
	deaf.run(failed, "reconcile", "c")
	d.run(ok, "reconcile", "c").says("closed", id)

	stuck := d.redirected(`>"$0"`, fullPipe(t)).with(d.contents).spawn("commit", "d", "-")
	watcher := d.cluster.client()
	eventually(t, "it has committed", func() bool { return must(watcher.Head(patient(t), "d")).Version == 1 })
	time.Sleep(300 * time.Millisecond) // a command that drops its intent too soon needs time to write that down
	check(t, stuck.Kill())
	d.commit(ok, "d")
	d.isAt("d", 1)
}

func TestALineNeverGuessesAboutAVerdictThatMayHaveBeenTold(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	deaf := d
	deaf.shell = d.redirected(`>"$0"`, "/dev/full")
	deaf.commit(ok, "unprinted")
	d.run(ok, "lookup", "looked-up", d.doubt(true, "looked-up"))
	for _, name := range []string{"unprinted", "looked-up"} {
		d.put(name, "later")
		d.commit(unknown, name).says("may have been told", "ledgerlock reconcile "+name)
		d.isAt(name, 2)
		d.run(ok, "reconcile", name)
		d.commit(ok, name)
		d.isAt(name, 3)
	}
}

// A repeat and a new change get different answers even while the version is the head.
func TestALineWithAConditionNeverTakesAVerdictThatMayHaveBeenTold(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	deaf := d
	deaf.shell = d.redirected(`>"$0"`, "/dev/full")
	deaf.commit(ok, "rival", "--expect", "0")
	d.commit(unknown, "rival", "--expect", "0").says("may have been told")
	d.run(ok, "reconcile", "rival")
	d.commit(closed, "rival", "--expect", "0")

	d.run(ok, "lookup", "next", d.doubt(true, "next"))
	d.commit(unknown, "next", "--expect", "1").says("may have been told")
	d.run(ok, "reconcile", "next")
	d.commit(ok, "next", "--expect", "1")
	d.isAt("next", 2)

	deaf.run(ok, "delete", "next")
	d.run(unknown, "delete", "next").says("may have been told")
}

// A caller with an ID can learn its verdict anywhere, at any time.
func TestALineNeverGuessesAboutTheIntentOfALineWithAnID(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	for name, arrives := range map[string]bool{"arrived": true, "held": false} {
		id := d.doubt(arrives, name, "--expect", "0", "--id", d.newID())
		d.commit(unknown, name, "--expect", "0").says(id)
		d.commit(ok, name, "--expect", "0", "--id", id).commits(id, 1)
		d.commit(closed, name, "--expect", "0")
	}
	d.doubt(true, "replaced", "--id", d.newID())
	d.put("replaced", "later")
	d.commit(unknown, "replaced").says("may have been told")
}

// The first line has no ID. Its caller follows the advice to retry with the one that it prints, and is told on another machine.
func TestALineNeverGuessesAboutAnIntentThatWasRetriedByItsID(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	id := d.doubt(true, "a")
	d.doubt(true, "a", "--id", id)
	d.cluster.admin().run(ok, "resolve", "a", id)
	d.put("a", "later")
	d.commit(unknown, "a").says("may have been told")
	d.commit(ok, "a", "--id", id).commits(id, 1)
	d.commit(ok, "a")
	d.isAt("a", 3)

	// While its version is the head, the plain line still resumes it.
	id = d.doubt(false, "b")
	d.doubt(true, "b", "--id", id)
	d.commit(ok, "b").commits(id, 1)
}

func TestARepeatedLineCommitsOnceIfItsIntentIsDamaged(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	damage := func() {
		path := filepath.Join(d.state, "intents.log")
		log := must(os.ReadFile(path))
		log[len(log)-len(d.contents)/2] ^= 1 // This is within the newest intent.
		check(t, os.WriteFile(path, log, 0o600))
	}
	id := d.doubt(true, "arrived")
	damage()
	d.commit(unknown, "arrived").says(id, "damaged")
	d.commit(ok, "arrived", "--id", id).commits(id, 1)
	d.isAt("arrived", 1)

	id = d.doubt(false, "held")
	damage()
	d.commit(ok, "held")
	d.run(closed, "lookup", "held", id)
	d.isAt("held", 1)
}

func TestARepeatedCommitLineNeverReplacesAnIDThatIsTooOld(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	id, other := d.doubt(true, "a"), d.cluster.admin()
	other.put("a", "later")
	other.run(ok, "retention", "--history", "2s")
	eventually(t, "the ID is too old", func() bool { return other.spawn("lookup", "a", id).code() == unknown })
	other.run(ok, "retention", "--history", "0")
	for _, flags := range [][]string{nil, nil, {"--expect", "2"}} {
		if v := d.commit(unknown, "a", flags...).says("too old", "ledgerlock reconcile a").verdict("unknown"); v.ID != id {
			t.Fatalf("the verdict is for %s, not %s", v.ID, id)
		}
	}
	d.holds("a", "later")
	d.run(unknown, "reconcile", "a")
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
	sh.run(failed, "commit", "a", t.TempDir(), "--allow-empty").says("is a directory")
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
}

func TestCommandsLeaveAProgramsMissedAlone(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh, ctx := c.admin(), patient(t)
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
	sh.run(ok, "get", "a")
	sh.run(ok, "log", "a")
	sh.run(ok, "watch", "a", "--count", "1")

	var missed []ledgerlock.Version
	for v, err := range must(c.client(ledgerlock.WithStateDir(sh.state)).Open(ctx, "a")).Missed(ctx) {
		check(t, err)
		missed = append(missed, v.Receipt.Version)
	}
	if !slices.Equal(missed, []ledgerlock.Version{1, 2, 3}) {
		t.Errorf("the program was told of the versions %v", missed)
	}
}
