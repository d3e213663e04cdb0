package adminrecord

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Whatever changes access is a change in the cluster's access log. So recording it is copying that log's new changes,
// whoever made them, and a command that was interrupted is finished by any later one.

// DefaultTimeout is for a caller that has no time-out of its own for a wait for the record's place.
const DefaultTimeout = 30 * time.Second

// Keeper keeps a running cluster and its record in step, for one admin. Any goroutine may use it.
type Keeper struct {
	Admin *profile.Profile
	Pool  *link.Pool
	// Timeout is the command's. Each wait for the record's place gets half, so that one which is silent does not end the command.
	Timeout time.Duration
	// Progress, unless it is nil, is called from any goroutine after each step of a job that grows with the register or the record.
	Progress func()
}

// Connect returns a Keeper with connections of its own, which the caller closes with Pool.Close.
func Connect(admin *profile.Profile, timeout time.Duration) *Keeper {
	return &Keeper{Admin: admin, Pool: setup.Connect(admin), Timeout: timeout}
}

func (k *Keeper) progress() {
	if k.Progress != nil {
		k.Progress()
	}
}

// recordOf opens the record that a map names.
func (k *Keeper) recordOf(m *pb.ClusterMap) (*Record, error) {
	where, err := Named(k.Admin, m)
	if err != nil {
		return nil, err
	}
	r, err := k.recordAt(where)
	if err == nil {
		r.Require(m.RecordMark())
	}
	return r, err
}

func (k *Keeper) recordAt(where string) (*Record, error) {
	r, err := For(k.Admin, nil, where, k.Timeout/2)
	if err == nil {
		r.Progress = k.Progress
	}
	return r, err
}

// Sync returns once the record has every change that the cluster had made when it was called.
func (k *Keeper) Sync(ctx context.Context) error { return k.Add(ctx, nil) }

// AskRootKey records that the admin is about to put a root key in use, since that change may finish without the admin.
func (k *Keeper) AskRootKey(ctx context.Context, id string) error {
	return k.Add(ctx, &pb.RecordEntry{AskedRootKey: id})
}

// Lags reports whether the record lacks the machines or the losses of a map that the cluster has shown, or this admin's old files.
// It does not use the record's place.
func (k *Keeper) Lags(m *pb.ClusterMap) bool {
	if m.RecordPlace() == "" {
		return false
	}
	o, err := ReadOldFiles(k.Admin)
	return m.RecordMark().GetAddresses() != m.AddressesHash() || len(unmarkedLosses(m, m.RecordMark().GetSeries())) > 0 || err != nil || len(o.Paths) > 0
}

// unmarkedLosses returns the cuts of all of a map's losses, unless its mark says that a series of the record has them.
// A record that was begun after a loss lacks that one's, and the access log does not have its range.
func unmarkedLosses(m *pb.ClusterMap, series uint32) []*pb.HistoryCut {
	cuts, mark := m.AcceptedLosses(), m.RecordMark()
	if mark.GetSeries() == series && int(mark.GetLosses()) == len(cuts) {
		return nil
	}
	return cuts
}

// Add is Sync that also appends an entry, which may be nil. A rehearsal records nothing.
func (k *Keeper) Add(ctx context.Context, e *pb.RecordEntry) error {
	if k.Admin.Credentials.CA.Rehearsal() != "" {
		return nil
	}
	m, err := manage.ChangeMap(ctx, k.Pool, new(pb.MapChange))
	switch {
	case err != nil:
		return err
	case m.RecordPlace() == "":
		return errUnfinished
	}
	r, err := k.recordOf(m)
	if err != nil {
		return err
	}
	return k.syncTo(ctx, r, m, e, false)
}

