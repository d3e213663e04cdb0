package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
)

// advise says what to do about an unknown verdict: the usual, unless asking again would never help.
func advise(cmd *cobra.Command, v ledgerlock.Verdict, usual string, args ...any) {
	switch {
	case errors.Is(v.Cause, ledgerlock.ErrTooOld):
		note(cmd, "it can never commit now, and asking again won't tell whether it once did. See whether the change is still wanted:\n  %s\n"+
			"If it is, it needs a new ID, from another --id-file or from:\n  %s", suggest(cmd, "get", []string{v.Object}), suggest(cmd, "id", nil))
		if cmd.Name() == "commit" || cmd.Name() == "delete" {
			note(cmd, "to drop its intent, which holds up commands without an ID:\n  %s", suggestResolve(cmd, v))
		}
	case errors.Is(v.Cause, ledgerlock.ErrLost):
		note(cmd, "to acknowledge the loss, and settle the ID:\n  %s", suggest(cmd, "reconcile", []string{v.Object}, "--"+acknowledgeFlag))
	case errors.Is(v.Cause, ledgerlock.ErrInvalid):
		note(cmd, usual, args...)
		note(cmd, "to fence its request, and drop its intent:\n  %s", suggest(cmd, "reconcile", []string{v.Object}))
	default:
		note(cmd, usual, args...)
	}
}

func suggestResolve(cmd *cobra.Command, v ledgerlock.Verdict) string {
	var flags []string
	if creation, _ := cmd.Flags().GetBool("creation"); creation { // Only resolve has this flag.
		flags = []string{"--creation"}
	}
	return suggest(cmd, "resolve", []string{v.Object, v.ID.String()}, flags...)
}
