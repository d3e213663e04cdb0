package recoverycmd

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
)

// preview prints what is missing, and returns the error that asks for the token.
func (f *restoreFlags) preview(ctx context.Context, cmd *cobra.Command, r *deploy.Restore, source rescue.Source, taken time.Time) error {
	uncuttable, err := r.Uncuttable(ctx)
	if err != nil {
		return err
	}
	token, consequences := f.token(r), rehearsalConsequences
	if !f.options.Rehearsal {
		consequences = lossConsequences + "\n" + describeEnding(r) + " If this is only practice, add --rehearsal."
	}
	missing := fmt.Sprintf("MISSING: whatever was decided after %s, which is %s ago.",
		cli.Date(taken), time.Since(taken).Round(time.Second))
	shown := f.Print(cmd, map[string]any{"backup_taken": taken.UTC(), "root_key": r.Backup.RootKey, "rehearsal": f.options.Rehearsal, "confirm": token,
		"parts": f.reportParts(r), "archive": reportArchive(source), "unreached_anchors": append([]string{}, rescue.NamesOf(r.Unreached)...),
		"shortened_shards": shardsOf(r, r.Shortened), "doubted_shards": shardsOf(r, r.Doubted), "doubtful_objects": append([]string{}, uncuttable...), "record": reportRecord(r),
		"room": r.Room(), "unknown": append([]string{}, r.Unknown...)},
		missing+describeSalvage(r)+describeDoubts(r, uncuttable)+"\n"+describeSource(source, r.Evidence.Source)+describeRecord(r)+"\n\n"+describeInherited(r)+"\n\n"+describePlace(f.layout, f.options.Topology)+
			"\n"+f.describeRoom(r.Room())+"\n\n"+consequences)
	return errors.Join(shown, errors.Join(r.Objections...), cli.Unconfirmed(f.confirm, "add --confirm "+token))
}

// describeDoubts says what the plan leaves out of the source, and what it can't know.
func describeDoubts(r *deploy.Restore, uncuttable []string) (text string) {
	for _, s := range r.Shortened {
		text += fmt.Sprintf("\nLEFT OUT: verdicts of shard %d that a loss or another restore has given up, from after entry %d of shard %d. Clients were told that those IDs can never commit.",
			r.Backup.Parts[s.Part].Shard.Id, s.Earliest.Index, s.Earliest.Shard)
	}
	if len(uncuttable) > 0 {
		text += fmt.Sprintf("\nNO HEAD: for %s, the last versions were given up, and a retention has dropped the one before. Reading one fails as damaged until its next commit. --json lists them all.",
			cli.SomeOf(uncuttable))
	}
	for _, s := range r.Doubted {
		text += fmt.Sprintf("\nIN DOUBT: verdicts of shard %d that may have been given up, from entry %d on. They stay in its history, but their IDs are too old to tell, "+
			"and reading an object whose head is one fails as damaged until its next commit. `backup extract` gives its contents.", r.Backup.Parts[s.Part].Shard.Id, s.Earliest.Index+1)
	}
	for _, unknown := range r.Unknown {
		text += "\nUNKNOWN: " + unknown + "."
	}
	return text
}

// describeRecord says how far the record reaches. Only an admin can tell that it has been rolled back to after the source was made.
func describeRecord(r *deploy.Restore) string {
	last := r.Evidence.Record.Head
	if last == nil {
		return ""
	}
	return fmt.Sprintf("\nThe record at %s ends with entry %d, by %s, at %s. If any admin has changed access, accepted a loss or restored since, "+
		"the record has been rolled back, and this restore would undo that.", cli.Quote(r.Evidence.RecordPlace), last.Number, cli.Quote(last.Author.Name), cli.Date(time.UnixMilli(last.TimeMs)))
}

func reportRecord(r *deploy.Restore) map[string]any {
	last := r.Evidence.Record.Head
	if last == nil {
		return nil
	}
	return map[string]any{"place": r.Evidence.RecordPlace, "entries": last.Number, "last_author": last.Author.Name, "last_at": time.UnixMilli(last.TimeMs).UTC()}
}

func shardsOf(r *deploy.Restore, parts []rescue.Shortened) []uint32 {
	shards := []uint32{}
	for _, s := range parts {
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
		if gaps := describeGaps(part, r.Evidence.Censuses[i]) + describeUnproven(r.Evidence.Source.Parts[i], r.Evidence.Censuses[i]); gaps != "" {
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
	for i, part := range r.Evidence.Source.Parts {
		parts = append(parts, reportPart(part, r.Evidence.Censuses[i]))
	}
	return parts
}

// describeAccess says, in a restore's plan, what the new cluster takes of the old one's access.
// It does not name the flag of `clients`, since scripts look in the plan for the restore's own.
func describeAccess(a *rescue.Access) string {
	return fmt.Sprintf("It will keep the %s that the source and the record know of.%s Unless the old anchors prove that no change of access is missing, "+
		"it serves only admin.toml until you have checked and confirmed its access with `ledgerlock clients`.%s", cli.Plural(a.Revoked, "revocation"), missingAccess(a), replacedNames(a))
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
	var names, tokens []string
	for e := range a.Table.MayBeReplaced() {
		names = append(names, e.Name)
		for _, id := range a.Table.TokensThatMayReplace(e.Name) {
			tokens = append(tokens, fmt.Sprintf("%s for %s", id, cli.Quote(e.Name)))
		}
	}
	if a.Proven || len(names) == 0 {
		return ""
	}
	return fmt.Sprintf(" A token may have replaced %s, so the old keys end with this restore: join with that token, or with a new one. "+
		"To keep a key whose token nobody has used, add --token-is-unused with its ID: %s.", cli.SomeOf(names), strings.Join(tokens, ", "))
}

func missingAccess(a *rescue.Access) string {
	if have := a.State.GetNumber(); a.Latest > have {
		return fmt.Sprintf(" MISSING: %s of access, after change %d.", cli.Plural(int(a.Latest-have), "change"), have)
	}
	return ""
}
