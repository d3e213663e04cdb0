package deploy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/operator/lineage"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/accesslog"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Executing a plan takes these steps.
//
//  1. The seeds are cut, and put in the nodes' folders, out of sight.
//  2. The old anchors are retired, and the plan is made again from their last reports. From here on the old cluster has ended.
//  3. The restore claims the record's next number. That fails if anything has been recorded since the plan.
//  4. It names its cluster to the old anchors, where restores meet that share no record.
//  5. The rest of the folders is written, with a note of the attempt. Only then do they appear.
//
// If the nodes fetch their own shards, restore_fetch.go takes the place of the first step.
// A repeat finishes an attempt that has left its note. It begins any other afresh: a cluster that has never started has given up nothing.

// MemoryWait is how long a restore watches the addresses of anchors that it can't retire. By then the memory of one that was only stopped has expired.
const MemoryWait = 2 * anchor.MemoryExpiry

// Execute makes the cluster, as Init does. Every name gets a tag of this restore's own. Names are what machines
// know each other by, so one of another restore, or of the old cluster, can't join this one even at the same address.
func (r *Restore) Execute(ctx context.Context) error {
	if err := errors.Join(r.Objections...); err != nil {
		return err
	}
	if err := r.checkRecordIsWritable(ctx); err != nil {
		return err
	}
	inUse := r.rootKeys.Named(r.Backup.RootKey)
	others := slices.DeleteFunc(slices.Clone(r.rootKeys), func(key seal.RootKey) bool { return key == inUse[0] })
	c := newCluster{issuer: r.Evidence.Issuer, rootKeys: slices.Concat(inUse, others)}
	if err := c.encryptKeys(); err != nil { // This must not fail once the old cluster has been ended.
		return err
	}
	t := r.options.Topology
	t.Tag(r.tag)
	if err := t.Complete(); err != nil {
		return err
	}
	machines := machineNames(t)
	if r.options.Fetch != nil {
		if err := r.fetch(ctx, c); err != nil {
			return err
		}
		machines = namesOf(t.Anchors)
	}
	_, err := create(r.options.Dir, t, machines, func(scratch string) (newCluster, error) {
		c.attempt = &Attempt{Tag: r.tag, Request: r.options.Request, Machines: machines, Rehearsal: r.Evidence.Rehearsal, Fetched: r.Fetched != nil}
		c.announce = func() error { return c.attempt.announce(ctx, r.admin, r.record, r.options) }
		c.tidy = func() error {
			r.Close()
			return os.RemoveAll(filepath.Join(r.options.Dir, fetchingDir))
		}
		err := r.prepare(ctx, &c, scratch)
		return c, err
	})
	return err
}

// checkRecordIsWritable comes before the long work, and again just before the old cluster is ended.
func (r *Restore) checkRecordIsWritable(ctx context.Context) error {
	if r.Evidence.Rehearsal {
		return nil
	}
	if err := r.record.CheckWritable(ctx); err != nil {
		return fmt.Errorf("this run has left the old cluster as it was, since it can't write the record: %w. "+
			"If that place will never take a write again, copy all of it to one that does, and name that with --record", err)
	}
	return nil
}

// prepare takes the first four steps.
func (r *Restore) prepare(ctx context.Context, c *newCluster, scratch string) error {
	t, rehearsal := r.options.Topology, r.Evidence.Rehearsal
	seeds, err := r.cutSeeds(ctx)
	if err != nil {
		return err
	}
	m, err := r.Map(t.ClusterMap(), seeds, time.Now())
	if err != nil {
		return err
	}
	if err := r.completeMap(m); err != nil { // This must not fail once the old cluster has been ended.
		return err
	}
	if err := r.placeSeeds(ctx, m, scratch); err != nil {
		return err
	}
	if !rehearsal {
		if err := r.endOld(ctx); err != nil {
			return err
		}
		if m, err = r.Map(t.ClusterMap(), seeds, time.Now()); err != nil { // The anchors' ceiling may have risen.
			return err
		}
	}
	if err := r.completeMap(m); err != nil {
		return err
	}
	earlier, err := enrolment.Notes{Admin: r.admin}.KeysLacking(r.Access.Table)
	if err != nil {
		return err
	}
	r.Access.Add(earlier...)
	log := r.Access.Restore(m, r.Backup.RootKey, pki.FirstAdminName, time.Now(), rehearsal)
	if c.clusterMap = m; !rehearsal {
		if err := r.takeOver(ctx, m, log, c.attempt); err != nil {
			return err
		}
	}
	if r.Fetched != nil {
		return writeStart(scratch, &pb.FetchStart{Map: m, AccessLog: log, Orders: r.orders, UnboundRun: r.run})
	}
	for _, node := range m.Nodes {
		if err := accesslog.Seed(host.DirAt(filepath.Join(scratch, node.Name, folder.DataDir, folder.LogDir)), log); err != nil {
			return err
		}
	}
	return nil
}

