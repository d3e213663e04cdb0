package rescue

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// A restored cluster goes on with the longest access log that is left: its backup's, or the record's if that continues it.
//
// Invariant: it serves a client only under access that is proven current, or that an admin has confirmed.
// An admin hears of a change only once the anchors of the node that took it hold its number, and adding a node is a change too.
// So if the anchors of every node that the log names vouch for a number that the log has, no admin has heard of a later change.

// Access is the access log that a restore has gathered.
type Access struct {
	// Changes are encoded, and State follows the last.
	Changes [][]byte
	State   *pb.AccessState
	// Table is the register that the restored cluster will have.
	Table *register.Table
	// Machines has the nodes and anchors as of the last change.
	Machines *pb.ClusterMap
	// Revoked is the number of names that have ever been revoked.
	Revoked int
	// Latest is the highest number that a change is known to have had.
	Latest uint64
	// Proven says that no change is missing.
	Proven bool
	// Origin says, for the admin log, what the cluster is restored from. It may be nil.
	Origin *pb.Act
	// Issuer is the restored cluster's key for the online issuer, or nil. No backup has the old one.
	Issuer *pb.IssuerKey

	hashes   []uint64           // These are the short hashes of the changes.
	complete bool               // The log goes on from the backup's, with no gap.
	others   []*pb.AccessChange // These are yet to be appended: an older cluster's register, and entries from outside the log.
	// mayBeReplaced follow those. They end the keys that a token from outside the log may have replaced.
	mayBeReplaced []*pb.AccessChange
}

// AccessLogOf returns as much of a source's access log as is sound. The source must have been verified.
func AccessLogOf(from Source, b *pb.Backup) ([][]byte, error) { return from.access(b) }

// MergeAccess takes a backup's own log, and gives its map the later quotas and retentions. Copied is the record's log,
// and unlogged and found have its other entries. A retention never gets shorter, since the restore may be meant to bring back what that has dropped.
func MergeAccess(b *pb.Backup, own, copied [][]byte, unlogged *register.Table, found ...[]byte) (*Access, error) {
	head := b.Map.Access
	a := &Access{Changes: own, Machines: register.MachinesOf(b.Map), Latest: head.GetNumber()}
	common := shared(own, copied)
	if common == len(own) {
		a.Changes, copied = copied, nil
	}
	table, retentions := register.NewTable(), register.RetentionsOf(b.Map)
	a.complete = head == nil && (b.Map.LevelInUse() >= pb.Level2 || len(a.Changes) > 0)
	for _, encoded := range a.Changes {
		change, state, err := register.Follow(a.State, encoded)
		if err != nil {
			return nil, err
		}
		table.Apply(change)
		if a.complete {
			a.takeSettings(b.Map, change, &retentions)
		}
		a.State, a.hashes, a.complete = state, append(a.hashes, state.ShortHash()), a.complete || bytes.Equal(state.Hash, head.GetHash())
	}
	parted := copied[min(common, len(copied)):] // These are of another cluster with the same past, which has served later.
	quotas := takePartedSettings(b.Map, parted, &retentions)
	s := b.Map.Settings
	s.ContentsRetentionMs = pb.LongerRetention(s.ContentsRetentionMs, retentions.ContentsMs)
	s.HistoryRetentionMs = pb.LongerRetention(s.HistoryRetentionMs, retentions.HistoryMs)
	a.Latest = max(a.Latest, a.State.GetNumber())

	outside := register.TableOf(b.Map)
	if len(a.Changes) == 0 && b.Map.LevelInUse() < pb.Level2 {
		a.others, table, outside = register.Upgrade(b.Map, ""), outside, register.NewTable()
	}
	a.others = append(a.others, quotas...)
	for _, encoded := range slices.Concat(parted, found) {
		if change := new(pb.AccessChange); change.UnmarshalVT(encoded) == nil {
			outside.Apply(change)
		}
	}
	for e := range unlogged.Entries("", "") {
		outside.Add(e)
	}
	portable := outside.WithoutJoins()
	a.others = append(a.others, applyLacking(table, certainOf(portable, outside))...)
	a.mayBeReplaced = applyLacking(table, portable.Entries("", ""))
	for _, labels := range register.LostLabels(parted, own[common:]) {
		a.others = append(a.others, &pb.AccessChange{Labels: labels})
	}
	for _, other := range []*register.Table{outside, unlogged} {
		if ended := table.EndedIn(other); ended.SizeVT() > 0 {
			table.Apply(ended)
			a.others = append(a.others, ended)
		}
	}
	for range table.Revocations("", "") {
		a.Revoked++
	}
	a.Table = table
	return a, nil
}

