package fleetcmd

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/agent"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

func AgentCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "agent OBJECT {--file PATH | --dir PATH} [--trust FILE] [--check CMD] [--when CMD] [--exec CMD] [--report OBJECT]",
		Short: "Keep a file, or a directory, equal to an object's verified head",
		Long: `Keep PATH equal to the object's verified head, and run --exec after each change.

The file is replaced atomically and durably, and keeps its mode, owner and ACL.
While the cluster is out of reach, it keeps a good version, and installs no new one.
With --dir, each version is a bundle. The whole directory is replaced in one step, so whatever else it held is removed.

With --trust, it installs only what has been approved under a policy of those roots: see "ledgerlock approve".
It then runs no command for a version whose contents it has applied already.

The commands run in /bin/sh, with LEDGERLOCK_OBJECT, LEDGERLOCK_FILE, LEDGERLOCK_VERSION and LEDGERLOCK_ID set.

--check runs before a new version is installed, and the old file stays if it fails. It gets the new contents on
standard input, and in a file that both "$LEDGERLOCK_FILE" and "$1" name, among copies of the neighbours of PATH.
With --dir, they name a copy of the new directory. If the agent may mount, the check sees the new contents at PATH too.

--when runs after the check. If it exits 0, the version is installed. If it exits 1, the version is reported as scheduled, and
it runs again within 10 s. Anything else is a failure. Going back and repairs don't wait. Nor do the contents from before this
appliance's last change, unless that was a revert itself. Contents that it has applied already run no command.

--exec runs again for the same version only if it failed, if the agent was killed before it had recorded the
success, after a hold, or if the file or the state directory was restored, edited or lost.

If --exec fails three times on a new version, the agent puts the last good one back, runs --exec on that, and rejects
the new one. With --confirm-within it does the same unless new connections reach the cluster, both 5 s and that long
after --exec. Only then is the version applied. One that is rejected for the link is tried again after 1, 4, 16 hours and so on.
The file gets no other older version. "ledgerlock local" holds the file, or has a rejected version tried again.

--report commits, as JSON, whether each version was applied, or why not. Give each appliance an object of its own,
with any name that its profile may write. rollouts show and rollout --waves find it by themselves, and rollouts
pass it by.` + cli.ReportFormat,
		Example: `  ledgerlock agent fleet/a1/config --file /etc/app.toml --check 'app --test "$1"' \
    --exec 'systemctl reload app' --report fleet/a1/status`,
		Args: cli.Arguments("OBJECT"),
	}
	f, config := cli.AddFollowFlags(cmd), agent.Config{}
	f.AddCompressFlag(cmd)
	cmd.Flags().StringVar(&config.File, "file", "", "the `path` to keep")
	dir := cmd.Flags().String("dir", "", "keep the directory at this `path`, in place of --file")
	trust := cli.AddTrustFlag(cmd, "install only what has been approved, by the roots in")
	cmd.Flags().StringVar(&config.Check, "check", "", "a shell `command` that new contents must pass before they are installed")
	cmd.Flags().StringVar(&config.When, "when", "", "a shell `command` that exits 0 if a change may be installed now, and 1 if it must wait")
	cmd.Flags().StringVar(&config.Report, "report", "", "commit what was applied, or why not, to this `object`")
	cmd.Flags().StringVar(&config.Hook, "exec", "", "a shell `command` to run after each change")
	cmd.Flags().DurationVar(&config.HookTimeout, "exec-timeout", 5*time.Minute, "kill any of the commands after so long, and count it as failed")
	cmd.Flags().DurationVar(&config.ConfirmWithin, "confirm-within", 0, "keep a change on trial for so long, and go back unless new connections reach the cluster")
	cmd.MarkFlagsOneRequired("file", "dir")
	cmd.MarkFlagsMutuallyExclusive("file", "dir")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		config.File, config.IsDir = cmp.Or(config.File, *dir), *dir != ""
		if config.File == "" || config.HookTimeout <= 0 {
			return cli.UsageErrorf("--file or --dir needs a path, and --exec-timeout must be positive")
		}
		if cmd.Flags().Changed("confirm-within") && config.ConfirmWithin < time.Second {
			return cli.UsageErrorf("--confirm-within is at least 1s")
		} else if config.ConfirmWithin > 0 && f.Patience(cmd) > 0 {
			return cli.UsageErrorf("--confirm-within can't go with --timeout, since the agent must outlast an outage to go back")
		}
		if err := cli.RefuseEmpty(cmd, "check", "when", "report"); err != nil {
			return err
		}
		approvals, err := trust.Checker(cmd)
		if err != nil {
			return err
		}
		config.Roots, config.TrustFile = approvals.Roots, trust.Path()
		cli.QueueOutput(cmd)
		config.HookOutput = cli.QueueTo(os.Stderr) // The hook has its own queue, so that it can't crowd out what the agent says.
		return f.Follow(cmd, func(c *cli.Invocation) error {
			config.Object, config.Heartbeat, config.Patience = args[0], f.Heartbeat, f.Patience(cmd)
			config.Compressed = f.Compresses()
			return runAgent(c, config)
		})
	}
	return cmd
}

func runAgent(c *cli.Invocation, config agent.Config) error {
	c.Timer.Stop()
	profile, err := c.LoadProfile()
	if err = cmp.Or(err, proof.CheckObject(config.Object)); err != nil {
		return err
	}
	if config.StateDir, err = c.StateDir(); err != nil {
		return err
	}
	config.Profile, config.ProfileFile, config.Trouble = profile, c.Profile, c.Trouble
	config.Note = func(format string, args ...any) { cli.Note(c.Cmd, format, args...) }
	config.Installed = func(v agent.Version) {
		// A full log must not stop the configuration.
		_ = c.Print(c.Cmd, v, fmt.Sprintf("%s holds version %d, ID %s", cli.Quote(v.File), v.Version, v.ID))
	}
	agent.SaveMemory()
	config.Idle = agent.ReleaseMemory
	return agent.Run(c.Ctx, config)
}
