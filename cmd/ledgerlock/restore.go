package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const rehearsalConsequences = `This is a rehearsal, and changes nothing in the real cluster. It has a CA of its own, so the real profiles don't work with it,
and its proofs count nowhere else. Enroll test clients with its admin.toml. It holds the real root keys and data, so guard it as well.`

// restoreToken is the layout of the time by which an admin confirms what is missing.
const restoreToken = "after-20060102T150405Z"

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore --from BACKUP --dir D --root-keys FILE",
		Short: "Make a whole cluster's files again from a backup or an archive, with new nodes and anchors",
		Long: `Make the files of a cluster that goes on from a backup or an archive, when the anchors or the control group are lost. It has the
same CA, so clients keep their profiles, but new nodes and anchors, whose names get a tag. The profile is the old cluster's admin.toml.

Stop the old nodes first, and leave the old anchors running. The restore retires those, so that the old cluster can never
serve again. If too few of them answer, it needs --old-cluster-is-off, and then takes two minutes more.

To practise, add --rehearsal. That cluster gets a CA of its own, so it may run beside the real one and take any writes.

` + lossConsequences,
		Args: arguments(),
	}
	f, layout := addSourceFlags(cmd), addMachineFlags(cmd)
	from := cmd.Flags().String("from", "", fromUsage)
	var options deploy.RestoreOptions
	cmd.Flags().StringVar(&options.RootKeysPath, "root-keys", "", "an old node's root-keys `file`")
	cmd.Flags().StringVar(&options.UseRootKey, "use-root-key", "", "the `ID` of the root key to go on under (default: the last one known to have been in use)")
	cmd.Flags().Var(&layout.keepContents, "contents-retention", "how long replaced contents stay; 0 is for ever (default: as in the backup, or longer if ca.register or the topology says so)")
	cmd.Flags().Var(&layout.keepHistory, "history-retention", "how long verdicts and replaced versions stay; 0 is for ever (default: as in the backup, or longer if ca.register or the topology says so)")
	cmd.Flags().BoolVar(&options.Rehearsal, "rehearsal", false, "make a cluster that can't be mistaken for the real one, or harm it")
	cmd.Flags().BoolVar(&options.OldClusterIsOff, "old-cluster-is-off", false, "state that no machine of the old cluster will ever run again, if its anchors can't be retired")
	confirm := cmd.Flags().String("confirm", "", "the `token` that was shown with what is missing")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("from"), cmd.MarkFlagRequired("root-keys")))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.rescue(cmd, func(c *invocation, rescuer *rescue.Admin) error {
			c.timer.Stop() // Nothing here waits for a cluster.
			progress := rescuer.Progress
			rescuer.Progress = func(step string) { progress(step); c.timer.Stop() }
			if f.piped != nil {
				return fmt.Errorf("%w, and a restore takes later revocations and settings from beside it: give the path of admin.toml itself", errPiped)
			}
			profile, err := f.loadProfile()
			if err != nil {
				return err
			}
			t, err := layout.machines(cmd)
			if err == nil {
				err = deploy.MustBeFree(layout.adminProfile())
			}
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("contents-retention") {
				options.ContentsRetention = new(layout.keepContents.Duration())
			}
			if cmd.Flags().Changed("history-retention") {
				options.HistoryRetention = new(layout.keepHistory.Duration())
			}
			options.Topology, options.Progress = t, showSteps(cmd)
			source, err := f.open(c.ctx, *from)
			if err != nil {
				return err
			}
			manifest, err := source.Load()
			if err != nil {
				return err
			}
			taken := time.UnixMilli(manifest.TakenMs)
			token := taken.UTC().Format(restoreToken)
			// An archive goes on growing beside a rehearsal.
			shownAt, malformed := time.Parse(restoreToken, *confirm)
			confirmed := *confirm == token || options.Rehearsal && reportArchive(source) != nil && malformed == nil && shownAt.Before(taken)
			if confirmed {
				options.Dir = layout.dir
			}
			r, err := deploy.PrepareRestore(c.ctx, profile, source, options)
			if err != nil {
				return err
			}
			defer r.Close()
			var unended error
			consequences := rehearsalConsequences
			if !options.Rehearsal {
				var planned *pb.ClusterMap
				if layout.topology != "" { // It may be the old cluster's, and know of a move.
					planned = t.ClusterMap()
				}
				if err := r.FindOld(c.ctx, rescuer, planned); err != nil {
					return err
				}
				unended, consequences = r.CheckEnding(), lossConsequences+"\n"+describeEnding(r)+" If this is only practice, add --rehearsal."
			}
			if !confirmed {
				missing := fmt.Sprintf("MISSING: whatever was decided after %s, which is %s ago.",
					date(taken), time.Since(taken).Round(time.Second))
				shown := f.print(cmd, map[string]any{"backup_taken": taken.UTC(), "root_key": r.Backup.RootKey, "rehearsal": options.Rehearsal, "confirm": token,
					"parts": reportParts(r), "archive": reportArchive(source), "unreached_anchors": append([]string{}, r.Unreached()...)},
					missing+describeSalvage(r)+"\n"+describeSource(source, taken)+"\n\n"+describeInherited(r)+"\n\n"+describePlace(layout, t)+"\n\n"+consequences)
				return errors.Join(shown, r.RootKeyDoubt, unended, unconfirmed(*confirm, "add --confirm "+token))
			}
			if unended != nil {
				return errors.Join(r.RootKeyDoubt, codedError{unended, codeRefused})
			}
			r.Access.Origin = pb.NewAct("restored_from", *from, "whole_until", date(taken))
			if err := r.Write(c.ctx, t); err != nil {
				return err
			}
			if r.Access.NeedsConfirmation() && !options.Rehearsal {
				note(cmd, "%s", confirmationNeeded(r.Access))
			}
			return layout.report(cmd, f.clientFlags, t)
		})
	}
	return advisingOnDamage(cmd)
}

