package identitycmd

import (
	"cmp"
	"context"
	"crypto"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

const tokenVariable = "LEDGERLOCK_TOKEN"

func JoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join NAME {--token TOKEN | --token-file FILE} --out PROFILE",
		Short: "Get an appliance its profile, by a token",
		Long: `Make a key on this machine, check the cluster against the token, and write the profile that it gives.
NAME has ASCII letters, digits and . _ - : @, and must be new to the cluster, unless the token replaces it.

After any failure, run the same command again. That takes no second use of the token. Until the profile is written,
the key waits in PROFILE.joining, and only that key can have the name.

Other users of this machine can see --token in the list of processes. They can't see --token-file, or $` + tokenVariable + `.`,
		Example: "  ledgerlock join a17 --token-file factory.token --out /etc/ledgerlock/profile.toml",
		Args:    cli.Arguments("NAME"),
	}
	f, j, keyType := cli.AddJSONFlag(cmd), enrolment.Joining{}, addKeyTypeFlag(cmd)
	given := cmd.Flags().String("token", "", "the `token` (default $"+tokenVariable+")")
	file := cmd.Flags().String("token-file", "", "read the token from this `file`, or from standard input if it is -")
	addresses := cmd.Flags().StringArray("address", nil, "a `host:port` of the cluster, in place of the token's")
	cmd.Flags().StringVar(&j.Path, "out", "", "the profile's `file`")
	cmd.Flags().StringVar(&j.KeyFile, "key-file", "", "keep the key in this `file`, which is made if it is missing, and not in the profile")
	cmd.Flags().DurationVar(&f.Timeout, "timeout", 30*time.Second, "how long to keep trying")
	cmd.MarkFlagsMutuallyExclusive("token", "token-file")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		switch err := profile.CheckAddresses(*addresses); {
		case err != nil:
			return cli.UsageErrorf("%w", err)
		case renewal.HideTokens(args[0]) != args[0]: // The register and the admin log would show it.
			return cli.UsageErrorf("NAME is the appliance's name, and the token goes after --token")
		case f.Timeout <= 0:
			return cli.UsageErrorf("--timeout must be positive")
		case j.Path == "" || samePath(j.Path, j.KeyFile):
			return cli.UsageErrorf("--out needs a path, and --key-file another")
		}
		text, err := readToken(cmd, cmp.Or(*given, os.Getenv(tokenVariable)), *file)
		if err != nil {
			return err
		}
		token, err := renewal.ParseToken(text)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeoutCause(cmd.Context(), f.Timeout, link.Timeoutf("timed out after %s, and it is safe to run this again", f.Timeout))
		defer cancel()
		j.Name, j.KeyType = args[0], *keyType
		p, err := j.Save(token, func(key crypto.Signer) (*ledgerlock.Profile, error) {
			return ledgerlock.Join(ctx, text, j.Name, key, *addresses)
		})
		if err != nil {
			return err
		}
		who := p.Credentials.Identity
		if time.Now().After(who.Expires) { // A repeat, even within this run, gets the first certificate's expiry.
			if who.Expires, err = renewProfile(ctx, j.Path, *addresses); err != nil {
				return fmt.Errorf("%s has joined before, and its profile has expired: %w", cli.Quote(who.Name), err)
			}
		}
		return f.Print(cmd, map[string]any{"name": who.Name, "profile": j.Path, "expires_at": who.Expires.UTC()},
			fmt.Sprintf("%s has joined, and may %s. Its profile is %s.", cli.Quote(who.Name), who.Rights(), cli.Quote(j.Path)))
	}
	return cmd
}

// renewProfile tries until the cluster decides, as a join does. It uses the profile's own addresses unless it is given others.
func renewProfile(ctx context.Context, path string, addresses []string) (expires time.Time, _ error) {
	p, err := ledgerlock.LoadProfile(path)
	if err != nil {
		return expires, err
	}
	if len(addresses) > 0 {
		p.Addresses = addresses
	}
	client, err := ledgerlock.New(p)
	if err != nil {
		return expires, err
	}
	defer client.Close()
	for {
		expires, err = client.Renew(ctx)
		if !renewal.Undecided(err) || !host.Sleep(ctx, host.Real, host.Jitter(time.Second)) {
			return expires, err
		}
	}
}

func samePath(a, b string) bool {
	a, _ = filepath.Abs(a) // Without a working directory, the command fails later.
	b, _ = filepath.Abs(b)
	return a == b
}

// readToken returns the text in a file, or else the given one.
func readToken(cmd *cobra.Command, given, file string) (string, error) {
	switch {
	case file == "-":
		data, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), profile.MaxFile))
		return string(profile.Text(data)), err
	case file != "":
		data, err := profile.ReadFile(file, profile.MaxFile)
		return string(profile.Text(data)), err
	case given == "":
		return "", cli.UsageErrorf("no token: give --token or --token-file, or set %s", tokenVariable)
	}
	return given, nil
}
