package main

import (
	"github.com/spf13/cobra"
)

func finishUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish-upgrade",
		Short: "End an upgrade from the first release",
		Long: `Put this release's feature level in use. From then on no node can go back to the first release, and each
new version's author outlives its contents. It names any node that still runs the first release. Repeating it changes nothing.
The second release has the same level, so this doesn't tell it from later ones. "status --json" shows each node's release.`,
		Args: cobra.NoArgs,
	}
	f := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.withClient(cmd, func(c *invocation) error {
			level, err := c.Admin().FinishUpgrade(c.ctx)
			if err != nil {
				return err
			}
			return c.print(cmd, map[string]uint32{"level": level}, "No node runs the first release, or can go back to it. To see which later release each runs, use \"status --json\".")
		})
	}
	return cmd
}
