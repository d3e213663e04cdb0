package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
)

// FollowFlags are those of the commands that watch.
type FollowFlags struct {
	*ClientFlags
	Heartbeat time.Duration
}

func AddFollowFlags(cmd *cobra.Command) *FollowFlags {
	f := &FollowFlags{ClientFlags: AddClientFlags(cmd)}
	cmd.Flags().DurationVar(&f.Heartbeat, "heartbeat", ledgerlock.DefaultHeartbeat, "test an idle connection this often")
	timeout := cmd.Flag("timeout")
	timeout.Usage, timeout.DefValue = "give up after being out of touch for so long (default: never, once it has started)", "0s"
	return f
}

// Follow is WithClient for a command that runs until a signal.
func (f *FollowFlags) Follow(cmd *cobra.Command, talk func(*Invocation) error) error {
	if f.Heartbeat < ledgerlock.MinHeartbeat {
		return UsageErrorf("--heartbeat is at least %s", ledgerlock.MinHeartbeat)
	}
	return UnlessSignalled(cmd, f.WithClient(cmd, talk))
}

// UnlessSignalled returns an error, unless it only says that a signal has ended the command.
func UnlessSignalled(cmd *cobra.Command, err error) error {
	if signal := context.Cause(cmd.Context()); signal != nil && errors.Is(err, signal) {
		return nil
	}
	return err
}

// Patience is how long an outage may last, or 0 for ever.
func (f *FollowFlags) Patience(cmd *cobra.Command) time.Duration {
	if cmd.Flags().Changed("timeout") {
		return f.Timeout
	}
	return 0
}

// Trouble reports the start or the end of an outage.
func (c *Invocation) Trouble(cause error) {
	if cause == nil {
		Note(c.Cmd, "in touch with the cluster again")
	} else {
		Note(c.Cmd, "cannot follow the changes, and will keep trying: %v", cause)
	}
}
