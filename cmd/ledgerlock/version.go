package main

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/server/monitor"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print the release, and the formats that it reads", Args: cli.Arguments()}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *asJSON {
			return cli.PrintJSON(cmd, map[string]any{
				"version": monitor.Release(), "go": runtime.Version(),
				"disk_format": folder.DiskFormat, "wire_format": transport.Format, "proof_format": proof.Format,
			})
		}
		return cli.PrintLine(cmd, "ledgerlock %s, %s; formats: disk %d, wire %d, proof %d",
			monitor.Release(), runtime.Version(), folder.DiskFormat, transport.Format, proof.Format)
	}
	return cmd
}
