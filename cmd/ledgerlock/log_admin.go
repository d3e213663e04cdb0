package main

import (
	"bufio"
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
)

// printAdminLog is log --admin.
func (f *clientFlags) printAdminLog(cmd *cobra.Command, q admin.LogQuery) error {
	out := bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10)
	cmd.SetOut(out)
	err := f.withClient(cmd, func(c *invocation) error {
		const worryAfter, never = 10 * time.Second, math.MaxInt64 / 2
		worry := time.AfterFunc(never, func() { note(cmd, "cannot follow the log, and will keep trying") })
		defer worry.Stop()
		q.CaughtUp = func() {
			c.timer.Stop()
			if !worry.Stop() {
				c.trouble(nil)
			}
			_ = out.Flush() // The next write fails too.
			if !cmd.Flags().Changed("timeout") {
				c.timeout = never
			}
			c.timer.Reset(c.timeout + time.Second) // The log is silent for a second between polls.
			worry.Reset(worryAfter)
		}
		for event, err := range c.Admin().Log(c.ctx, q) {
			if err == nil {
				err = c.list(event, eventLine(event))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if q.Follow {
		err = unlessSignalled(cmd, err)
	}
	return cmp.Or(err, out.Flush())
}

func eventLine(e admin.Event) string {
	author := quote(e.Author)
	if e.CarriedOver {
		author = "(before the upgrade)"
	} else if e.Author == "" {
		author = "(the cluster)"
	}
	words := []string{fmt.Sprint(e.Number), date(e.Time), author, quote(e.Action)}
	if e.Subject != "" {
		words = append(words, quote(e.Subject))
	}
	for _, name := range e.DetailNames() {
		words = append(words, quote(name)+"="+quote(e.Details[name]))
	}
	if e.Reported {
		words = append(words, "(reported)")
	}
	return strings.Join(words, "  ")
}
