package e2e

import (
	"os"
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

func TestAnExitCodeAgreesWithWhatTheNextLineWillRead(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)

	// The drop can be read though its sync has failed, so a repeat would commit again.
	unsynced := d
	unsynced.wrapper = []string{"strace", "-f", "-o", os.DevNull, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:error=EIO"}
	d.doubt(true, "a")
	unsynced.run(ok, "reconcile", "a").says("cannot record")
	unsynced.run(ok, "resolve", "b", d.doubt(true, "b")).says("cannot record")
	d.commit(ok, "b")
	d.isAt("b", 2)

	// The intent stays, so a later change would be taken for a repeat.
	id := d.doubt(true, "c")
	readOnly := d
	readOnly.shell = d.unshared(mountReadOnly, d.state)
	readOnly.run(unknown, "reconcile", "c").says("run the same line again")
	readOnly.run(unknown, "resolve", "c", id).says("run the same line again")
	d.commit(ok, "c")
	d.isAt("c", 1)
}

// Without its mark, the intent would pass a later change with the same contents off as a repeat.
func TestACommandThatCannotMarkAnIntentAsShownAsksToBeRepeated(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	readOnly := d
	readOnly.shell = d.unshared(mountReadOnly, d.state)
	id := d.doubt(true, "a")
	readOnly.run(unknown, "lookup", "a", id).says("cannot record", "run the same line again")
	d.run(ok, "lookup", "a", id)
	readOnly.run(ok, "lookup", "a", id)

	catch := d.trap.LoseReply()
	line := d.with(d.contents).spawn("commit", "b", "-", "--timeout", patience.String())
	await(t, "the reply is lost", catch.Answered)
	check(t, line.Signal(unix.SIGSTOP))
	d.trap.Heal()
	full := d
	full.wrapper = []string{"prlimit", "--fsize=0"}
	full.run(unknown, "reconcile", "b").says("run the same line again")
	check(t, line.Signal(unix.SIGCONT))
	line.exits(ok)
}
