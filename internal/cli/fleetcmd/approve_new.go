package fleetcmd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/client/proposal"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// newFlags belong to approve new.
type newFlags struct {
	*approveFlags
	objects   objectChoice
	statement approval.Statement
	policyDir string
	all       bool

	policy    *proposal.Proposal
	unchanged int
}

var errNoChange = errors.New("nothing has changed")

func approveNewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "new {FILE | DIR | --from DIR} --prefix P --policy DIR --out DIR",
		Short: "Make a change, for the approvers to sign",
		Long: `Make a directory with a change's contents, and the statement that approvers sign with "approve sign".
It takes contents as rollout does, and holds any secrets that they have. It needs no key, and commits nothing.

FILE or DIR is approved for every object that fits --prefix and --match, also for those that are made later.
With --from, each object is approved for its own contents only. The command reads the heads, and leaves out those that
have their contents already, approved under this policy. If that leaves none, it makes no directory, and exits 3.

An appliance takes an earlier approval again, so that a revert needs no signature. --final forbids that, as for a security fix.`,
		Example: "  ledgerlock approve new --from . --prefix fleet/ --match 'fleet/*/nginx' --policy policy-1 --trust trust --out change",
	}
	f, flags := &newFlags{approveFlags: addApproveFlags(cmd, cli.AddClientFlags(cmd), "the new `directory`")}, cmd.Flags()
	flags.StringVar(&f.objects.prefix, "prefix", "", "the `text` that the objects' names start with")
	flags.StringVar(&f.objects.match, "match", "", "only the objects whose whole names match this `pattern`, such as 'fleet/*/config'")
	flags.StringVar(&f.objects.from, "from", "", "in place of FILE, give each object what has its name under this `directory`")
	flags.StringVar(&f.policyDir, "policy", "", "the `directory` of a policy that the roots have signed")
	flags.StringVar(&f.statement.Message, "message", "", "a `text` for the approvers, which every appliance can read")
	flags.BoolVar(&f.statement.Final, "final", false, "an appliance that has applied this takes no earlier approval")
	flags.BoolVar(&f.all, "all", false, "with --from, leave out no object, and so need no cluster")
	f.objects.contents = cli.AddContentsFlags(cmd)
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("prefix"), cmd.MarkFlagRequired("policy")))
	cmd.Args, cmd.RunE = fileOrFrom, f.execute
	return cmd
}

func (f *newFlags) execute(cmd *cobra.Command, args []string) (err error) {
	s := &f.statement
	s.Prefix, s.Match, s.Date = f.objects.prefix, f.objects.match, time.Now().Truncate(time.Millisecond)
	if err := cmp.Or(cli.RefuseEmpty(cmd, "prefix", "match", "from", "policy"), s.Check()); err != nil {
		return cli.UsageErrorf("%w", err)
	}
	if f.policy, err = f.open(cmd, f.policyDir); err != nil {
		return err
	} else if err := f.policy.CheckPolicy(); err != nil {
		return invalid(f.policyDir, err)
	}
	switch {
	case f.objects.from == "":
		err = f.createForAll(cmd, args[0])
	case f.all:
		err = f.createForEach(cmd, nil)
	default:
		err = f.WithClient(cmd, func(c *cli.Invocation) error {
			c.Timer.Stop()
			c.BoundMemory()
			return f.createForEach(cmd, c)
		})
	}
	result := map[string]any{"objects": s.Objects, "unchanged": f.unchanged}
	if errors.Is(err, errNoChange) {
		return cmp.Or[error](f.Print(cmd, result, fmt.Sprintf("nothing to approve: %d unchanged", f.unchanged)), cli.ExitClosed)
	} else if err != nil {
		return err
	}
	text := fmt.Sprintf("%s has a change for %s", cli.Quote(f.out), reachOf(s))
	if f.unchanged > 0 {
		text += fmt.Sprintf("; %d unchanged", f.unchanged)
	}
	result["dir"] = f.out
	return f.Print(cmd, result, text)
}

// reachOf says which objects a statement speaks of.
func reachOf(s *approval.Statement) string {
	text := "every object under " + cli.Quote(s.Prefix)
	if s.Objects > 0 {
		text = fmt.Sprintf("%s under %s", cli.Plural(int(s.Objects), "object"), cli.Quote(s.Prefix))
	} else if s.Match != "" {
		text += " that fits " + cli.Quote(s.Match)
	}
	return text
}

// withoutApproval lets an earlier version, as get prints it, be approved again.
func withoutApproval(contents []byte) []byte {
	if e, err := envelope.Open(contents); err == nil {
		return e.Payload
	}
	return contents // The change refuses these.
}

func (f *newFlags) createForAll(cmd *cobra.Command, path string) error {
	contents, err := f.objects.contents.Read(cmd, path)
	if err != nil {
		return err
	}
	if len(f.policy.Policy.Under(f.statement.Prefix)) == 0 {
		return cli.CodeInvalid.Errorf("policy %d names no approvers under %q", f.policy.Policy.Number, f.statement.Prefix)
	}
	return f.policy.CreateChange(f.out, &f.statement, 0, func(add func(string, []byte) error) error {
		return invalid(path, add("", withoutApproval(contents)))
	})
}

// createForEach has no client if it is to leave no object out.
func (f *newFlags) createForEach(cmd *cobra.Command, c *cli.Invocation) error {
	names, err := f.objects.listFiles()
	if err != nil {
		return err
	}
	slices.Sort(names)
	bar, contentsOf, policy := cli.NewProgressBar(cmd), f.objects.contentsOf(cmd), f.policy.Policy
	defer bar.Clear()
	return f.policy.CreateChange(f.out, &f.statement, len(names), func(add func(string, []byte) error) error {
		b := batcher{take: func(items []proposal.Item) (err error) {
			heads := make([]approvedHead, len(items))
			if c != nil {
				heads, err = f.readHeads(c, policy, items)
			}
			for i := 0; i < len(items) && err == nil; i++ {
				if heads[i].rank.Policy == policy.Number && bytes.Equal(heads[i].payload, items[i].Payload) {
					f.unchanged++
				} else {
					err = invalid(f.objects.from, add(items[i].Object, items[i].Payload))
				}
			}
			return err
		}}
		done := 0
		for some := range slices.Chunk(names, 128) {
			items := make([]proposal.Item, len(some))
			err := inParallel(len(some), runtime.GOMAXPROCS(0), func(i int) error {
				if err := proof.CheckObject(some[i]); err != nil {
					return invalid(some[i], err)
				} else if policy.For(some[i]).Need == 0 {
					return cli.CodeInvalid.Errorf("policy %d names no approvers for %q", policy.Number, some[i])
				}
				contents, err := contentsOf(some[i])
				items[i] = proposal.Item{Object: some[i], Payload: withoutApproval(contents)}
				return err
			})
			for i := 0; i < len(items) && err == nil; i++ {
				err = b.add(items[i])
			}
			if err = cmp.Or(err, context.Cause(cmd.Context())); err != nil {
				return err
			}
			done += len(some)
			bar.Show("reading", done, len(names))
		}
		if err := b.flush(); err != nil || f.unchanged < len(names) {
			return err
		}
		return errNoChange
	})
}
