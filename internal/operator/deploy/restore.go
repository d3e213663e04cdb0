package deploy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/fetch"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// A restore gathers its evidence (this file), has rescue.Decide make a plan of that, and executes the plan (restore_execute.go).

// Restore is a verified source, with all that it takes to make a cluster of it.
type Restore struct {
	*rescue.RestorePlan
	Evidence rescue.Evidence
	// Fetched is set by Execute, if the nodes have fetched their own shards.
	Fetched *fetch.Fetched

	options  RestoreOptions
	admin    *profile.Profile
	rescuer  *rescue.Admin
	source   rescue.Source
	tag      string
	rootKeys seal.RootKeys
	// lock is that of seedsDir, or of fetchingDir.
	lock io.Closer
	// note is that of the nodes which an earlier run has written, or nil. Orders are what the nodes have fetched, and run is as in fetch.Command.
	note   *fetchNote
	orders map[string]*pb.FetchOrder
	run    string
	// surveyed is the retention by which the source's censuses count the contents that stay dropped.
	surveyed time.Duration
	// places are maps with the addresses at which to look for the old clusters.
	places []*pb.ClusterMap
	// record is where the restore makes its claim. Recorded is what that had before the old files were applied, and oldFiles is their entry, or nil.
	record   *adminrecord.Record
	recorded adminrecord.State
	oldFiles *pb.RecordEntry
}

// RestoreOptions are an admin's choices for a restore.
type RestoreOptions struct {
	rescue.Statements
	// Dir is where Execute will make the cluster. It is empty if the restore is only to be shown.
	Dir string
	// Fetch, unless it is nil, has the nodes read the source. Otherwise their folders carry the data.
	Fetch *FetchOptions
	// Request is the command's flags. Only a repeat with the same ones finishes a restore that was interrupted.
	Request string
	// RootKeysPath is a file with all the root keys that the backup needs.
	RootKeysPath string
	// Record is where the record is, if the source does not say. If it is lost, it is begun again there.
	Record string
	// Timeout is for each wait for the record.
	Timeout time.Duration
	// These replace the backup's retentions, unless they are nil. A retention that was lengthened without the record's knowledge
	// has to be given here, since the cluster starts to drop history before an admin could change it.
	ContentsRetention, HistoryRetention *time.Duration
	// Topology is the new cluster's. It may set the periods, and lengthen the retentions. It may be the old cluster's, so it never shortens one.
	Topology *topology.Topology
	// OldAddresses may be nil. It has more places at which the old cluster may be.
	OldAddresses *pb.ClusterMap
	// Origin says, for the admin log, what the cluster is restored from. It may be nil.
	Origin *pb.Act
	// Progress is called whenever the work on the backup has moved on. It may be nil.
	Progress func(step string)
}

func (o *RestoreOptions) timeout() time.Duration {
	return cmp.Or(o.Timeout, adminrecord.DefaultTimeout)
}

