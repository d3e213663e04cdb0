//go:build unix

package agent

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

// The agent waits for any child, not only for those that it has started: as a container's first process it inherits
// every orphan. All of that happens on the goroutine of Run, so nothing here may use exec.Cmd's Wait.

// relayScript copies a command's output to the agent. What the command leaves running may outlive the agent, and
// must not die of a broken pipe then, so the relay goes on with the agent's standard error, and at last with nothing.
const relayScript = `cat || cat >&2 || while read -r line; do :; done`

// watchdogScript reads a command's process ID, and then waits for a line that says that the command has ended.
// If its input ends first, the agent has died, and the command must not go on beside the next agent's.
const watchdogScript = `read -r pid && { read -r ended || kill -s KILL -- "-$pid" "$pid"; }`

// enlistScript gives the watchdog its process ID, and then becomes the command. The agent could die before it had done that itself.
const enlistScript = `echo $$ >&3; exec "$0" "$@" 3>&-`

// The agent waits this long for the end of a command's output, which a daemon that the command has started may hold open.
// The output of a failure is worth a longer wait, since it goes into the report.
const outputWait, failureOutputWait = 100 * time.Millisecond, 3 * time.Second

// killGrace is how long a command may take to go once it has been killed.
const killGrace = 2 * time.Second

// run runs a script in a process group of its own: a terminal's signals leave it to finish, and a time-out ends all of it.
// It calls started once the script runs, and then meanwhile about once a second.
func (r *runner) run(cmd command, output io.Writer, timeout time.Duration, started, meanwhile func()) error {
	if r.survivor != 0 && survives(r.survivor) {
		return fmt.Errorf("its last run, with process ID %d, has not ended, and the agent could not kill it", r.survivor)
	}
	r.survivor = 0
	watchdog, err := startWatchdog()
	if err != nil {
		return err
	}
	defer watchdog.Close()
	relay, copied, err := startRelay(output)
	if err != nil {
		return err
	}
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = relay, relay, []*os.File{watchdog}
	cmd.Args = append([]string{cmd.Path, "-c", enlistScript}, cmd.Args...)
	if err := errors.Join(cmd.start(), relay.Close()); err != nil {
		return err
	}
	defer func() { _ = cmd.Process.Release() }()
	pid := cmd.Process.Pid
	started()
	status, err := waitFor(pid, timeout, meanwhile)
	timedOut := errors.Is(err, errStillRunning)
	if timedOut && !kill(pid) {
		r.survivor = pid
	}
	_, _ = fmt.Fprintln(watchdog, "ended") // A watchdog that has been killed is no reason to fail the command.
	wait := outputWait
	if status.ExitStatus() != 0 {
		wait = failureOutputWait
	}
	select {
	case <-copied:
	case <-time.After(wait):
	}
	switch {
	case r.survivor != 0:
		return fmt.Errorf("it still runs after %s, with process ID %d, and the agent could not kill it", timeout, pid)
	case timedOut:
		return fmt.Errorf("it was killed after %s", timeout)
	case err != nil || status.ExitStatus() == 0:
		return err
	case status.Signaled():
		return fmt.Errorf("signal: %s", status.Signal())
	}
	return exitStatus(status.ExitStatus())
}

// shell returns the command for a script, whose arguments start with $0.
func shell(script string, args ...string) *exec.Cmd {
	cmd := exec.Command("/bin/sh", append([]string{"-c", script}, args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd
}

// startWatchdog returns the input of a shell that runs watchdogScript.
func startWatchdog() (*os.File, error) {
	output, input, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer output.Close()
	cmd := shell(watchdogScript)
	cmd.Stdin = output
	if err := cmd.Start(); err != nil {
		return nil, errors.Join(err, input.Close())
	}
	_ = cmd.Process.Release() // The process is reaped like an orphan.
	return input, nil
}

// startRelay returns a pipe to output that always has a reader. The channel is closed once its last writer has gone.
func startRelay(output io.Writer) (input *os.File, copied <-chan struct{}, err error) {
	relayIn, input, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer relayIn.Close()
	cmd := shell(relayScript)
	cmd.Stdin, cmd.Stderr = relayIn, os.Stderr
	relayOut, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, nil, errors.Join(err, input.Close())
	}
	_ = cmd.Process.Release() // The process is reaped like an orphan.
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer relayOut.Close()
		_, _ = io.Copy(output, relayOut) // After an error the relay finds another reader.
	}()
	return input, done, nil
}

var errStillRunning = errors.New("the command is still running")

// waitFor reaps children until that one has ended, or the time-out has passed.
func waitFor(pid int, timeout time.Duration, meanwhile func()) (status syscall.WaitStatus, err error) {
	childEnded, ticker, deadline := make(chan os.Signal, 1), time.NewTicker(lookEvery), time.After(timeout)
	defer ticker.Stop()
	notifyOfChildren(childEnded)
	defer signal.Stop(childEnded)
	for late := false; ; {
		switch ended, err := syscall.Wait4(-1, &status, syscall.WNOHANG, nil); {
		case ended == pid || err != nil && !errors.Is(err, syscall.EINTR):
			return status, err
		case ended != 0:
			continue
		case late:
			return status, errStillRunning
		}
		select {
		case <-childEnded:
		case <-ticker.C:
			meanwhile()
		case <-deadline:
			late = true
		}
	}
}

// kill ends a command's process group, and reports whether all of it has gone.
func kill(pid int) bool {
	killGroup(pid)
	for deadline := time.Now().Add(killGrace); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if !survives(pid) && errors.Is(syscall.Kill(-pid, 0), syscall.ESRCH) {
			return true
		}
	}
	return !survives(pid)
}

func killGroup(pid int) {
	_ = syscall.Kill(-pid, syscall.SIGKILL)
	_ = syscall.Kill(pid, syscall.SIGKILL) // The process may have left its group.
}

// survives reports whether a command that was killed is still there, or has left a process that the agent may not signal.
// Any other member of its group is dying, or waits for its parent to reap it.
func survives(pid int) bool {
	reap()
	running, err := syscall.Wait4(pid, nil, syscall.WNOHANG, nil)
	return err == nil && running == 0 || errors.Is(syscall.Kill(-pid, 0), syscall.EPERM)
}

// reap collects the children that have ended.
func reap() {
	for {
		if ended, _ := syscall.Wait4(-1, nil, syscall.WNOHANG, nil); ended <= 0 {
			return
		}
	}
}

// checkSystem returns an error if the agent can't run on this operating system.
func checkSystem() error { return nil }

func notifyOfChildren(ended chan<- os.Signal) { signal.Notify(ended, syscall.SIGCHLD) }

func isImmutable(path string) bool {
	const writable = 2
	return errors.Is(syscall.Access(path, writable), syscall.EPERM)
}
