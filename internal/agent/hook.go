package agent

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// runHook passes the version in the environment, so that the shell never parses an object's name.
// The hook has a process group of its own: a terminal's signals leave it to finish, and a time-out ends all of it.
func (a *agent) runHook(v Version) error {
	if a.Hook == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), a.HookTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, "/bin/sh", "-c", a.Hook)
	cmd.Env = append(os.Environ(), "LEDGERLOCK_OBJECT="+v.Object, "LEDGERLOCK_FILE="+v.File,
		fmt.Sprint("LEDGERLOCK_VERSION=", v.Version), "LEDGERLOCK_ID="+v.ID.String())
	cmd.Stdout, cmd.Stderr = a.HookOutput, a.HookOutput
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	err := cmd.Run()
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("it was killed after %s", a.HookTimeout)
	}
	return err
}
