package objectcmd

import (
	"bufio"
	"cmp"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
)

func ListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "Print the objects under a prefix, by name",
		Long: `Print the name of each object that has a version and is not deleted, starts with PREFIX, and may be read with the profile.
A name that a shell or a terminal would act on is quoted. With --json, print each name exactly, with its head.`,
		Args: cobra.MaximumNArgs(1),
	}
	f := cli.AddClientFlags(cmd)
	after := cmd.Flags().String("after", "", "start above this `name`")
	limit := cmd.Flags().Uint("limit", 0, "stop after this `number` of objects (default: all)")
	deleted := cmd.Flags().Bool("deleted", false, "also list the deleted objects")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		out := bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10)
		cmd.SetOut(out)
		err := f.WithClient(cmd, func(c *cli.Invocation) error {
			printed, list := uint(0), c.ListAfter
			if *deleted {
				list = c.ListWithDeleted
			}
			for entry, err := range list(c.Ctx, append(args, "")[0], *after) {
				line := cli.Quote(entry.Object)
				if entry.Damaged {
					line += "  # damaged"
				} else if entry.Deleted {
					line += "  # deleted"
				}
				if err == nil {
					err = c.PrintItem(entry, line)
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