// PlanRestore verifies a source, unless the nodes will. It gathers the other evidence, and decides. It changes no cluster and no record. The result must be closed.
func PlanRestore(ctx context.Context, admin *profile.Profile, rescuer *rescue.Admin, from rescue.Source, o RestoreOptions) (*Restore, error) {
	if err := o.Topology.Complete(); err != nil {
		return nil, err
	}
	r := &Restore{options: o, admin: admin, rescuer: rescuer, source: from, tag: strings.ToLower(rand.Text()[:topology.TagLength])}
	err := r.gather(ctx)
	if err == nil {
		err = r.decide()
	}
	if err == nil && o.Fetch != nil {
		err = r.CheckFetchable(r.Evidence.Source)
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Restore) gather(ctx context.Context) (err error) {
	e := &r.Evidence
	e.Statements, e.CA, e.Old = r.options.Statements, r.admin.Credentials.CA, new(rescue.OldMachines)
	_, e.SignedByNodes = r.source.(*rescue.Archive)
	if err := r.chooseIssuer(); err != nil {
		return err
	}
	if r.rootKeys, err = profile.ParseSecret(r.options.RootKeysPath, folder.ParseRootKeys); err != nil {
		return err
	}
	for _, key := range r.rootKeys {
		e.RootKeys = append(e.RootKeys, key.ID())
	}
	if err := r.readSource(ctx); err != nil {
		return err
	}
	return r.lookAround(ctx) // This follows the long reading, so that the claim is likely to succeed.
}

// lookAround gathers the evidence that is not in the source.
func (r *Restore) lookAround(ctx context.Context) error {
	if err := r.readRecord(ctx); err != nil {
		return err
	}
	if err := r.checkTagIsUnused(); err != nil {
		return err
	}
	r.places = append(rescue.Places(r.Evidence.Source, r.Evidence.Record), r.options.OldAddresses)
	if r.Evidence.Remnant != nil {
		r.places = append(r.places, rescue.Places(r.Evidence.Source, r.Evidence.Remnant)...)
	}
	return r.lookForOld(ctx)
}

func (r *Restore) readSource(ctx context.Context) (err error) {
	e := &r.Evidence
	switch e.Source, err = r.source.Load(); {
	case err != nil:
		return err
	case !bytes.Equal(e.Source.Parts[0].Cluster, e.Issuer.CA.Cluster[:]):
		return errors.New("the backup and the profile are of different clusters")
	case e.Source.Rehearsal && !e.Rehearsal:
		return errors.New("the backup is of a rehearsal, so it can only be restored with --rehearsal")
	}
	if err := rescue.CheckWhole(e.Source); err != nil {
		return err
	}
	if a, ok := r.source.(*rescue.Archive); ok {
		a.KeepsHistory = r.options.asksForHistory(e.Source.Map.Settings)
	}
	if r.options.Fetch != nil {
		err = r.readManifestOnly(ctx)
	} else if e.Censuses, err = r.verify(ctx); err == nil {
		err = rescue.CheckRanges(e.Source, e.Censuses)
	}
	if err != nil {
		return err
	}
	e.SourceLog, err = rescue.AccessLogOf(r.source, e.Source)
	return err
}

// readRecord reads the record that the source names. If there is none, or the admin says that it is lost, it turns to the place
// in which the new cluster would begin one, since an earlier restore may have done that.
func (r *Restore) readRecord(ctx context.Context) error {
	e, o := &r.Evidence, r.options
	place, err := adminrecord.Named(r.admin, e.Source.Map)
	if err != nil {
		return err
	}
	named := place != ""
	e.RecordNamed = named
	if named {
		e.Record, e.RecordFailure = r.openRecord(ctx, o.Record)
	}
	if !named || e.RecordFailure != nil && o.RecordIsLost {
		given := cmp.Or(o.Record, o.Topology.Record)
		if given == "" && !o.Topology.Development {
			given = place
		}
		where, err := adminrecord.Choose(given, o.Topology.Development, filepath.Dir(r.admin.Path))
		if err == nil {
			e.Record, e.RecordFailure = r.openRecord(ctx, where)
		} else if e.RecordFailure = err; !o.Rehearsal {
			return fmt.Errorf("%w, and the new cluster needs one. %s", err, adminrecord.HowToName)
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if (r.record == nil || !r.record.Listed()) && !o.Rehearsal && (!named || o.RecordIsLost) { // It could not be begun there.
		return e.RecordFailure
	}
	e.Remnant = nil
	if errors.Is(e.RecordFailure, adminrecord.ErrShort) {
		e.Remnant, _ = r.record.ReadUnmarked(ctx) // One that fails for another reason too is as good as lost.
	}
	if e.RecordFailure != nil {
		e.Record, _ = adminrecord.Fold(nil) // No entries can't fail.
	}
	r.recorded = *e.Record
	old, err := adminrecord.ReadOldFiles(r.admin)
	if err != nil {
		return err
	}
	if r.oldFiles = old.Entry(e.Record); r.oldFiles == nil {
		return nil
	}
	return e.Record.Apply(r.oldFiles)
}

// openRecord reads the record in a place, or else in the one that the source names.
func (r *Restore) openRecord(ctx context.Context, where string) (s *adminrecord.State, err error) {
	if r.record, err = adminrecord.For(r.admin, r.Evidence.Source.Map, where, r.options.timeout()); err != nil {
		return nil, err
	}
	r.record.AnyCA = r.options.UseReplacedCA && !r.options.RecordIsLost // With both, the other CA's entries are given up.
	s, err = r.record.Read(ctx)
	r.Evidence.RecordPlace = r.record.Place()
	return s, err
}

func (r *Restore) lookForOld(ctx context.Context) error {
	if !r.Evidence.Rehearsal {
		r.Evidence.Old = r.rescuer.FindOld(ctx, r.places...)
		r.Evidence.Old.Running = slices.DeleteFunc(r.Evidence.Old.Running, r.isOwnNode)
	}
	return context.Cause(ctx)
}

// decide makes the plan from the evidence as it stands, with the admin's settings.
func (r *Restore) decide() error {
	plan, err := rescue.Decide(r.Evidence)
	if err != nil {
		return err
	}
	r.options.takeSettings(plan.Backup.Map.Settings)
	r.RestorePlan, plan.Access.Origin = plan, r.options.Origin
	return nil
}

// takeSettings gives a map's settings those of the topology and the options.
func (o *RestoreOptions) takeSettings(s *pb.Settings) {
	takeTopology(s, o.Topology)
	if o.ContentsRetention != nil {
		s.ContentsRetentionMs = o.ContentsRetention.Milliseconds()
	}
	if o.HistoryRetention != nil {
		s.HistoryRetentionMs = o.HistoryRetention.Milliseconds()
	}
}

// asksForHistory reports whether the new cluster is to keep history for ever, or for longer than its source.
// It is also enough to name the source's own retention, which may have been too short for a while, and mended since.
func (o *RestoreOptions) asksForHistory(source *pb.Settings) bool {
	s := source.CloneVT()
	o.takeSettings(s)
	old, kept := source.HistoryRetentionMs, s.HistoryRetentionMs
	return pb.LongerRetention(old, kept) == kept && (kept == 0 || kept != old || o.HistoryRetention != nil)
}

// takeTopology takes the settings that a topology file has set.
func takeTopology(s *pb.Settings, t *topology.Topology) {
	s.RotateEveryMs = cmp.Or(t.RotateEvery.Milliseconds(), s.RotateEveryMs)
	s.ElectionTimeoutMs = cmp.Or(t.ElectionTimeout.Milliseconds(), s.ElectionTimeoutMs)
	lengthen := func(millis *int64, to topology.Duration) {
		if to.Given() {
			*millis = pb.LongerRetention(*millis, to.Milliseconds())
		}
	}
	lengthen(&s.ContentsRetentionMs, t.ContentsRetention)
	lengthen(&s.HistoryRetentionMs, t.HistoryRetention)
}

// restoreIssuer returns the new cluster's CA. A rehearsal does without the key of the real one.
func restoreIssuer(admin *profile.Profile, tag string, rehearsal bool) (*pki.Issuer, error) {
	ca := admin.Credentials.CA
	if rehearsal {
		return pki.NewRehearsalIssuer(ca.Cluster, tag, time.Now())
	}
	if ca.Rehearsal() != "" {
		return nil, errors.New("the profile is a rehearsal's: use the real cluster's admin.toml, or add --rehearsal")
	}
	issuer, err := admin.Issuer()
	if err == nil {
		issuer.Restore = tag
	}
	return issuer, err
}
