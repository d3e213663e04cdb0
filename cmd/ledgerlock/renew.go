package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
)

func renewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew {PATH... | --self}",
		Short: "Renew certificates, expired or not",
		Long: `Renew certificates in place. A PATH is a profile, a machine's folder, a copy of its certificate.pem or
signer-certificate.pem, or a directory of profiles and folders. It needs admin.toml and ca.key, and no running cluster.

The key, the name and the prefixes stay, and so does a revocation. Put each file back where it came from:
running machines and clients take it with no restart.

With --self a client has the running cluster renew its own profile now, with the rights that the register has for its name.`,
	}
	self := cmd.Flags().Bool("self", false, "renew this client's own profile, by the online issuer")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *self {
			return arguments()(cmd, args)
		}
		return arguments("PATH")(cmd, args[:min(len(args), 1)])
	}
	f := addClientFlags(cmd)
	var term lifetime
	cmd.Flags().Var(&term, "valid-for", "how long the certificates last, such as 90d or 12h (default: as long as each one did)")
	cmd.Flag("valid-for").DefValue = "0" // The help leaves out a default of 0.
	cmd.MarkFlagsMutuallyExclusive("self", "valid-for")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *self {
			return f.withClient(cmd, (*invocation).renewSelf)
		}
		admin, err := f.loadProfile()
		if err != nil {
			return err
		}
		files, err := enrolment.Certificates(args)
		if err != nil {
			return err
		}
		registrar, err := openRegistrar(cmd, admin)
		if err != nil {
			return err
		}
		var expires time.Time
		renewed, took, err := showProgress(cmd, func(p *enrolment.Progress) (err error) {
			expires, err = registrar.Renew(cmd.Context(), files, time.Duration(term), p)
			return err
		})
		if err != nil {
			return err
		}
		return f.print(cmd, map[string]any{"renewed": renewed, "expires": expires, "seconds": took.Seconds()},
			fmt.Sprintf("Certificates renewed: %d, in %s. The first expires at %s.", renewed, took, expires.Format(time.RFC3339)))
	}
	return cmd
}

func (c *invocation) renewSelf() error {
	expires, err := c.Renew(c.ctx)
	if err != nil {
		return err
	}
	return c.print(c.cmd, map[string]any{"renewed": 1, "expires": expires.UTC()}, fmt.Sprintf("The new certificate expires at %s.", date(expires)))
}
