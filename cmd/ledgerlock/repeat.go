package main

import (
	"fmt"
	"strings"

	"github.com/ledgerlock/ledgerlock"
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
func (c *invocation) refuseIfUnsettled(ch change) error {
	ids, err := c.directory.Abandoned(c.ctx, ch.object)
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	} else if len(ids) == 0 {
		return nil
	}
	cause := "nothing was sent, since an earlier run has left the ID " + ids[0].String() + " unsettled"
	if len(ids) > 1 {
		cause += ", and " + plural(len(ids)-1, "other")
	}
	if err := c.print(c.cmd, refusal{ledgerlock.Unknown, ch.object, cause, ids}, fmt.Sprintf("unknown: %q: %s", ch.object, cause)); err != nil {
		note(c.cmd, "%v\n%s", err, cause)
	}
	var repeats, resolves []string
	for _, id := range ids[:min(len(ids), maxAdvised)] {
		repeats = append(repeats, c.suggestRepeat(ch, id))
		resolves = append(resolves, suggestResolve(c.cmd, ledgerlock.Verdict{Object: ch.object, ID: id}))
	}
	if len(ids) > maxAdvised {
		resolves = []string{suggest(c.cmd, "reconcile", []string{ch.object})}
	}
	note(c.cmd, "that change may have committed, or may still. If this command repeats it, give its ID:\n  %s\n"+
		"Otherwise settle it, after which this command is a new change:\n  %s", strings.Join(repeats, "\n  "), strings.Join(resolves, "\n  "))
	return exitUnknown
}

// suggestRepeat writes this command with an ID.
func (c *invocation) suggestRepeat(ch change, id ledgerlock.ID) string {
	flags := []string{"--id", id.String()}
	if ch.file != "" {
		flags = givenFlags(c.cmd, "id-file")
	}
	if flags = append(flags, givenFlags(c.cmd, "expect")...); !ch.deletion && len(ch.contents) == 0 {
		flags = append(flags, "--allow-empty")
	}
	return suggest(c.cmd, c.cmd.Name(), c.cmd.Flags().Args(), append(flags, c.compressFlag()...)...)
}

func (ch change) sameContents() string {
	if ch.deletion {
		return ""
	}
	return ", with the same contents"
}

// noteEarlier says that a receipt is that of an earlier run's request, and what has happened to the head since.
func (c *invocation) noteEarlier(v ledgerlock.Verdict) {
	const earlier = "this receipt is an earlier run's, with the same ID"
	switch head, err := c.Head(c.ctx, v.Object); {
	case err != nil:
		note(c.cmd, "%s. It is not known whether version %d is still the head: %v", earlier, v.Receipt.Version, err)
	case head == v.Receipt.Head():
		note(c.cmd, "%s. Version %d is still the head", earlier, head.Version)
	default:
		note(c.cmd, "%s. The head has moved since, to version %d. A new change needs a new ID", earlier, head.Version)
	}
}
