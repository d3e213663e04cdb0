package objectcmd

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
)

func GetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get OBJECT",
		Short: "Print an object's verified contents",
		Long:  "Print the verified contents of the object's head, raw. With --json, print that version's verdict instead.",
		Args:  cli.Arguments("OBJECT"),
	}
	f := cli.AddClientFlags(cmd)
	version := cmd.Flags().Uint64("version", 0, "get this `version`, from 1 (default: the head)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("version") && *version == 0 {
			return cli.UsageErrorf("versions count from 1")
		}
		return f.WithClient(cmd, func(c *cli.Invocation) (err error) {
			var value ledgerlock.Value
			if *version == 0 {
				value, err = c.Get(c.Ctx, args[0])
			} else {
				value, err = c.GetVersion(c.Ctx, args[0], ledgerlock.Version(*version))
			}
			if err != nil {
				return err
			}
			if f.JSON {
				return cli.PrintJSON(cmd, value.Verdict)
			}
			_, err = cmd.OutOrStdout().Write(value.Contents)
			return err
		})
	}
	return cmd
}

func LogCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "log {OBJECT | --admin [--follow]}",
		Short: "Print an object's verified history with its authors, or what admins have done",
		Long:  "Print the object's verified history, oldest first. With --json, each line is a verdict with its author and author_proof." + cli.AdminLogFormat,
	}
	f := cli.AddClientFlags(cmd)
	from := cmd.Flags().Uint64("from", 1, "start at this `version`, or at the oldest that a retention keeps; with --admin, at this number")
	ofAdmins := cmd.Flags().Bool("admin", false, "print who has enrolled, revoked, rotated, restored or changed what, and when")
	follow := cmd.Flags().BoolP("follow", "f", false, "with --admin: go on to print each new event, until a signal")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *ofAdmins {
			return cli.Arguments()(cmd, args)
		} else if *follow {
			return errors.New("--follow goes with --admin. To follow an object, use watch")
		}
		return cli.Arguments("OBJECT")(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *ofAdmins {
			return printAdminLog(f, cmd, admin.LogQuery{From: *from, Follow: *follow})
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			empty := *from <= 1
			for v, err := range c.HistoryWithAuthors(c.Ctx, args[0], ledgerlock.Version(*from)) {
				empty = false
				if passGap(cmd, err) {
					continue
				}
				if err == nil {
					err = c.PrintItem(v, cli.VersionLine(v))
				}
				if err != nil {
					return err
				}
			}
			if empty {
				cli.Note(cmd, "%q has no version yet%s", args[0], ifPrefix(c, args[0]))
			}
			return nil
		})
	}
	return cmd
}

// passGap notes that a listing leaves out dropped or missing versions, if that is what the error says.
func passGap(cmd *cobra.Command, err error) bool {
	ok := errors.As(err, new(*ledgerlock.DroppedError)) || errors.As(err, new(*ledgerlock.MissingError))
	if ok {
		cli.Note(cmd, "%v", err)
	}
	return ok
}
