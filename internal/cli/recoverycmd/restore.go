package recoverycmd

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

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
	cmd.Flags().StringSliceVar(&f.options.UnusedTokens, "token-is-unused", nil, "state that nobody has joined with the replacing token with this `ID`, so that the old key stays")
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
	if exact := f.options.OldClusterIsOff || len(r.Shortened)+len(r.Doubted) > 0 || r.Unsigned != ""; !confirmed || exact && !f.options.Rehearsal && f.confirm != f.token(r) {
		return f.preview(c.Ctx, cmd, r, source, taken)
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
		return restoreToken(r.Evidence.Source, true)
	}
	return restoreToken(r.Evidence.Source, false) + planToken(r.RestorePlan)
}
