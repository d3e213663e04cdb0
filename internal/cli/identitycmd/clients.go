package identitycmd

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

func ClientsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "clients [PREFIX | --confirm NUMBER]",
		Short: "List the enrolled names, with their rights, expiry and revocation",
		Long: `List the clients, named admins and operators whose names start with PREFIX.
A name that the register lacks is listed once it connects, or is enrolled again or revoked.

A restored cluster that may lack a change of access serves only admin.toml. Check this list, the quotas, the retentions
and the root key, and repeat what is missing. Then run this again, and give the number that it shows to --confirm.`,
		Args: cobra.MaximumNArgs(1),
	}
	f := cli.AddClientFlags(cmd)
	confirm := cmd.Flags().Uint64("confirm", 0, "state that a restored cluster's access, as of this `NUMBER`, lacks no change")
	token := cmd.Flags().String("token", "", "list only the names that have joined with the token of this `ID`")
	cmd.MarkFlagsMutuallyExclusive("confirm", "token")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		confirming := cmd.Flags().Changed("confirm")
		if confirming && len(args) > 0 {
			return cli.UsageErrorf("--confirm is about every name, so it takes no prefix")
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			c.NoteAccess()
			c.Timer.Reset(c.Timeout)
			access, err := c.Admin().Access(c.Ctx)
			switch {
			case err != nil:
				return err
			case confirming:
				return confirmAccess(c, access, *confirm)
			case cmd.Flags().Changed("token"):
				if err := requireToken(c, tokenID(*token)); err != nil {
					return err
				}
			}
			if err = listHolders(c, strings.Join(args, ""), tokenID(*token)); err == nil && access.Unconfirmed {
				cli.Note(cmd, "this cluster was restored, may lack changes of access, and serves only admin.toml. Check this list, `token list`, `issuer status`, `quota`, `retention` and `keys root status`, "+
					"and repeat what is missing. If nothing is, run: ledgerlock clients --confirm %d", access.Number)
			}
			return err
		})
	}
	return cmd
}

func confirmAccess(c *cli.Invocation, access admin.Access, number uint64) error {
	if !access.Unconfirmed {
		return c.Print(c.Cmd, map[string]any{"confirmed": false}, "The cluster's access needs no confirmation.")
	}
	if number != access.Number {
		return fmt.Errorf("nothing is confirmed, since the last change of access has the number %d, not %d: check `ledgerlock clients` again", access.Number, number)
	}
	if err := c.RecordAfter(c.Admin().ConfirmAccess(c.Ctx, number)); err != nil {
		return err
	}
	return c.Print(c.Cmd, map[string]any{"confirmed": true}, "Confirmed. The cluster serves its clients.")
}

// listHolders prints the names as they come, a page at a time. Each page has the time-out.
func listHolders(c *cli.Invocation, prefix, token string) error {
	const rowsAtOnce = 10_000 // The columns line up within so many.
	var page []admin.Holder
	first := true
	flush := func() error {
		c.Timer.Stop() // A slow reader is no fault of the cluster's.
		defer c.Timer.Reset(c.Timeout)
		_, err := c.Cmd.OutOrStdout().Write(formatHolders(page, c.JSON, first))
		page, first = page[:0], false
		return err
	}
	for h, err := range c.Admin().Holders(c.Ctx, prefix) {
		if err == nil && token != "" && h.Token != token {
			c.Timer.Reset(c.Timeout)
			continue
		}
		if page = append(page, h); err == nil && len(page) == rowsAtOnce {
			err = flush()
		}
		if err != nil {
			return err
		}
	}
	return flush()
}

func formatHolders(holders []admin.Holder, asJSON, headings bool) []byte {
	if asJSON {
		var lines bytes.Buffer
		for _, h := range holders {
			_ = json.NewEncoder(&lines).Encode(h) // A Holder has nothing that can fail to encode.
		}
		return lines.Bytes()
	}
	var t cli.Table
	if headings {
		t.Row("NAME", "EXPIRES", "REVOKED", "RIGHTS")
	}
	for _, h := range holders {
		expires, revoked, rights := "-", "-", "unknown"
		if h.Role != "" {
			expires, rights = cli.Date(h.Expires), pki.Identity{Role: pki.Role(h.Role), Read: h.Read, Write: h.Write, Follow: h.Follow, Rollouts: h.Rollouts}.Rights()
		} else if h.Connected {
			rights = "unknown, and it has connected"
		}
		if h.Renews {
			expires = "renews"
		} else if h.Lapses {
			expires = "lapses"
		}
		if h.Revoked {
			revoked = cli.Date(h.RevokedAt)
		} else if h.MaybeRevoked {
			revoked = cli.Date(h.RevokedAt) + ", but may have been enrolled again"
		}
		t.Row(cli.Quote(h.Name), expires, revoked, rights)
	}
	return []byte(t.String())
}
