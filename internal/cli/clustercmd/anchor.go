package clustercmd

import (
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
)

func AnchorCommand() *cobra.Command {
	return cli.ParentCommand("anchor", "Replace an anchor, or add or remove a set of them",
		anchorReplaceCommand(), anchorAddCommand(), anchorRemoveCommand())
}

func anchorReplaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace NAME --dir D",
		Short: "Write the folder of an empty anchor in place of a dead one",
		Long: `Write in D the folder of an empty anchor in place of a dead one, and tell the nodes its address.
Any old folder goes to D/replaced. The new anchor fills itself from the others, so most of its set must work.
If the nodes wait for the dead anchor, first run: ledgerlock resume --without NAME`,
		Args: cli.Arguments("NAME"),
	}
	var machine topology.Machine
	addPlaceFlags(cmd, &machine, "the old one")
	cmd.Flags().StringVar(&machine.Zone, "zone", "", "its `zone` (default: the old one)")
	cli.RemovedFlag(cmd, "auto-resume", topology.ErrAutoResume)
	return resizeCommand(cmd, func(r *resizing, args []string) error {
		if r.dir == "" {
			return errNoDir
		}
		machine.Name = args[0]
		if err := r.resizer.ReplaceAnchor(r.Ctx, r.dir, &machine); err != nil {
			return err
		}
		return r.printFolders([]topology.Machine{machine}, "It then fills itself. Wait until status shows it as ok before you stop another anchor of its set.")
	})
}

func anchorAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add SET [ADDRESS]... --dir D",
		Short: "Make another anchor set, for the nodes that are added next",
		Long: `Make a set of 3, 5, 6 or 9 anchors at those addresses, and write their folders in D. A node keeps its set for life.
In a cluster on loopback, no address means three on free ports.`,
		Args: func(cmd *cobra.Command, args []string) error {
			return cli.Arguments("SET")(cmd, args[:min(len(args), 1)])
		},
	}
	cli.RemovedFlag(cmd, "auto-resume", topology.ErrAutoResume)
	zones := cmd.Flags().StringSlice("zones", nil, "the anchors' `zones`, dealt to the addresses in turn, such as a,b,c")
	return resizeCommand(cmd, func(r *resizing, args []string) error {
		if _, _, err := net.SplitHostPort(args[0]); err == nil {
			return cli.UsageErrorf("%s is an address: put a name for the set before it", cli.Quote(args[0]))
		}
		if r.dir == "" {
			return errNoDir
		}
		addresses := args[1:]
		if len(addresses) == 0 {
			addresses = make([]string, 3)
		}
		anchors, err := r.resizer.AddAnchors(r.Ctx, r.dir, args[0], addresses, *zones)
		if err != nil {
			return err
		}
		return r.printFolders(anchors, "Start them before the next node add, which picks the set with the fewest nodes.")
	})
}

func anchorRemoveCommand() *cobra.Command {
	return resizeCommand(&cobra.Command{
		Use:   "remove NAME...",
		Short: "Take out a set of anchors that no node uses",
		Long:  `Take a set of anchors out of the cluster, once its last node has been removed. Name every anchor of the set.`,
		Args: func(cmd *cobra.Command, args []string) error {
			return cli.Arguments("NAME")(cmd, args[:min(len(args), 1)])
		},
	}, func(r *resizing, names []string) error {
		m, err := r.resizer.Change(r.Ctx, nil)
		if err != nil {
			return err
		}
		for _, name := range names {
			if m.Anchor(name) == nil {
				return topology.NoAnchor(m, name)
			}
		}
		if err := r.resizer.RemoveAnchors(r.Ctx, names); err != nil {
			return err
		}
		return r.Print(r.Cmd, map[string]any{"removed": names}, "Removed "+strings.Join(names, ", ")+". Switch them off, and destroy their folders.")
	})
}
