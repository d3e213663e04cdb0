package identitycmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
)

func KeysCommand() *cobra.Command {
	return cli.ParentCommand("keys", "Rotate the keys, or show their state", keysRotateCommand(), keysStatusCommand(), rootKeysCommand(), caCommand())
}

func keysRotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate",
		Short: "Rotate now, and wait until the old generation is retired on every shard",
		Args:  cli.Arguments(),
	}
	f := cli.AddClientFlags(cmd)
	emergency := cmd.Flags().Bool("emergency", false, "skip the announced next key too; requests in flight are closed")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			active, err := c.Admin().RotateKeys(c.Ctx, *emergency)
			if err != nil {
				return err
			}
			c.NoteAccess()
			return f.Print(cmd, map[string]any{"key_generation": active, "retired_below": active},
				fmt.Sprintf("Key generation %d is active. Every older one is retired on every shard.", active))
		})
	}
	return cmd
}

func keysStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show the active and the retired key generations", Args: cli.Arguments()}
	f := cli.AddClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			status, err := c.Admin().Status(c.Ctx)
			if err != nil {
				return err
			}
			if status.Keys.Active == 0 {
				return cli.CodeUnavailable.Errorf("the control group does not answer; ledgerlock status says why")
			}
			return f.Print(cmd, status.Keys, cli.DescribeKeys(status.Keys))
		})
	}
	return cmd
}
