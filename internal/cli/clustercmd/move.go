package clustercmd

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
)

func MoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move PATH... --topology FILE",
		Short: "Give machines, or a whole cluster, new addresses",
		Long: `Prepare folders and profiles for machines that move to the addresses in a topology file. That may list only
the machines that move, each with its name. A PATH is a machine's own folder, a profile, or a directory of those.
It needs no profile, and no running cluster.

To move a whole cluster: stop every machine, run this on every folder and on the profiles, and start them again.
The nodes then record the addresses, for good. If most anchors of a set have moved together, then run: ledgerlock resume --moved`,
		Example: `  # new.toml has, for each machine:
  #   [[node]]                  or [[anchor]]
  #   name = "node-1"
  #   address = "10.1.0.11:7400"
  ledgerlock move /var/lib/ledgerlock/node-1 --topology new.toml`,
		Args: func(cmd *cobra.Command, args []string) error {
			return cli.Arguments("PATH")(cmd, args[:min(len(args), 1)])
		},
	}
	f, file := new(cli.ClientFlags), cmd.Flags().String("topology", "", "the `file` with the new addresses")
	cmd.Flags().BoolVar(&f.JSON, "json", false, "print JSON")
	cobra.CheckErr(cmd.MarkFlagRequired("topology"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		to, err := topology.LoadMove(*file)
		if err != nil {
			return err
		}
		changed, err := deploy.Readdress(to, args)
		for i := 0; err == nil && i < len(changed); i++ {
			c := changed[i]
			text := fmt.Sprintf("%s will listen on %s", cli.Quote(c.Path), c.Listen)
			if c.Listen == "" {
				text = fmt.Sprintf("%s leads to %s", cli.Quote(c.Path), strings.Join(c.Addresses, ", "))
			}
			if err = f.Print(cmd, c, text); c.NoData {
				cli.Note(cmd, "%s has no data. If it is only a copy, run this on the folder that the node runs from, which knows of later changes", cli.Quote(c.Path))
			}
		}
		return err
	}
	return cmd
}