// describeEnding says what becomes of the old cluster.
func describeEnding(r *deploy.Restore) string {
	text := "The old cluster must never serve again."
	if names := r.Retiring(); len(names) > 0 {
		text += " It will retire " + strings.Join(names, ", ") + " for good."
	}
	if names := r.Unreached(); len(names) > 0 {
		text += " Only your word can end " + strings.Join(names, ", ") + ", which can't be reached."
	}
	if unknown := r.Unknown(); unknown != "" {
		text += " Only your word can end " + unknown + ", whose addresses are not known here."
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
		text += fmt.Sprintf(" THAT KEY WAS GIVEN UP for %s after the backup. To go on under the later key, add it to the file.", harmless(r.LaterRootKey))
	} else if len(r.SpareRootKeys) > 0 {
		text += fmt.Sprintf(" The file also has %s. If one of those was put in use later, name it with --use-root-key.",
			strings.Join(r.SpareRootKeys, ", "))
	}
	text += "\n" + describeAccess(r.Access)
	kept := admin.Retention{
		Contents: time.Duration(m.Settings.ContentsRetentionMs) * time.Millisecond, History: time.Duration(m.Settings.HistoryRetentionMs) * time.Millisecond,
	}
	if text += "\n" + describeKept(kept); kept != (admin.Retention{}) {
		text += " It drops what is older once it runs. To keep more, give --history-retention or --contents-retention."
	}
	return text
}

// describePlace says where clients will have to find the new cluster.
func describePlace(layout *layoutFlags, t *topology.Topology) string {
	if layout.topology == "" {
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
				text += fmt.Sprintf(" This has every verdict up to %s%s.", date(time.UnixMilli(newest)), butForHoles(part))
			}
		}
		if gaps := describeGaps(part, r.Censuses[i]); gaps != "" {
			text += "\n" + strings.TrimSuffix(harmless(gaps), "\n")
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
