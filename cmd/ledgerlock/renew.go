package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
)

func renewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew PATH...",
		Short: "Renew certificates, expired or not",
		Long: `Renew certificates in place. A PATH is a profile, a machine's folder, a copy of its certificate.pem or
signer-certificate.pem, or a directory of profiles and folders. It needs admin.toml and ca.key, and no running cluster.

The key, the name and the prefixes stay, and so does a revocation. Put each file back where it came from:
running machines and clients take it with no restart.`,
		Args: func(cmd *cobra.Command, args []string) error { return arguments("PATH")(cmd, args[:min(len(args), 1)]) },
	}
	f := addClientFlags(cmd)
	var term lifetime
	cmd.Flags().Var(&term, "valid-for", "how long the certificates last, such as 90d or 12h (default: as long as each one did)")
	cmd.Flag("valid-for").DefValue = "0" // The help leaves out a default of 0.
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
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
