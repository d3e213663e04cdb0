package recoverycmd

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/knowledge"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
)

const lossConsequences = `Every ID from before now that has no verdict in the backup becomes too old to tell, and can never commit.
Every session is fenced. Every other name gets an error until it has acknowledged the loss: see acknowledge --help.
This cannot be undone, even if a good disk turns up.`

const shardLossConsequences = lossConsequences + " The nodes keep the old shard's files until you delete them."

func AcceptLossCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-loss SHARD --from BACKUP",
		Short: "End a shard's refusal that no disk will mend, by going on from a backup",
		Long: `Show what a shard would lose by going on from a backup. With --confirm, do it. To go on from what its replicas
have left, take that first: ledgerlock backup create DIR --shard SHARD --salvage

` + shardLossConsequences + `
If the command is interrupted, run it again.`,
		Args: cli.Arguments("SHARD"),
	}
	f := addSourceFlags(cmd)
	from := cmd.Flags().String("from", "", cli.FromUsage)
	confirm := cmd.Flags().String("confirm", "", "the `token` that was shown with what is missing")
	trustUnsigned := cmd.Flags().Bool("trust-unsigned", false, trustUnsignedUsage)
	cobra.CheckErr(cmd.MarkFlagRequired("from"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		shard, err := strconv.ParseUint(args[0], 10, 32)
		if err != nil {
			return cli.UsageErrorf("a shard is named by its number, not %s", cli.Quote(args[0]))
		}
		return withRescue(f.ClientFlags, cmd, func(c *cli.Invocation, admin *rescue.Admin) error {
			if err := admin.AvoidTroubledNodes(c.Ctx); err != nil {
				return err
			}
			source, err := f.open(c.Ctx, *from)
			if err != nil {
				return err
			}
			plan, err := admin.Assess(c.Ctx, uint32(shard), source)
			if err != nil {
				return err
			}
			if reportArchive(source) == nil {
				if err := judgeSigner(c, admin, plan, *trustUnsigned); err != nil {
					return err
				}
			}
			if !plan.ConfirmedBy(*confirm) {
				flags := append(cli.GivenFlags(cmd, "from", "up-to", "trust-former-ca", "trust-unsigned"), "--confirm", plan.Token())
				return errors.Join(f.Print(cmd, planJSON(plan), describePlan(plan)), cli.Unconfirmed(*confirm, cli.Suggest(cmd, "accept-loss", args, flags...)))
			}
			admin.Unvouched = func(names []string) {
				cli.Note(cmd, "UNKNOWN: no anchors vouch for the IDs that were decided by %s. %s", cli.Harmless(strings.Join(names, ", ")), rescue.FloorByClocks)
			}
			next, err := admin.Accept(c.Ctx, plan)
			if err == nil {
				cli.Note(cmd, "shard %d serves. Waiting %s, until every client has heard of that", next.Id, knowledge.PredictFor)
				c.Timer.Reset(2*knowledge.PredictFor + f.Timeout)
				err = admin.AwaitClients(c.Ctx)
			}
			if err != nil {
				return fmt.Errorf("%w\nTo go on, run the command again", err)
			}
			c.NoteAccess()
			return f.Print(cmd, map[string]uint32{"lost": plan.Shard, "shard": next.Id, "epoch": next.Loss.Epoch, "spared_child": plan.SparedChild},
				fmt.Sprintf("Shard %d serves in place of shard %d, in epoch %d.", next.Id, plan.Shard, next.Loss.Epoch)+describeSpared(plan))
		})
	}
	return advisingOnDamage(cmd)
}

// judgeSigner weighs a backup's signature by the record, as a restore does. A rehearsal has none.
func judgeSigner(c *cli.Invocation, admin *rescue.Admin, plan *rescue.Plan, trustUnsigned bool) (err error) {
	record := new(adminrecord.State)
	if admin.CA.Rehearsal() == "" {
		if _, record, err = c.Keeper().Read(c.Ctx); err != nil {
			return fmt.Errorf("a loss must be recorded before its new shard serves: %w", err)
		}
	}
	doubt, suspect := rescue.JudgeSignature(plan.Backup, admin.CA, record)
	if suspect && !trustUnsigned {
		return rescue.ErrSuspect(doubt)
	} else if doubt != "" {
		cli.Note(c.Cmd, "UNKNOWN whether the source is genuine, since %s", doubt)
	}
	plan.Unsigned = doubt
	return nil
}

