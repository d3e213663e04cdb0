package local

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

// Process returns a machine's latest process, or nil.
func (c *Cluster) Process(name string) *Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.processes[name]
}

// Running reports whether a machine is up. A paused one counts.
func (c *Cluster) Running(name string) bool {
	p := c.Process(name)
	return p != nil && p.Running()
}

func (c *Cluster) act(name string, action func(*Process) error) error {
	p := c.Process(name)
	if p == nil {
		return c.errUnknown(name)
	}
	if err := action(p); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (c *Cluster) errUnknown(name string) error {
	return fmt.Errorf("there is no machine %q, only %s", name, strings.Join(c.Machines(), ", "))
}

// Kill crashes a machine.
func (c *Cluster) Kill(name string) error { return c.act(name, (*Process).Kill) }

// Stop shuts a machine down cleanly.
func (c *Cluster) Stop(name string) error { return c.act(name, (*Process).Stop) }

// Pause freezes a machine. Its connections stay open.
func (c *Cluster) Pause(name string) error {
	return c.act(name, func(p *Process) error { return p.Signal(pauseSignal) })
}

// Resume wakes a paused machine.
func (c *Cluster) Resume(name string) error {
	return c.act(name, func(p *Process) error { return p.Signal(resumeSignal) })
}

// Restart starts a machine, after killing it if it is up, and does not wait for it to join.
// A wrapper, such as "taskset", "-c", "0", goes before its command, and must exec it.
func (c *Cluster) Restart(name string, wrapper ...string) error {
	if !slices.Contains(c.Machines(), name) {
		return c.errUnknown(name)
	}
	if c.Running(name) {
		if err := c.Kill(name); err != nil {
			return err
		}
	}
	p, err := c.serve(name, wrapper)
	if err != nil {
		return err
	}
	c.mu.Lock()
	c.processes[name] = p
	c.mu.Unlock()
	go func() {
		<-p.done
		if err := c.crash(name, p); err != nil {
			select {
			case c.exits <- err:
			default:
			}
		}
	}()
	return nil
}

func (c *Cluster) serve(name string, wrapper []string) (*Process, error) {
	log, err := os.OpenFile(c.LogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := slices.Concat(wrapper, []string{c.binary, "serve", "--", c.Path(name)})
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), folder.MemoryVariable+"="+c.memory)
	return Spawn(cmd)
}

// Exits tells of machines that end without being told to by this cluster. It drops news that nobody takes.
func (c *Cluster) Exits() <-chan error { return c.exits }

// Crashed describes every machine that is down without having been told to by this cluster, or returns nil.
func (c *Cluster) Crashed() (err error) {
	for _, name := range c.Machines() {
		err = errors.Join(err, c.crash(name, c.Process(name)))
	}
	return err
}

func (c *Cluster) crash(name string, p *Process) error {
	if p == nil || p.Running() || p.asked.Load() { // one that is being adopted has no process yet
		return nil
	}
	return fmt.Errorf("%s has ended (%s). The last line of %s:\n  %s", name, p.cmd.ProcessState, c.LogPath(name), tail(c.Log(name), 1))
}

var panicReport = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*(\n.*){0,60}`)

// Panics reports the first panic or data race in each machine's log. No fault excuses one.
func (c *Cluster) Panics() (err error) {
	for _, name := range c.Machines() {
		if report := panicReport.FindString(c.Log(name)); report != "" {
			err = errors.Join(err, fmt.Errorf("%s: %s", name, report))
		}
	}
	return err
}

// LogPath is the file that gets the output of all of a machine's processes.
func (c *Cluster) LogPath(name string) string { return c.Path(name + ".log") }

// Log returns what a machine has written so far.
func (c *Cluster) Log(name string) string {
	data, err := os.ReadFile(c.LogPath(name))
	if err != nil {
		return err.Error()
	}
	return string(data)
}

func (c *Cluster) logTails() string {
	var all strings.Builder
	for _, name := range c.Machines() {
		fmt.Fprintf(&all, "--- %s\n%s\n", name, tail(c.Log(name), 40))
	}
	return all.String()
}

func tail(text string, n int) string {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	return strings.Join(lines[max(0, len(lines)-n):], "\n")
}
