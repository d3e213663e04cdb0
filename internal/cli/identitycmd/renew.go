package identitycmd

import (
	"context"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

func RenewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew {PATH... | --self}",
		Short: "Renew certificates, expired or not",
		Long: `Renew certificates in place. A PATH is a profile, a machine's folder, a copy of its certificate.pem or
signer-certificate.pem, or a directory of profiles and folders. It needs admin.toml and ca.key, and no running cluster.

The key and the name stay, and so does a revocation. A client keeps its prefixes. If the cluster runs, it also gets
those that renewing by itself would add. Put each file back where it came from: running machines and clients take it with no restart.

With --self a client has the running cluster renew its own profile now, with the rights that the register has for its name.`,
	}
	self := cmd.Flags().Bool("self", false, "renew this client's own profile, by the online issuer")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *self {
			return cli.Arguments()(cmd, args)
		}
		return cli.Arguments("PATH")(cmd, args[:min(len(args), 1)])
	}
	f := cli.AddClientFlags(cmd)
	var term cli.Lifetime
	cmd.Flags().Var(&term, "valid-for", "how long the certificates last, such as 90d or 12h (default: as long as each one did)")
	cmd.Flag("valid-for").DefValue = "0" // The help leaves out a default of 0.
	cmd.MarkFlagsMutuallyExclusive("self", "valid-for")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *self {
			return f.WithClient(cmd, renewSelf)
		}
		admin, err := f.LoadProfile()
		if err != nil {
			return err
		}
		files, err := enrolment.Certificates(args)
		if err != nil {
			return err
		}
		registrar := f.NewRegistrar(cmd, admin)
		defer registrar.Close()
		registrar.ClusterIsDown = admin.Credentials.Identity.Expires.Before(time.Now()) || !anyListens(cmd.Context(), admin.Addresses)
		var expires time.Time
		renewed, took, err := cli.ShowProgress(cmd, func(p *enrolment.Progress) (err error) {
			expires, err = registrar.Renew(cmd.Context(), files, time.Duration(term), p)
			return err
		})
		if err != nil {
			return err
		}
		joined := len(files) - renewed
		if joined > 0 {
			cli.Note(cmd, "left %s alone, since a client that has joined renews by itself", cli.Plural(joined, "profile"))
		}
		return f.Print(cmd, map[string]any{"renewed": renewed, "joined": joined, "expires": expires, "seconds": took.Seconds()},
			fmt.Sprintf("Certificates renewed: %d, in %s. The first expires at %s.", renewed, took, expires.Format(time.RFC3339)))
	}
	return cmd
}

func renewSelf(c *cli.Invocation) error {
	expires, err := c.Renew(c.Ctx)
	if err != nil {
		return err
	}
	return c.Print(c.Cmd, map[string]any{"renewed": 1, "expires": expires.UTC()}, fmt.Sprintf("The new certificate expires at %s.", cli.Date(expires)))
}

// anyListens gives each address a few seconds, counted from the end of its name's lookup.
func anyListens(ctx context.Context, addresses []string) bool {
	answers := make(chan bool, len(addresses))
	for _, address := range addresses {
		go func() {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			dialer := net.Dialer{Control: func(string, string, syscall.RawConn) error {
				time.AfterFunc(3*time.Second, cancel)
				return nil
			}}
			conn, err := transport.Proxied(&dialer)(ctx, address)
			answers <- err == nil && conn.Close() == nil
		}()
	}
	return slices.ContainsFunc(addresses, func(string) bool { return <-answers })
}
