package objectcmd

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
)

// Only an ID makes a command the repeat of an earlier one. Nothing here compares contents.

// maxAdvised is how many unsettled IDs get their commands printed.
const maxAdvised = 3

// refusal is the answer of a command that has no ID, and has sent nothing. It has no field id,
// since the verdict of an unsettled ID may be that of another change.
type refusal struct {
	Outcome   ledgerlock.Outcome `json:"outcome"`
	Object    string             `json:"object"`
	Cause     string             `json:"cause"`
	Unsettled []ledgerlock.ID    `json:"unsettled"`
}

// refuseIfUnsettled comes before a change that has no ID. If a run has ended without a verdict, this one may be
// a blind repeat of it, which would commit twice, or another change, which must not get its verdict.
func refuseIfUnsettled(c *cli.Invocation, ch change) error {
	ids, err := c.Directory.Abandoned(c.Ctx, ch.object)
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	} else if len(ids) == 0 {
		return nil
	}
	cause := "nothing was sent, since an earlier run has left the ID " + ids[0].String() + " unsettled"
	if len(ids) > 1 {
		cause += ", and " + cli.Plural(len(ids)-1, "other")
	}
	if err := c.Print(c.Cmd, refusal{ledgerlock.Unknown, ch.object, cause, ids}, fmt.Sprintf("unknown: %q: %s", ch.object, cause)); err != nil {
		cli.Note(c.Cmd, "%v\n%s", err, cause)
	}
	var repeats, resolves []string
	for _, id := range ids[:min(len(ids), maxAdvised)] {
		repeats = append(repeats, suggestRepeat(c, ch, id))
		resolves = append(resolves, suggestResolve(c.Cmd, ledgerlock.Verdict{Object: ch.object, ID: id}))
	}
	if len(ids) > maxAdvised {
		resolves = []string{cli.Suggest(c.Cmd, "reconcile", []string{ch.object})}
	}
	cli.Note(c.Cmd, "that change may have committed, or may still. If this command repeats it, give its ID:\n  %s\n"+
		"Otherwise settle it, after which this command is a new change:\n  %s", strings.Join(repeats, "\n  "), strings.Join(resolves, "\n  "))
	return cli.ExitUnknown
}

// suggestRepeat writes this command with an ID.
func suggestRepeat(c *cli.Invocation, ch change, id ledgerlock.ID) string {
	flags := []string{"--id", id.String()}
	if ch.File != "" {
		flags = cli.GivenFlags(c.Cmd, "id-file")
	}
	if flags = append(flags, cli.GivenFlags(c.Cmd, "expect")...); !ch.deletion && len(ch.contents) == 0 {
		flags = append(flags, "--allow-empty")
	}
	return cli.Suggest(c.Cmd, c.Cmd.Name(), c.Cmd.Flags().Args(), append(flags, c.CompressFlag()...)...)
}

func (ch change) sameContents() string {
	if ch.deletion {
		return ""
	}
	return ", with the same contents"
}

// noteEarlier says that a receipt is that of an earlier run's request, and what has happened to the head since.
func noteEarlier(c *cli.Invocation, v ledgerlock.Verdict) {
	const earlier = "this receipt is an earlier run's, with the same ID"
	switch head, err := c.Head(c.Ctx, v.Object); {
	case err != nil:
		cli.Note(c.Cmd, "%s. It is not known whether version %d is still the head: %v", earlier, v.Receipt.Version, err)
	case head == v.Receipt.Head():
		cli.Note(c.Cmd, "%s. Version %d is still the head", earlier, head.Version)
	default:
		cli.Note(c.Cmd, "%s. The head has moved since, to version %d. A new change needs a new ID", earlier, head.Version)
	}
}

// advise says what to do about an unknown verdict: the usual, unless asking again would never help.
func advise(cmd *cobra.Command, v ledgerlock.Verdict, usual string, args ...any) {
	switch {
	case errors.Is(v.Cause, ledgerlock.ErrTooOld):
		cli.Note(cmd, "it can never commit now, and asking again won't tell whether it once did. See whether the change is still wanted:\n  %s\n"+
			"If it is, it needs a new ID, from another --id-file or from:\n  %s", cli.Suggest(cmd, "get", []string{v.Object}), cli.Suggest(cmd, "id", nil))
		if cmd.Name() == "commit" || cmd.Name() == "delete" {
			cli.Note(cmd, "to drop its intent, which holds up commands without an ID:\n  %s", suggestResolve(cmd, v))
		}
	case errors.Is(v.Cause, ledgerlock.ErrLost):
		cli.Note(cmd, "to acknowledge the loss, and settle the ID:\n  %s", cli.Suggest(cmd, "reconcile", []string{v.Object}, "--"+acknowledgeFlag))
	case errors.Is(v.Cause, ledgerlock.ErrInvalid):
		cli.Note(cmd, usual, args...)
		cli.Note(cmd, "to fence its request, and drop its intent:\n  %s", cli.Suggest(cmd, "reconcile", []string{v.Object}))
	default:
		cli.Note(cmd, usual, args...)
	}
}

func suggestResolve(cmd *cobra.Command, v ledgerlock.Verdict) string {
	var flags []string
	if creation, _ := cmd.Flags().GetBool("creation"); creation { // Only resolve has this flag.
		flags = []string{"--creation"}
	}
	return cli.Suggest(cmd, "resolve", []string{v.Object, v.ID.String()}, flags...)
}
