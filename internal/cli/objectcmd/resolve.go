package objectcmd

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
)

func ResolveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resolve OBJECT ID",
		Short: "Print an ID's verdict, and close the ID if it has none",
		Long: `Print an ID's verdict, and close the ID if it has none. A verdict is for an ID on one object.

If the state directory knows the ID only under other names, and OBJECT has no version, the name is
taken to be misspelt, and nothing is closed. If the change would create OBJECT, say so with --creation.`,
		Args: cli.Arguments("OBJECT", "ID"),
	}
	f := cli.AddClientFlags(cmd)
	creation := cmd.Flags().Bool("creation", false, "the change would create the object: close the ID even if this client knows it under other names")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := cli.ParseID(args[1])
		if err != nil {
			return err
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			elsewhere, err := knownElsewhere(c, args[0], id)
			if err != nil {
				return err
			}
			c.Directory.Hold()
			resolve := c.Resolve
			if *creation {
				resolve = c.ResolveCreation
			}
			v, err := resolve(c.Ctx, args[0], id)
			switch {
			case errors.Is(err, ledgerlock.ErrNotFound):
				return cli.CodeNotFound.Errorf("nothing was closed, since %q has no version and no intent. %s\nIf the name is right:\n  %s",
					args[0], elsewhere, cli.Suggest(cmd, "resolve", []string{args[0], id.String()}, "--creation"))
			case err != nil && elsewhere != "":
				return fmt.Errorf("nothing was closed: %w\n%s", err, elsewhere)
			case err != nil:
				return err
			case elsewhere != "":
				cli.Note(cmd, "this verdict is for %q alone. %s", args[0], elsewhere)
			}
			if v.Outcome == ledgerlock.Unknown {
				defer advise(cmd, v, "there is no proof yet. To ask again:\n  %s", suggestResolve(cmd, v))
			}
			return c.ConcludeWrite(v)
		})
	}
	return cmd
}

// knownElsewhere says where the state directory knows an ID, unless that is nowhere, or on this object too.
func knownElsewhere(c *cli.Invocation, object string, id ledgerlock.ID) (advice string, err error) {
	objects, err := c.Directory.ObjectsOf(c.Ctx, id)
	if err != nil || len(objects) == 0 || slices.Contains(objects, object) {
		return "", err
	}
	where := strconv.Quote(objects[0])
	if len(objects) > 1 {
		where += " and " + cli.Plural(len(objects)-1, "other object")
	}
	return fmt.Sprintf("This client knows the ID on %s. To get its verdict there:\n  %s",
		where, cli.Suggest(c.Cmd, c.Cmd.Name(), []string{objects[0], id.String()})), nil
}

func LookupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lookup OBJECT ID",
		Short: "Print an ID's verdict, if it has one, and change nothing",
		Long: `Print an ID's verdict, if it has one. Unlike resolve it closes nothing, and needs only the right to read.
So an ID without a verdict is unknown, and may still commit.`,
		Args: cli.Arguments("OBJECT", "ID"),
	}
	f := cli.AddClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := cli.ParseID(args[1])
		if err != nil {
			return err
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			v, err := c.Lookup(c.Ctx, args[0], id)
			if err != nil && !errors.Is(err, ledgerlock.ErrTooOld) {
				return err
			}
			elsewhere, err := knownElsewhere(c, args[0], id)
			switch {
			case err != nil:
				return err
			case elsewhere != "" && v.Outcome != ledgerlock.Committed:
				defer cli.Note(cmd, "this answer is for %q alone. %s", args[0], elsewhere)
			case v.Outcome == ledgerlock.Unknown:
				defer advise(cmd, v, "it may still commit. To close it unless it has:\n  %s", suggestResolve(cmd, v))
			}
			return f.Conclude(cmd, v)
		})
	}
	return cmd
}
