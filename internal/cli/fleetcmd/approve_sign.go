package fleetcmd

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
	"github.com/ledgerlock/ledgerlock/internal/client/proposal"
)

// maxAhead is how far a change's date may be ahead of an approver's clock. One from the far future would outrank all that follow it.
const maxAhead = 10 * time.Minute

// signFlags belong to approve sign.
type signFlags struct {
	*approveFlags
	key, confirm                       string
	offline, showSecrets, acceptUnseen bool

	// These tell what the review has compared the change with.
	whole          int
	oldest, newest approval.Rank
}

func approveSignCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sign DIR --key FILE [--confirm TOKEN]",
		Short: "Review a change or a policy, and sign it with an SSH key",
		Long: `Show the change or the policy in DIR, and print the command that signs it. That command has a --confirm token, which fits
only what was shown. It runs ssh-keygen -Y sign, so the key may have a passphrase, or be in ssh-agent or a security key.
It adds one .sig file to DIR, which is all that you need to send back. Use your own copy of the trust file.

A change is shown as a diff of the very bytes that the signature covers, against each object's head. A head counts only if
it is approved itself, so the cluster can't hide a line. Without one, or with --offline, the contents are shown whole.
If a secret or binary file changes unseen, there is no token without --accept-unseen.

Exit codes: 0 signed, 1 not signed.`,
		Example: "  ledgerlock approve sign change --key ~/.ssh/id_ed25519 --trust trust",
		Args:    cli.Arguments("DIR"),
	}
	f, flags := &signFlags{approveFlags: addApproveFlags(cmd, cli.AddClientFlags(cmd), "")}, cmd.Flags()
	flags.StringVar(&f.key, "key", "", "your private key's `file`, or its .pub file if ssh-agent has the key")
	flags.StringVar(&f.confirm, "confirm", "", "sign what the run that printed this `token` has shown")
	flags.BoolVar(&f.offline, "offline", false, "ask no cluster, and show all of the new contents")
	flags.BoolVar(&f.showSecrets, "show-secrets", false, "show how secret files change too")
	flags.BoolVar(&f.acceptUnseen, "accept-unseen", false, "give a token although secret or binary files change unseen")
	cobra.CheckErr(cmd.MarkFlagRequired("key"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		p, err := f.open(cmd, args[0])
		if err = cmp.Or(cli.RefuseEmpty(cmd, "key", "confirm"), err); err != nil {
			return err
		}
		if s := p.Statement; s != nil && time.Until(s.Date) > maxAhead {
			return cli.CodeInvalid.Errorf("the change is dated %s, which is in the future: check this clock, and that of the machine that made it", cli.Date(s.Date))
		}
		text, _ := p.ToSign()
		token := fmt.Sprintf("%.20x", sha256.Sum256(text))
		if f.confirm == token {
			return f.sign(cmd, p)
		} else if f.confirm != "" {
			return cli.CodeUnconfirmed.Errorf("nothing was signed: %s is not what that token was given for, so review it again", cli.Quote(p.Dir))
		}
		if err := f.review(cmd, p, token); err != nil {
			return err
		}
		again := cli.CommandLine("approve", []string{"sign", p.Dir}, append(cli.GivenFlags(cmd, "key", "trust"), "--confirm", token))
		return cli.CodeUnconfirmed.Errorf("nothing has been signed yet. To sign exactly this:\n  %s", again)
	}
	return cmd
}

func (f *signFlags) sign(cmd *cobra.Command, p *proposal.Proposal) error {
	text, namespace := p.ToSign()
	keygen := exec.CommandContext(cmd.Context(), "ssh-keygen", "-q", "-Y", "sign", "-n", namespace, "-f", f.key)
	keygen.Stdin, keygen.Stderr = bytes.NewReader(text), cmd.ErrOrStderr()
	signature, err := keygen.Output()
	if err != nil {
		return fmt.Errorf("nothing was signed: ssh-keygen -Y sign, of OpenSSH 8.1 or later: %w", err)
	}
	path, err := p.AddSignature(signature)
	if err != nil {
		return invalid(f.key, err)
	}
	return f.Print(cmd, map[string]string{"signature": path}, fmt.Sprintf("signed, in %s: %s", cli.Quote(path), progressOf(p)))
}

