package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
)

func commitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "commit OBJECT FILE",
		Short: "Commit a file as an object's next version",
		Long: `Commit FILE (- is standard input) as the object's next version, and print the verified verdict.

Exit codes: 0 committed, 3 closed (it can never commit), 4 unknown (no proof yet), 5 reused (the ID
belongs to other contents). 1 means that this call sent nothing, which says nothing about earlier
calls with the ID. Repeating a commit with its --id is always safe.

Without --id, a commit resumes an earlier one of the same contents to the same object, if the state
directory has one whose verdict was never printed. If that command is still running, this one waits for it.`,
		Args: arguments("OBJECT", "FILE"),
	}
	f, input, naming := addClientFlags(cmd), addContentsFlags(cmd), addChangeFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ch, err := naming.change(cmd, args[0])
		if err != nil {
			return err
		}
		if ch.contents, err = input.read(cmd, args[1]); err != nil {
			return err
		}
		return f.withClient(cmd, func(c *invocation) error { return c.change(ch) })
	}
	return cmd
}

// changeFlags belong to a command that changes one object.
type changeFlags struct {
	ids    *idFlags
	expect uint64
}

func addChangeFlags(cmd *cobra.Command) *changeFlags {
	f := &changeFlags{ids: addIDFlags(cmd, "the change's")}
	cmd.Flags().Uint64Var(&f.expect, "expect", 0, "commit only on this `version`; 0 creates (default: on whatever the head is)")
	return f
}

func (f *changeFlags) change(cmd *cobra.Command, object string) (ch change, err error) {
	if ch.object = object; cmd.Flags().Changed("expect") {
		ch.expect = new(ledgerlock.Version(f.expect))
	}
	ch.ids = f.ids
	return ch, f.ids.parse(cmd)
}

// change is what a commit or delete line asks for.
type change struct {
	object   string
	contents []byte
	ids      *idFlags
	deletion bool                // It has no contents.
	id       ledgerlock.ID       // This is zero if the library is to mint the ID.
	expect   *ledgerlock.Version // This is nil if any head will do.
}

// change makes a change, and prints its verdict.
func (c *invocation) change(ch change) (err error) {
	// The leader gives turns by a call's deadline, which the invocation's timer does not show.
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeoutCause(c.ctx, c.timeout, link.Timeoutf("timed out after %s", c.timeout))
	defer cancel()
	if ch.id, err = c.loadID(ch.ids); err != nil {
		return err
	}
	c.directory.Hold()
	if ch.id != (ledgerlock.ID{}) {
		c.directory.NoteNamed()
		return c.commit(ch)
	}
	return c.commitOnce(ch)
}

func (c *invocation) commit(ch change) error {
	var earlier []byte
	if ch.id != (ledgerlock.ID{}) {
		earlier, _ = c.directory.Load(c.ctx, ch.object, ch.id) // The call meets the same error.
	}
	v, err := c.send(ch)
	if err != nil && earlier == nil {
		return err
	} else if err != nil {
		v = ledgerlock.Verdict{Object: ch.object, ID: ch.id, Cause: err} // An earlier command may have sent it.
	}
	return c.concludeCommit(ch, v)
}

func (c *invocation) send(ch change) (v ledgerlock.Verdict, err error) {
	var options []ledgerlock.WriteOption
	if ch.id != (ledgerlock.ID{}) {
		options = append(options, ledgerlock.WithID(ch.id))
	}
	switch {
	case ch.deletion:
		v, err = c.sendDeletion(ch, options)
	case ch.expect != nil:
		v, err = c.Commit(c.ctx, ch.object, ledgerlock.Head{Version: *ch.expect}, ch.contents, options...)
	default:
		v, err = c.Put(c.ctx, ch.object, ch.contents, options...)
	}
	if err != nil {
		return v, fmt.Errorf("nothing was sent: %w", err)
	}
	return v, nil
}

func (c *invocation) concludeCommit(ch change, v ledgerlock.Verdict) error {
	if v.Outcome == ledgerlock.Closed && errors.Is(v.Cause, ledgerlock.ErrNotFound) && ch.ids.id == (ledgerlock.ID{}) {
		c.directory.Release() // Another deletion has won the race, and this line ends as if it had come afterwards.
		return v.Cause
	}
	if v.Outcome == ledgerlock.Unknown {
		again := append([]string{"--id", v.ID.String()}, givenFlags(c.cmd, "expect")...)
		how := ", with the same contents"
		if ch.deletion {
			how = ""
		} else if len(ch.contents) == 0 {
			again = append(again, "--allow-empty")
		}
		defer advise(c.cmd, v, "it may have committed, or may still. To keep trying%s:\n  %s\n"+
			"To get its verdict, and close it if it has none:\n  %s",
			how, suggest(c.cmd, c.cmd.Name(), c.cmd.Flags().Args(), again...), suggestResolve(c.cmd, v))
	}
	return c.concludeWrite(v)
}
