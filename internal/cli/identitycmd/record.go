package identitycmd

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func RecordCommand() *cobra.Command {
	cmd := cli.ParentCommand("record", "Check, move or restart the admins' record", recordCheckCommand(), recordMoveCommand(), recordRestartCommand())
	cmd.Long = `The admins' record lies outside the cluster, in a shared directory or at s3://bucket/prefix. It has every admin's change of access,
accepted loss and restore, so that a restore undoes none of them. Every admin needs to read and write it, and no node does.
Never roll it back, and never use a copy of it.

A bucket's endpoint and credentials come from the environment, as for a backup.`
	return cmd
}

func recordCall(cmd *cobra.Command, call func(c *cli.Invocation, k *adminrecord.Keeper, args []string) error) *cobra.Command {
	f := cli.AddClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.WithClient(cmd, func(c *cli.Invocation) error { return call(c, c.Keeper(), args) })
	}
	return cmd
}

func recordCheckCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "check", Short: "Bring the record up to date, and verify all of it", Args: cli.Arguments()}
	return recordCall(cmd, func(c *cli.Invocation, k *adminrecord.Keeper, _ []string) error {
		where, s, err := k.Read(c.Ctx)
		if err != nil {
			return err
		}
		origin := map[pb.RecordEntry_Origin][2]string{
			pb.RecordEntry_INIT:    {"init", "with the cluster"},
			pb.RecordEntry_UPGRADE: {"upgrade", "after release 0.5"},
			pb.RecordEntry_LOSS:    {"loss", "after an earlier one was lost, and knows of no restore before that"},
		}[s.Origin]
		at := time.UnixMilli(s.Head.TimeMs).UTC()
		return c.Print(c.Cmd, map[string]any{"place": where, "entries": s.Head.Number, "origin": origin[0], "last_author": s.Head.Author.Name, "last_at": at},
			fmt.Sprintf("The record at %s is intact and up to date. It was begun %s.\nIts last entry is number %d, by %s, at %s.",
				cli.Quote(where), origin[1], s.Head.Number, cli.Quote(s.Head.Author.Name), cli.Date(at)))
	})
}

func recordMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move PLACE",
		Short: "Move the record to another directory or bucket",
		Long: `Copy the record to a new place, and have the cluster name that. If the command is interrupted, run it again.
The old place then leads to the new one. Keep it for as long as you keep earlier backups, or give their restore --record.`,
		Args: cli.Arguments("PLACE"),
	}
	return recordCall(cmd, func(c *cli.Invocation, k *adminrecord.Keeper, args []string) error {
		if args[0] == "" {
			return cli.UsageErrorf("PLACE is empty")
		}
		where, err := k.Move(c.Ctx, args[0])
		if err != nil {
			return err
		}
		return c.Print(c.Cmd, map[string]any{"place": where}, fmt.Sprintf("The record is at %s.", cli.Quote(where)))
	})
}

func recordRestartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restart [PLACE]",
		Short: "Begin the record anew, after it was lost or damaged",
		Long: `Begin the record anew from the running cluster, in the same place or another. Its first entry says that the old one was lost.
It gets every change of access back, but knows of no earlier restore. So first make sure that none has replaced this cluster,
and that the old place is not merely unmounted or out of reach. Take a new backup afterwards.`,
		Args: cobra.MaximumNArgs(1),
	}
	force := cmd.Flags().Bool("force", false, "give up a record that can be read, because a thief has written to it")
	return recordCall(cmd, func(c *cli.Invocation, k *adminrecord.Keeper, args []string) error {
		where, leads, err := k.Restart(c.Ctx, append(args, "")[0], *force)
		if errors.Is(err, adminrecord.ErrIntact) {
			return cli.CodeRefused.Errorf("%w. To change its place, run: ledgerlock record move", err)
		} else if err != nil {
			return err
		}
		text := fmt.Sprintf("The record has been begun anew at %s. Take a new backup now.", cli.Quote(where))
		if !leads {
			text += "\nEarlier backups name the old place, which could not be made to lead here. If that returns, delete it, and give their restore --record."
		}
		return c.Print(c.Cmd, map[string]any{"place": where, "old_place_leads_here": leads}, text)
	})
}
