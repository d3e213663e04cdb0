package clustercmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/page"
)

// anyLoopbackPort is where the status page listens by default.
const anyLoopbackPort = "127.0.0.1:0"

func PageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "page",
		Short: "Serve the read-only status page to this machine",
		Long: `Serve the status page until interrupted: nodes, anchors, shards, the rotation's progress,
rate and latency, appliances, rollouts, and a look-up of IDs that closes none. It needs an admin's profile, or an
operator's, which shows no files and no appliance's error.

It listens only on loopback. The address that it prints holds a secret, which is new at each start.`,
		Args: cli.Arguments(),
	}
	f := cli.AddClientFlags(cmd)
	listen := cmd.Flags().String("listen", anyLoopbackPort, "the loopback `address` to listen on; port 0 picks a free one")
	trust := cli.AddTrustFlag(cmd, "check approvals against the roots in")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		approvals, err := trust.Checker(cmd)
		if err != nil {
			return err
		}
		cli.QueueOutput(cmd)
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			server, err := page.Serve(*listen, page.Checking(c.Client, approvals))
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			defer server.Close()
			if _, err := c.Admin().Status(c.Ctx); err != nil {
				return err
			}
			if err := f.Print(cmd, map[string]string{"url": server.URL}, server.URL); err != nil {
				return err
			}
			<-cmd.Context().Done()
			return nil
		})
	}
	return cmd
}