// takeOver takes the third and the fourth step, and adds to the attempt what a repeat needs to know of them.
func (r *Restore) takeOver(ctx context.Context, m *pb.ClusterMap, log [][]byte, attempt *Attempt) error {
	if err := (enrolment.Notes{Admin: r.admin}).HandOn(filepath.Join(r.options.Dir, profile.AdminFile)); err != nil {
		return err
	}
	if err := r.claim(ctx, m, log); err != nil {
		return err
	}
	attempt.Record, attempt.Successors = r.record.Place(), r.Successors
	attempt.StartsUnasked, attempt.Unconfirmed = m.Settings.Development, r.Access.NeedsConfirmation()
	for _, a := range r.Evidence.Old.Anchors {
		attempt.Retired = append(attempt.Retired, a.AnchorInfo)
	}
	return r.nameSuccessor(ctx, m)
}

// completeMap adds what takes a private key: the CA's word on the disowned nodes, and a key for the online issuer.
// The record gets that key's public half with the claim, so no later restore loses it.
func (r *Restore) completeMap(m *pb.ClusterMap) error {
	disowned, err := disownedValue(r.Evidence.Issuer, m.ToDisown())
	if err != nil {
		return err
	}
	m.Values = slices.DeleteFunc(register.With(m.Values, []*pb.Value{disowned}), func(v *pb.Value) bool { return v == disowned && v.Data == nil })
	if r.Access.Table.NewestIssuer() != nil || r.Access.Table.IsReplacingCA() { // The former CA's clients then need the issuer.
		r.Access.Issuer = new(pb.IssuerKey)
		r.Access.Issuer.Public, r.Access.Issuer.Wrapped, err = r.rootKeys.NewIssuerKey(r.Backup.RootKey)
	}
	return err
}

// Waits reports whether the restore will take MemoryWait. On loopback, memory never expires, and the restore ends it itself.
func (r *Restore) Waits() bool {
	anchors := slices.Concat(r.Unreached, r.Forgetful)
	if r.Strangers != "" { // Those machines are taken to be where the known ones are.
		anchors = append(anchors, r.Evidence.Old.Anchors[0].AnchorInfo)
	}
	return slices.ContainsFunc(anchors, func(a *pb.AnchorInfo) bool { return !topology.IsLoopback(a.Address) })
}

// endOld ends the old clusters. It can't be undone.
func (r *Restore) endOld(ctx context.Context) error {
	if err := r.checkRecordIsWritable(ctx); err != nil {
		return err
	}
	shown := r.RestorePlan
	for end := time.Now().Add(MemoryWait); ; {
		if err := r.lookForOld(ctx); err != nil {
			return err
		}
		if err := r.decideAgain(shown); err != nil {
			return err
		}
		if err := r.rescuer.Retire(ctx, r.Evidence.Old); err != nil {
			return err
		}
		if err := r.decideAgain(shown); err != nil { // Only now are the anchors' records final.
			return err
		}
		left := time.Until(end)
		if !r.Waits() || left <= 0 {
			break
		}
		r.rescuer.Progress(fmt.Sprintf("waiting %s more, until anchors that were only stopped have lost their memory", left.Round(time.Second)))
		host.Sleep(ctx, host.Real, min(left, 10*time.Second))
	}
	for _, a := range r.Unreached {
		if err := folder.EndMemory(folder.MemoryBase(), r.Evidence.Issuer.CA, a.Name); err != nil {
			return err
		}
		for _, dir := range r.Unasked {
			folder.SpendFirstStart(filepath.Join(dir, a.Name))
		}
	}
	return nil
}

