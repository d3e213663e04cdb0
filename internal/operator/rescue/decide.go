package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/lineage"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// A restore gathers evidence, decides, and carries the plan out. Package deploy has the first and the last step.
// Decide does no I/O, reads no clock, and changes nothing that it is given.
//
// Invariants of a plan that has no objection:
//   - The new cluster has no verdict that a loss or another restore has given up (decide_history.go), and no access that was taken away.
//   - No other cluster of its CA can serve, unless the admin has stated something false (decide_ending.go).
//   - A restore that never started has decided nothing. It can only have raised the floor, or found a revocation (adminrecord/served.go).
//   - Where the evidence can't show one of those, Unknown says so.

// Evidence is all that a restore knows.
type Evidence struct {
	// Source is the manifest, Censuses has one for each of its parts, and SourceLog is its access log.
	Source    *pb.Backup
	Censuses  []Census
	SourceLog [][]byte
	// SignedByNodes says that the source is an archive, whose signatures have been verified.
	SignedByNodes bool
	// Record has the admin's old files applied. It has no Head if none could be read, and RecordFailure then says why.
	Record        *adminrecord.State
	RecordFailure error
	// Remnant is nil, or what the place has in place of a record that lacks the source's mark. Another restore may have begun that.
	Remnant *adminrecord.State
	// RecordPlace is where the record is, or will be begun.
	RecordPlace string
	// RecordNamed says that the admin's imported files lead to a record, even if the source names none.
	RecordNamed bool
	// Old is what answers at the old clusters' addresses.
	Old *OldMachines
	// CA is the admin's, Issuer is the new cluster's, and RootKeys are the IDs in the admin's file.
	CA       *pki.CA
	Issuer   *pki.Issuer
	RootKeys []string
	Statements
}

// Statements are what an admin says that no evidence can show.
type Statements struct {
	// Rehearsal gives the new cluster a CA of its own, so that it can neither pass for the real one nor harm it.
	Rehearsal bool
	// OldClusterIsOff says that no machine of the old cluster runs.
	OldClusterIsOff bool
	// RecordIsLost says that the record has been destroyed. It has no effect if the record can be read.
	RecordIsLost bool
	// TrustUnsigned says that a backup is genuine, though it lacks the signature that it should have.
	TrustUnsigned bool
	// UseRootKey is the ID of the key to go on under. If it is empty, that is the last one known to have been in use.
	UseRootKey string
	// UseReplacedCA goes on under the profile's CA, though another has replaced it.
	UseReplacedCA bool
	// UnusedTokens has the IDs of tokens that were to replace an appliance, and with which none has joined.
	UnusedTokens []string
}

// RestorePlan is what a restore will do.
type RestorePlan struct {
	// Backup is the source's manifest, with the root key, the settings and the ceiling on IDs that the new cluster takes.
	Backup *pb.Backup
	Access *Access
	// Shortened are the parts that have verdicts which were given up.
	Shortened []Shortened
	// Doubted are the parts that have verdicts which may have been given up.
	Doubted []Shortened
	// SpareRootKeys are the IDs of the keys in the file that the backup does not need.
	SpareRootKeys []string
	// LaterRootKey is the ID of a key that was put in use after the backup, if the file lacks it.
	LaterRootKey string
	// Unsigned says why nothing shows that the source is genuine, or is empty.
	Unsigned string
	Ending
	// Unknown has a sentence for each thing that the evidence can't rule out.
	Unknown []string
	// Objections say what the admin must do or state first. While there is one, the plan may only be shown.
	Objections []error

	// passed has, for each part, the cuts that its log goes on beyond, with or without verdicts.
	passed []History
	// mayDoubt says that some part's log goes on beyond a cut that is unsure, with or without verdicts.
	mayDoubt bool
	// askedRootKey and testimony are recorded for a restore that is made in place of this one.
	askedRootKey string
	testimony    []*pb.Recovery_Testimony
}

// FloorByClocks says what follows if a new epoch's floor can't be put above the anchors' ceiling on IDs.
const FloorByClocks = "Their dates are taken to be under 11 minutes ahead of the clocks. If the cluster's time has ever been further ahead than it is now, " +
	"a lost ID from that time can get a second verdict, so don't retry any ID that is dated later than that"

// decision is Decide's work in progress.
type decision struct {
	Evidence
	*RestorePlan
	clusters []*adminrecord.Cluster
	served   adminrecord.Served
	oldFiles *lineage.Lineage
	// hasRecord says that the record was read. If it is false, the record is lost, or the cluster never had one.
	hasRecord bool
	// vouched says that warm anchors hold all that the last cluster's nodes have ever anchored.
	vouched bool
}

