package agent

import (
	"context"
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

// command is a check, a --when or a hook.
type command struct {
	*exec.Cmd
	view *view // This is nil for a command that sees what the agent sees.
}

func (c command) start() error {
	if c.view == nil {
		return c.Start()
	}
	return inNamespace(func() error {
		if err := c.view.enter(); err != nil {
			return err
		}
		return c.Start()
	})
}

// commands is a runner, or a test's stand-in for one.
type commands interface {
	run(cmd command, output io.Writer, timeout time.Duration, started, meanwhile func()) error
}

// runner runs one of those, one run at a time.
type runner struct {
	survivor int // This is the process ID of the last run, if it could not be killed. No other run starts until it has ended.
}

// commandError is the failure of a check or a hook, with the end of its output.
type commandError struct {
	error
	output string
}

func (e commandError) Unwrap() error { return e.error }

// exitStatus is the failure of a command that has ended by itself.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

// describe is an error's text for the report.
func describe(err error) string {
	text := err.Error()
	if failure, ok := errors.AsType[commandError](err); ok && failure.output != "" {
		text += ": " + failure.output
	}
	return fleet.Clip(text)
}

// runCommand passes the version in the environment, so that the shell never parses an object's name.
// If the file is held, or the agent is ending, it starts nothing, and fails with errInterrupted.
func (d *driver) runCommand(ctx context.Context, r commands, cmd command, v Version) error {
	cmd.Env = append(os.Environ(),
		"LEDGERLOCK_OBJECT="+v.Object, "LEDGERLOCK_FILE="+v.File, fmt.Sprint("LEDGERLOCK_VERSION=", v.Version), "LEDGERLOCK_ID="+v.ID.String())
	started, held := d.target.beginStep()
	defer started()
	if held || ctx.Err() != nil {
		return errInterrupted
	}
	var last tail
	if err := r.run(cmd, io.MultiWriter(&last, d.HookOutput), d.HookTimeout, started, func() { d.poll(ctx) }); err != nil {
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