// decideAgain fails unless the evidence as it stands gives a plan that the admin has confirmed by confirming another.
func (r *Restore) decideAgain(shown *rescue.RestorePlan) error {
	if err := r.decide(); err != nil {
		return err
	}
	if i := slices.IndexFunc(r.Rivals, func(tag string) bool { return !slices.Contains(shown.Rivals, tag) }); i >= 0 {
		return errOvertaken(r.Rivals[i])
	}
	sameCuts := func(a, b rescue.Shortened) bool {
		return a.Part == b.Part && slices.EqualFunc(a.History, b.History, (*pb.HistoryCut).EqualVT)
	}
	if !slices.EqualFunc(r.Shortened, shown.Shortened, sameCuts) || !slices.EqualFunc(r.Doubted, shown.Doubted, sameCuts) {
		return errors.New("the old anchors now show other losses than the plan did, so run the command again")
	}
	return errors.Join(r.Objections...)
}

// claim records the new cluster just after the entry that the plan was made from, and has its map name that entry.
func (r *Restore) claim(ctx context.Context, m *pb.ClusterMap, log [][]byte) (err error) {
	var dir string
	if m.Settings.Development {
		if dir, err = host.Abs(r.options.Dir); err != nil {
			return err
		}
	}
	e := r.Entry(m, dir)
	r.recorded.SetLog(e, log)
	e.OldFiles, e.NodeAddresses, e.AnchorAddresses = r.oldFiles.GetOldFiles(), r.Evidence.Record.NodeAddresses, r.Evidence.Record.AnchorAddresses
	var claimed *adminrecord.Entry
	switch {
	case r.recorded.Head != nil:
		claimed, err = r.record.Claim(ctx, r.recorded.Head, e)
	case r.Evidence.RecordWasLost():
		claimed, err = r.record.Begin(ctx, pb.RecordEntry_LOSS, e)
	default:
		claimed, err = r.record.Begin(ctx, pb.RecordEntry_UPGRADE, e)
	}
	if errors.Is(err, adminrecord.ErrChanged) {
		return fmt.Errorf("%w. That may be another restore, so this one makes no cluster. Run the command again", err)
	} else if err != nil {
		return err
	}
	mark := claimed.Mark()
	mark.Addresses = m.AddressesHash()
	m.SetRecord(r.record.Place(), mark)
	return nil
}

// nameSuccessor tells the old anchors of the new cluster. A cluster that names no record is also ended in the file that its resume reads.
func (r *Restore) nameSuccessor(ctx context.Context, m *pb.ClusterMap) error {
	old, source := r.Evidence.Old, r.Evidence.Source.Map
	if err := r.rescuer.Retire(ctx, old, r.tag); err != nil {
		return err
	}
	if rival := r.Overtaken(old, r.tag); rival != "" {
		return errOvertaken(rival)
	}
	if source.RecordPlace() != "" {
		return nil
	}
	_, err := lineageOf(r.admin).Change(ctx, func(l *lineage.Lineage) error {
		l.Replace(lineage.New(m), source.RestoreTag(), slices.Concat(r.Retiring, rescue.NamesOf(r.Unreached)), time.Now())
		return nil
	})
	if err != nil {
		return fmt.Errorf("the old cluster names no record, so its end is noted beside the profile. Copy that directory to where it can be written: %w", err)
	}
	return nil
}

func errOvertaken(tag string) error {
	return fmt.Errorf("the restore %s has made another cluster meanwhile, so this one makes none. To replace that cluster, restore again", tag)
}

// attemptFile is in unfinishedDir.
const attemptFile = ".attempt"

// Attempt is what a restore notes beside the folders that it has written.
type Attempt struct {
	Tag string `json:"tag"`
	// Request is as in RestoreOptions.
	Request  string   `json:"request"`
	Machines []string `json:"machines"`
	// Fetched says that its nodes have fetched their shards, and wait for the map in startFile.
	Fetched bool `json:"fetched"`
	// A rehearsal has none of the other fields.
	Rehearsal bool `json:"rehearsal"`
	// Record is the place that has its claim.
	Record string `json:"record"`
	// StartsUnasked says that its folders need no word.
	StartsUnasked bool `json:"starts_unasked"`
	// Retired has the old anchors that name it as their successor, and Successors the other restores that its plan knew of.
	Retired    []*pb.AnchorInfo `json:"retired"`
	Successors []string         `json:"successors"`
	// Unconfirmed says that the cluster will wait for its admin to confirm its access.
	Unconfirmed bool `json:"unconfirmed"`
}

