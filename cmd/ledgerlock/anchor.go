package main

import (
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

func anchorCommand() *cobra.Command {
	return parentCommand("anchor", "Replace or move an anchor, or add or remove a set of them",
		anchorReplaceCommand(), anchorConfirmMoveCommand(), anchorAddCommand(), anchorRemoveCommand())
}

func anchorReplaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace NAME --dir D",
		Short: "Write the folder of an empty anchor in place of a dead one",
		Long: `Write in D the folder of an empty anchor in place of a dead one, and tell the nodes its address.
Any old folder goes to D/replaced. Replace one anchor of a set at a time, and wait until status shows it as ok.
That takes a write from every node of the set, so the command refuses the next while one of them is down.`,
		Args: arguments("NAME"),
	}
	var machine topology.Machine
	var wish anchor.Replacement
	addPlaceFlags(cmd, &machine, "the old one")
	cmd.Flags().BoolVar(&wish.OthersIntact, "others-intact", false, "no other anchor of its set was emptied or restored: replace it at its old address, though the cluster waits for it")
	cmd.Flags().BoolVar(&wish.ExceedBudget, "exceed-budget", false, "the nodes that are down will never return: replace it though other anchors lack their records")
	cmd.MarkFlagsMutuallyExclusive("others-intact", "address")
	return resizeCommand(cmd, func(r *resizing, args []string) error {
		if r.dir == "" {
			return errNoDir
		}
		machine.Name, wish.Name, wish.Address = args[0], args[0], machine.Address
		if err := r.resizer.ReplaceAnchor(r.ctx, r.dir, &machine, wish); err != nil {
			return err
		}
		return r.printFolders([]topology.Machine{machine}, "The nodes then fill it by themselves. It counts against anchor_budget until every node of its set has.")
	})
}

func anchorConfirmMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm-move FOLDER...",
		Short: "State that a stopped anchor's copied data is its newest",
		Long: `An anchor notices when its data is a copy. With more such anchors than anchor_budget, their nodes wait.
Run this on the anchor's host, as its user and while it is stopped, if the copy was made after the anchor last ran:
as when it was moved to another disk. It holds for this copy only. Destroy the original.

Never run it on data from an earlier time. The cluster could then report a committed change as closed.`,
		Args: func(cmd *cobra.Command, args []string) error {
			return arguments("FOLDER")(cmd, args[:min(len(args), 1)])
		},
	}
	earlier := cmd.Flags().Bool("earlier-copies", false, "the data was copied more than once, and each time was a move")
	output := addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, folders []string) error {
		for _, path := range folders {
			marked, err := folder.ConfirmMove(path, *earlier)
			if err != nil {
				return err
			}
			text := quote(path) + " counts as moved. Start it with: " + commandLine("serve", []string{path}, nil)
			if len(marked) > 0 {
				text += "\nIt was a copy before that, and still counts as one for " + strings.Join(marked, ", ") + ". If that was a move too, add --earlier-copies."
			}
			if err := output.print(cmd, map[string]any{"folder": path, "still_a_copy_for": marked}, text); err != nil {
				return err
			}
		}
		return nil
	}
	return cmd
}

func anchorAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add SET [ADDRESS]... --dir D",
		Short: "Make another anchor set, for the nodes that are added next",
		Long: `Make a set of 3 or 5 anchors at those addresses, and write their folders in D. A node keeps its set for life.
In a cluster on loopback, no address means three on free ports.`,
		Args: func(cmd *cobra.Command, args []string) error { return arguments("SET")(cmd, args[:min(len(args), 1)]) },
	}
	return resizeCommand(cmd, func(r *resizing, args []string) error {
		if _, _, err := net.SplitHostPort(args[0]); err == nil {
			return usageErrorf("%s is an address: put a name for the set before it", quote(args[0]))
		}
		if r.dir == "" {
			return errNoDir
		}
		addresses := args[1:]
		if len(addresses) == 0 {
			addresses = make([]string, 3)
		}
		anchors, err := r.resizer.AddAnchors(r.ctx, r.dir, args[0], addresses)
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
		Args:  func(cmd *cobra.Command, args []string) error { return arguments("NAME")(cmd, args[:min(len(args), 1)]) },
	}, func(r *resizing, names []string) error {
		m, err := r.resizer.Change(r.ctx, nil)
		if err != nil {
			return err
		}
		for _, name := range names {
			if m.Anchor(name) == nil {
				return topology.NoAnchor(m, name)
			}
		}
		if err := r.resizer.RemoveAnchors(r.ctx, names); err != nil {
			return err
		}
		return r.print(r.cmd, map[string]any{"removed": names}, "Removed "+strings.Join(names, ", ")+". Switch them off, and destroy their folders.")
	})
}
