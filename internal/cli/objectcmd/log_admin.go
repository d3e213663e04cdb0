package objectcmd

import (
	"bufio"
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
)

// printAdminLog is log --admin.
func printAdminLog(f *cli.ClientFlags, cmd *cobra.Command, q admin.LogQuery) error {
	out := bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10)
	cmd.SetOut(out)
	err := f.WithClient(cmd, func(c *cli.Invocation) error {
		const worryAfter, never = 10 * time.Second, math.MaxInt64 / 2
		worry := time.AfterFunc(never, func() { cli.Note(cmd, "cannot follow the log, and will keep trying") })
		defer worry.Stop()
		q.CaughtUp = func() {
			c.Timer.Stop()
			if !worry.Stop() {
				c.Trouble(nil)
			}
			_ = out.Flush() // The next write fails too.
			if !cmd.Flags().Changed("timeout") {
				c.Timeout = never
			}
			c.Timer.Reset(c.Timeout + time.Second) // The log is silent for a second between polls.
			worry.Reset(worryAfter)
		}
		for event, err := range c.Admin().Log(c.Ctx, q) {
			if err == nil {
				err = c.PrintItem(event, eventLine(event))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if q.Follow {
		err = cli.UnlessSignalled(cmd, err)
	}
	return cmp.Or(err, out.Flush())
}

func eventLine(e admin.Event) string {
	author := cli.Quote(e.Author)
	if e.CarriedOver {
		author = "(before the upgrade)"
	} else if e.Author == "" {
		author = "(the cluster)"
	}
	words := []string{fmt.Sprint(e.Number), cli.Date(e.Time), author, cli.Quote(e.Action)}
	if e.Subject != "" {
		words = append(words, cli.Quote(e.Subject))
	}
	for _, name := range e.DetailNames() {
		words = append(words, cli.Quote(name)+"="+cli.Quote(e.Details[name]))
	}
	if e.Reported {
		words = append(words, "(reported)")
	}
	return strings.Join(words, "  ")
}