// applyLacking gives a table those of some entries that it lacks, and returns the changes.
func applyLacking(table *register.Table, entries iter.Seq[register.Entry]) (changes []*pb.AccessChange) {
	for change := range register.Batches(table.Snapshot().Lacking(entries), register.MaxChange) {
		table.Apply(change)
		changes = append(changes, change)
	}
	return changes
}

// certainOf yields the entries that WithoutJoins has made of a table, without the revocations that a token only may have made.
func certainOf(portable, whole *register.Table) iter.Seq[register.Entry] {
	return func(yield func(register.Entry) bool) {
		for e := range portable.Entries("", "") {
			e.Revoked = whole.Lookup(e.Name).Revoked
			if (e.Issued() || e.Revoked != 0) && !yield(e) {
				return
			}
		}
	}
}

// takeSettings applies a change that followed the backup.
func (a *Access) takeSettings(m *pb.ClusterMap, change *pb.AccessChange, retentions **pb.AccessChange_Retentions) {
	if change.Number == 1 && change.Event == pb.AccessChange_UPGRADE { // All the quotas of that moment follow.
		m.Values = slices.DeleteFunc(m.Values, func(v *pb.Value) bool { return strings.HasPrefix(v.Name, pb.QuotaPrefix) })
	}
	if change.Machines != nil {
		a.Machines = change.Machines
	}
	applySettings(m, change, retentions)
}

// takePartedSettings applies the changes of a log that has parted from the backup's.
// It returns changes that repeat their quotas, so that a later restore finds those in the new cluster's log.
func takePartedSettings(m *pb.ClusterMap, parted [][]byte, retentions **pb.AccessChange_Retentions) (quotas []*pb.AccessChange) {
	for _, encoded := range parted {
		change := new(pb.AccessChange)
		_ = change.UnmarshalVT(encoded) // The record has verified it.
		if change.Machines != nil {     // That a node was still a member in that log undoes nothing that this one knows of its folder.
			change.Machines.Nodes = slices.DeleteFunc(change.Machines.Nodes, func(n *pb.NodeInfo) bool { return n.Folder == nil })
		}
		applySettings(m, change, retentions)
		if len(change.Quotas) > 0 {
			quotas = append(quotas, &pb.AccessChange{Quotas: change.Quotas})
		}
	}
	return quotas
}

// applySettings takes a change's quotas, retentions and folders.
func applySettings(m *pb.ClusterMap, change *pb.AccessChange, retentions **pb.AccessChange_Retentions) {
	if len(change.Quotas) > 0 {
		m.Values = slices.DeleteFunc(register.With(m.Values, change.Quotas), func(v *pb.Value) bool { return len(v.Data) == 0 })
	}
	if change.Retentions != nil {
		*retentions = change.Retentions
	}
	if change.Machines != nil {
		takeFolders(m, change.Machines)
	}
}

// takeFolders gives a backup's map what was later known of the folders of leaving and removed nodes. It adds those that it has never had.
func takeFolders(m, later *pb.ClusterMap) {
	for _, n := range slices.Concat(later.Nodes, later.FormerNodes) {
		known := slices.Concat(m.Nodes, m.FormerNodes)
		if i := slices.IndexFunc(known, func(k *pb.NodeInfo) bool { return k.Name == n.Name }); i >= 0 {
			known[i].Folder = n.Folder
		} else if n.Folder != nil {
			m.FormerNodes = append(m.FormerNodes, &pb.NodeInfo{Id: uint32(len(known) + 1), Name: n.Name, Folder: n.Folder})
		}
	}
}

// Anchored is what an old node's anchors hold.
type Anchored struct {
	// Records are all that they have shown.
	Records []*pb.Record
	// Vouched says that those have all that the node has anchored, and that it can anchor no more.
	Vouched bool
}

