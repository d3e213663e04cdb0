package clustercmd

import (
	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
)

func InitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init --dir D",
		Short: "Make a cluster's files",
		Long: `Make a folder for each node and anchor, the CA's certificate ca.pem and key ca.key, and the profile admin.toml.
Neither that key nor that profile can be revoked, so keep both safe, and off the nodes.
Give people profiles of their own, with enroll --role.

Without --topology it is a development cluster on loopback. Any other starts only once you have run resume,
and needs a place for the admins' record. See: ledgerlock record --help`,
		Args: cli.Arguments(),
	}
	f, output := cli.AddLayoutFlags(cmd), cli.AddJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		t, err := f.Create(cmd)
		if err != nil {
			return err
		}
		return f.Report(cmd, output, t)
	}
	return cmd
}
