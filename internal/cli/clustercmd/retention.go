package clustercmd

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
)

func RetentionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retention",
		Short: "Show or change how long replaced versions and verdicts are kept",
		Long: `Show how long replaced versions and verdicts are kept, or change that while the cluster runs. 0 is for ever.

An ID older than the history retention can't commit, but is "too old to tell": nobody can say whether it did.
So make that longer than any snapshot that a client may be restored from is old. Nothing dropped comes back.`,
		Args: cli.Arguments(),
	}
	f := cli.AddClientFlags(cmd)
	var contents, history retentionFlag
	cmd.Flags().Var(&contents, "contents", "keep the contents of a replaced version for this long, such as 12h or 30d")
	cmd.Flags().Var(&history, "history", "keep verdicts, and replaced versions, for this long")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		given := cmd.Flags().Changed
		return f.WithClient(cmd, func(c *cli.Invocation) (err error) {
			var s *admin.RetentionStatus
			if !given("contents") && !given("history") {
				s, err = c.Admin().Retention(c.Ctx)
			} else if err = checkMinutes(c, contents, history); err == nil {
				s, err = c.Admin().SetRetention(c.Ctx, func(r *admin.Retention) {
					if given("contents") {
						r.Contents = contents.Duration()
					}
					if given("history") {
						r.History = history.Duration()
					}
				})
				err = c.RecordAfter(err)
			}
			if err != nil {
				return err
			}
			return f.Print(cmd, s, describeRetention(s))
		})
	}
	return cmd
}

// retentionFlag is a period that remembers whether it was given as minutes alone, as in 6m.
type retentionFlag struct {
	cli.Period
	minutes string // This is the number, or empty.
}

func (f *retentionFlag) Set(text string) error {
	if f.minutes = ""; bareMinutes.MatchString(text) {
		f.minutes = strings.TrimSuffix(text, "m")
	}
	return f.Period.Set(text)
}

var bareMinutes = regexp.MustCompile(`^[0-9.]+m$`)

// checkMinutes refuses minutes that may have been meant as months, if they shorten a retention to less than the cluster's age.
func checkMinutes(c *cli.Invocation, contents, history retentionFlag) error {
	if contents.minutes == "" && history.minutes == "" {
		return nil
	}
	before, err := c.Admin().Retention(c.Ctx)
	if err != nil {
		return err
	}
	status, err := c.Admin().Status(c.Ctx)
	if err != nil {
		return err
	}
	if status.Keys.Active == 0 { // The cluster's age is not known.
		return cli.CodeUnavailable.Errorf("the control group does not answer, so nothing was changed")
	}
	age := time.Duration(status.Keys.Active-min(status.Keys.Active, 1)) * status.Keys.RotateEvery
	for _, node := range status.Nodes {
		age = max(age, node.Uptime)
	}
	return cmp.Or(contents.check("contents", before.Contents, age), history.check("history", before.History, age))
}

func (f retentionFlag) check(name string, before, age time.Duration) error {
	if d := f.Duration(); f.minutes != "" && d < age && (before == 0 || d < before) {
		return cli.UsageErrorf("--%s %sm is in minutes, not months, and would drop older %s for good, so nothing was changed. For that many minutes, write %s. For months, write days, as in 180d",
			name, f.minutes, name, d)
	}
	return nil
}

func describeRetention(s *admin.RetentionStatus) string {
	var t cli.Table
	t.Row("SHARD", "IN FORCE", "EPOCH", "FLOOR", "CLOCK")
	for _, shard := range s.Shards {
		t.Row(shard.ID, shard.InForce, shard.Epoch, cli.Date(shard.Floor), cli.Date(shard.Clock))
	}
	return fmt.Sprintf("%s\n\n%s", cli.DescribeKept(s.Retention), &t)
}
