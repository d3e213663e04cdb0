package fleetcmd

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/proposal"
)

func ApproveCommand() *cobra.Command {
	return cli.ParentCommand("approve", "Have people sign a change, for agents that run with --trust",
		approvePolicyCommand(), approveNewCommand(), approveSignCommand(), approvePackCommand())
}

// approveFlags belong to every approve command.
type approveFlags struct {
	*cli.ClientFlags
	trust     *cli.TrustFlag
	approvals *approval.Checker
	out       string
}

func addApproveFlags(cmd *cobra.Command, client *cli.ClientFlags, out string) *approveFlags {
	f := &approveFlags{ClientFlags: client, trust: cli.AddTrustFlag(cmd, "the roots are in")}
	if out != "" {
		cmd.Flags().StringVar(&f.out, "out", "", out)
		cobra.CheckErr(cmd.MarkFlagRequired("out"))
	}
	return f
}

func (f *approveFlags) readRoots(cmd *cobra.Command) (err error) {
	if cmd.Flag("out") != nil && f.out == "" {
		return cli.UsageErrorf("--out is empty")
	}
	f.approvals, err = f.trust.Require(cmd)
	return err
}

// open reads the roots, and then a policy's or a change's directory.
func (f *approveFlags) open(cmd *cobra.Command, dir string) (*proposal.Proposal, error) {
	if err := f.readRoots(cmd); err != nil {
		return nil, err
	}
	p, err := proposal.Open(dir, f.approvals.Roots)
	if err != nil {
		return nil, invalid(dir, err)
	}
	for _, name := range p.Strays {
		cli.Note(cmd, "%s is no signature of what is in %s, so it does not count", cli.Quote(name), cli.Quote(dir))
	}
	return p, nil
}

// invalid says which file or directory an error is about.
func invalid(path string, err error) error {
	if _, isFiles := errors.AsType[*fs.PathError](err); err == nil || isFiles {
		return err
	}
	return cli.CodeInvalid.Errorf("%s: %w", cli.Quote(path), err)
}

func approvePolicyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "policy APPROVERS --number N --out DIR",
		Short: "Make a policy, which names the approvers, for the roots to sign",
		Long: `Make a policy from the file APPROVERS, for the roots to sign with "approve sign". It needs no cluster.

The trust file has a line such as "need 2", and the roots' SSH public keys, one a line. It must have a spare key.
APPROVERS has sections of the same form, each after a line such as "prefix fleet/". The longest prefix of an object's name
counts. A key's comment is its holder's name.

To replace an approver, make a policy with a higher number. An agent goes by that once any version has brought it.`,
		Example: `  { echo 'prefix fleet/'; echo 'need 2'; cat alice.pub bob.pub carol.pub; } >approvers
  ledgerlock approve policy approvers --trust trust --number 1 --out policy-1`,
		Args: cli.Arguments("APPROVERS"),
	}
	f := addApproveFlags(cmd, cli.AddJSONFlag(cmd), "the new `directory`")
	number := cmd.Flags().Uint64("number", 0, "the policy's `number`, which must be above that of every earlier one")
	cobra.CheckErr(cmd.MarkFlagRequired("number"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := f.readRoots(cmd); err != nil {
			return err
		}
		approvers, err := cli.ReadInput(cmd, args[0], envelope.MaxSize)
		if err != nil {
			return err
		}
		policy, err := approval.NewPolicy(f.approvals.Roots, *number, approvers)
		if err != nil {
			return invalid(args[0], err)
		}
		if err := proposal.CreatePolicy(f.out, policy); err != nil {
			return err
		}
		need := f.approvals.Roots.Need
		return f.Print(cmd, map[string]any{"dir": f.out, "number": *number, "need": need},
			fmt.Sprintf("%s has policy %d, which needs %s from the roots", cli.Quote(f.out), *number, cli.Plural(need, "signature")))
	}
	return cmd
}

// progressOf says how far a directory is from having its signatures.
func progressOf(p *proposal.Proposal) string {
	var parts []string
	for _, q := range p.Quorums() {
		names := q.Names(p.Signers())
		part := fmt.Sprintf("%d of %d signatures", len(names), q.Need)
		if q.Prefix != "" {
			part += " for " + cli.Quote(q.Prefix)
		}
		if len(names) > 0 {
			part += ", by " + strings.Join(names, ", ")
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, "; ")
}

// A batch of objects is read, or written, side by side. It has at most so many, or just over so many bytes.
const batchObjects, batchBytes = 2048, 8 << 20

// batcher gathers items.
type batcher struct {
	items []proposal.Item
	bytes int
	take  func([]proposal.Item) error
}

func (b *batcher) add(item proposal.Item) error {
	if b.items, b.bytes = append(b.items, item), b.bytes+len(item.Payload); len(b.items) < batchObjects && b.bytes < batchBytes {
		return nil
	}
	return b.flush()
}

func (b *batcher) flush() error {
	items := b.items
	b.items, b.bytes = nil, 0
	return b.take(items)
}

// inParallel calls do for each index, on up to width goroutines.
func inParallel(n, width int, do func(i int) error) error {
	var workers errgroup.Group
	for first := range min(n, width) {
		workers.Go(func() (err error) {
			for i := first; i < n && err == nil; i += width {
				err = do(i)
			}
			return err
		})
	}
	return workers.Wait()
}

// approvedHead is an object's head, as far as signatures vouch for it.
type approvedHead struct {
	// payload is nil unless the head is approved under the policy at hand, since the cluster could say anything else.
	payload  []byte
	rank     approval.Rank
	isReport bool
}

// readHeads reads the heads of some items' objects. It refuses a policy that one of them shows to be out of date.
func (f *approveFlags) readHeads(c *cli.Invocation, policy *approval.Policy, items []proposal.Item) ([]approvedHead, error) {
	const width = 512
	c.Timer.Reset(c.Timeout)
	defer c.Timer.Stop()
	heads := make([]approvedHead, len(items))
	return heads, inParallel(len(items), width, func(i int) error {
		object := items[i].Object
		value, err := c.Get(c.Ctx, object)
		if errors.Is(err, ledgerlock.ErrNotFound) || errors.Is(err, ledgerlock.ErrDeleted) || errors.Is(err, ledgerlock.ErrDamaged) {
			return nil
		} else if err != nil {
			return fmt.Errorf("cannot read %q: %w", object, err)
		}
		e, _ := envelope.Open(value.Contents) // What is damaged has no approval.
		found := f.approvals.Check(object, e)
		switch {
		case found.Rule.Need == 0: // Agents take no note of such a policy.
		case found.Rule.Policy > policy.Number:
			return cli.CodeInvalid.Errorf("%q has policy %d, so policy %d is out of date", object, found.Rule.Policy, policy.Number)
		case found.Rule.Contradicts(policy.RuleFor(object)):
			return cli.CodeInvalid.Errorf("%q has another policy %d, with other approvers: make the policy again, with a higher --number", object, policy.Number)
		}
		if (approval.Memory{Rule: policy.RuleFor(object)}).Refusal(found.Grant) == "" {
			heads[i].payload, heads[i].rank = e.Payload, found.Rank
		} else if e.Header == nil {
			heads[i].isReport = fleet.ReportedObject(value.Contents) != ""
		}
		return nil
	})
}
