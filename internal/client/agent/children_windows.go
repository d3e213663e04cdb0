package agent

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"time"
)

// The agent refuses to start on Windows. The other functions here only let the rest of the command be built.

func checkSystem() error {
	return errors.New("the agent doesn't run on Windows, where it could not keep a file's access control list: use watch or get")
}

func (*runner) run(command, io.Writer, time.Duration, func(), func()) error { return checkSystem() }
func shell(string, ...string) *exec.Cmd                                     { return new(exec.Cmd) }
func notifyOfChildren(chan<- os.Signal)                                     {}
func isImmutable(string) bool                                               { return false }
func killGroup(int)                                                         {}
func reap()                                                                 {}

func showBusy(string) (end func(), blocked bool) { return func() {}, false }
func isBusy(string) bool                         { return false }
