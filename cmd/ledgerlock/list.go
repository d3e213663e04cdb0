package main

import (
	"bufio"
	"cmp"

	"github.com/spf13/cobra"
)

func listCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "Print the objects under a prefix, by name",
		Long: `Print the name of each object that has a version, starts with PREFIX, and may be read with the profile.
A name that a shell or a terminal would act on is quoted. With --json, print each name exactly, with its head.`,
		Args: cobra.MaximumNArgs(1),
	}
	f := addClientFlags(cmd)
	after := cmd.Flags().String("after", "", "start above this `name`")
	limit := cmd.Flags().Uint("limit", 0, "stop after this `number` of objects (default: all)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		out := bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10)
		cmd.SetOut(out)
		err := f.converse(cmd, func(c *conversation) error {
			printed := uint(0)
			for entry, err := range c.ListAfter(c.ctx, append(args, "")[0], *after) {
				if err == nil {
					err = c.list(entry, quote(entry.Object))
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
func (c *conversation) objectsUnder(prefix string) (objects []string, err error) {
	defer c.timer.Stop()
	for entry, err := range c.List(c.ctx, prefix) {
		if err != nil {
			return nil, err
		}
		if objects = append(objects, entry.Object); len(objects)%256 == 0 {
			c.timer.Reset(c.timeout)
		}
	}
	return objects, nil
}
