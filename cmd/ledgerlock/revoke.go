package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
)

func revokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke {NAME | --list FILE}",
		Short: "Shut out a client, a named admin or an operator",
		Long: `Revoke every certificate that has been enrolled under a name. It returns once no shard takes
a new request from its holder, through any node. To let the name back in, enroll it with --readmit.
A name that the register lacks is revoked too, but the command then fails, since it may be misspelt.

A request that a client has made already may still commit: reconcile its objects to fence it.
The first admin holds the CA's key, and can't be revoked. To shut out a node, use node remove.`,
	}
	f, list := addClientFlags(cmd), addListFlags(cmd)
	namesake := cmd.Flags().Bool("namesake", false, "revoke a client that has the name of the first admin or of a machine, and only that client")
	unregistered := cmd.Flags().Bool("unregistered", false, "expect names that the register lacks, such as those that the first release enrolled")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.withClient(cmd, func(c *invocation) error {
			names, err := list.names(cmd, args)
			if err != nil {
				return err
			}
			if err := c.checkRevocable(names, *namesake); err != nil {
				return err
			}
			start, done := time.Now(), 0
			for some := range slices.Chunk(names, 10_000) {
				c.timer.Reset(c.timeout)
				if err := c.Admin().RevokeNamesakes(c.ctx, some...); err != nil {
					return c.syncRegisterAfterChange(fmt.Errorf("%w (%d of %d are in force)", err, done, len(names)))
				}
				if done += len(some); done < len(names) {
					note(cmd, "of %d: %d revoked", len(names), done)
				}
			}
			took := time.Since(start).Round(time.Millisecond)
			c.timer.Stop()
			unrecorded := c.syncRegister(cmd.Context())
			c.timer.Reset(c.timeout)
			roles, unknown, err := c.rolesOf(names)
			if err != nil && !*unregistered {
				return fmt.Errorf("the revocation is in force, but its spelling could not be checked: %w", errors.Join(err, unrecorded))
			}
			// A client with a reserved name is from before the register, and that name is not misspelt.
			suspect := func(name string) bool {
				return !*namesake || !errors.Is(c.Admin().CheckRevocable(c.ctx, name), admin.ErrNotRevocable)
			}
			// Until a name has been registered, all are unknown, and failing would tell a misspelling from nothing.
			if !*unregistered && len(roles) > 0 && slices.ContainsFunc(unknown, suspect) {
				return errors.Join(codeNotFound.errorf("the cluster has never heard of %s, so whoever you meant may still be served: check the spelling with ledgerlock clients. "+
					"Every name has been revoked as it was given. For one that was enrolled offline elsewhere or by the first release, add --unregistered", someOf(unknown)), unrecorded)
			}
			if unrecorded != nil {
				return inForce(unrecorded)
			}
			text := fmt.Sprintf("Revoked the %s %s.", cmp.Or(roles[names[0]], "client"), quote(names[0]))
			if list.path != "" {
				text = fmt.Sprintf("Revoked %d clients in %s.", done, took)
			}
			if len(unknown) > 0 {
				note(cmd, "the cluster has never heard of %s. Check the spelling, unless it was enrolled offline or by the first release", someOf(unknown))
			}
			return f.print(cmd, map[string]any{"revoked": done, "seconds": took.Seconds(), "unknown": len(unknown)}, text)
		})
	}
	return cmd
}

// checkRevocable looks at all names before any is revoked.
func (c *invocation) checkRevocable(names []string, namesake bool) error {
	p, err := c.loadProfile()
	if err != nil {
		return err
	}
	if self := p.Credentials.Identity; self.Named && slices.Contains(names, self.Name) {
		return fmt.Errorf("another admin must revoke %s, who would be shut out before seeing it take effect", quote(self.Name))
	}
	if namesake {
		return nil
	}
	if err = c.Admin().CheckRevocable(c.ctx, names...); errors.Is(err, admin.ErrNotRevocable) {
		return fmt.Errorf("%w. Nothing has changed. If a client has that name too, --namesake revokes it alone", err)
	}
	return err
}

// rolesOf returns the roles that the register has, and those of the names that it lacks.
func (c *invocation) rolesOf(names []string) (roles map[string]string, unknown []string, err error) {
	holders, err := c.Admin().Clients(c.ctx, "")
	if err != nil {
		return nil, nil, err
	}
	roles = map[string]string{}
	for _, h := range holders {
		if h.Role != "" {
			roles[h.Name] = h.Role
		}
	}
	return roles, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return roles[name] != "" }), nil
}

func someOf(names []string) string {
	if len(names) == 1 {
		return quote(names[0])
	}
	return fmt.Sprintf("%d of the names, such as %s", len(names), quote(names[0]))
}

func revocationsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revocations", Short: "List the names that have been revoked, and when they last were", Args: arguments()}
	f := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.withClient(cmd, func(c *invocation) error {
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
