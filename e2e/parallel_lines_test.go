package e2e

import (
	"os"
	"testing"
)

// hold starts a commit line, and returns once that has committed. It can never print its verdict.
func (d doubter) hold(object string, flags ...string) *command {
	d.t.Helper()
	stuck := d.redirected(`>"$0"`, fullPipe(d.t)).with(d.contents).spawn(append([]string{"commit", object, "-", "--timeout", patience.String()}, flags...)...)
	watcher := d.cluster.client()
	eventually(d.t, "it has committed", func() bool { return must(watcher.Head(patient(d.t), object)).Version == 1 })
	return stuck
}

// isUnknownWithoutID is for a line that can't tell whether it is a repeat. An earlier ID's verdict may not be its own.
func (c *command) isUnknownWithoutID() {
	c.t.Helper()
	if all := c.verdicts(); len(all) != 1 || all[0].Outcome != "unknown" || all[0].ID != "" {
		c.t.Fatalf("want one unknown verdict with no ID: %s", c)
	}
}

func TestACommitLineNeverTakesTheVerdictOfOneThatIsRunning(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	running := d.hold("lock", "--expect", "0")
	d.commit(unknown, "lock", "--expect", "0", "--timeout", "500ms").isUnknownWithoutID()

	// This repeat starts before the line that it repeats has died.
	repeat := d.with(d.contents).spawn("commit", "lock", "-", "--json", "--expect", "0", "--timeout", patience.String())
	check(t, running.Signal(os.Kill))
	repeat.exits(ok).says("resuming")
	d.isAt("lock", 1)
}

func TestOnlyOneOfSeveralRepeatsPrintsAnEarlierVerdict(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	d.doubt(true, "lock", "--expect", "0")
	var lines []*command
	for range 6 {
		lines = append(lines, d.with(d.contents).spawn("commit", "lock", "-", "--expect", "0", "--timeout", patience.String()))
	}
	codes := map[int]int{}
	for _, line := range lines {
		codes[line.code()]++
	}
	if codes[ok] != 1 || codes[closed] != len(lines)-1 {
		t.Fatalf("the lines ended with these codes, so many times each: %v", codes)
	}
}

// A repeat with another --expect only resolves the intent, and so never becomes its sender.
func TestARepeatNeverTakesTheVerdictThatAnotherIsAboutToPrint(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	id := d.doubt(true, "a")
	stuck := d.redirected(`>"$0"`, fullPipe(t)).with(d.contents).spawn("commit", "a", "-", "--expect", "0", "--timeout", patience.String())
	stuck.willSay("was in doubt")
	d.commit(unknown, "a", "--timeout", "500ms").isUnknownWithoutID()
	check(t, stuck.Kill())
	d.commit(ok, "a").commits(id, 1)
}

func TestEachUntoldCommitIsPrintedByOneRepeat(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	first, second := d.doubt(true, "a"), d.doubt(true, "a", "--id", d.newID())
	d.commit(ok, "a").commits(second, 2)
	d.commit(ok, "a").commits(first, 1)
	d.isAt("a", 2)
}
