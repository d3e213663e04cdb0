package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
)

// passGap notes that a listing leaves out dropped history, if that is what the error says.
func passGap(cmd *cobra.Command, err error) bool {
	gap, ok := errors.AsType[*ledgerlock.DroppedError](err)
	if ok {
		note(cmd, "%v", gap)
	}
	return ok
}
