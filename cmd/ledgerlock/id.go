package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

func idCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "id",
		Short: "Print a new transaction ID",
		Long: `Print a new transaction ID, dated by the cluster's time. It fails if no node answers.
With no profile it takes this machine's clock, and fails if that can't be right.`,
		Args: arguments(),
	}
	f := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		show := func(id ledgerlock.ID, err error) error {
			if err != nil {
				return fmt.Errorf("cannot date an ID: %w", err)
			}
			return f.print(cmd, map[string]any{"id": id}, id.String())
		}
		if f.profile == "" {
			return show(localID(time.Now()))
		}
		return f.withClient(cmd, func(c *invocation) error { return show(c.NewID(c.ctx)) })
	}
	return cmd
}

// localID mints an ID without a cluster. It refuses the dates that a clock has when it was never set, or is broken.
func localID(now time.Time) (ledgerlock.ID, error) {
	const firstYear, lastYear = 2026, 2056
	if now = now.UTC(); now.Year() < firstYear || now.Year() > lastYear {
		return ledgerlock.ID{}, fmt.Errorf("this machine's clock says %s: set it, or give --profile FILE to use the cluster's", now.Format(time.RFC3339))
	}
	return proof.NewID(now), nil
}

func parseID(text string) (ledgerlock.ID, error) {
	id, err := ledgerlock.ParseID(text)
	if err != nil {
		return id, usageErrorf("%w; ledgerlock id makes one", err)
	}
	return id, nil
}