func planJSON(p *rescue.Plan) any {
	return map[string]any{
		"shard": p.Shard, "problem": p.Problem, "replicas": p.Replicas, "backup_taken": time.UnixMilli(p.Backup.TakenMs).UTC(),
		"backup_shard": p.Part.LogOf().Id, "backup_index": p.Part.Log.LastIndex, "promised_index": p.Promised,
		"parts": []partReport{reportPart(p.Stored, p.Census)}, "lost_child": p.Child, "spared_child": p.SparedChild,
		"unborn": p.Unborn, "begun": p.Begun, "confirm": p.Token(),
	}
}

func describePlan(p *rescue.Plan) string {
	if p.Begun {
		return fmt.Sprintf("The loss of shard %d has been accepted already.", p.Shard)
	}
	var b strings.Builder
	var t cli.Table
	var best rescue.Replica
	t.Row("REPLICA", "COMMITTED UP TO", "")
	for _, r := range p.Replicas {
		if t.Row(r.Node, map[bool]any{true: r.Committed, false: "-"}[r.Committed > 0], cmp.Or(r.Problem, "joined")); r.Committed > best.Committed {
			best = r
		}
	}
	// A parent's log goes on after a split, so neither its last date nor its last index says anything of the child.
	kept, ownLog := p.Part.Log.LastIndex, p.Part.LogOf().Id == p.Shard
	fmt.Fprintf(&b, "Shard %d does not serve: %s\n\n%s\n", p.Shard, p.Problem, &t)
	fmt.Fprintf(&b, "The backup was begun at %s, and ends at entry %d of shard %d.\n", cli.Date(time.UnixMilli(p.Backup.TakenMs)), kept, p.Part.LogOf().Id)
	if p.Census.NewestMillis != 0 && !ownLog {
		fmt.Fprintf(&b, "It has none of the verdicts that shard %d gave itself.\n", p.Shard)
	} else if p.Census.NewestMillis != 0 {
		fmt.Fprintf(&b, "It has every verdict up to %s%s, and at least %d versions of %d objects.\n",
			cli.Date(time.UnixMilli(p.Census.NewestMillis)), butForHoles(p.Part), p.Census.Receipts, p.Census.Objects)
	}
	if c := p.Census; c.LoggedCommits > 0 {
		fmt.Fprintf(&b, "The log after its last checkpoint adds up to %s and %s.\n", cli.Plural(c.LoggedCommits, "version"), cli.Plural(c.LoggedObjects, "new object"))
	}
	switch {
	case !ownLog && p.Promised > 0:
		fmt.Fprintf(&b, "MISSING: shard %d's own entries up to %d, which replicas have acknowledged, and any later ones.\n", p.Shard, p.Promised)
	case p.Promised > kept:
		fmt.Fprintf(&b, "MISSING: entries %d to %d, which replicas have acknowledged, and any later ones that none can tell of.\n", kept+1, p.Promised)
	default:
		b.WriteString("MISSING: whatever was decided after that. No replica that answers can tell how much.\n")
	}
	b.WriteString(describeGaps(p.Part, p.Census) + describeUnproven(p.Stored, p.Census))
	if kept == 0 {
		fmt.Fprintf(&b, "That is ALL of shard %d. Any backup from when it served has more.\n", p.Shard)
	} else if !p.Part.Current {
		b.WriteString("This backup was salvaged, so an earlier one may have more. Try each, and compare the entries at which they end, if those are of one shard.\n")
	}
	if p.Child != 0 {
		fmt.Fprintf(&b, "MISSING TOO: all that shard %d has decided, which is being split from it, and does not serve.\n", p.Child)
	}
	if ofParent := (p.Unborn || p.Parent != 0) && !ownLog; best.Committed > kept || ofParent && best.Committed > 0 {
		fmt.Fprintf(&b, "%s STILL HAS entries up to %d. To keep them, go on from: ledgerlock backup create DIR --shard %d --salvage\n", best.Node, best.Committed, p.Shard)
	}
	return cli.Harmless(b.String()) + "\n" + shardLossConsequences + describeSpared(p)
}

func describeSpared(p *rescue.Plan) string {
	if p.SparedChild == 0 {
		return ""
	}
	return fmt.Sprintf("\nShard %[1]d has been split from shard %[2]d, and does not serve either. Next, run accept-loss %[1]d with the same source.", p.SparedChild, p.Shard)
}