// syncTo is Add with a record that is open. With isNew, the map is to name its place.
func (k *Keeper) syncTo(ctx context.Context, r *Record, m *pb.ClusterMap, e *pb.RecordEntry, isNew bool) error {
	opened := r.Place()
	head, err := k.copyLog(ctx, r, m, e)
	if errors.Is(err, ErrAbsent) {
		return fmt.Errorf("%w. Mount it, or put it back. If it has been destroyed, run: ledgerlock record restart", err)
	} else if err != nil {
		return err
	}
	imported, err := k.importOldFiles(ctx, r)
	if imported && err == nil {
		m, err = manage.ChangeMap(ctx, k.Pool, new(pb.MapChange))
	}
	if imported && err == nil {
		head, err = k.copyLog(ctx, r, m, nil)
	}
	if err != nil {
		return err
	}
	mark, where := head.Mark(), ""
	mark.Addresses, mark.Losses = m.AddressesHash(), uint32(len(m.AcceptedLosses()))
	if isNew || r.Place() != opened && r.Place() != m.RecordPlace() {
		where = r.Place()
	}
	if where != "" || mark.Compare(m.RecordMark()) > 0 {
		_, err = manage.ChangeMap(ctx, k.Pool, m.MarkRecord(where, mark))
	}
	return err
}

