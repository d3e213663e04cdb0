package recoverycmd

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const rehearsalConsequences = `This is a rehearsal, and changes nothing in the real cluster. It has a CA of its own, so the real profiles don't work with it,
and its proofs count nowhere else. Enroll test clients with its admin.toml. It holds the real root keys and data, so guard it as well.`

var errUndoLosses = errors.New("--undo-losses has been removed, since it gave IDs a second verdict. Restore from a source that ends no later than the loss, or from one made after it")

type restoreFlags struct {
	*sourceFlags
	layout        *cli.LayoutFlags
	from, confirm string
	options       deploy.RestoreOptions
}

func RestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore --from BACKUP --dir D --root-keys FILE",
		Short: "Make a whole cluster's files again from a backup or an archive, with new nodes and anchors",
		Long: `Make the files of a cluster that goes on from a backup or an archive, when the anchors or the control group are lost. It has the
same CA, so clients keep their profiles, but new nodes and anchors, whose names get a tag. The profile is the old cluster's admin.toml.

Stop the old nodes first, and leave the old anchors running. The restore retires those, so that the old cluster can never
serve again. If too few of them answer, it needs --old-cluster-is-off, and then takes two minutes more.

To practise, add --rehearsal. That cluster gets a CA of its own, so it may run beside the real one and take any writes.

` + lossConsequences,
		Args: cli.Arguments(),
	}
	f := &restoreFlags{sourceFlags: addSourceFlags(cmd), layout: cli.AddMachineFlags(cmd)}
	cmd.Flags().StringVar(&f.from, "from", "", cli.FromUsage)
	cmd.Flags().StringVar(&f.options.RootKeysPath, "root-keys", "", "an old node's root-keys `file`")
	cmd.Flags().StringVar(&f.options.UseRootKey, "use-root-key", "", "the `ID` of the root key to go on under (default: the last one known to have been in use)")
	cmd.Flags().BoolVar(&f.options.UseReplacedCA, "use-replaced-ca", false, "go on under the profile's CA, though another has replaced it")
	cli.RemovedFlag(cmd, "undo-losses", errUndoLosses)
	cmd.Flags().Var(&f.layout.KeepContents, "contents-retention", "how long replaced contents stay; 0 is for ever (default: as in the backup, or longer if ca.register or the topology says so)")
	cmd.Flags().Var(&f.layout.KeepHistory, "history-retention", "how long verdicts and replaced versions stay; 0 is for ever (default: as in the backup, or longer if ca.register or the topology says so)")
	cmd.Flags().BoolVar(&f.options.Rehearsal, "rehearsal", false, "make a cluster that can't be mistaken for the real one, or harm it")
	cmd.Flags().BoolVar(&f.options.OldClusterIsOff, "old-cluster-is-off", false, "state that no machine of the old cluster will ever run again, if its anchors can't be retired")
	cmd.Flags().StringVar(&f.confirm, "confirm", "", "the `token` that was shown with what is missing")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("from"), cmd.MarkFlagRequired("root-keys")))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return withRescue(f.ClientFlags, cmd, func(c *cli.Invocation, rescuer *rescue.Admin) error { return f.restore(cmd, c, rescuer) })
	}
	return advisingOnDamage(cmd)
}

// restore shows what a restore would do, or does it if that has been confirmed.
func (f *restoreFlags) restore(cmd *cobra.Command, c *cli.Invocation, rescuer *rescue.Admin) error {
	c.Timer.Stop() // Nothing here waits for a cluster.
	progress := rescuer.Progress
	rescuer.Progress = func(step string) { progress(step); c.Timer.Stop() }
	if f.Piped != nil {
		return fmt.Errorf("%w, and a restore takes later revocations and settings from beside it: give the path of admin.toml itself", cli.ErrPiped)
	}
	profile, err := f.LoadProfile()
	if err != nil {
		return err
	}
	t, err := f.layout.Machines(cmd)
	if err == nil {
		err = deploy.MustBeFree(f.layout.AdminProfile())
	}
	if err != nil {
		return err
	}
	if f.options.Request = givenFlags(cmd); f.confirm != "" {
		if finished, err := deploy.FinishRestore(c.Ctx, profile, rescuer, f.layout.Dir, f.options); err != nil {
			return err
		} else if finished != nil {
			return f.reportFinished(cmd, t, finished)
		}
	}
	if cmd.Flags().Changed("contents-retention") {
		f.options.ContentsRetention = new(f.layout.KeepContents.Duration())
	}
	if cmd.Flags().Changed("history-retention") {
		f.options.HistoryRetention = new(f.layout.KeepHistory.Duration())
	}
	f.options.Topology, f.options.Progress = t, showSteps(cmd)
	source, err := f.open(c.Ctx, f.from)
	if err != nil {
		return err
	}
	manifest, err := source.Load()
	if err != nil {
		return err
	}
	taken := time.UnixMilli(manifest.TakenMs)
	confirmed := confirmsRestore(f.confirm, manifest, reportArchive(source) != nil, f.options.Rehearsal)
	if confirmed {
		f.options.Dir = f.layout.Dir
	}
	r, err := deploy.PrepareRestore(c.Ctx, profile, source, f.options)
	if err != nil {
		return err
	}
	defer r.Close()
	var unended error
	if !f.options.Rehearsal {
		var planned *pb.ClusterMap
		if f.layout.Topology != "" { // It may be the old cluster's, and know of a move.
			planned = t.ClusterMap()
		}
		if err := r.FindOld(c.Ctx, rescuer, planned); err != nil {
			return err
		}
		unended = r.CheckEnding()
		confirmed = confirmed && (!r.OldClusterIsOff || f.confirm == f.token(r)) // Without that word, each rival has to be retired.
	}
	if !confirmed {
		return f.preview(cmd, r, source, taken, unended)
	}
	if unended != nil {
		return errors.Join(r.RootKeyDoubt, cli.CodeRefused.Errorf("%w", unended))
	}
	r.Access.Origin = pb.NewAct("restored_from", f.from, "whole_until", cli.Date(taken))
	if err := r.Write(c.Ctx, t); err != nil {
		return err
	}
	if r.Access.NeedsConfirmation() && !f.options.Rehearsal {
		cli.Note(cmd, "%s", confirmationNeeded(r.Access))
	}
	return f.layout.Report(cmd, f.ClientFlags, t)
}

