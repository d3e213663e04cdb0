package identitycmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/keycommand"
)

func caCommand() *cobra.Command {
	return cli.ParentCommand("ca", "Look after the CA's key, or replace the CA", caSplitCommand(), caEncryptCommand(), caRotateCommand(), caStatusCommand(), caRetireCommand())
}

func caEncryptCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "encrypt", Short: "Encrypt ca.key in place, with the command in $" + keycommand.EncryptVariable}
	return rotationCommand(cmd, func(r *rotation) error {
		if err := r.EncryptCAKey(); err != nil {
			return err
		}
		return r.Print(cmd, map[string]string{"encrypted": r.Admin.CAKeyPath()}, describeEncrypted(r.Admin.CAKeyPath()))
	})
}

func caSplitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "split",
		Short: "Move the CA's key out of an older admin.toml, into ca.key beside it",
		Long: `Move the CA's key out of an admin.toml that holds it, into ca.key in the same directory.
It needs no running cluster. Other copies of the old profile still hold the key: destroy them.`,
		Args: cli.Arguments(),
	}
	f := cli.AddClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		admin, err := f.LoadProfile()
		if err != nil {
			return err
		}
		path, err := enrolment.SplitCAKey(admin)
		if err != nil {
			return err
		}
		return f.Print(cmd, map[string]any{"ca_key": path}, fmt.Sprintf("The CA's key is now in %s. Destroy any other copy of the old profile.", cli.Quote(path)))
	}
	return cmd
}
