package recoverycmd

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const rehearsalConsequences = `This is a rehearsal, and changes nothing in the real cluster. It has a CA of its own, so the real profiles don't work with it,
and its proofs count nowhere else. Enroll test clients with its admin.toml. It holds the real root keys and data, so guard it as well.`

var errUndoLosses = errors.New("--undo-losses has been removed, since it gave IDs a second verdict. A restore now leaves out of its source what was given up")

type restoreFlags struct {
	*sourceFlags
	layout        *cli.LayoutFlags
	from, confirm string
	fetch         bool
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

With --fetch, the new nodes read their own shards from the source, side by side. The command writes their folders, waits for you to
start them, and ends the old cluster once they have verified every part. Without it, the folders carry the data.

It replays the admins' record, so it keeps every revocation, and leaves out the verdicts that a loss or another restore has given up.

To practise, add --rehearsal. That cluster gets a CA of its own, so it may run beside the real one and take any writes.

` + lossConsequences,
		Args: cli.Arguments(),
	}
	f := &restoreFlags{sourceFlags: addSourceFlags(cmd), layout: cli.AddMachineFlags(cmd)}
	cmd.Flags().StringVar(&f.from, "from", "", cli.FromUsage)
	// This is off since it needs nodes that can reach the source, and a command that waits for them. It is several times as fast, and needs
	// a third of the disk, so turn it on for any large cluster. See journal/restoring-in-parallel.md.
	cmd.Flags().BoolVar(&f.fetch, "fetch", false, "have the new nodes read the source themselves, while this command waits")
	cmd.Flags().StringVar(&f.options.RootKeysPath, "root-keys", "", "an old node's root-keys `file`")
	cmd.Flags().StringVar(&f.options.UseRootKey, "use-root-key", "", "the `ID` of the root key to go on under (default: the last one known to have been in use)")
	cmd.Flags().BoolVar(&f.options.UseReplacedCA, "use-replaced-ca", false, "go on under the profile's CA, though another has replaced it")
	cli.RemovedFlag(cmd, "undo-losses", errUndoLosses)
	cmd.Flags().Var(&f.layout.KeepContents, "contents-retention", "how long replaced contents stay; 0 is for ever (default: as in the backup, or longer if the record or the topology says so)")
	cmd.Flags().Var(&f.layout.KeepHistory, "history-retention", "how long verdicts and replaced versions stay; 0 is for ever (default: as in the backup, or longer if the record or the topology says so)")
	cmd.Flags().BoolVar(&f.options.Rehearsal, "rehearsal", false, "make a cluster that can't be mistaken for the real one, or harm it")
	cmd.Flags().BoolVar(&f.options.OldClusterIsOff, "old-cluster-is-off", false, "state that every machine of the old cluster is off, if its anchors can't be retired")
	cmd.Flags().StringVar(&f.options.Record, "record", "", "the `place` of the admins' record (default: the one that the source names, or the topology's)")
	cmd.Flags().BoolVar(&f.options.RecordIsLost, "record-is-lost", false, "state that the record has been destroyed, and begin it again")
	cmd.Flags().BoolVar(&f.options.TrustUnsigned, "trust-unsigned", false, trustUnsignedUsage)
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
		return fmt.Errorf("%w, and a restore takes ca.key and some notes from beside it: give the path of admin.toml itself", cli.ErrPiped)
	}
	profile, err := f.LoadProfile()
	if err != nil {
		return err
	}
	t, err := f.layout.Machines(cmd)
	if err != nil {
		return err
	}
	f.options.Request, f.options.Timeout, f.options.Progress = givenFlags(cmd), f.Timeout, showSteps(cmd)
	if f.fetch {
		f.options.Fetch = &deploy.FetchOptions{From: f.from, Dir: f.layout.Dir, Written: func() { f.askForNodes(cmd, t) }}
	}
	if f.confirm != "" {
		if finished, err := deploy.FinishRestore(c.Ctx, profile, rescuer, f.layout.Dir, f.options); err != nil {
			return err
		} else if finished != nil {
			return f.reportFinished(cmd, t, finished)
		}
	}
	if err := deploy.MustBeFree(f.layout.AdminProfile()); err != nil {
		return err
	}
	if cmd.Flags().Changed("contents-retention") {
		f.options.ContentsRetention = new(f.layout.KeepContents.Duration())
	}
	if cmd.Flags().Changed("history-retention") {
		f.options.HistoryRetention = new(f.layout.KeepHistory.Duration())
	}
	f.options.Topology = t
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
	if f.layout.Topology != "" { // It may be the old cluster's, and know of a move.
		f.options.OldAddresses = t.ClusterMap()
	}
	f.options.Origin = pb.NewAct("restored_from", f.from, "whole_until", cli.Date(taken))
	r, err := deploy.PlanRestore(c.Ctx, profile, rescuer, source, f.options)
	if err != nil {
		return err
	}
	defer r.Close()
	// Unless the admin speaks for the rivals, each has to be retired, and then the token need not name them.
	if exact := f.options.OldClusterIsOff || len(r.Shortened) > 0 || r.Unsigned != ""; !confirmed || exact && !f.options.Rehearsal && f.confirm != f.token(r) {
		return f.preview(cmd, r, source, taken)
	}
	if err := errors.Join(r.Objections...); err != nil {
		return cli.CodeRefused.Errorf("%w", err)
	}
	if err := r.Execute(c.Ctx); err != nil {
		return err
	}
	if gaps := describeFetchedGaps(r); gaps != "" {
		cli.Note(cmd, "%s", gaps)
	}
	for _, unknown := range r.Unknown {
		cli.Note(cmd, "UNKNOWN: %s", unknown)
	}
	if !f.options.Rehearsal {
		cli.Note(cmd, "the new cluster's record is at %s. Keep that, or once the cluster runs, use: ledgerlock record move", cli.Harmless(r.Evidence.RecordPlace))
	}
	if r.Access.NeedsConfirmation() && !f.options.Rehearsal {
		cli.Note(cmd, "%s", confirmationNeeded(r.Access))
	}
	return f.report(cmd, t)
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
	return f.report(cmd, t)
}

func (f *restoreFlags) token(r *deploy.Restore) string {
	if f.options.Rehearsal {
		return restoreToken(r.Backup, true)
	}
	return restoreToken(r.Backup, false) + planToken(r.RestorePlan)
}

// preview prints what is missing, and returns the error that asks for the token.
func (f *restoreFlags) preview(cmd *cobra.Command, r *deploy.Restore, source rescue.Source, taken time.Time) error {
	token, consequences := f.token(r), rehearsalConsequences
	if !f.options.Rehearsal {
		consequences = lossConsequences + "\n" + describeEnding(r) + " If this is only practice, add --rehearsal."
	}
	missing := fmt.Sprintf("MISSING: whatever was decided after %s, which is %s ago.",
		cli.Date(taken), time.Since(taken).Round(time.Second))
	shown := f.Print(cmd, map[string]any{"backup_taken": taken.UTC(), "root_key": r.Backup.RootKey, "rehearsal": f.options.Rehearsal, "confirm": token,
		"parts": f.reportParts(r), "archive": reportArchive(source), "unreached_anchors": append([]string{}, rescue.NamesOf(r.Unreached)...),
		"shortened_shards": shortenedShards(r), "room": r.Room(), "unknown": append([]string{}, r.Unknown...)},
		missing+describeSalvage(r)+describeDoubts(r)+"\n"+describeSource(source, r.Evidence.Source)+"\n\n"+describeInherited(r)+"\n\n"+describePlace(f.layout, f.options.Topology)+
			"\n"+f.describeRoom(r.Room())+"\n\n"+consequences)
	return errors.Join(shown, errors.Join(r.Objections...), cli.Unconfirmed(f.confirm, "add --confirm "+token))
}

// describeDoubts says what the plan leaves out of the source, and what it can't know.
func describeDoubts(r *deploy.Restore) (text string) {
	for _, s := range r.Shortened {
		text += fmt.Sprintf("\nLEFT OUT: verdicts of shard %d that a loss or another restore has given up, from after entry %d of shard %d. Clients were told that those IDs can never commit.",
			r.Backup.Parts[s.Part].Shard.Id, s.Earliest.Index, s.Earliest.Shard)
	}
	for _, unknown := range r.Unknown {
		text += "\nUNKNOWN: " + unknown + "."
	}
	return text
}

func shortenedShards(r *deploy.Restore) []uint32 {
	shards := []uint32{}
	for _, s := range r.Shortened {
		shards = append(shards, r.Backup.Parts[s.Part].Shard.Id)
	}
	return shards
}

// describeEnding says what becomes of the old cluster.
func describeEnding(r *deploy.Restore) string {
	text := "The old cluster must never serve again."
	if len(r.Rivals) > 0 {
		text += " NOR MAY THE CLUSTER OF ANY EARLIER RESTORE: " + cli.Harmless(strings.Join(r.Rivals, ", ")) + "."
	}
	if len(r.Retiring) > 0 {
		text += " It will retire " + strings.Join(r.Retiring, ", ") + " for good."
	}
	if len(r.Unreached) > 0 {
		text += " Only your word can end " + strings.Join(rescue.NamesOf(r.Unreached), ", ") + ", which can't be reached."
	}
	if r.Strangers != "" {
		text += " Only your word can end " + cli.Harmless(r.Strangers) + ", whose addresses are not known here."
	}
	if r.NeedsWord() && (r.Evidence.RecordFailure != nil || r.Evidence.Source.Map.RecordPlace() == "" || r.Strangers != "") {
		text += " Never start those machines again: no record may stop their resume, and release 0.5 with auto_resume serves unasked."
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

// describeRoom says how much disk the restore needs, here and on each node.
func (f *restoreFlags) describeRoom(room deploy.Room) string {
	size := func(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
	var table cli.Table
	table.Row("NODE", "DATA", "DISK FOR ITS FIRST START")
	for _, n := range room.Nodes {
		table.Row(n.Name, size(n.Data), size(n.Disk))
	}
	if f.fetch {
		return table.String() + "No part has been read yet. The nodes will verify them all before the old cluster is ended."
	}
	text := fmt.Sprintf("%sThe directory for the folders needs %s.", &table, size(room.Dir))
	if room.Dropped > 0 {
		text += fmt.Sprintf(" A retention had dropped %s of the archive's contents, which stay dropped unless you give a longer one.", size(room.Dropped))
	}
	return text
}

// describeSalvage says how much older than the backup itself its salvaged shards may be, and what else they lack.
func describeSalvage(r *deploy.Restore) (text string) {
	for i, part := range r.Backup.Parts {
		switch newest := r.Evidence.Censuses[i].NewestMillis; {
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
		if gaps := describeGaps(part, r.Evidence.Censuses[i]) + describeUnproven(part, r.Evidence.Censuses[i]); gaps != "" {
			text += "\n" + strings.TrimSuffix(cli.Harmless(gaps), "\n")
		}
	}
	return text
}

// reportParts has nothing if the parts have not been read.
func (f *restoreFlags) reportParts(r *deploy.Restore) (parts []partReport) {
	if f.fetch {
		return []partReport{}
	}
	for i, part := range r.Backup.Parts {
		parts = append(parts, reportPart(part, r.Evidence.Censuses[i]))
	}
	return parts
}

// describeAccess says, in a restore's plan, what the new cluster takes of the old one's access.
// It does not name the flag of `clients`, since scripts look in the plan for the restore's own.
func describeAccess(a *rescue.Access) string {
	return fmt.Sprintf("It will keep the %s that the source and the record know of.%s Unless the old anchors prove that no change of access is missing, "+
		"it serves only admin.toml until you have checked and confirmed its access with `ledgerlock clients`.", cli.Plural(a.Revoked, "revocation"), missingAccess(a))
}

// confirmationNeeded tells the admin of a cluster whose access could not be proven current what to do.
func confirmationNeeded(a *rescue.Access) string {
	return "the new cluster's access is not proven current, so it serves only admin.toml." + missingAccess(a) + replacedNames(a) +
		" Once it runs, check `ledgerlock clients`, repeat what is missing, and confirm it with the number that this shows"
}

func replacedNames(a *rescue.Access) string {
	if a.Table == nil { // A repeat that only finishes a restore has not read the register.
		return ""
	}
	var names []string
	for e := range a.Table.MayBeReplaced() {
		names = append(names, e.Name)
	}
	if a.Proven || len(names) == 0 {
		return ""
	}
	return fmt.Sprintf(" A token may have replaced %s, so the old keys have ended: join with that token, or with a new one.", cli.SomeOf(names))
}

func missingAccess(a *rescue.Access) string {
	if have := a.State.GetNumber(); a.Latest > have {
		return fmt.Sprintf(" MISSING: %s of access, after change %d.", cli.Plural(int(a.Latest-have), "change"), have)
	}
	return ""
}
