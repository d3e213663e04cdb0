package clustercmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
)

func FinishUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish-upgrade",
		Short: "Turn on this release's features, once every machine runs it",
		Long: `Put this release's feature level in use. From then on no machine can go back to an earlier release.
It names any machine that still runs one, or may, and then changes nothing. It is safe to repeat.
Run it with admin.toml beside its ca.register, so that the cluster learns the keys that earlier releases enrolled.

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
			if err := recordNotedKeys(c, f); err != nil {
				return fmt.Errorf("the upgrade is finished, but the register may lack the keys that earlier releases enrolled, so run this again: %w", err)
			}
			return c.Print(cmd, map[string]uint32{"level": level}, "The upgrade is finished. No machine can go back to an earlier release.")
		})
	}
	return cmd
}

// recordNotedKeys gives each step the time-out, since a large fleet takes many.
func recordNotedKeys(c *cli.Invocation, f *cli.ClientFlags) error {
	admin, err := f.LoadProfile()
	if err != nil {
		return err
	}
	c.Timer.Stop()
	r := enrolment.NewRegistrar(c.Ctx, admin, f.Timeout, func(format string, args ...any) { cli.Note(c.Cmd, format, args...) })
	defer r.Close()
	return r.RecordNotedKeys(c.Ctx)
}
