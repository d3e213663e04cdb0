package identitycmd

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

func TokenCommand() *cobra.Command {
	return cli.ParentCommand("token", "Make, list and revoke the tokens with which appliances join", tokenCreateCommand(), tokenListCommand(), tokenRevokeCommand())
}

func tokenCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create [--write PREFIX]... [--read PREFIX]... [--uses N] [--expires-in DURATION]",
		Short: "Print a new token",
		Long: `Print a token with which appliances join by themselves. It is a secret, and is shown only once.
In a prefix, {name} stands for the name that joins. It needs text before it, and a separator such as / after it.

Any admin can make one, without ca.key. Revoking a named admin revokes that admin's tokens.
Those that join renew their certificates by themselves. See: ledgerlock issuer --help`,
		Example: `  (umask 077; ledgerlock token create --write 'fleet/{name}/' --read shared/ --uses 500 --expires-in 30d > factory.token)`,
		Args:    cli.Arguments(),
	}
	f, terms, expiresIn, validFor := cli.AddClientFlags(cmd), admin.TokenTerms{}, cli.Lifetime(cli.Day), cli.Lifetime(90*cli.Day)
	cmd.Flags().StringArrayVar(&terms.Write, "write", nil, "each may write and read the objects under this `prefix`")
	cmd.Flags().StringArrayVar(&terms.Read, "read", nil, "each may read the objects under this `prefix`")
	cmd.Flags().StringArrayVar(&terms.Follow, "follow", nil, "each may learn of the versions under this `prefix`, without their contents")
	cmd.Flags().Uint64Var(&terms.Uses, "uses", 1, "the `number` of names that may join")
	cmd.Flags().Var(&expiresIn, "expires-in", "how long they may join")
	cmd.Flags().Var(&validFor, "valid-for", "how long each of their certificates lasts")
	cmd.Flags().StringArrayVar(&terms.Addresses, "address", nil, "a `host:port` at which appliances reach the cluster (default: those in the profile)")
	cli.AddOpenPrefixFlag(cmd, &terms.OpenPrefix)
	cmd.MarkFlagsOneRequired("write", "read", "follow")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		switch err := cmp.Or(profile.CheckAddresses(terms.Addresses), checkPlainPrefixes(slices.Concat(terms.Write, terms.Read, terms.Follow))); {
		case err != nil:
			return cli.UsageErrorf("%w", err)
		case terms.Uses == 0:
			return cli.UsageErrorf("--uses must be at least 1")
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			terms.ExpiresIn, terms.ValidFor = time.Duration(expiresIn), time.Duration(validFor)
			return createToken(c, terms)
		})
	}
	return cmd
}

func createToken(c *cli.Invocation, terms admin.TokenTerms) error {
	p, err := c.LoadProfile()
	if err != nil {
		return err
	}
	c.NoteAccess() // The token must not find the names vacant that release 0.5 enrolled offline.
	before, err := c.Admin().Issuer(c.Ctx)
	if err != nil {
		return err
	}
	secret, token, err := c.Admin().CreateToken(c.Ctx, terms)
	if err != nil {
		return err
	}
	if err := (enrolment.Notes{Admin: p}).AddTokens(c.Ctx, token.ID); err != nil {
		cli.Note(c.Cmd, "the token can't be noted in %s, so keys ca rotate would need it with --token: %v", profile.RegisterDir, err)
	}
	cli.Note(c.Cmd, "token %s lets %s join until %s, and each may %s. Keep it secret: it is not shown again",
		token.ID, cli.Plural(int(min(token.Uses, 1<<31-1)), "name"), cli.Date(token.Expires), tokenRights(token))
	if before.Key == "" {
		cli.Note(c.Cmd, "those that join renew their certificates by themselves. "+
			"To let one that was off past its expiry come back, run: ledgerlock issuer grace 90d")
	}
	token.Admin = p.Credentials.Identity.Name
	return c.Print(c.Cmd, struct {
		Secret string `json:"token"`
		admin.Token
	}{secret, token}, secret)
}

func tokenListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the tokens, with their uses and rights", Args: cli.Arguments()}
	f := cli.AddClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			tokens, err := c.Admin().Tokens(c.Ctx)
			var t cli.Table
			t.Row("ID", "STATE", "USED", "EXPIRES", "ADMIN", "RIGHTS")
			for _, token := range tokens {
				if f.JSON && err == nil {
					err = cli.PrintJSON(cmd, token)
				}
				t.Row(token.ID, token.State, fmt.Sprintf("%d of %d", token.Used, token.Uses), cli.Date(token.Expires), cli.Quote(token.Admin), tokenRights(token))
			}
			if f.JSON || err != nil {
				return err
			}
			return cli.PrintLine(cmd, "%s", strings.TrimSuffix(t.String(), "\n"))
		})
	}
	return cmd
}

func tokenRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke ID",
		Short: "Let no more names join with a token",
		Long: `Let no more names join with a token. The token itself will do in place of its ID.
Those that have joined stay. ledgerlock clients --token ID lists them, and ledgerlock revoke shuts them out.`,
		Args: cli.Arguments("ID"),
	}
	f := cli.AddClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			token, err := c.Admin().RevokeToken(c.Ctx, tokenID(args[0]))
			if err := c.RecordAfter(err); err != nil {
				return err
			}
			return f.Print(cmd, token, fmt.Sprintf("Revoked token %s. Names that have joined with it, and stay: %d.", token.ID, token.Used))
		})
	}
	return cmd
}

func tokenRights(token admin.Token) string {
	return pki.Identity{Role: pki.Client, Read: token.Read, Write: token.Write, Follow: token.Follow}.Rights()
}

// tokenID takes a token's ID, or the token itself.
func tokenID(text string) string {
	if token, err := renewal.ParseToken(text); err == nil {
		return pki.KeyID(token.Public())
	}
	return text
}

// requireToken fails unless the cluster has made a token with this ID. The error does not quote it, since it may be most of a secret.
func requireToken(c *cli.Invocation, id string) error {
	tokens, err := c.Admin().Tokens(c.Ctx)
	if err == nil && !slices.ContainsFunc(tokens, func(token admin.Token) bool { return token.ID == id }) {
		return fmt.Errorf("%w: see ledgerlock token list", admin.ErrNoToken)
	}
	return err
}
