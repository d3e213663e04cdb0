package clustercmd

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func ResumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resume",
		Short: "Start a cluster for the first time, or after its anchors' hosts have rebooted together",
		Long: `An anchor vouches only for what it has in memory, since a disk can't show that it is the newest. When most anchors
of a set have rebooted together, and at a cluster's first start, the nodes wait for your word that no disk has been put back.

Start the nodes and the anchors first. Without --confirm, this shows the evidence, and changes nothing.
It refuses if anything shows a rollback, or a later restore. It reads the admins' record and the cluster's archives too.
If it can't reach one of those, it says so, and the token confirms that as well.`,
		Args: cli.Arguments(),
	}
	f, call := cli.AddClientFlags(cmd), new(pb.Resume)
	cmd.Flags().StringVar(&call.Confirm, "confirm", "", "the `token` that was shown with the evidence")
	cmd.Flags().StringSliceVar(&call.Without, "without", nil, "go on without these `anchors`, which are dead or were put back, even if a bare majority is left")
	cmd.Flags().BoolVar(&call.Moved, "moved", false, "the anchors whose data is a copy were only moved, and their originals are off for good")
	cmd.Flags().BoolVar(&call.AnchorsNotRestored, "anchors-not-restored", false, "on the hosts whose nodes are behind, the anchors' disks were not put back")
	var resumer deploy.Resumer
	cmd.Flags().StringVar(&resumer.Archive, "archive", "", "also compare the disks with this `archive`: a directory, or s3://bucket/prefix")
	cmd.Flags().StringVar(&resumer.Record, "record", "", "the `place` of the admins' record (default: the one that the cluster names)")
	withdraw := cmd.Flags().Bool("withdraw", false, "record that every interrupted resume has ended, so that a restore may go on; it needs --record, and no cluster")
	cmd.MarkFlagsMutuallyExclusive("withdraw", "confirm")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("archive") && resumer.Archive == "" {
			return cli.UsageErrorf("--archive is empty")
		}
		return f.WithClient(cmd, func(c *cli.Invocation) (err error) {
			if resumer.Admin, err = f.LoadProfile(); err != nil {
				return err
			}
			resumer.Proofs, resumer.Timeout = c.Directory.LatestProofs, f.Timeout
			c.Timer.Stop() // The resumer limits each of its waits.
			if *withdraw {
				starts, err := resumer.Withdraw(c.Ctx)
				if err != nil {
					return err
				}
				return f.Print(cmd, map[string]int{"withdrawn": len(starts)}, "Withdrew "+cli.Plural(len(starts), "start")+".")
			}
			r, err := resumer.Resume(c.Ctx, call)
			if err != nil {
				return err
			}
			c.Timer.Reset(f.Timeout)
			r.AwaitFill(c.Ctx, resumer.Admin)
			return errors.Join(f.Print(cmd, resumptionJSON(r), describeResumption(r, call)), resumptionError(cmd, r, call))
		})
	}
	return cmd
}

// resumptionError says why the cluster still waits, if it does.
func resumptionError(cmd *cobra.Command, r *deploy.Resumption, call *pb.Resume) error {
	switch {
	case r.Replaced:
		return cli.CodeRefused.Errorf("nothing has been changed, because %s.\nStop its machines, and use the restored cluster", strings.Join(r.Vetoes, ";\nand "))
	case len(r.Vetoes) > 0:
		return cli.CodeRefused.Errorf("nothing has been changed, because %s.\nPut back the newer disks, if there are any. Otherwise salvage the cluster, and restore it: ledgerlock restore --help",
			strings.Join(r.Vetoes, ";\nand "))
	case r.Token != "" && r.Token != call.Confirm:
		flags := append([]string{"--confirm", r.Token}, cli.GivenFlags(cmd, "archive", "record")...)
		if len(call.Without) > 0 {
			flags = append(flags, "--without", strings.Join(call.Without, ","))
		}
		if call.Moved {
			flags = append(flags, "--moved")
		}
		if call.AnchorsNotRestored {
			flags = append(flags, "--anchors-not-restored")
		}
		return cli.Unconfirmed(call.Confirm, cli.Suggest(cmd, "resume", nil, flags...))
	case len(r.Obstacles) > 0:
		return cli.CodeUnavailable.Errorf("some nodes still wait: %s", strings.Join(r.Obstacles, ";\nand "))
	case r.Unended != nil:
		return cli.CodeUnavailable.Errorf("the end of the start is not recorded, and a restore refuses until it is, so run the command again: %w", r.Unended)
	case r.Filling():
		return cli.CodeUnavailable.Errorf("the anchors have your word, and some have yet to fill themselves. Check that they can reach each other, and see: %s", cli.Suggest(cmd, "status", nil))
	}
	return nil
}

func resumptionJSON(r *deploy.Resumption) any {
	anchors, shards := []any{}, []any{}
	for _, a := range r.Anchors {
		anchors = append(anchors, map[string]any{"name": a.Name, "state": a.State, "detail": a.Detail, "needs_word": a.NeedsWord, "last_write": timeOrNil(a.WrittenMs)})
	}
	for _, s := range r.Shards {
		shards = append(shards, map[string]any{"shard": s.Id, "anchored_index": s.Anchored, "disk_index": s.OnDisk, "time": timeOrNil(s.TimeMs)})
	}
	list := func(texts []string) []string { return append([]string{}, texts...) }
	return map[string]any{
		"anchors": anchors, "shards": shards, "silent_nodes": list(r.SilentNodes), "restored_nodes": list(r.RestoredNodes), "clients": r.Clients,
		"vetoes": list(r.Vetoes), "obstacles": list(r.Obstacles), "first_start": r.FirstStart, "confirm": r.Token, "resumed": r.Given,
		"archives": list(r.Archives), "unread": list(unread(r)),
	}
}

