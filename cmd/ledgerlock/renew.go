package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/deploy"
	"github.com/ledgerlock/ledgerlock/internal/pki"
)

func renewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew PATH...",
		Short: "Renew certificates, expired or not",
		Long: `Renew certificates in place. A PATH is a profile, a machine's folder, a copy of its certificate.pem or
signer-certificate.pem, or a directory of profiles and folders. It needs the admin's profile, and no running cluster.

The key, the name and the prefixes stay, and so does a revocation. Put each file back where it came from:
running machines and clients take it with no restart.`,
		Args: func(cmd *cobra.Command, args []string) error { return arguments("PATH")(cmd, args[:min(len(args), 1)]) },
	}
	f, lifetime := addClientFlags(cmd), addLifetimeFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		admin, err := f.loadProfile()
		if err != nil {
			return err
		}
		files, err := deploy.Certificates(args)
		if err != nil {
			return err
		}
		expires := lifetime.end()
		renewed, took, err := showProgress(cmd, func(p *deploy.Progress) error { return deploy.Renew(cmd.Context(), admin, files, expires, p) })
		if err != nil {
			return err
		}
		return f.print(cmd, map[string]any{"renewed": renewed, "expires": expires, "seconds": took.Seconds()},
			fmt.Sprintf("Certificates renewed: %d, in %s. They expire at %s.", renewed, took, expires.Format(time.RFC3339)))
	}
	return cmd
}

// lifetime is a flag's duration, which may be in days.
type lifetime time.Duration

const day, maxDays = 24 * time.Hour, 36500

func addLifetimeFlag(cmd *cobra.Command) *lifetime {
	l := lifetime(pki.Lifetime)
	cmd.Flags().Var(&l, "valid-for", "how long the certificate lasts, such as 90d or 12h")
	return &l
}

func (l *lifetime) Set(text string) error {
	d, err := time.ParseDuration(text)
	if number, inDays := strings.CutSuffix(text, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		d = time.Duration(days) * day
	}
	if err != nil || d < time.Second || d > maxDays*day {
		return errors.New("it must be from 1s to 36500d")
	}
	*l = lifetime(d)
	return nil
}

func (l *lifetime) String() string { return fmt.Sprintf("%dd", time.Duration(*l)/day) }
func (l *lifetime) Type() string   { return "duration" }
func (l *lifetime) end() time.Time {
	return time.Now().Add(time.Duration(*l)).UTC().Truncate(time.Second)
}
