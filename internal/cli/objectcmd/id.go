package objectcmd

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

func IDCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "id",
		Short: "Print a new transaction ID, or derive one",
		Long: `Print a new transaction ID, dated by the cluster's time. It fails if no node answers.
With no profile it takes this machine's clock, and fails if that can't be right.

With --from and --at it derives the ID, and needs no cluster: the same text and time always give the same ID.
A CI job can give its pipeline run's number and creation time, which a retry of the job shares. The text must never
come back for another change to the same object, as a commit's hash does when a branch is reset.`,
		Example: `  ledgerlock id --from "$CI_PIPELINE_ID/deploy" --at "$CI_PIPELINE_CREATED_AT"`,
		Args:    cli.Arguments(),
	}
	f := cli.AddClientFlags(cmd)
	from := cmd.Flags().String("from", "", "derive the ID from this `text`, which names one change")
	at := cmd.Flags().String("at", "", "the `time` at which that change was asked for, as in 2027-01-08T12:00:00Z, or in Unix seconds")
	cmd.MarkFlagsRequiredTogether("from", "at")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		show := func(id ledgerlock.ID, err error) error {
			if err != nil {
				return fmt.Errorf("cannot date an ID: %w", err)
			}
			return f.Print(cmd, map[string]any{"id": id}, id.String())
		}
		if cmd.Flags().Changed("from") {
			date, err := parseDate(*at)
			if err = cmp.Or(cli.RefuseEmpty(cmd, "from", "at"), err); err != nil {
				return err
			}
			return show(deriveID(*from, date), nil)
		}
		if f.Profile == "" {
			return show(localID(time.Now()))
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error { return show(c.NewID(c.Ctx)) })
	}
	return cmd
}

// localID mints an ID without a cluster. It refuses the dates that a clock has when it was never set, or is broken.
func localID(now time.Time) (ledgerlock.ID, error) {
	if now = now.UTC(); !isPlausible(now) {
		return ledgerlock.ID{}, fmt.Errorf("this machine's clock says %s: set it, or give --profile FILE to use the cluster's", now.Format(time.RFC3339))
	}
	return proof.NewID(now), nil
}

const firstYear, lastYear = 2026, 2056

func isPlausible(t time.Time) bool { return t.UTC().Year() >= firstYear && t.UTC().Year() <= lastYear }

// parseDate takes only a time that means the same on every machine.
func parseDate(text string) (time.Time, error) {
	date, err := time.Parse(time.RFC3339, strings.Replace(text, " ", "T", 1))
	if seconds, notSeconds := strconv.ParseUint(strings.TrimPrefix(text, "@"), 10, 63); notSeconds == nil {
		date, err = time.Unix(int64(seconds), 0), nil
	}
	if err != nil || !isPlausible(date) {
		return date, cli.UsageErrorf("--at %s is not a time from %d to %d: give it with its zone, as in 2027-01-08T12:00:00Z, or in Unix seconds", cli.Quote(text), firstYear, lastYear)
	}
	return date, nil
}

// deriveID returns a UUIDv7 with the date, whose other bits come from a hash of the text.
// It must never change, or a job that is retried with a later release would commit twice.
func deriveID(text string, date time.Time) ledgerlock.ID {
	id, sum := proof.NewID(date), sha256.Sum256([]byte("ledgerlock id\x00"+text))
	copy(id[6:], sum[:])
	id[6], id[8] = id[6]&0x0f|0x70, id[8]&0x3f|0x80
	return id
}
