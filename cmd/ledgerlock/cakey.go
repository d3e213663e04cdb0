package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
)

func caCommand() *cobra.Command {
	return parentCommand("ca", "Look after the CA's key, or replace the CA", caSplitCommand(), caRotateCommand(), caStatusCommand(), caRetireCommand())
}

func caSplitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "split",
		Short: "Move the CA's key out of an older admin.toml, into ca.key beside it",
		Long: `Move the CA's key out of an admin.toml that the first release wrote, into ca.key in the same directory.
It needs no running cluster. Other copies of the old profile still hold the key: destroy them.`,
		Args: arguments(),
	}
	f := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		admin, err := f.loadProfile()
		if err != nil {
			return err
		}
		path, err := enrolment.SplitCAKey(admin)
		if err != nil {
			return err
		}
		return f.print(cmd, map[string]any{"ca_key": path}, fmt.Sprintf("The CA's key is now in %s. Destroy any other copy of the old profile.", quote(path)))
	}
	return cmd
}
