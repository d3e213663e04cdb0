package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
)

func resolveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resolve OBJECT ID",
		Short: "Print an ID's verdict, and close the ID if it has none",
		Args:  arguments("OBJECT", "ID"),
	}
	f := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := parseID(args[1])
		if err != nil {
			return err
		}
		return f.converse(cmd, func(c *conversation) error {
			v, err := c.Resolve(c.ctx, args[0], id)
			if err != nil {
				return err
			}
			if v.Outcome == ledgerlock.Unknown {
				defer advise(cmd, v, "there is no proof yet. To ask again:\n  %s", suggestResolve(cmd, v))
			}
			return f.conclude(cmd, v)
		})
	}
	return cmd
}

func lookupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lookup OBJECT ID",
		Short: "Print an ID's verdict, if it has one, and change nothing",
		Long: `Print an ID's verdict, if it has one. Unlike resolve it closes nothing, and needs only the right to read.
So an ID without a verdict is unknown, and may still commit.`,
		Args: arguments("OBJECT", "ID"),
	}
	f := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := parseID(args[1])
		if err != nil {
			return err
		}
		return f.converse(cmd, func(c *conversation) error {
			v, err := c.Lookup(c.ctx, args[0], id)
			if err != nil && !errors.Is(err, ledgerlock.ErrTooOld) {
				return err
			}
			if v.Outcome == ledgerlock.Unknown {
				defer advise(cmd, v, "it may still commit. To close it unless it has:\n  %s", suggestResolve(cmd, v))
			}
			return f.conclude(cmd, v)
		})
	}
	return cmd
}