// copyLog appends the access log's changes up to a map's at least, and then an entry, which may be nil.
// It returns the last entry that it knows of, which is durable.
func (k *Keeper) copyLog(ctx context.Context, r *Record, m *pb.ClusterMap, more *pb.RecordEntry) (*Entry, error) {
	for {
		head, err := k.head(ctx, r, m)
		if err != nil {
			return nil, err
		}
		changes, end, err := manage.AccessChanges(ctx, k.Pool, head.Access)
		if errors.Is(err, manage.ErrOtherLog) {
			err = k.followCluster(ctx, r, m, head)
			if err == nil || errors.Is(err, ErrChanged) {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		losses := unmarkedLosses(m, head.Series)
		// A new CA's first entry is what shuts the former one out of the record.
		if head.Access.GetNumber() >= m.Access.GetNumber() && more == nil && len(losses) == 0 && head.CA().Equal(r.admin.CA.Key()) {
			if head.Mark().Compare(m.RecordMark()) > 0 { // Its writer may have been killed before it synced.
				err = r.storeEntry(ctx, head)
			}
			return head, err
		}
		e, done := new(pb.RecordEntry), end.GetNumber() >= m.Access.GetNumber()
		if done && more != nil {
			e = more.CloneVT()
		}
		if done { // The node has answered only once its anchors had that map.
			e.MapVersion = m.Version
		}
		if done && len(losses) > 0 {
			e.Recovery = cmp.Or(e.Recovery, new(pb.Recovery))
			e.Recovery.MapLosses = losses
		}
		e.AccessChanges, e.Access = changes, &pb.AccessState{Number: end.GetNumber(), Hash: end.GetHash()}
		added, err := r.Claim(ctx, head, e)
		if err != nil && !errors.Is(err, ErrChanged) || err == nil && done {
			return added, err
		}
		k.progress()
	}
}

// head returns the entry after which this admin may write for a map's cluster.
func (k *Keeper) head(ctx context.Context, r *Record, m *pb.ClusterMap) (*Entry, error) {
	head, err := r.Head(ctx)
	if err == nil {
		err = r.checkServing(head, m.RestoreTag())
	}
	if self := r.admin.Identity; err == nil && self.Revocable() {
		// The cluster had any revocation before the record did, and is quicker to ask.
		var known *register.Table
		known, err = manage.LookUp(ctx, k.Pool, []string{self.Name})
		if err == nil && known.Ends(&self) {
			err = r.fail(ErrRevoked, "use another admin's profile")
		}
	}
	return head, err
}

// followCluster mends a record whose access log is not the start of the cluster's, as after a rollback that an admin has accepted.
// The cluster gets back the enrolments, revocations and labels that it has lost, and the record then takes the cluster's log.
func (k *Keeper) followCluster(ctx context.Context, r *Record, m *pb.ClusterMap, head *Entry) error {
	s, err := r.Read(ctx)
	if err != nil || s.Head.Number != head.Number {
		return err
	}
	log, err := k.takeOver(ctx, s.Log)
	if err != nil {
		return err
	}
	e := &pb.RecordEntry{MapVersion: m.Version}
	s.SetLog(e, log)
	_, err = r.Claim(ctx, head, e)
	return err
}

// takeOver gives the cluster what another access log has and its own lacks, and returns its own.
func (k *Keeper) takeOver(ctx context.Context, other [][]byte) ([][]byte, error) {
	log, err := k.readLog(ctx, nil)
	if err != nil {
		return nil, err
	}
	common := shared(other, log)
	if err := k.sendLacking(ctx, other[common:]); err != nil {
		return nil, err
	}
	if err := k.sendLostLabels(ctx, other[common:], log, common); err != nil {
		return nil, err
	}
	return k.readLog(ctx, log)
}

// ReadLog returns the cluster's whole access log.
func (k *Keeper) ReadLog(ctx context.Context) ([][]byte, error) { return k.readLog(ctx, nil) }

// readLog continues a start of the access log, up to the last change as of the call. Others may go on for ever.
func (k *Keeper) readLog(ctx context.Context, log [][]byte) ([][]byte, error) {
	m, err := manage.ChangeMap(ctx, k.Pool, new(pb.MapChange))
	if err != nil {
		return nil, err
	}
	for {
		changes, end, err := manage.AccessChanges(ctx, k.Pool, endOf(log))
		if err != nil {
			return nil, err
		}
		log = append(log, changes...)
		if end.GetNumber() >= m.Access.GetNumber() || len(changes) == 0 {
			return log, nil
		}
		k.progress()
	}
}

// namesAtOnce is how many names are looked up and sent in one step.
const namesAtOnce = 5000

// sendLacking gives the cluster those enrolments, revocations and ends of tokens in some changes that it lacks.
func (k *Keeper) sendLacking(ctx context.Context, changes [][]byte) error {
	all, tokens := register.NewTable(), []string(nil)
	for _, encoded := range changes {
		change := new(pb.AccessChange)
		if err := change.UnmarshalVT(encoded); err != nil {
			return fmt.Errorf("a change of the access log is malformed: %w", err)
		}
		all.Apply(change)
		tokens = append(tokens, change.RevokedTokens...)
	}
	for token := range all.Tokens("") {
		if token.Revoked {
			tokens = append(tokens, pki.KeyID(token.Token.Key))
		}
	}
	for some := range slices.Chunk(slices.Collect(all.WithoutJoins().Entries("", "")), namesAtOnce) {
		names := make([]string, len(some))
		for i, e := range some {
			names[i] = e.Name
		}
		known, err := manage.LookUp(ctx, k.Pool, names)
		if err == nil {
			_, err = manage.Record(ctx, k.Pool, known.Lacking(slices.Values(some)))
		}
		if err != nil {
			return err
		}
		k.progress()
	}
	for _, id := range tokens {
		if _, err := manage.AskAccess(ctx, k.Pool, &pb.AccessCall{Call: &pb.AccessCall_RevokeToken{RevokeToken: id}}); err != nil {
			return err
		}
	}
	return nil
}

// sendLostLabels repeats the labels of some changes that the cluster's log has lost, of which only so many first changes are older.
func (k *Keeper) sendLostLabels(ctx context.Context, lost, log [][]byte, older int) error {
	seen := uint64(len(log))
	for _, labels := range register.LostLabels(lost, log[older:]) {
		reply, err := manage.AskAccess(ctx, k.Pool, &pb.AccessCall{Call: &pb.AccessCall_Relabel{Relabel: &pb.Relabel{Labels: labels, Seen: seen}}})
		if err != nil {
			return err
		} else if reply.Overtaken {
			return ErrChanged
		}
		seen = reply.State.GetNumber()
		k.progress()
	}
	return nil
}
