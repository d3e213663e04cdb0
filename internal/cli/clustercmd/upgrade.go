package clustercmd

import (
	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
)

func FinishUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish-upgrade",
		Short: "Turn on this release's features, once every machine runs it",
		Long: `Put this release's feature level in use. From then on no machine can go back to an earlier release.
It names any machine that still runs one, or may, and then changes nothing. It is safe to repeat.

A cluster from before release 0.6 serves no client until this has run, and waits for no machine that is down.
It gets its admins' record now, and imports what this profile has in ca.register. Only a development
cluster has a default place for that. See: ledgerlock record --help`,
		Args: cobra.NoArgs,
	}
	f := cli.AddClientFlags(cmd)
	record := cmd.Flags().String("record", "", cli.RecordUsage+" (default $"+adminrecord.Variable+")")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			level, err := c.Admin().FinishUpgradeWithRecord(c.Ctx, *record)
			if err != nil {
				return err
			}
			return c.Print(cmd, map[string]uint32{"level": level}, "The upgrade is finished. No machine can go back to an earlier release.")
		})
	}
	return cmd
}