// givenFlags lists those that say which cluster a command is to make.
func givenFlags(cmd *cobra.Command) string {
	var given []string
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if !slices.Contains([]string{"dir", "json", "old-cluster-is-off", "profile", "state", "timeout"}, flag.Name) {
			given = append(given, "--"+flag.Name+"="+cli.Quote(flag.Value.String()))
		}
	})
	return strings.Join(given, " ")
}

// reportFinished prints what an interrupted restore would have.
func (f *restoreFlags) reportFinished(cmd *cobra.Command, t *topology.Topology, finished *deploy.Attempt) error {
	t.Tag(finished.Tag)
	if err := t.Complete(); err != nil {
		return err
	}
	if finished.Unconfirmed {
		cli.Note(cmd, "%s", confirmationNeeded(new(rescue.Access)))
	}
	return f.layout.Report(cmd, f.ClientFlags, t)
}

func (f *restoreFlags) token(r *deploy.Restore) string {
	if f.options.Rehearsal {
		return restoreToken(r.Backup, true)
	}
	return restoreToken(r.Backup, false) + rivalsToken(r.Rivals(), r.Unknown())
}

// preview prints what is missing, and returns the error that asks for the token. Unended is why the old cluster can't be ended, or nil.
func (f *restoreFlags) preview(cmd *cobra.Command, r *deploy.Restore, source rescue.Source, taken time.Time, unended error) error {
	token, consequences := f.token(r), rehearsalConsequences
	if !f.options.Rehearsal {
		consequences = lossConsequences + "\n" + describeEnding(r) + " If this is only practice, add --rehearsal."
	}
	missing := fmt.Sprintf("MISSING: whatever was decided after %s, which is %s ago.",
		cli.Date(taken), time.Since(taken).Round(time.Second))
	shown := f.Print(cmd, map[string]any{"backup_taken": taken.UTC(), "root_key": r.Backup.RootKey, "rehearsal": f.options.Rehearsal, "confirm": token,
		"parts": reportParts(r), "archive": reportArchive(source), "unreached_anchors": append([]string{}, r.Unreached()...)},
		missing+describeSalvage(r)+"\n"+describeSource(source, taken)+"\n\n"+describeInherited(r)+"\n\n"+describePlace(f.layout, f.options.Topology)+"\n\n"+consequences)
	return errors.Join(shown, r.RootKeyDoubt, unended, cli.Unconfirmed(f.confirm, "add --confirm "+token))
}

// describeEnding says what becomes of the old cluster.
func describeEnding(r *deploy.Restore) string {
	text := "The old cluster must never serve again."
	if tags := r.Rivals(); len(tags) > 0 {
		text += " NOR MAY THE CLUSTER OF ANY EARLIER RESTORE: " + cli.Harmless(strings.Join(tags, ", ")) + "."
	}
	if names := r.Retiring(); len(names) > 0 {
		text += " It will retire " + strings.Join(names, ", ") + " for good."
	}
	if names := r.Unreached(); len(names) > 0 {
		text += " Only your word can end " + strings.Join(names, ", ") + ", which can't be reached." +
			" Without them it is UNKNOWN whether the cluster has been restored from another copy of the admin's directory: ask whoever has one."
	}
	if unknown := r.Unknown(); unknown != "" {
		text += " Only your word can end " + unknown + ", whose addresses are not known here."
	}
	if len(r.Unreached()) > 0 || r.Unknown() != "" {
		text += " Never start those machines again: under release 0.5 or earlier, with auto_resume, they would serve unasked."
	}
	if r.Waits() {
		text += fmt.Sprintf(" It will wait for %s, until their memory has expired.", deploy.MemoryWait)
	}
	return text
}

