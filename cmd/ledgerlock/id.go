package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

func idCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "id",
		Short: "Print a new transaction ID",
		Long: `Print a new transaction ID. It carries the authority's time if a profile is given and the
cluster answers within a second, and this machine's time otherwise.`,
		Args: arguments(),
	}
	f := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		show := func(id ledgerlock.ID) error { return f.print(cmd, map[string]any{"id": id}, id.String()) }
		if f.profile == "" {
			return show(proof.NewID(time.Now()))
		}
		f.timeout = min(f.timeout, time.Second)
		return f.converse(cmd, func(c *conversation) error {
			id, err := c.NewID(c.ctx)
			if err := context.Cause(cmd.Context()); err != nil {
				return err
			}
			if err != nil {
				note(cmd, "using this machine's clock: %v", err)
				id = proof.NewID(time.Now())
			}
			return show(id)
		})
	}
	return cmd
}

func parseID(text string) (ledgerlock.ID, error) {
	id, err := ledgerlock.ParseID(text)
	if err != nil {
		return id, usageErrorf("%w; ledgerlock id makes one", err)
	}
	return id, nil
}
