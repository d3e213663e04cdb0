package main

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/agent"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

func agentCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "agent OBJECT --file PATH [--check CMD] [--exec CMD] [--confirm-within D] [--report OBJECT]",
		Short: "Keep a file equal to an object's verified head",
		Long: `Keep PATH equal to the object's verified head, and run --exec after each change.

The file is replaced atomically and durably, and keeps its mode, owner and ACL.
While the cluster is out of reach, it keeps the last version.

Both commands run in /bin/sh, with LEDGERLOCK_OBJECT, LEDGERLOCK_FILE, LEDGERLOCK_VERSION and LEDGERLOCK_ID set.

--check runs before a new version is installed, and the old file stays if it fails. It gets the new contents on
standard input, and in a file that both "$LEDGERLOCK_FILE" and "$1" name.

--exec runs again for the same version only if it failed, if the agent was killed before it had recorded the
success, or if the file or the state directory was restored, edited or lost.

If --exec fails three times on a new version, the agent puts the last good one back, runs --exec on that, and rejects
the new one. With --confirm-within it does the same unless a new connection reaches the cluster that soon after --exec.
The file gets no other older version. "ledgerlock local" holds the file, or has a rejected version tried again.

--report commits, as JSON, whether each version was applied, or why not. Give each appliance an object of its own,
with any name that its profile may write. rollouts show and rollout --waves find it by themselves, and rollouts
pass it by.` + reportFormat,
		Example: `  ledgerlock agent fleet/a1/config --file /etc/app.toml --check 'app --test "$1"' \
    --exec 'systemctl reload app' --report fleet/a1/status`,
		Args: arguments("OBJECT"),
	}
	f, config := addFollowFlags(cmd), agent.Config{}
	f.addCompressFlag(cmd)
	cmd.Flags().StringVar(&config.File, "file", "", "the `path` to keep")
	cmd.Flags().StringVar(&config.Check, "check", "", "a shell `command` that new contents must pass before they are installed")
	cmd.Flags().StringVar(&config.Report, "report", "", "commit what was applied, or why not, to this `object`")
	cmd.Flags().StringVar(&config.Hook, "exec", "", "a shell `command` to run after each change")
	cmd.Flags().DurationVar(&config.HookTimeout, "exec-timeout", 5*time.Minute, "kill either command after so long, and count it as failed")
	cmd.Flags().DurationVar(&config.ConfirmWithin, "confirm-within", 0, "go back unless a new connection reaches the cluster so soon after a change")
	cobra.CheckErr(cmd.MarkFlagRequired("file"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if config.File == "" || config.HookTimeout <= 0 {
			return usageErrorf("--file needs a path, and --exec-timeout must be positive")
		}
		if cmd.Flags().Changed("confirm-within") && config.ConfirmWithin < time.Second {
			return usageErrorf("--confirm-within is at least 1s")
		} else if config.ConfirmWithin > 0 && f.patience(cmd) > 0 {
			return usageErrorf("--confirm-within can't go with --timeout, since the agent must outlast an outage to go back")
		}
		if err := refuseEmpty(cmd, "check", "report"); err != nil {
			return err
		}
		queueOutput(cmd)
		config.HookOutput = queueTo(os.Stderr) // The hook has its own queue, so that it can't crowd out what the agent says.
		return f.follow(cmd, func(c *invocation) error {
			config.Object, config.Heartbeat, config.Patience = args[0], f.heartbeat, f.patience(cmd)
			config.Uncompressed = f.noCompress
			return c.runAgent(config)
		})
	}
	return cmd
}

// stateDir returns the path of the state directory that the client uses.
func (c *invocation) stateDir() (string, error) {
	if c.state == "" {
		path, err := c.DefaultStateDir()
		if err != nil {
			err = fmt.Errorf("the state directory: %w", err)
		}
		return path, err
	}
	profile, err := c.loadProfile()
	if err != nil {
		return "", err
	}
	return profile.Credentials.CA.StateDir(c.state), nil
}

func (c *invocation) runAgent(config agent.Config) error {
	c.timer.Stop()
	profile, err := c.loadProfile()
	if err = cmp.Or(err, proof.CheckObject(config.Object)); err != nil {
		return err
	}
	if who := profile.Credentials.Identity; !who.CanRead(config.Object) {
		return fmt.Errorf("%w: %s may not read %q", ledgerlock.ErrDenied, who, config.Object)
	}
	if config.StateDir, err = c.stateDir(); err != nil {
		return err
	}
	config.Profile, config.Trouble = profile, c.trouble
	config.Note = func(format string, args ...any) { note(c.cmd, format, args...) }
	config.Installed = func(v agent.Version) {
		// A full log must not stop the configuration.
		_ = c.print(c.cmd, v, fmt.Sprintf("%s holds version %d, ID %s", quote(v.File), v.Version, v.ID))
	}
	agent.SaveMemory()
	config.Idle = agent.ReleaseMemory
	return agent.Run(c.ctx, config)
}
