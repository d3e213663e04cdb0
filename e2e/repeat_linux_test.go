package e2e

import (
	"testing"

	"golang.org/x/sys/unix"
)

// Its intent stays, so the next line with these contents gets its verdict. That is right only for a repeat.
func TestALineThatCannotDropItsIntentAsksToBeRepeated(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	catch := d.trap.LoseReply()
	line := d.with(d.contents).spawn("commit", "a", "-", "--timeout", patience.String())
	await(t, "the reply is lost", catch.Answered)
	check(t, unix.Prlimit(line.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	d.trap.Heal()
	line.exits(unknown).says("cannot record", "run the same line again")
	d.commit(ok, "a")
	d.isAt("a", 1)
}
