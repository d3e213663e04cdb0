package identitycmd

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

func ClientsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "clients {[PREFIX] [--select SELECTOR] [--by KEY] | --confirm NUMBER}",
		Short: "List the enrolled names, with their rights, labels, expiry and revocation",
		Long: `List the clients, named admins and operators whose names start with PREFIX.
A name that the register lacks is listed once it connects, or is enrolled again or revoked. One that has only labels has yet to join.

A restored cluster that may lack a change of access serves only admin.toml. Check this list, the quotas, the retentions
and the root key, and repeat what is missing. Then run this again, and give the number that it shows to --confirm.`,
		Args: cobra.MaximumNArgs(1),
	}
	f := cli.AddClientFlags(cmd)
	confirm := cmd.Flags().Uint64("confirm", 0, "state that a restored cluster's access, as of this `NUMBER`, lacks no change")
	token := cmd.Flags().String("token", "", "list only the names that have joined with the token of this `ID`")
	selector := cmd.Flags().String("select", "", "list only the names whose labels match this `selector`, such as 'site=ber,ring in (1,2)'")
	by := cmd.Flags().String("by", "", "count the names by the label with this `key`, in place of listing them")
	for _, other := range []string{"token", "select", "by"} {
		cmd.MarkFlagsMutuallyExclusive("confirm", other)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		confirming := cmd.Flags().Changed("confirm")
		if confirming && len(args) > 0 {
			return cli.UsageErrorf("--confirm is about every name, so it takes no prefix")
		}
		query := holderQuery{prefix: strings.Join(args, ""), token: tokenID(*token), by: *by}
		if cmd.Flags().Changed("select") {
			var err error
			if query.selector, err = label.Parse(*selector); err != nil {
				return cli.UsageErrorf("--select: %w", err)
			}
		}
		if err := label.CheckKey(*by); err != nil && cmd.Flags().Changed("by") {
			return cli.UsageErrorf("--by: %w", err)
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
			if err = query.print(c); err == nil && access.Unconfirmed {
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

// holderQuery chooses names, and says how to show them. Any field may be empty.
type holderQuery struct {
	prefix, token string
	selector      label.Selector
	by            string
}

func (q holderQuery) print(c *cli.Invocation) error {
	labels, err := c.Admin().Labels(c.Ctx, q.prefix, func() { c.Timer.Reset(c.Timeout) })
	if err != nil {
		return err
	}
	matched, labelled := false, false
	for _, set := range labels.All() {
		matched, labelled = matched || q.selector.Matches(set), labelled || set != ""
	}
	if !matched && !q.selector.IsZero() {
		return cli.CodeNotFound.Errorf("the selector %q %w among %s", q.selector, label.ErrNoMatch, cli.Plural(labels.Len(), "name"))
	}
	chosen := func(yield func(admin.Holder, error) bool) {
		for h, err := range c.Admin().HoldersWith(c.Ctx, q.prefix, labels) {
			c.Timer.Reset(c.Timeout)
			if (err != nil || (q.token == "" || h.Token == q.token) && q.selector.MatchesMap(h.Labels)) && !yield(h, err) {
				return
			}
		}
	}
	if q.by != "" {
		return countHolders(c, chosen, q.by)
	}
	return listHolders(c, chosen, labelled)
}

// holderCount is how many names have one value of a label. The value is empty for those that lack the label.
type holderCount struct {
	Value string `json:"value"`
	Names int    `json:"names"`
	// These two are among Names.
	NotJoined int `json:"not_joined"`
	Revoked   int `json:"revoked"`
}

func countHolders(c *cli.Invocation, holders iter.Seq2[admin.Holder, error], key string) error {
	counts := map[string]*holderCount{}
	for h, err := range holders {
		if err != nil {
			return err
		}
		value := h.Labels[key]
		if counts[value] == nil {
			counts[value] = &holderCount{Value: value}
		}
		n := counts[value]
		if n.Names++; h.Revoked {
			n.Revoked++
		} else if hasOnlyLabels(h) {
			n.NotJoined++
		}
	}
	c.Timer.Stop()
	var t cli.Table
	t.Row(strings.ToUpper(key), "NAMES", "NOT JOINED", "REVOKED")
	for _, value := range slices.Sorted(maps.Keys(counts)) {
		n := counts[value]
		if !c.JSON {
			t.Row(cmp.Or(value, "-"), fmt.Sprint(n.Names), fmt.Sprint(n.NotJoined), fmt.Sprint(n.Revoked))
		} else if err := cli.PrintJSON(c.Cmd, n); err != nil {
			return err
		}
	}
	if c.JSON {
		return nil
	}
	return cli.PrintLine(c.Cmd, "%s", strings.TrimSuffix(t.String(), "\n"))
}

func hasOnlyLabels(h admin.Holder) bool { return h.Role == "" && !h.Connected && h.RevokedAt.IsZero() }

// listHolders prints the names as they come, a page at a time. Each page has the time-out.
func listHolders(c *cli.Invocation, holders iter.Seq2[admin.Holder, error], withLabels bool) error {
	const rowsAtOnce = 10_000 // The columns line up within so many.
	var page []admin.Holder
	first := true
	flush := func() error {
		c.Timer.Stop() // A slow reader is no fault of the cluster's.
		defer c.Timer.Reset(c.Timeout)
		_, err := c.Cmd.OutOrStdout().Write(formatHolders(page, c.JSON, first, withLabels))
		page, first = page[:0], false
		return err
	}
	for h, err := range holders {
		if page = append(page, h); err == nil && len(page) == rowsAtOnce {
			err = flush()
		}
		if err != nil {
			return err
		}
	}
	return flush()
}

func formatHolders(holders []admin.Holder, asJSON, headings, withLabels bool) []byte {
	if asJSON {
		var lines bytes.Buffer
		for _, h := range holders {
			_ = json.NewEncoder(&lines).Encode(h) // A Holder has nothing that can fail to encode.
		}
		return lines.Bytes()
	}
	var t cli.Table
	row := func(name, expires, revoked, labels, rights string) {
		if withLabels {
			t.Row(name, expires, revoked, labels, rights)
		} else {
			t.Row(name, expires, revoked, rights)
		}
	}
	if headings {
		row("NAME", "EXPIRES", "REVOKED", "LABELS", "RIGHTS")
	}
	for _, h := range holders {
		expires, revoked, rights := "-", "-", "unknown"
		if h.Role != "" {
			expires, rights = cli.Date(h.Expires), pki.Identity{Role: pki.Role(h.Role), Read: h.Read, Write: h.Write, Follow: h.Follow, Rollouts: h.Rollouts}.Rights()
		} else if h.Connected {
			rights = "unknown, and it has connected"
		} else if hasOnlyLabels(h) {
			rights = "none, since it has not joined"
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
		row(cli.Quote(h.Name), expires, revoked, cmp.Or(string(label.Join(h.Labels)), "-"), rights)
	}
	return []byte(t.String())
}
