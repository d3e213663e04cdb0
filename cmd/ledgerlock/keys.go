package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
)

func keysCommand() *cobra.Command {
	return parentCommand("keys", "Rotate the keys, or show their state", keysRotateCommand(), keysStatusCommand(), rootKeysCommand(), caCommand())
}

func keysRotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate",
		Short: "Rotate now, and wait until the old generation is retired on every shard",
		Args:  arguments(),
	}
	f := addClientFlags(cmd)
	emergency := cmd.Flags().Bool("emergency", false, "skip the announced next key too; requests in flight are closed")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.withClient(cmd, func(c *invocation) error {
			active, err := c.Admin().RotateKeys(c.ctx, *emergency)
			if err != nil {
				return err
			}
			c.noteAccess()
			return f.print(cmd, map[string]any{"key_generation": active, "retired_below": active},
				fmt.Sprintf("Key generation %d is active. Every older one is retired on every shard.", active))
		})
	}
	return cmd
}

func keysStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show the active and the retired key generations", Args: arguments()}
	f := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.withClient(cmd, func(c *invocation) error {
			status, err := c.Admin().Status(c.ctx)
			if err != nil {
				return err
			}
			if status.Keys.Active == 0 {
				return codeUnavailable.errorf("the control group does not answer; ledgerlock status says why")
			}
			return f.print(cmd, status.Keys, describeKeys(status.Keys))
		})
	}
	return cmd
}

func describeKeys(k admin.KeyStatus) string {
	if k.Active == 0 {
		return "The keys' state is not known: the control group does not answer."
	}
	text := fmt.Sprintf("Key generation %d is active since %s, and rotates every %s.", k.Active, k.RotatedAt.Format(time.RFC3339), k.RotateEvery)
	if k.RetiredBelow > 1 {
		text += fmt.Sprintf(" Those below %d are retired.", k.RetiredBelow)
	}
	return text
}
