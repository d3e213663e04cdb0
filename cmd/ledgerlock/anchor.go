package main

import (
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/deploy"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

func anchorCommand() *cobra.Command {
	return parentCommand("anchor", "Replace an anchor, or add or remove a set of them", anchorReplaceCommand(), anchorAddCommand(), anchorRemoveCommand())
}

func anchorReplaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace NAME --dir D",
		Short: "Write the folder of an empty anchor in place of a dead one",
		Long: `Write in D the folder of an empty anchor in place of a dead one, and tell the nodes its address.
Any old folder goes to D/replaced. Replace one anchor of a set at a time, and wait until status shows it as ok.`,
		Args: arguments("NAME"),
	}
	var anchor deploy.Machine
	addPlaceFlags(cmd, &anchor, "the old one")
	intact := cmd.Flags().Bool("others-intact", false, "no other anchor of its set was emptied or restored: replace it at its old address, though the cluster waits for it")
	cmd.MarkFlagsMutuallyExclusive("others-intact", "address")
	return resizeCommand(cmd, func(r *resizing, args []string) (err error) {
		if anchor.Name = args[0]; *intact {
			err = r.resizer.ReplaceAnchorInPlace(r.ctx, r.dir, &anchor)
		} else {
			err = r.replaceAnchor(&anchor)
		}
		if err != nil {
			return err
		}
		return r.printFolders([]deploy.Machine{anchor}, "The nodes then fill it by themselves.")
	})
}

func (r *resizing) replaceAnchor(anchor *deploy.Machine) error {
	status, err := r.Admin().Status(r.ctx)
	if err != nil {
		return err
	}
	var usable []string
	for _, a := range status.Anchors {
		if a.Problem == "" {
			usable = append(usable, a.Name)
		}
	}
	return r.resizer.ReplaceAnchor(r.ctx, r.dir, anchor, usable)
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
				return deploy.NoAnchor(m, name)
			}
		}
		if _, err := r.resizer.Change(r.ctx, &pb.MapChange{RemoveAnchors: names}); err != nil {
			return err
		}
		return r.print(r.cmd, map[string]any{"removed": names}, "Removed "+strings.Join(names, ", ")+". Switch them off, and destroy their folders.")
	})
}