// vouchedBy reports whether the anchors of every node that the log names vouch for it.
func (a *Access) vouchedBy(anchored map[string]Anchored) bool {
	return !slices.ContainsFunc(a.Machines.Nodes, func(n *pb.NodeInfo) bool { return !anchored[n.Name].Vouched })
}

// Prove weighs what the old anchors hold, by the names of their nodes.
func (a *Access) Prove(anchored map[string]Anchored) {
	a.Proven = a.complete && a.vouchedBy(anchored)
	for _, node := range a.Machines.Nodes {
		for _, r := range anchored[node.Name].Records {
			number := r.GetAccessNumber()
			a.Latest = max(a.Latest, number)
			if number > 0 && (number > uint64(len(a.hashes)) || a.hashes[number-1] != r.AccessHash) {
				a.Proven = false
			}
		}
	}
}

// KeepRetirement repeats the retirement of the former CA, if the old anchors' records show it. The log may lack it.
func (a *Access) KeepRetirement(issuer *pki.Issuer, records []*pb.Record) {
	if slices.ContainsFunc(records, func(r *pb.Record) bool { return string(r.SettledCa) == pki.KeyID(issuer.CA.Key()) }) {
		a.others = append(a.others, register.EndList(issuer))
	}
}

// RevokeUnused takes an admin's statement that nobody has used some tokens, so that the keys which they were to replace stay.
func (a *Access) RevokeUnused(tokens []string) error {
	change := new(pb.AccessChange)
	for _, id := range slices.Compact(slices.Sorted(slices.Values(tokens))) {
		switch state := a.Table.Token(id); {
		case state.GetToken().GetReplaces() == 0:
			return fmt.Errorf("the access log has no token %q that replaces an appliance", id)
		case state.Used > 0:
			return fmt.Errorf("the token %s has been used, so the old key of %q has ended", id, state.Token.Name)
		}
		change.RevokedTokens = append(change.RevokedTokens, id)
	}
	if len(tokens) > 0 {
		a.Table.Apply(change)
		a.Add(change)
	}
	return nil
}

// Add appends changes to the log, and leaves the Table as it is.
func (a *Access) Add(changes ...*pb.AccessChange) { a.others = append(a.others, changes...) }

// Replacements returns the changes that end the old keys of the names which a lost join may have replaced.
func (a *Access) Replacements() []*pb.AccessChange {
	if a.Proven {
		return a.mayBeReplaced
	}
	return slices.Concat(a.mayBeReplaced, a.Table.EndReplaced())
}

// NeedsConfirmation reports whether the restored cluster will wait for its admin. One that was itself still waiting does.
func (a *Access) NeedsConfirmation() bool { return !a.Proven || a.State.GetUnconfirmed() }

// Restore gives a restored cluster's first map its access, at this release's feature level. It returns the log that every node starts with.
// A rehearsal has none of the old clients, and so waits for no confirmation.
func (a *Access) Restore(m *pb.ClusterMap, rootKey, author string, now time.Time, rehearsal bool) (log [][]byte) {
	m.Values = register.With(slices.DeleteFunc(m.Values, register.Owns), pb.FirstValues())
	last := &pb.AccessChange{Event: pb.AccessChange_UNPROVEN_RESTORE, Retentions: register.RetentionsOf(m), RootKey: rootKey, Machines: register.MachinesOf(m)}
	if a.Issuer != nil {
		last.Issuer = a.Issuer.Public
		m.Values = register.With(m.Values, []*pb.Value{control.FirstIssuerValue(a.Issuer)})
	}
	if a.Proven {
		last.Event = pb.AccessChange_RESTORE
	}
	if a.Origin != nil {
		last.Acts = []*pb.Act{a.Origin}
	}
	changes := slices.Concat(a.others, a.Replacements(), []*pb.AccessChange{last})
	if rehearsal {
		changes = append(changes, &pb.AccessChange{Event: pb.AccessChange_CONFIRMATION})
	}
	log, m.Access = slices.Clone(a.Changes), a.State
	for _, change := range changes {
		change.Author, change.TimeMs = author, now.UnixMilli()
		var encoded []byte
		encoded, m.Access = register.Append(m.Access, change)
		log = append(log, encoded)
	}
	m.Settings.SpareRoom = false
	return log
}