func timeOrNil(millis int64) *time.Time {
	if millis == 0 {
		return nil
	}
	return new(time.UnixMilli(millis).UTC())
}

func dateOrDash(millis int64) string {
	if millis == 0 {
		return "-"
	}
	return cli.Date(time.UnixMilli(millis))
}

func describeResumption(r *deploy.Resumption, call *pb.Resume) string {
	var anchors cli.Table
	anchors.Row("ANCHOR", "STATE", "LAST WRITE", "")
	for _, a := range r.Anchors {
		anchors.Row(a.Name, a.State, dateOrDash(a.WrittenMs), a.Detail)
	}
	text := anchors.String() + "\n"
	switch waiting := slices.ContainsFunc(r.Anchors, (*pb.ResumePlan_Anchor).GetNeedsWord); {
	case r.Given:
		return text + "The anchors have your word. Their nodes join by themselves."
	case !waiting && len(r.Obstacles)+len(r.Vetoes) == 0:
		return text + "No anchor waits for an admin."
	case !waiting:
		return strings.TrimSpace(text)
	case r.FirstStart:
		text += "No machine that answers has served before, so this would be the cluster's first start.\n"
	default:
		text += describeEvidence(r)
	}
	if len(r.SilentNodes) > 0 {
		text += fmt.Sprintf("NO EVIDENCE from %s, which can't be reached.\n", strings.Join(r.SilentNodes, ", "))
	}
	if r.Token == "" {
		return strings.TrimSpace(text)
	}
	for _, obstacle := range r.Obstacles {
		text += "THIS LEAVES OUT a set that is not ready: " + obstacle + "\n"
	}
	if !r.FirstStart {
		text += describeReach(r)
	}
	for _, problem := range unread(r) {
		text += "NOT READ: " + cli.Harmless(problem) + "\n"
	}
	return text + "\n" + describeWord(r, call)
}

// unread says why the record or some archives could not be read.
func unread(r *deploy.Resumption) (problems []string) {
	for _, err := range append([]error{r.RecordUnread}, r.ArchivesUnread...) {
		if err != nil {
			problems = append(problems, err.Error())
		}
	}
	return problems
}

// describeReach says what the archives have ruled out.
func describeReach(r *deploy.Resumption) string {
	reach := r.Reach
	if reach == nil && len(r.ArchivesUnread) == 0 {
		return "The cluster names no archive. If it has one, `resume --archive` compares the disks with that too.\n" +
			"UNKNOWN: whether all hosts were put back together. Without an archive or a client's later proof, that looks just like a power cut.\n"
	} else if reach == nil {
		return ""
	}
	var latest int64
	for _, l := range reach.Logs {
		latest = max(latest, l.TimeMs)
	}
	return fmt.Sprintf("The archive shows no rollback. It ends at %s, and can't tell of anything later.\n", dateOrDash(latest))
}

func describeEvidence(r *deploy.Resumption) string {
	var shards cli.Table
	shards.Row("SHARD", "ANCHORED UP TO", "ON DISKS UP TO", "MADE AT")
	for _, s := range r.Shards {
		shards.Row(map[bool]any{true: "control", false: s.Id}[s.Id == 0], s.Anchored, s.OnDisk, dateOrDash(s.TimeMs))
	}
	text := shards.String() + "\nCompare these times with the start of the outage. If the cluster was busy after them, it has been rolled back.\n"
	text += fmt.Sprintf("The waiting nodes have asked %s for proofs.\n", cli.Plural(int(r.Clients), "client"))
	if len(r.RestoredNodes) > 0 {
		text += fmt.Sprintf("The disks of %s are behind their anchors. Those nodes repair themselves if a peer has the newer data.\n", strings.Join(r.RestoredNodes, ", "))
	}
	switch {
	case !r.Recorded:
		text += "No record of the cluster has been read, so check yourself that no restore has replaced it.\n"
	case r.Unconfirmed != nil:
		text += "UNKNOWN: whether there was a rollback, since " + cli.Harmless(r.Unconfirmed.Error()) +
			". A set of anchors that does not answer may have that. To find out, start it before you confirm.\n"
	case r.CaughtUp:
		text += "The record shows no rollback. It has only what admins have done, and can't tell of any commit.\n"
	}
	return text
}

// describeWord says what the admin states by confirming.
func describeWord(r *deploy.Resumption, call *pb.Resume) string {
	if r.FirstStart {
		return "By confirming, you state that these folders have never served, and that no other cluster with this CA will serve again."
	}
	var names []string
	var budget uint32
	for _, a := range r.Anchors {
		if a.NeedsWord {
			if len(names) == 0 || a.Budget < budget {
				budget = a.Budget
			}
			names = append(names, a.Name)
		}
	}
	limit := "none"
	if budget > 0 {
		limit = fmt.Sprintf("no more than %d in any set", budget)
	}
	text := fmt.Sprintf("By confirming, you state this of %s. Since they were last ok:\n"+
		"  - %s was put back from a snapshot, emptied, or copied from one that may still run;\n"+
		"  - no other copy of this cluster has served", strings.Join(names, ", "), limit)
	if r.RecordUnread != nil {
		text += ";\n  - no restore has replaced it, or is under way, although the record can't show that"
	}
	if len(r.ArchivesUnread) > 0 {
		text += ";\n  - no archive has anything later than the disks, although not all could be read"
	}
	if call.AnchorsNotRestored {
		text += ";\n  - no anchor was put back together with the node on its host"
	}
	if call.Moved {
		text += ";\n  - each copy was made after its original last ran, and that original is off for good"
	}
	return text + ".\nIf that is false, the cluster can report a committed change as closed."
}