// Decide returns the plan. It fails if there is none that an admin could confirm.
func Decide(e Evidence) (_ *RestorePlan, err error) {
	d := &decision{Evidence: e, RestorePlan: &RestorePlan{Backup: e.Source.CloneVT()}, hasRecord: e.Record.Head != nil}
	d.served = e.Record.Served()
	d.askedRootKey = d.served.AskedRootKey
	for i, part := range d.Backup.Parts {
		d.Backup.Parts[i] = e.Censuses[i].Proven(part)
	}
	if d.clusters, err = e.Record.Clusters(); err != nil {
		return nil, err
	}
	if d.oldFiles, err = lineage.Merge(e.Record.OldLineages); err != nil {
		return nil, err
	}
	for _, step := range []func() error{d.weighRecord, d.weighSignature, d.mergeAccess, d.chooseRootKey, d.planEnding, d.followHistory, d.raiseCeiling} {
		if err := step(); err != nil {
			return nil, errors.Join(append(d.Objections, err)...)
		}
	}
	return d.RestorePlan, nil
}

// RecordWasLost reports whether the cluster has had a record, and that can't be read. A source of release 0.5 names none.
func (e *Evidence) RecordWasLost() bool {
	neverBegun := errors.Is(e.RecordFailure, adminrecord.ErrAbsent) || errors.Is(e.RecordFailure, adminrecord.ErrUnnamed)
	return e.RecordFailure != nil && (e.Source.Map.RecordPlace() != "" || e.RecordNamed || !neverBegun)
}

var errReplacedCA = errors.New("this profile's CA has been replaced, so the restored cluster would serve its thief, and no current profile: use the newest admin.toml and ca.key. " +
	"If those are lost, or the replacement was not yours or never finished, add --use-replaced-ca, and replace the CA again at once")

func (d *decision) weighRecord() error {
	const unseen = "whether, after the source was made, a name was revoked, a key or the CA was replaced, a loss was accepted, or the cluster was restored. " +
		"After a loss or a restore, this cluster may have verdicts that were given up. Ask every admin"
	own := adminrecord.FindCluster(d.clusters, d.Source.Map.RestoreTag())
	switch lost := d.RecordWasLost(); {
	case errors.Is(d.RecordFailure, adminrecord.ErrOtherCA) && !d.Rehearsal && !d.UseReplacedCA:
		return errReplacedCA
	case lost && !d.RecordIsLost && !d.Rehearsal:
		return fmt.Errorf("%w. It has the revocations, losses and restores that followed the source. If it is elsewhere, name that place with --record. "+
			"If it has been destroyed, add --record-is-lost", d.RecordFailure)
	case lost:
		d.Unknown = append(d.Unknown, "Without the record it is unknown "+unseen)
	case !d.hasRecord:
		d.Unknown = append(d.Unknown, "The source names no record. If the cluster was given one later, name its place with --record. "+
			"Beyond this admin's files and the old anchors, it is unknown "+unseen)
	case d.Record.Origin == pb.RecordEntry_LOSS && (own == nil || own.BeforeRecord):
		d.Unknown = append(d.Unknown, "The record was begun again after the source's cluster was made. For the time before that, it is unknown "+unseen)
	case own == nil || d.Source.Map.RecordPlace() == "":
		d.Unknown = append(d.Unknown, "The source is older than the record. A restore under release 0.5 is unknown to it, unless that admin's files were imported")
	}
	if starts := d.Record.OpenStarts; len(starts) > 0 && !d.Rehearsal {
		return fmt.Errorf("%s began to start the cluster at %s, and has not recorded the end of that, so it may yet serve. Repeat that resume. "+
			"If the command has ended and the cluster is gone, withdraw it: ledgerlock resume --withdraw --record %s",
			starts[0].Author, starts[0].At.UTC().Format(time.RFC3339), d.RecordPlace)
	}
	return nil
}

func (d *decision) weighSignature() error {
	if d.SignedByNodes {
		return nil
	}
	doubt, suspect := JudgeSignature(d.Source, d.CA, d.Record)
	if suspect && !d.TrustUnsigned && !d.Rehearsal {
		return ErrSuspect(doubt)
	}
	if d.Unsigned = doubt; doubt != "" {
		d.Unknown = append(d.Unknown, "It is unknown whether the source is genuine, since "+doubt+". By confirming, you state that nobody has forged it")
	}
	return nil
}

