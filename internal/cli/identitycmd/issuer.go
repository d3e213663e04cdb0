package identitycmd

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
)

func IssuerCommand() *cobra.Command {
	status := issuerCall(&cobra.Command{Use: "status", Short: "Show its keys, the grace, and who may renew", Args: cli.Arguments()},
		func(c *cli.Invocation, _ []string) (admin.Issuer, error) { return c.Admin().Issuer(c.Ctx) })
	grace := issuerCall(&cobra.Command{
		Use:   "grace DURATION",
		Short: "Set how long after its expiry a certificate may be renewed",
		Long: `Set how long after its expiry a certificate may be renewed, such as 90d. The default is 0. It also holds for those
that have expired already. An expired certificate can do nothing else. This starts the issuer, if there is none.`,
		Args: cli.Arguments("DURATION"),
	}, func(c *cli.Invocation, args []string) (admin.Issuer, error) {
		var grace cli.Period
		if err := grace.Set(args[0]); err != nil {
			return admin.Issuer{}, cli.UsageErrorf("the grace is 0, or else %v", err)
		}
		issuer, err := c.Admin().SetGrace(c.Ctx, grace.Duration().Truncate(time.Second))
		return issuer, c.RecordAfter(err)
	})
	replace := issuerCall(&cobra.Command{Use: "replace", Short: "Give it a new key, and ask its clients to renew", Args: cli.Arguments()},
		func(c *cli.Invocation, _ []string) (admin.Issuer, error) {
			issuer, err := c.Admin().ReplaceIssuer(c.Ctx)
			return issuer, c.RecordAfter(err)
		})
	retire := issuerCall(&cobra.Command{
		Use:   "retire",
		Short: "End the certificates of all its earlier keys",
		Long: `End the certificates of all the issuer's keys but the newest. A client that still has one can only renew. Since its dates
may be forged, the grace then counts from the expiry of the certificate with which it joined, or first renewed.`,
		Args: cli.Arguments(),
	}, func(c *cli.Invocation, _ []string) (admin.Issuer, error) {
		issuer, err := c.Admin().RetireIssuers(c.Ctx)
		return issuer, c.RecordAfter(err)
	})
	cmd := cli.ParentCommand("issuer", "Look after the online issuer, by which clients join and renew", status, grace, allowCommand(), replace, retire)
	cmd.Long = `The online issuer certifies the clients that join or renew. The cluster makes its key, and never needs ca.key for it.
Clients that have joined renew by themselves. Enrolled ones do so only once "issuer allow" has named them.`
	return cmd
}

func allowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "allow PATTERN...",
		Short: "Say which enrolled clients may renew by themselves",
		Long: `Let the enrolled clients whose whole names match a pattern, such as 'store-*', renew by themselves. Their access then
ends only when you revoke them. * and ? match anything but /. The patterns replace the earlier ones, and at first there
are none. Clients that have joined always renew, and those enrolled with --no-renewal never do.`,
	}
	none := cmd.Flags().Bool("none", false, "let no enrolled client renew by itself")
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if *none != (len(args) == 0) {
			return errors.New("give either patterns or --none")
		}
		return nil
	}
	return issuerCall(cmd, func(c *cli.Invocation, args []string) (admin.Issuer, error) {
		issuer, err := c.Admin().AllowRenewal(c.Ctx, args)
		return issuer, c.RecordAfter(err)
	})
}

// issuerCall completes a command that prints the issuer's state after a call.
func issuerCall(cmd *cobra.Command, call func(*cli.Invocation, []string) (admin.Issuer, error)) *cobra.Command {
	f := cli.AddClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			issuer, err := call(c, args)
			if err != nil {
				return err
			}
			return f.Print(cmd, issuer, describeIssuer(issuer))
		})
	}
	return cmd
}

func describeIssuer(i admin.Issuer) string {
	if i.Key == "" {
		return "There is no online issuer, so no client renews by itself. The first token starts one."
	}
	text := fmt.Sprintf("The online issuer has the key %s.", i.Key)
	if len(i.Earlier) > 0 {
		text += fmt.Sprintf(" The certificates of its earlier keys still count: %s.", strings.Join(i.Earlier, ", "))
	}
	if len(i.Allowed) > 0 {
		text += fmt.Sprintf("\nIt renews for the clients that have joined, and for enrolled ones that match %q.", i.Allowed)
	} else {
		text += "\nIt renews only for the clients that have joined."
	}
	switch grace := time.Duration(i.GraceSeconds) * time.Second; {
	case grace == 0:
		return text + "\nThe grace is 0, so an expired certificate is not renewed."
	case grace%cli.Day == 0:
		return text + fmt.Sprintf("\nThe grace is %dd.", grace/cli.Day)
	default:
		return text + fmt.Sprintf("\nThe grace is %s.", grace)
	}
}
