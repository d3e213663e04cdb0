package e2e

import (
	"testing"

	"golang.org/x/sys/unix"
)

// An exit code is about its own run. A drop that is lost costs the next run a refusal, and never gives it a receipt.
func TestACommandThatCannotDropItsIntentStillGivesItsVerdict(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	catch := d.trap.LoseReply()
	line := d.with(d.contents).spawn("commit", "a", "-", "--json", "--timeout", patience.String())
	await(t, "the reply is lost", catch.Answered)
	check(t, unix.Prlimit(line.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	d.trap.Heal()
	id := line.exits(ok).says("cannot record").verdict("committed").ID

	readOnly := d
	readOnly.shell = d.unshared(mountReadOnly, d.state)
	readOnly.commit(unknown, "a").refusesFor(id)
	readOnly.run(ok, "resolve", "a", id).says("cannot record")
	d.commit(unknown, "a").refusesFor(id)
	d.run(ok, "resolve", "a", id)
	d.commit(ok, "a")
	d.isAt("a", 2)
}
