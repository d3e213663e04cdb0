package clustercmd

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/demo"
)

func DemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Show lost replies, restored disks and a rotation on a throwaway cluster",
		Args:  cli.Arguments(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			return demo.Run(cmd.Context(), binary, cmd.OutOrStdout())
		},
	}
}