// mergeAccess takes the access log, and weighs what the old anchors say of it.
func (d *decision) mergeAccess() (err error) {
	m := d.Backup.Map
	if len(d.served.Log) == 0 && m.LevelInUse() < pb.Level2 && d.Record.HasLaterSettings(m) {
		carrySettings(m, d.Record.OldSettings)
	}
	found := d.served.Found
	if d.Remnant != nil {
		left := d.Remnant.Served().Log
		found = slices.Concat(found, left[shared(d.SourceLog, left):])
	}
	if d.Access, err = MergeAccess(d.Backup, d.SourceLog, d.served.Log, d.Record.Outside, found...); err != nil {
		return err
	}
	if d.Access.Table.Replaced(d.Issuer.CA) && !d.Rehearsal && !d.UseReplacedCA {
		return errReplacedCA
	}
	d.testimony = d.Old.testimony(d.Access.Machines, d.succeeded, d.served.Testimony)
	anchored := map[string]Anchored{}
	for _, t := range d.testimony {
		anchored[t.Node] = Anchored{Records: t.Records, Vouched: t.Vouched}
	}
	d.vouched = d.Access.vouchedBy(anchored)
	d.Access.Prove(anchored)
	begunAnew := d.Record.Origin == pb.RecordEntry_LOSS && d.served.Last == nil // The record is still as lost as it was for that restore.
	d.Access.Proven = d.Access.Proven && !begunAnew && !d.RecordWasLost()
	d.Access.KeepRetirement(d.Issuer, d.anchoredRecords(anyName))
	return d.Access.RevokeUnused(d.UnusedTokens)
}

// anchoredRecords returns those of the nodes with some names that the old anchors have shown, to this restore or to one that never started.
func (d *decision) anchoredRecords(wanted func(node string) bool) (records []*pb.Record) {
	for _, t := range d.testimony {
		if wanted(t.Node) {
			records = append(records, t.Records...)
		}
	}
	return records
}

func anyName(string) bool { return true }

// carrySettings gives a map from before the access log the quotas and the retentions of a later one.
func carrySettings(m, later *pb.ClusterMap) {
	s := m.Settings
	s.ContentsRetentionMs = pb.LongerRetention(s.ContentsRetentionMs, later.Settings.GetContentsRetentionMs())
	s.HistoryRetentionMs = pb.LongerRetention(s.HistoryRetentionMs, later.Settings.GetHistoryRetentionMs())
	m.Values = register.With(slices.DeleteFunc(m.Values, func(v *pb.Value) bool { return strings.HasPrefix(v.Name, pb.QuotaPrefix) }), later.Values)
}

// tagIn returns the end of a machine's name. In a restored cluster that is the restore's tag.
func tagIn(machine string) string { return machine[strings.LastIndex(machine, "-")+1:] }

// tagOf returns the tag of a machine's cluster. It is empty unless the name ends with that of a restore which some evidence names.
func (d *decision) tagOf(machine string) string {
	tag := tagIn(machine)
	names := func(a OldAnchor) bool { return slices.Contains(a.Report.Retirement.GetSuccessors(), tag) }
	if adminrecord.FindCluster(d.clusters, tag) != nil || tag == d.Source.Map.RestoreTag() || slices.ContainsFunc(d.Old.Anchors, names) {
		return tag
	}
	return ""
}

// clusterOf returns the known cluster that has a machine, or nil.
func (d *decision) clusterOf(machine string) *adminrecord.Cluster {
	return adminrecord.FindCluster(d.clusters, d.tagOf(machine))
}

// chooseRootKey settles which key the new cluster uses, and checks that the file has all that are needed.
func (d *decision) chooseRootKey() error {
	if d.UseRootKey != "" && !slices.Contains(d.RootKeys, d.UseRootKey) { // The argument may be the key itself, so it is not shown.
		return errors.New("--use-root-key is not the ID of any key in the file of --root-keys")
	}
	backedUp := RootKeyInUse(d.Source, d.Censuses)
	inUse, doubt := d.lastRootKey(backedUp)
	if inUse != backedUp && !slices.Contains(d.RootKeys, inUse) {
		d.LaterRootKey, inUse = inUse, backedUp
		doubt = fmt.Errorf("the file of --root-keys lacks the later root key %q, and an older one may have leaked. Add it, or name another with --use-root-key", d.LaterRootKey)
	}
	switch {
	case d.UseRootKey != "":
		inUse = d.UseRootKey
	case doubt != nil:
		d.Objections = append(d.Objections, doubt)
	}
	if d.Backup.RootKey = inUse; inUse == "" {
		d.Backup.RootKey = d.RootKeys[0]
	}
	needed := []string{d.Backup.RootKey}
	for i := range d.Censuses {
		needed = append(needed, d.Censuses[i].RootKeys()...)
	}
	for _, id := range needed {
		if !slices.Contains(d.RootKeys, id) {
			return fmt.Errorf("the file of --root-keys does not open the backup: it lacks the root key %s, which the nodes had when the backup was taken", id)
		}
	}
	d.SpareRootKeys = slices.DeleteFunc(slices.Clone(d.RootKeys), func(id string) bool { return slices.Contains(needed, id) })
	return nil
}

