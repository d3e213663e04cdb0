package main

import (
	"github.com/spf13/cobra"
)

func finishUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish-upgrade",
		Short: "End an upgrade, once every node runs this release",
		Long: `Put this release's feature level in use. From then on no node can go back to an older release, and each
new version's author outlives its contents. It names any node that has yet to be upgraded. Repeating it changes nothing.`,
		Args: cobra.NoArgs,
	}
	f := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.withClient(cmd, func(c *invocation) error {
			level, err := c.Admin().FinishUpgrade(c.ctx)
			if err != nil {
				return err
			}
			return c.print(cmd, map[string]uint32{"level": level}, "The upgrade is finished. No node can go back to an older release.")
		})
	}
	return cmd
}
