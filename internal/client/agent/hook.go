package agent

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// maxTail is how much of the end of a failed command's output goes into the report.
const maxTail = 1 << 10

// commands is a runner, or a test's stand-in for one.
type commands interface {
	run(cmd *exec.Cmd, output io.Writer, timeout time.Duration, started, meanwhile func()) error
}

// runner runs the check or the hook, one run at a time.
type runner struct {
	survivor int // This is the process ID of the last run, if it could not be killed. No other run starts until it has ended.
}

// runHook succeeds only if the hook did so on the record's version. A run during which the file was changed or held
// may owe its success to a repair, so it ends with errInterrupted. If the next one also leaves the file changed, that has failed.
func (a *agent) runHook() error {
	if a.Hook == "" {
		return nil
	}
	given, repeated, meanwhile := a.target.seen, a.rerun, a.lookAfterFile
	if repeated { // The hook itself may be what changes the file, and each put-back would then call for another run.
		meanwhile = func() { a.isHeld() }
	}
	a.rewritten, a.rerun = false, false
	if err := a.runCommand(a.hookRunner, shell(a.Hook), a.record.Version, meanwhile); err != nil {
		a.hookEdits = a.target.touched()
		return err
	}
	// The very file that the hook was given may be there again, if it was only moved aside.
	replaced := a.rewritten && !unchanged(a.target.path, given)
	switch found, err := a.target.read(io.Discard); {
	case a.isHeld() && a.record.onTrial() || !a.placed:
		return errInterrupted
	case err != nil || found == a.record.Contents && !replaced:
		return err
	case repeated && !a.held:
		a.hookEdits, a.rerun = true, true
		return errors.New("the file was changed while it ran")
	}
	a.rerun = true
	return errInterrupted
}

// commandError is the failure of a check or a hook, with the end of its output.
type commandError struct {
	error
	output string
}

// describe is an error's text for the report.
func describe(err error) string {
	text := err.Error()
	if failure, ok := errors.AsType[commandError](err); ok && failure.output != "" {
		text += ": " + failure.output
	}
	return fleet.Clip(text)
}

// runCommand passes the version in the environment, so that the shell never parses an object's name.
// If the file is held, it starts nothing, and fails with errInterrupted.
func (a *agent) runCommand(r commands, cmd *exec.Cmd, v Version, meanwhile func()) error {
	cmd.Env = append(os.Environ(),
		"LEDGERLOCK_OBJECT="+v.Object, "LEDGERLOCK_FILE="+v.File, fmt.Sprint("LEDGERLOCK_VERSION=", v.Version), "LEDGERLOCK_ID="+v.ID.String())
	started, held := a.beginStep()
	defer started()
	if held {
		return errInterrupted
	}
	var last tail
	if err := r.run(cmd, io.MultiWriter(&last, a.HookOutput), a.HookTimeout, started, meanwhile); err != nil {
		return commandError{err, last.String()}
	}
	return nil
}

// tail keeps the last bytes that were written to it. What a command leaves running may write to it at any time.
type tail struct {
	mu    sync.Mutex
	bytes []byte
}

func (t *tail) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytes = append(t.bytes, p...)
	t.bytes = t.bytes[max(len(t.bytes)-maxTail, 0):]
	return len(p), nil
}

func (t *tail) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return strings.TrimSpace(string(t.bytes))
}
