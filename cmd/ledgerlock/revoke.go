package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"
)

func revokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke {NAME | --list FILE}",
		Short: "Shut a client out",
		Long: `Revoke every certificate that has been enrolled under a client's name. It returns once no shard takes
a new request from the client, through any node. The name can be enrolled again afterwards.

A request that the client has made already may still commit: reconcile its objects to fence it.
To shut out a node, use node remove.`,
	}
	f, list := addClientFlags(cmd), addListFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.converse(cmd, func(c *conversation) error {
			names, err := list.names(cmd, args)
			if err != nil {
				return err
			}
			start, done := time.Now(), 0
			for some := range slices.Chunk(names, 10_000) {
				c.timer.Reset(c.timeout)
				if err := c.Admin().Revoke(c.ctx, some...); err != nil {
					return fmt.Errorf("%w (%d of %d are in force)", err, done, len(names))
				}
				if done += len(some); done < len(names) {
					note(cmd, "of %d: %d revoked", len(names), done)
				}
			}
			took, text := time.Since(start).Round(time.Millisecond), fmt.Sprintf("Revoked the client %s.", quote(names[0]))
			if list.path != "" {
				text = fmt.Sprintf("Revoked %d clients in %s.", done, took)
			}
			return f.print(cmd, map[string]any{"revoked": done, "seconds": took.Seconds()}, text)
		})
	}
	return cmd
}

func revocationsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revocations", Short: "List the names that have been revoked, and when they last were", Args: arguments()}
	f := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.converse(cmd, func(c *conversation) error {
			all, err := c.Admin().Revocations(c.ctx)
			for _, name := range slices.Sorted(maps.Keys(all)) {
				if at := date(time.Unix(int64(all[name]), 0)); err == nil {
					err = f.print(cmd, map[string]any{"name": name, "revoked_at": at}, at+"  "+quote(name))
				}
			}
			return err
		})
	}
	return cmd
}
