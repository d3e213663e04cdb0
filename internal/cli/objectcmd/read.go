package objectcmd

import (
	"cmp"
	"errors"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
)

func GetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get OBJECT",
		Short: "Print an object's verified contents",
		Long: "Print the verified contents of the object's head, raw. With --json, print that version's verdict instead.\n" +
			"For a bundle, or contents with an approval, --files lists the files and the approvers, and --unpack writes the files.",
		Args: cli.Arguments("OBJECT"),
	}
	f := cli.AddClientFlags(cmd)
	version := cmd.Flags().Uint64("version", 0, "get this `version`, from 1 (default: the head)")
	files := addFilesFlags(cmd, "list the files, and who has approved them")
	unpack := cmd.Flags().String("unpack", "", "write the file or directory that an agent would, to this new `path`")
	cmd.MarkFlagsMutuallyExclusive("files", "unpack")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("version") && *version == 0 {
			return cli.UsageErrorf("versions count from 1")
		}
		if err := cmp.Or(cli.RefuseEmpty(cmd, "unpack"), files.read(cmd, *unpack != "")); err != nil {
			return err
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
			switch {
			case *unpack != "":
				return files.unpack(c, value, *unpack)
			case files.wanted:
				return files.list(c, value)
			case f.JSON:
				return cli.PrintJSON(cmd, value.Verdict)
			case envelope.Is(value.Contents):
				cli.Note(cmd, "this is a bundle, or has an approval: --files lists what is in it, and --unpack writes that")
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
	files := addFilesFlags(cmd, "also say which files each version changed, and who approved it")
	cmd.MarkFlagsMutuallyExclusive("admin", "files")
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
		if err := files.read(cmd, false); err != nil {
			return err
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			empty := *from <= 1
			for v, err := range c.HistoryWithAuthors(c.Ctx, args[0], ledgerlock.Version(*from)) {
				empty = false
				if passGap(cmd, err) {
					continue
				}
				if err == nil && files.wanted {
					err = files.log(c, v)
				} else if err == nil {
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