func (a *Attempt) write(scratch string) error {
	data, err := json.Marshal(a)
	if err != nil {
		return err
	}
	return host.WriteFile(host.DirAt(scratch), attemptFile, data)
}

var errUnfinishedReplaced = errors.New("a later restore has made another cluster meanwhile, in place of this one's: empty the directory")

// announce comes just before the folders appear, and fails if another restore has replaced their cluster.
func (a *Attempt) announce(ctx context.Context, admin *profile.Profile, record *adminrecord.Record, o RestoreOptions) (err error) {
	if a.Fetched { // This may wait for long, so the record is asked afterwards. The nodes can do nothing without their anchors.
		err = startNodes(ctx, admin, o)
	}
	if err != nil || a.Rehearsal {
		return err
	}
	_, err = record.Append(ctx, a.Tag, &pb.RecordEntry{Recovery: &pb.Recovery{StartsUnasked: a.StartsUnasked}})
	if errors.Is(err, adminrecord.ErrReplaced) {
		return errUnfinishedReplaced
	}
	return err
}

// FinishRestore settles the attempt that was interrupted in a directory, if any. It returns that if the directory now has its cluster.
func FinishRestore(ctx context.Context, admin *profile.Profile, rescuer *rescue.Admin, dir string, o RestoreOptions) (*Attempt, error) {
	scratch := filepath.Join(dir, unfinishedDir)
	if MustBeFree(filepath.Join(scratch, attemptFile)) == nil {
		return nil, nil
	}
	lock, err := host.DirAt(dir).Lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	a := new(Attempt)
	data, err := os.ReadFile(filepath.Join(scratch, attemptFile))
	if err == nil {
		err = json.Unmarshal(data, a)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("the note of the interrupted restore in %s: %w", scratch, err)
	case a.Record == "" && !a.Rehearsal:
		return nil, fmt.Errorf("release 0.5 was interrupted in a restore into %s: repeat it with that release, or empty that directory", dir)
	case a.Request != o.Request:
		return nil, fmt.Errorf("a restore into %s was interrupted once it had made its cluster: to finish it, repeat it with %s", dir, a.Request)
	}
	var record *adminrecord.Record
	if !a.Rehearsal {
		ending := rescue.Ending{Successors: a.Successors}
		if rival := ending.Overtaken(rescuer.FindOld(ctx, &pb.ClusterMap{Anchors: a.Retired}), a.Tag); rival != "" {
			return nil, errOvertaken(rival)
		}
		if record, err = adminrecord.For(admin, nil, a.Record, o.Timeout); err != nil {
			return nil, err
		}
		record.AnyCA = o.UseReplacedCA
	}
	o.Dir = dir
	if err := a.appear(ctx, admin, record, o); err != nil {
		return nil, err
	}
	for _, name := range []string{seedsDir, fetchingDir, unfinishedDir} { // The note goes last, so a repeat can finish this too.
		if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
			return nil, err
		}
	}
	return a, nil
}

// appear announces an interrupted attempt, and moves the rest of its files into place.
// If its admin's profile is there, all that has been done, and the cluster may have served since.
func (a *Attempt) appear(ctx context.Context, admin *profile.Profile, record *adminrecord.Record, o RestoreOptions) error {
	scratch := filepath.Join(o.Dir, unfinishedDir)
	moved := func(name string) bool { return MustBeFree(filepath.Join(scratch, name)) == nil }
	if taken := MustBeFree(filepath.Join(o.Dir, profile.AdminFile)); errors.Is(taken, errExists) && moved(profile.AdminFile) {
		return nil
	} else if taken != nil {
		return taken
	}
	if err := a.announce(ctx, admin, record, o); err != nil {
		return err
	}
	return moveAll(scratch, o.Dir, slices.DeleteFunc(slices.Concat(caFiles(), a.Machines, []string{profile.AdminFile}), moved))
}