// lastRootKey returns the one that was last put in use or asked for. It returns an error too, if nothing orders that and the backup's.
func (d *decision) lastRootKey(backedUp string) (id string, doubt error) {
	common := shared(d.SourceLog, d.served.Log)
	later := cmp.Or(d.served.AskedRootKey, lastRootKeyIn(d.served.Log[common:]))
	if later == "" || later == backedUp {
		return backedUp, nil
	}
	if lastRootKeyIn(d.SourceLog[common:]) != "" || d.Source.Map.LevelInUse() < pb.Level2 && len(d.served.Log) == 0 {
		doubt = fmt.Errorf("the backup has the root key %s in use, an admin has asked for %q, and either may be the later one. Name the key with --use-root-key", backedUp, later)
	}
	return later, doubt
}

func lastRootKeyIn(log [][]byte) string {
	for _, encoded := range slices.Backward(log) {
		if change := new(pb.AccessChange); change.UnmarshalVT(encoded) == nil && change.RootKey != "" {
			return change.RootKey
		}
	}
	return ""
}

// raiseCeiling leaves in the map the latest date of any ID that is known to have been decided. Restored puts the floor above that.
func (d *decision) raiseCeiling() error {
	m := d.Backup.Map
	var anchored int64
	for _, r := range d.anchoredRecords(anyName) {
		anchored = max(anchored, r.IdCeilingMs)
	}
	ceiling := max(anchored, m.IDCeiling())
	for _, c := range d.clusters {
		ceiling = max(ceiling, c.FloorMillis-1)
		if c.MayHaveServed && c.FloorMillis > 0 { // While its floor is ahead of the clocks, a cluster decides IDs just above that.
			ceiling = max(ceiling, proof.LatestID(0, c.FloorMillis))
		}
	}
	m.Values = register.With(m.Values, []*pb.Value{pb.IDCeilingValue(ceiling)})
	if (!d.vouched || m.LevelInUse() < pb.Level4) && !d.Rehearsal {
		d.Unknown = append(d.Unknown, "No anchors vouch for the IDs that were decided after the source was made. "+FloorByClocks)
	}
	return nil
}

// Map returns the new cluster's first map, on the machines of another. It has no access yet. Seeds has the digest of each part's seed.
func (p *RestorePlan) Map(machines *pb.ClusterMap, seeds [][]byte, now time.Time) (*pb.ClusterMap, error) {
	m, err := Restored(p.Backup, machines, now)
	if err != nil {
		return nil, err
	}
	for i, shard := range m.Shards[1:] {
		shard.Loss.Seed = seeds[i]
	}
	for _, s := range slices.Concat(p.Shortened, p.Doubted) { // A position before the end of such a log no longer shows that a verdict has come through.
		for loss := m.Shards[1+s.Part].Loss; loss != nil; loss = loss.Earlier {
			loss.RolledBack = true
		}
	}
	return m, nil
}

// Entry is what the restore claims in the record, but for the access log. The directory is that of a development cluster.
func (p *RestorePlan) Entry(m *pb.ClusterMap, dir string) *pb.RecordEntry {
	restore := &pb.Recovery_Restore{Source: p.Backup.Map.RestoreTag(), Dir: dir, AskedRootKey: p.askedRootKey, Testimony: p.testimony}
	restore.AddedChanges, restore.EndingChanges = uint32(len(p.Access.others)), uint32(len(p.Access.Replacements()))
	for _, doubted := range p.Doubted {
		restore.UnsureCuts = append(restore.UnsureCuts, doubted.History...)
	}
	for _, shard := range m.Shards[1:] {
		restore.Cuts = append(restore.Cuts, m.CutAt(shard))
	}
	// The end of such a log is no point of the true history, and another cluster may have used its IDs and indexes.
	restore.Cuts = append(restore.Cuts, slices.Concat(p.passed...)...)
	_, floor := control.LatestLoss(m)
	return &pb.RecordEntry{Serving: new(m.RestoreTag()), Recovery: &pb.Recovery{Restore: restore, FloorMs: floor}}
}
