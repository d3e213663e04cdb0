package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
)

func watchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch {OBJECT | --prefix P [--cursor FILE]}",
		Short: "Print each version of an object, or under a prefix, as it commits",
		Long: `Print the object's head, and then each later version as it commits: verified, in order and with no gaps.

With --prefix, print every version under the prefix, with each object's in order. A line that starts with "gap:" says what
a retention or a loss has taken. With --cursor it goes on where it stopped. The cursor is saved only after its lines
have been written, so a crash may repeat lines, but never skips one.

Once it has started it outlasts any outage, and reports that on standard error. With --timeout, it gives up
after being out of touch for so long. A signal ends it with exit code 0.`,
	}
	f := addFollowFlags(cmd)
	from := cmd.Flags().Uint64("from", 0, "start at this `version`, from 1 (default: the head)")
	count := cmd.Flags().Uint("count", 0, "stop after this `number` of versions (default: never)")
	prefix := addPrefixWatchFlags(cmd)
	cmd.Args = prefix.checkArguments
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("prefix") {
			return prefix.run(cmd, f, *count)
		}
		if cmd.Flags().Changed("from") && *from == 0 {
			return usageErrorf("versions count from 1")
		}
		return f.follow(cmd, func(c *invocation) error {
			head, err := c.Head(c.ctx, args[0])
			if err != nil {
				return err
			}
			if c.timer.Stop(); head.Version == 0 {
				note(cmd, "%q has no version yet, so this waits for its first%s", args[0], c.ifPrefix(args[0]))
			}
			after, printed := ledgerlock.Head{Version: cmp.Or(ledgerlock.Version(*from), head.Version, 1) - 1}, uint(0)
			options := []ledgerlock.WatchOption{
				ledgerlock.WithoutContents(), ledgerlock.WithAuthors(), ledgerlock.WithHeartbeat(f.heartbeat), ledgerlock.OnTrouble(c.trouble),
				ledgerlock.GiveUpAfter(f.patience(cmd)),
			}
			for value, err := range c.Watch(c.ctx, args[0], after, options...) {
				if passGap(cmd, err) {
					continue
				}
				if err == nil {
					err = c.print(cmd, value.Verdict, versionLine(value.Verdict))
				}
				if printed++; err != nil || printed == *count {
					return err
				}
			}
			return nil
		})
	}
	return cmd
}

// followFlags are those of the commands that watch.
type followFlags struct {
	*clientFlags
	heartbeat time.Duration
}

func addFollowFlags(cmd *cobra.Command) *followFlags {
	f := &followFlags{clientFlags: addClientFlags(cmd)}
	cmd.Flags().DurationVar(&f.heartbeat, "heartbeat", ledgerlock.DefaultHeartbeat, "test an idle connection this often")
	timeout := cmd.Flag("timeout")
	timeout.Usage, timeout.DefValue = "give up after being out of touch for so long (default: never, once it has started)", "0s"
	return f
}

// follow is withClient for a command that runs until a signal.
func (f *followFlags) follow(cmd *cobra.Command, talk func(*invocation) error) error {
	if f.heartbeat < ledgerlock.MinHeartbeat {
		return usageErrorf("--heartbeat is at least %s", ledgerlock.MinHeartbeat)
	}
	return unlessSignalled(cmd, f.withClient(cmd, talk))
}

// unlessSignalled returns an error, unless it only says that a signal has ended the command.
func unlessSignalled(cmd *cobra.Command, err error) error {
	if signal := context.Cause(cmd.Context()); signal != nil && errors.Is(err, signal) {
		return nil
	}
	return err
}

// patience is how long an outage may last, or 0 for ever.
func (f *followFlags) patience(cmd *cobra.Command) time.Duration {
	if cmd.Flags().Changed("timeout") {
		return f.timeout
	}
	return 0
}

// trouble reports the start or the end of an outage.
func (c *invocation) trouble(cause error) {
	if cause == nil {
		note(c.cmd, "in touch with the cluster again")
	} else {
		note(c.cmd, "cannot follow the changes, and will keep trying: %v", cause)
	}
}

// ifPrefix is advice for the name of an object with no version, in case a prefix or a pattern was meant.
func (c *invocation) ifPrefix(name string) string {
	if !strings.HasSuffix(name, "/") && !strings.HasSuffix(name, "*") {
		return ""
	}
	return fmt.Sprintf(". %s takes one object, and no prefix. To see the objects under that:\n  %s", c.cmd.Name(), suggest(c.cmd, "list", []string{strings.TrimRight(name, "*")}))
}
