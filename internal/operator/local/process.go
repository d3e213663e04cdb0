package local

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// stopTimeout is how long a process gets to end by itself.
const stopTimeout = 20 * time.Second

// Process is a child that does not outlive this process.
type Process struct {
	cmd   *exec.Cmd
	done  chan struct{}
	err   error       // valid once done is closed
	asked atomic.Bool // it was told to end
}

// Spawn starts a command.
func Spawn(cmd *exec.Cmd) (*Process, error) {
	cmd.SysProcAttr = childAttributes()
	p := &Process{cmd: cmd, done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux kills the child when the thread that started it ends, so that thread stays here.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			p.err = cmd.Wait()
			close(p.done)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// PID is the process's ID.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Wait returns how the process ended, once it has.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Running reports whether the process has yet to end. A paused one counts.
func (p *Process) Running() bool {
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// Signal sends a signal, unless the process has ended.
func (p *Process) Signal(s os.Signal) error {
	if err := p.cmd.Process.Signal(s); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// Kill ends the process at once, as a crash would.
func (p *Process) Kill() error {
	p.asked.Store(true)
	if err := p.Signal(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.done
	return nil
}

// Stop asks a running process to end, and kills it if it takes too long. An unclean end is an error.
func (p *Process) Stop() error {
	if !p.Running() {
		return nil
	}
	p.asked.Store(true)
	if err := errors.Join(p.Signal(syscall.SIGTERM), p.Signal(resumeSignal)); err != nil {
		return err
	}
	select {
	case <-p.done:
	case <-time.After(stopTimeout):
		return errors.Join(fmt.Errorf("it did not stop within %s, and was killed", stopTimeout), p.Kill())
	}
	// One that is still starting has no handler yet, and ends by the signal itself.
	if status, ok := p.cmd.ProcessState.Sys().(syscall.WaitStatus); ok && status.Signal() == syscall.SIGTERM {
		return nil
	}
	return p.err
}
