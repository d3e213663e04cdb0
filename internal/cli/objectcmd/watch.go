package objectcmd

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
)

func WatchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch {OBJECT | --prefix P [--cursor FILE | --after FILE]}",
		Short: "Print each version of an object, or under a prefix, as it commits",
		Long: `Print the object's head, and then each later version as it commits: verified, in order and with no gaps.

With --prefix, print every version under the prefix, with each object's in order. A line that starts with "gap:" says what
a retention or a loss has taken. With --cursor it goes on where it stopped. The cursor is saved only after its lines
have been written, so a crash may repeat lines, but never skips one. A line in a pipe may never be read, so --cursor
refuses one. Use --after there, and have the reader store the text of each line "cursor:" in that file.

Once it has started it outlasts any outage, and reports that on standard error. With --timeout, it gives up
after being out of touch for so long. A signal ends it with exit code 0.`,
	}
	f := cli.AddFollowFlags(cmd)
	from := cmd.Flags().Uint64("from", 0, "start at this `version`, from 1 (default: the head)")
	count := cmd.Flags().Uint("count", 0, "stop after this `number` of versions (default: never)")
	prefix := addPrefixWatchFlags(cmd)
	cmd.Args = prefix.checkArguments
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("prefix") {
			return prefix.run(cmd, f, *count)
		}
		if cmd.Flags().Changed("from") && *from == 0 {
			return cli.UsageErrorf("versions count from 1")
		}
		return f.Follow(cmd, func(c *cli.Invocation) error {
			head, err := c.Head(c.Ctx, args[0])
			if err != nil {
				return err
			}
			if c.Timer.Stop(); head.Version == 0 {
				cli.Note(cmd, "%q has no version yet, so this waits for its first%s", args[0], ifPrefix(c, args[0]))
			}
			after, printed := ledgerlock.Head{Version: cmp.Or(ledgerlock.Version(*from), head.Version, 1) - 1}, uint(0)
			options := []ledgerlock.WatchOption{
				ledgerlock.WithoutContents(), ledgerlock.WithAuthors(), ledgerlock.WithHeartbeat(f.Heartbeat), ledgerlock.OnTrouble(c.Trouble),
				ledgerlock.GiveUpAfter(f.Patience(cmd)),
			}
			for value, err := range c.Watch(c.Ctx, args[0], after, options...) {
				if passGap(cmd, err) {
					continue
				}
				if err == nil {
					err = c.Print(cmd, value.Verdict, cli.VersionLine(value.Verdict))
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

// ifPrefix is advice for the name of an object with no version, in case a prefix or a pattern was meant.
func ifPrefix(c *cli.Invocation, name string) string {
	if !strings.HasSuffix(name, "/") && !strings.HasSuffix(name, "*") {
		return ""
	}
	return fmt.Sprintf(". %s takes one object, and no prefix. To see the objects under that:\n  %s", c.Cmd.Name(), cli.Suggest(c.Cmd, "list", []string{strings.TrimRight(name, "*")}))
}
