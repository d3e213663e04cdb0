package identitycmd

import (
	"cmp"
	"crypto"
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
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

func TokenCommand() *cobra.Command {
	return cli.ParentCommand("token", "Make, list and revoke the tokens with which appliances join", tokenCreateCommand(), tokenListCommand(), tokenRevokeCommand())
}

func tokenCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create [--write PREFIX]... [--read PREFIX]... [--name NAME [--replace] | --list FILE] [--uses N] [--expires-in DURATION]",
		Short: "Print a new token",
		Long: `Print a token with which appliances join by themselves. It is a secret, and is shown only once.
In a prefix, {name} stands for the name that joins. It needs text before it, and a separator such as / after it.

With --name or --list, only those names may join. --replace lets a new appliance take over a client's name, with its objects
and labels, and its rights unless you give prefixes. The old key ends at that join, or at a restore that can't rule the join out.
Revoking the name revokes such a token, so revoke a stolen appliance first.

Any admin can make one, without ca.key. Revoking a named admin revokes that admin's tokens.
Those that join renew their certificates by themselves. See: ledgerlock issuer --help`,
		Example: `  (umask 077; ledgerlock token create --write 'fleet/{name}/' --read shared/ --uses 500 --expires-in 30d > factory.token)
  (umask 077; ledgerlock token create --name a17 --replace > a17.token)`,
		Args: cli.Arguments(),
	}
	f, terms, expiresIn, validFor := cli.AddClientFlags(cmd), admin.TokenTerms{}, cli.Lifetime(cli.Day), cli.Lifetime(90*cli.Day)
	cmd.Flags().StringArrayVar(&terms.Write, "write", nil, "each may write and read the objects under this `prefix`")
	cmd.Flags().StringArrayVar(&terms.Read, "read", nil, "each may read the objects under this `prefix`")
	cmd.Flags().StringArrayVar(&terms.Follow, "follow", nil, "each may learn of the versions under this `prefix`, without their contents")
	cmd.Flags().Uint64Var(&terms.Uses, "uses", 0, "the `number` of names that may join (default: 1, or all of --list)")
	name, list := cmd.Flags().String("name", "", "only this `name` may join"), new(cli.ListFlags)
	cmd.Flags().BoolVar(&terms.Replace, "replace", false, "the join takes over the client of --name, and ends its old key")
	cmd.Flags().StringVar(&list.Path, "list", "", "only the names in this `file` may join (- is standard input)")
	cmd.Flags().StringVar(&list.Column, "column", "", "the list is a table (CSV or TSV), and the names have this `heading`")
	labels := cmd.Flags().StringArray("label", nil, "each gets this `key=value`, unless it has a label with that key")
	cmd.Flags().Var(&expiresIn, "expires-in", "how long they may join")
	cmd.Flags().Var(&validFor, "valid-for", "how long each of their certificates lasts")
	cmd.Flags().StringArrayVar(&terms.Addresses, "address", nil, "a `host:port` at which appliances reach the cluster (default: those in the profile)")
	cli.AddOpenPrefixFlag(cmd, &terms.OpenPrefix)
	cmd.MarkFlagsOneRequired("write", "read", "follow", "replace")
	cmd.MarkFlagsMutuallyExclusive("name", "list")
	cmd.MarkFlagsMutuallyExclusive("name", "uses")
	cmd.MarkFlagsMutuallyExclusive("replace", "label")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if err := cli.RefuseEmpty(cmd, "name", "list", "column"); err != nil {
			return err
		}
		switch err := cmp.Or(profile.CheckAddresses(terms.Addresses), checkPlainPrefixes(slices.Concat(terms.Write, terms.Read, terms.Follow))); {
		case err != nil:
			return cli.UsageErrorf("%w", err)
		case terms.Uses == 0 && cmd.Flags().Changed("uses"):
			return cli.UsageErrorf("--uses must be at least 1")
		case terms.Replace && *name == "":
			return cli.UsageErrorf("--replace needs --name")
		case list.Column != "" && list.Path == "":
			return cli.UsageErrorf("--column goes with --list")
		}
		if terms.Labels, err = parseLabels(*labels); err != nil {
			return err
		}
		if *name != "" || list.Path != "" {
			if terms.Names, err = list.Names(cmd, []string{*name}); err != nil {
				return err
			}
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			terms.ExpiresIn, terms.ValidFor = time.Duration(expiresIn), time.Duration(validFor)
			terms.Progress = func() { c.Timer.Reset(c.Timeout) }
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
	if terms.Replace {
		err = enrolment.Notes{Admin: p}.EachKey(terms.Names, func(public crypto.PublicKey, _ pki.Identity) { terms.OldKeys = append(terms.OldKeys, public) })
		if err != nil {
			return err
		}
	}
	secret, token, err := c.Admin().CreateToken(c.Ctx, terms)
	if err != nil {
		return err
	}
	if err := (enrolment.Notes{Admin: p}).AddTokens(c.Ctx, token.ID); err != nil {
		cli.Note(c.Cmd, "the token can't be noted in %s, so keys ca rotate would need it with --token: %v", profile.RegisterDir, err)
	}
	who, each := cli.Plural(int(min(token.Uses, 1<<31-1)), "name"), "each"
	if token.Name != "" {
		who, each = cli.Quote(token.Name), "it"
	} else if token.Listed > 0 {
		who += " of its list"
	}
	cli.Note(c.Cmd, "token %s lets %s join until %s, and %s may %s. Keep it secret: it is not shown again", token.ID, who, cli.Date(token.Expires), each, tokenRights(token))
	if token.Replaces {
		cli.Note(c.Cmd, "that join ends any old key. If the token is not needed after all, run: ledgerlock token revoke %s", token.ID)
	}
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
				t.Row(token.ID, token.State, fmt.Sprintf("%d of %d", token.Used, token.Uses), cli.Date(token.Expires), cli.Quote(token.Admin), tokenRights(token)+tokenLimits(token))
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

// tokenLimits describes a token's names and labels, as an addition to its rights.
func tokenLimits(token admin.Token) (text string) {
	switch {
	case token.Replaces:
		text = "; replaces " + cli.Quote(token.Name)
	case token.Name != "":
		text = "; only for " + cli.Quote(token.Name)
	case token.Listed > 0:
		text = fmt.Sprintf("; only for %d listed names", token.Listed)
	}
	if labels := label.Join(token.Labels); labels != "" {
		text += "; labels " + string(labels)
	}
	return text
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
