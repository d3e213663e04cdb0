package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

func clientsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "clients [PREFIX]",
		Short: "List the enrolled names, with their rights, expiry and revocation",
		Long: `List the clients, named admins and operators whose names start with PREFIX.
A name that only the first release has enrolled is missing until it is enrolled again, or revoked.`,
		Args: cobra.MaximumNArgs(1),
	}
	f := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.withClient(cmd, func(c *invocation) error {
			unrecorded := c.syncRegister(c.ctx)
			holders, err := c.Admin().Clients(c.ctx, strings.Join(args, ""))
			if err != nil {
				return err
			}
			if !f.json {
				return errors.Join(printLine(cmd, "%s", holdersTable(holders)), unrecorded)
			}
			for _, holder := range holders {
				if err := printJSON(cmd, holder); err != nil {
					return err
				}
			}
			return unrecorded
		})
	}
	return cmd
}

func holdersTable(holders []admin.Holder) string {
	var table table
	table.row("NAME", "EXPIRES", "REVOKED", "RIGHTS")
	for _, h := range holders {
		expires, revoked, rights := "-", "-", "unknown"
		if h.Role != "" {
			expires, rights = date(h.Expires), pki.Identity{Role: pki.Role(h.Role), Read: h.Read, Write: h.Write}.Rights()
		}
		if h.Revoked {
			revoked = date(h.RevokedAt)
		} else if h.MaybeRevoked {
			revoked = date(h.RevokedAt) + ", but may have been enrolled again"
		}
		table.row(quote(h.Name), expires, revoked, rights)
	}
	return strings.TrimSuffix(table.String(), "\n")
}
