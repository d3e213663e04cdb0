package objectcmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
)

func DeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete OBJECT",
		Short: "Commit a deletion as an object's next version",
		Long: `Commit a deletion as the object's next version, and print the verified verdict. "get" then finds nothing,
and "list" and "rollout" pass the object by. Its history stays, and a later commit takes the next version number.

The exit codes are those of "commit", and so are the rules for repeating it. If the object has no version,
or is deleted already, it commits nothing and exits 1.`,
		Args: cli.Arguments("OBJECT"),
	}
	f, naming := cli.AddClientFlags(cmd), addChangeFlags(cmd)
	cmd.Flag("expect").Usage = "delete only if the head is this `version` (default: whatever the head is)"
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ch, err := naming.change(cmd, args[0])
		if err != nil {
			return err
		}
		ch.deletion, f.DeletesOnce = true, true
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			return makeChange(c, ch, func() ([]byte, error) { return nil, nil })
		})
	}
	return cmd
}

func sendDeletion(c *cli.Invocation, ch change, options []ledgerlock.WriteOption) (ledgerlock.Verdict, error) {
	if err := checkDeletable(c, ch); err != nil {
		return ledgerlock.Verdict{}, err
	}
	if ch.expect != nil {
		return c.DeleteIf(c.Ctx, ch.object, ledgerlock.Head{Version: *ch.expect}, options...)
	}
	return c.Delete(c.Ctx, ch.object, options...)
}

// checkDeletable refuses a new deletion of an object that is not there, since "committed" for a misspelt name would
// be read as the end of the object that was meant. An ID with a past always gets its verdict, and so does a wrong --expect.
func checkDeletable(c *cli.Invocation, ch change) error {
	value, absent := c.Get(c.Ctx, ch.object)
	switch head := value.Head().Version; {
	case errors.Is(absent, ledgerlock.ErrDamaged): // It has contents, though nobody can read them.
		return nil
	case !errors.Is(absent, ledgerlock.ErrNotFound):
		return absent
	case ch.expect != nil && head > 0 && *ch.expect != head:
		return nil
	case ch.ID == (ledgerlock.ID{}):
		return absent
	}
	switch saved, err := c.Directory.Load(c.Ctx, ch.object, ch.ID); {
	case err != nil:
		return err
	case new(ledgerlock.Request).UnmarshalBinary(saved) == nil:
		return nil
	case saved != nil: // Damage has left only the ID, so there is no request to send again.
		v, err := c.Resolve(c.Ctx, ch.object, ch.ID)
		if err == nil && v.Outcome == ledgerlock.Unknown {
			err = fmt.Errorf("cannot resolve the ID, whose intent is damaged: %w", v.Cause)
		}
		return err
	}
	switch v, err := c.Lookup(c.Ctx, ch.object, ch.ID); {
	case v.Outcome != ledgerlock.Unknown || errors.Is(err, ledgerlock.ErrTooOld):
		return nil
	case err != nil:
		return fmt.Errorf("cannot tell whether the ID has a verdict: %w", err)
	}
	return absent
}
