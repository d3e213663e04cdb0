package main

import (
	"bufio"
	"cmp"
	"iter"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
)

func listCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "Print the objects under a prefix, by name",
		Long: `Print the name of each object that has a version and is not deleted, starts with PREFIX, and may be read with the profile.
A name that a shell or a terminal would act on is quoted. With --json, print each name exactly, with its head.`,
		Args: cobra.MaximumNArgs(1),
	}
	f := addClientFlags(cmd)
	after := cmd.Flags().String("after", "", "start above this `name`")
	limit := cmd.Flags().Uint("limit", 0, "stop after this `number` of objects (default: all)")
	deleted := cmd.Flags().Bool("deleted", false, "also list the deleted objects")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		out := bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10)
		cmd.SetOut(out)
		err := f.withClient(cmd, func(c *invocation) error {
			printed, list := uint(0), c.ListAfter
			if *deleted {
				list = c.ListWithDeleted
			}
			for entry, err := range list(c.ctx, append(args, "")[0], *after) {
				line := quote(entry.Object)
				if entry.Deleted {
					line += "  # deleted"
				}
				if err == nil {
					err = c.list(entry, line)
				}
				if printed++; err != nil || printed == *limit {
					return err
				}
			}
			return nil
		})
		return cmp.Or(err, out.Flush())
	}
	return cmd
}

// objectsUnder returns the sorted names under a prefix, and leaves the time-out to whatever uses them.
func (c *invocation) objectsUnder(prefix string) ([]string, error) {
	return c.names(c.List(c.ctx, prefix))
}

// names is objectsUnder for any listing.
func (c *invocation) names(listing iter.Seq2[ledgerlock.Entry, error]) (objects []string, err error) {
	defer c.timer.Stop()
	for entry, err := range listing {
		if err != nil {
			return nil, err
		}
		if objects = append(objects, entry.Object); len(objects)%256 == 0 {
			c.timer.Reset(c.timeout)
		}
	}
	return objects, nil
}
