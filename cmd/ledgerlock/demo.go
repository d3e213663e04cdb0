package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/operator/demo"
)

func demoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Show lost replies, restored disks and a rotation on a throwaway cluster",
		Args:  arguments(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			return demo.Run(cmd.Context(), binary, cmd.OutOrStdout())
		},
	}
}
