package fleetcmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/gateway"
)

func GatewayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "gateway --listen ADDRESS",
		Short: "Serve HTTP and JSON to programs on this machine",
		Long: `Serve HTTP and JSON until interrupted, with this profile's rights and state directory.

ADDRESS is a Unix socket's path, which only this user can open, or a loopback address such as 127.0.0.1:8700.
A port speaks only TLS. Callers trust the gateway's own certificate alone, as with curl --cacert, and send the header
"Authorization: Bearer TOKEN". The gateway prints the names of both files. It keeps its key in the state directory.
The token is new at each start, unless --token-file keeps it. Browsers are refused.

  POST   /v1/ids                     mint an ID
  PUT    /v1/objects/OBJECT          commit the body; Idempotency-Key is the ID, and If-Match the expected head
  DELETE /v1/objects/OBJECT          the same for a deletion
  GET    /v1/objects/OBJECT          the contents, with the head as the ETag; If-None-Match gives 304
  GET    /v1/objects?prefix=P        list objects
  GET    /v1/history/OBJECT          each version's verdict and author
  GET    /v1/lookup/OBJECT?id=ID     the ID's verdict, if it has one
  POST   /v1/resolve/OBJECT?id=ID    the same, and close the ID if it has none
  GET    /openapi.json               all of this in full

Statuses: 200 committed, 409 or 412 closed, 422 reused, 503 unknown (no proof within --timeout).
After 503, or no answer, send the same request again. That is always safe.`,
		Example: `  ledgerlock gateway --listen ./gateway.sock &
  curl --unix-socket gateway.sock -T config.toml -H "Idempotency-Key: $(ledgerlock id)" http://localhost/v1/objects/site/7/config`,
		Args: cli.Arguments(),
	}
	f, config := cli.AddClientFlags(cmd), gateway.Config{}
	f.AddCompressFlag(cmd)
	cmd.Flags().StringVar(&config.Address, "listen", "", "a socket's path, or a loopback `address`; port 0 picks a free one")
	cmd.Flags().StringVar(&config.TokenFile, "token-file", "", "on loopback, keep the token in this `file`, which is made if it is missing")
	cmd.Flags().StringVar(&config.CertFile, "cert-file", "", "on loopback, write the certificate for callers to this `file` (default: in the state directory)")
	cobra.CheckErr(cmd.MarkFlagRequired("listen"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := cli.RefuseEmpty(cmd, "listen", "token-file", "cert-file"); err != nil {
			return err
		}
		cli.QueueOutput(cmd)
		f.ServesPrograms = true
		return f.WithClient(cmd, func(c *cli.Invocation) (err error) {
			c.Timer.Stop()
			if config.StateDir, err = c.StateDir(); err != nil {
				return err
			}
			config.Timeout, config.State = f.Timeout, c.Directory
			l, err := gateway.Listen(config)
			if err != nil {
				return fmt.Errorf("cannot listen on %s: %w", cli.Quote(config.Address), err)
			}
			text := "listening on " + cli.Quote(l.Socket)
			if l.URL != "" {
				text = fmt.Sprintf("listening on %s with the certificate in %s and the token in %s", l.URL, cli.Quote(l.CertFile), cli.Quote(l.TokenFile))
			}
			_ = f.Print(cmd, l, text) // A full log must not stop the gateway.
			return l.Serve(c.Ctx, c.Client, c.Directory)
		})
	}
	return cmd
}
