package identitycmd

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
)

const defaultKeyFile = "key.pem"

func RequestCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "request NAME [--key-file FILE]",
		Short: "Print a certificate request, on a client's own machine",
		Long: `Print a certificate request for the private key in FILE, which is made if it is missing.
An admin turns the request into a profile that holds no secret, with enroll --request.`,
		Example: "  ledgerlock request a17 > a17.csr",
		Args:    cli.Arguments("NAME"),
	}
	keyFile := cmd.Flags().String("key-file", defaultKeyFile, "the private key's `file`")
	output := cli.AddJSONFlag(cmd)
	keyType := addKeyTypeFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		request, made, err := enrolment.Request(args[0], *keyFile, *keyType)
		if err != nil {
			return err
		}
		if made {
			cli.Note(cmd, "made a private key in %s", cli.Quote(*keyFile))
		}
		return output.Print(cmd, map[string]string{"request": string(request), "key_file": *keyFile}, strings.TrimSuffix(string(request), "\n"))
	}
	return cmd
}

// addKeyTypeFlag adds the flag whose value is for profile.NewKey.
func addKeyTypeFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("key-type", "", "the key's `type`: ed25519 (the default for a new one), p256, or tpm[:DEVICE] for one that stays in the TPM")
}