// describeInherited lists what the new cluster takes from the backup, and that an admin may have changed since.
func describeInherited(r *deploy.Restore) string {
	m := r.Backup.Map
	text := fmt.Sprintf("It will use the root key %s.", r.Backup.RootKey)
	if r.LaterRootKey != "" && r.LaterRootKey != r.Backup.RootKey {
		text += fmt.Sprintf(" THAT KEY WAS GIVEN UP for %s after the backup. To go on under the later key, add it to the file.", cli.Harmless(r.LaterRootKey))
	} else if len(r.SpareRootKeys) > 0 {
		text += fmt.Sprintf(" The file also has %s. If one of those was put in use later, name it with --use-root-key.",
			strings.Join(r.SpareRootKeys, ", "))
	}
	text += "\n" + describeAccess(r.Access)
	kept := admin.Retention{
		Contents: time.Duration(m.Settings.ContentsRetentionMs) * time.Millisecond, History: time.Duration(m.Settings.HistoryRetentionMs) * time.Millisecond,
	}
	if text += "\n" + cli.DescribeKept(kept); kept != (admin.Retention{}) {
		text += " It drops what is older once it runs. To keep more, give --history-retention or --contents-retention."
	}
	return text
}

// describePlace says where clients will have to find the new cluster.
func describePlace(layout *cli.LayoutFlags, t *topology.Topology) string {
	if layout.Topology == "" {
		return "Without --topology, this makes a development cluster on loopback."
	}
	return "It will be at " + strings.Join(t.Addresses, ", ") + ". A profile that leads to none of those needs its addresses changed."
}

// describeSalvage says how much older than the backup itself its salvaged shards may be, and what else they lack.
func describeSalvage(r *deploy.Restore) (text string) {
	for i, part := range r.Backup.Parts {
		switch newest := r.Censuses[i].NewestMillis; {
		case part.Current:
		case part.Log.GetLastIndex() == 0:
			text += fmt.Sprintf("\nMISSING TOO: ALL of shard %d, of which nothing was salvaged. An earlier backup would have more.", part.Shard.Id)
		case part.LogOf().Id != part.Shard.Id:
			text += fmt.Sprintf("\nMISSING TOO: all that shard %d decided itself. It goes on from entry %d of shard %d. Another backup may have more.",
				part.Shard.Id, part.Log.LastIndex, part.LogOf().Id)
		default:
			text += fmt.Sprintf("\nMISSING TOO: whatever followed entry %d of shard %d, which was salvaged. An earlier backup may have more.", part.Log.LastIndex, part.Shard.Id)
			if newest != 0 {
				text += fmt.Sprintf(" This has every verdict up to %s%s.", cli.Date(time.UnixMilli(newest)), butForHoles(part))
			}
		}
		if gaps := describeGaps(part, r.Censuses[i]) + describeUnproven(part); gaps != "" {
			text += "\n" + strings.TrimSuffix(cli.Harmless(gaps), "\n")
		}
	}
	return text
}

func reportParts(r *deploy.Restore) (parts []partReport) {
	for i, part := range r.Backup.Parts {
		parts = append(parts, reportPart(part, r.Censuses[i]))
	}
	return parts
}

// describeAccess says, in a restore's plan, what the new cluster takes of the old one's access.
// It does not name the flag of `clients`, since scripts look in the plan for the restore's own.
func describeAccess(a *rescue.Access) string {
	return fmt.Sprintf("It will keep the %s that the backup and %s know of.%s Unless the old anchors prove that no change of access is missing, "+
		"it serves only admin.toml until you have checked and confirmed its access with `ledgerlock clients`.", cli.Plural(a.Revoked, "revocation"), profile.RegisterDir, missingAccess(a))
}

// confirmationNeeded tells the admin of a cluster whose access could not be proven current what to do.
func confirmationNeeded(a *rescue.Access) string {
	return "the new cluster's access is not proven current, so it serves only admin.toml." + missingAccess(a) +
		" Once it runs, check `ledgerlock clients`, repeat what is missing, and confirm it with the number that this shows. " +
		"Without most of the old anchors it is also UNKNOWN whether another admin accepted a loss after the source was made. If one did, this cluster may have verdicts that were given up"
}

func missingAccess(a *rescue.Access) string {
	if have := a.State.GetNumber(); a.Latest > have {
		return fmt.Sprintf(" MISSING: %s of access, after change %d.", cli.Plural(int(a.Latest-have), "change"), have)
	}
	return ""
}
