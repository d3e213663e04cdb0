package recoverycmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
)

func AcknowledgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "acknowledge [NAME | --list FILE | --all]",
		Short: "Acknowledge an accepted loss or a restore, so that a name is served again",
		Long: `After accept-loss or restore, every name gets an error from the shards that may have lost versions, until it has
acknowledged that. One acknowledgement covers all its objects. Without an argument, this acknowledges for the profile's own name,
on every machine that has it. To acknowledge for one machine, use reconcile --acknowledge-loss.

An admin can acknowledge for others, such as programs that can't do it themselves. They are then never told, and may
go on from versions that the cluster no longer has. A client that has proof of a lost version is told of that one all the same.`,
	}
	f, list := cli.AddClientFlags(cmd), cli.AddListFlags(cmd)
	all := cmd.Flags().Bool("all", false, "acknowledge for every name")
	cmd.MarkFlagsMutuallyExclusive("list", "all")
	nameOrList := cmd.Args
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *all || len(args) == 0 && list.Column == "" {
			return cli.Arguments()(cmd, args)
		}
		return nameOrList(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var names []string
		if len(args) > 0 || cmd.Flags().Changed("list") {
			if list.Path == "" && len(args) == 0 {
				return cli.UsageErrorf("--list needs a file")
			}
			var err error
			if names, err = list.Names(cmd, args); err != nil {
				return err
			}
		}
		return f.WithClient(cmd, func(c *cli.Invocation) (err error) {
			var done admin.Acknowledgement
			whom := "this profile's name, on every machine that has it"
			switch {
			case *all:
				whom = "every name"
				done, err = c.Admin().AcknowledgeLossForAll(c.Ctx)
			case len(args) > 0 || list.Path != "":
				whom = cli.Plural(len(names), "name")
				done, err = acknowledgeFor(c, names)
			default:
				done.Epoch, err = c.AcknowledgeLosses(c.Ctx)
			}
			switch {
			case err != nil:
				return err
			case len(done.Unknown) > 0:
				return cli.CodeNotFound.Errorf("the cluster has never heard of %s, so whoever you meant may still be stopped: check the spelling with ledgerlock clients. "+
					"The loss has been acknowledged for every name as it was given", cli.SomeOf(done.Unknown))
			case done.Epoch == 0:
				return f.Print(cmd, done, "There is no loss to acknowledge.")
			}
			return f.Print(cmd, done, fmt.Sprintf("Acknowledged every loss up to epoch %d for %s.", done.Epoch, whom))
		})
	}
	return cmd
}

func acknowledgeFor(c *cli.Invocation, names []string) (admin.Acknowledgement, error) {
	bar := cli.NewProgressBar(c.Cmd)
	defer bar.Clear()
	return c.Admin().AcknowledgeLossFor(c.Ctx, names, func(done int) {
		c.Timer.Reset(c.Timeout)
		bar.Show("acknowledging", done, len(names))
	})
}
