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
			"If it is, it needs a new ID:\n  %s", suggest(cmd, "get", []string{v.Object}), suggest(cmd, "id", nil))
	case errors.Is(v.Cause, ledgerlock.ErrLost):
		note(cmd, "to acknowledge the loss, and settle the ID:\n  %s", suggest(cmd, "reconcile", []string{v.Object}, "--"+acknowledgeFlag))
	default:
		note(cmd, usual, args...)
	}
}

func suggestResolve(cmd *cobra.Command, v ledgerlock.Verdict) string {
	return suggest(cmd, "resolve", []string{v.Object, v.ID.String()})
}