// review prints what a signature would allow.
func (f *signFlags) review(cmd *cobra.Command, p *proposal.Proposal, token string) (err error) {
	s := p.Statement
	if s == nil {
		text := string(p.Policy.Text())
		return f.Print(cmd, map[string]string{"policy": text, "token": token}, text+"It has "+progressOf(p)+". Compare each fingerprint with its holder's ssh-keygen -l.")
	}
	diffs := newDiffPrinter(cmd, f.JSON, cli.NewProgressBar(cmd))
	diffs.showSecrets = f.showSecrets
	if f.offline {
		err = f.compare(nil, p, diffs)
	} else if f.Profile == "" {
		err = cli.UsageErrorf("to compare the change with the heads, give --profile FILE, or set LEDGERLOCK_PROFILE. To see it whole, add --offline")
	} else {
		err = f.WithClient(cmd, func(c *cli.Invocation) error {
			c.Timer.Stop()
			c.BoundMemory()
			return f.compare(c, p, diffs)
		})
	}
	if diffs.flush(); err != nil {
		return err
	} else if s.Final && (approval.Rank{Policy: p.Policy.Number, Date: s.Date.UnixMilli()}).Below(f.newest) {
		return cli.CodeInvalid.Errorf("the change is final, but older than a head that was approved %s, so it could not bar that everywhere: make it again", f.newest)
	}
	lines := []string{fmt.Sprintf("This is a change for %s, dated %s, under policy %d. It has %s.", reachOf(s), cli.Date(s.Date), p.Policy.Number, progressOf(p))}
	add := func(applies bool, format string, args ...any) {
		if applies {
			lines = append(lines, fmt.Sprintf(format, args...))
		}
	}
	unseen := slices.Sorted(maps.Keys(diffs.unseen))
	add(s.Message != "", "Its message is %q.", s.Message)
	add(s.Objects == 0, "It also covers any such object that is made later.")
	add(s.Final, "It is final: it can't be reverted without a new approval.")
	add(f.newest.Policy > 0, "It was compared with heads that were approved from %s to %s.", f.oldest, f.newest)
	add(f.whole > 0, "It is shown whole for %s, with no approved head to compare with. All else that an appliance has there is replaced.", cli.Plural(f.whole, "object"))
	add(len(unseen) > 0, "Not shown, as secret or binary: %s, such as %q.", cli.Plural(len(unseen), "file"), unseen[:min(len(unseen), maxNamed)])
	summary := map[string]any{"statement": string(s.Text()), "whole": f.whole, "unseen": unseen}
	withholds := len(unseen) > 0 && !f.acceptUnseen
	if !withholds {
		summary["token"] = token
	}
	if err := f.Print(cmd, summary, strings.Join(lines, "\n")); err != nil || !withholds {
		return err
	}
	return cli.CodeUnconfirmed.Errorf("nothing was signed, since a file that was not shown could hold anything: add --show-secrets, or --accept-unseen")
}

// compare passes the printer each object's new payload, and its approved head. It has no client if it is offline.
func (f *signFlags) compare(c *cli.Invocation, p *proposal.Proposal, diffs *diffPrinter) error {
	s, shown := p.Statement, 0
	var stopped error
	b := batcher{take: func(items []proposal.Item) error {
		heads := make([]approvedHead, len(items))
		if stopped = context.Cause(diffs.Cmd.Context()); stopped == nil && c != nil {
			heads, stopped = f.readHeads(c, p.Policy, items)
		}
		for i := 0; i < len(items) && stopped == nil; i++ {
			if s.Objects > 0 || !heads[i].isReport {
				f.note(heads[i])
				diffs.add(items[i].Object, heads[i].payload, items[i].Payload)
				shown++
			}
		}
		return stopped
	}}
	var shared []byte
	_, err := p.Items(func(item proposal.Item) error {
		if s.Objects > 0 {
			return b.add(item)
		}
		shared = item.Payload
		return nil
	})
	if err != nil {
		return cmp.Or(stopped, invalid(p.Dir, err))
	}
	if s.Objects == 0 && c != nil {
		c.Timer.Reset(c.Timeout)
		for entry, err := range c.List(c.Ctx, s.Prefix) {
			if err == nil && s.Covers(entry.Object) {
				err = b.add(proposal.Item{Object: entry.Object, Payload: shared})
			}
			if c.Timer.Reset(c.Timeout); err != nil {
				return err
			}
		}
	}
	if err := b.flush(); err != nil {
		return err
	}
	if shown == 0 {
		diffs.add(cmp.Or(s.Match, s.Prefix+"*"), nil, shared)
	}
	return nil
}

func (f *signFlags) note(head approvedHead) {
	if head.payload == nil {
		f.whole++
		return
	}
	if f.oldest.Policy == 0 || head.rank.Below(f.oldest) {
		f.oldest = head.rank
	}
	if f.newest.Below(head.rank) {
		f.newest = head.rank
	}
}
