package adminrecord

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// This file gives a cluster its record: at init, at the end of an upgrade, and anew after its loss.

// Choose returns the place for a cluster that has none yet: the given one, or else the environment's.
// Only a development cluster has a default, in the directory of its first admin's profile. That directory may be empty.
func Choose(given string, development bool, dir string) (string, error) {
	where := cmp.Or(given, os.Getenv(Variable))
	if where == "" && development && dir != "" {
		where = filepath.Join(dir, DevelopmentDir)
	}
	return Resolve(where)
}

// Init begins the record of a new cluster, and names it in that one's first map. Undo takes it back, if the cluster can't be made.
func Init(ctx context.Context, where string, admin *pki.Credentials, first *pb.ClusterMap) (undo func(), _ error) {
	r, err := Open(where, admin, DefaultTimeout)
	if err != nil {
		return nil, err
	}
	e := new(pb.RecordEntry)
	e.NodeAddresses, e.AnchorAddresses = addressesIn(first)
	begun, err := r.Begin(ctx, pb.RecordEntry_INIT, e)
	if err != nil {
		return nil, err
	}
	mark := begun.Mark()
	mark.Addresses = first.AddressesHash()
	first.SetRecord(where, mark)
	return func() {
		_ = r.store.Delete(ctx, r.objectName(begun.Series, begun.Number)) // The error that matters is the one that led here.
		if !place.IsBucket(where) && filepath.Base(where) == DevelopmentDir {
			_ = os.Remove(where) // It stays if it holds anything else.
		}
	}, nil
}

// CheckWritable makes and deletes an object that is larger than most entries, so that a step that can't be undone does not rest on a place that takes none.
func (r *Record) CheckWritable(ctx context.Context) error {
	name := r.admin.CA.FileTag() + "/test-" + rand.Text()
	if err := r.create(ctx, name, make([]byte, 16<<10)); err != nil {
		return r.fail(ErrUnreachable, "%v", err)
	}
	_ = r.store.Delete(ctx, name) // A bucket may well forbid that, and readers pass over the object.
	return nil
}

// Upgrade gives a cluster of release 0.5 its record, around the step after which no admin of that release is served.
// So a record that exists has missed no admin's change. It is safe to repeat, and then needs no place.
func (k *Keeper) Upgrade(ctx context.Context, given string, useLevel func() error) error {
	if k.Admin.Credentials.CA.Rehearsal() != "" {
		return useLevel()
	}
	m, err := manage.ChangeMap(ctx, k.Pool, new(pb.MapChange))
	if err != nil {
		return err
	}
	if m.RecordPlace() != "" {
		if where, _ := Resolve(given); given != "" && where != m.RecordPlace() {
			return fmt.Errorf("the cluster has its record at %s already. To change that, run: ledgerlock record move", m.RecordPlace())
		}
		if err := useLevel(); err != nil {
			return err
		}
		return k.Sync(ctx)
	}
	r, err := k.choose(ctx, m, given)
	if err == nil {
		err = useLevel()
	}
	if err != nil {
		return err
	}
	if err := k.begin(ctx, r, pb.RecordEntry_UPGRADE); err != nil {
		return fmt.Errorf("the cluster has no record until you run this again: %w", err)
	}
	return nil
}

func (k *Keeper) choose(ctx context.Context, m *pb.ClusterMap, given string) (*Record, error) {
	dir := ""
	if k.Admin.Path != "" {
		dir = filepath.Dir(k.Admin.Path)
	}
	where, err := Choose(given, m.GetSettings().GetDevelopment(), dir)
	if err != nil {
		return nil, fmt.Errorf("nothing has changed, since %w. %s", err, HowToName)
	}
	r, err := k.recordAt(where)
	if err != nil {
		return nil, err
	}
	return r, r.CheckWritable(ctx)
}

// begin starts a series for the running cluster, fills it, and has the map name it.
func (k *Keeper) begin(ctx context.Context, r *Record, origin pb.RecordEntry_Origin) error {
	m, err := manage.ChangeMap(ctx, k.Pool, new(pb.MapChange))
	if err != nil {
		return err
	}
	e := &pb.RecordEntry{Serving: new(m.RestoreTag()), Recovery: &pb.Recovery{MapRestore: m.OwnRestore()}}
	e.NodeAddresses, e.AnchorAddresses = addressesIn(m)
	if _, err := r.Begin(ctx, origin, e); err != nil && !errors.Is(err, ErrChanged) { // An interrupted command may have begun it.
		return err
	}
	return k.syncTo(ctx, r, m, nil, true)
}

func (k *Keeper) open(ctx context.Context) (*pb.ClusterMap, *Record, error) {
	m, err := manage.ChangeMap(ctx, k.Pool, new(pb.MapChange))
	if err != nil {
		return nil, nil, err
	}
	if k.Admin.Credentials.CA.Rehearsal() != "" {
		return nil, nil, errors.New("a rehearsal has no record")
	}
	if m.RecordPlace() == "" {
		return nil, nil, errUnfinished
	}
	r, err := k.recordOf(m)
	return m, r, err
}

var errUnfinished = fmt.Errorf("%w, until you run: ledgerlock finish-upgrade --record PLACE", ErrUnnamed)

// Read is Sync, and then returns the record's place and state.
func (k *Keeper) Read(ctx context.Context) (where string, _ *State, _ error) {
	m, r, err := k.open(ctx)
	if err == nil {
		err = k.syncTo(ctx, r, m, nil, false)
	}
	if err != nil {
		return "", nil, err
	}
	s, err := r.Read(ctx)
	return r.Place(), s, err
}

// ErrIntact means that a restart would give up a record that can be read.
var ErrIntact = errors.New("the record is intact")

// Restart begins the record anew, from the cluster's access log, in the same place or a given one. Its first entry says that
// the earlier one was lost. Without force, it refuses if that can be read. It reports whether the old place leads to the new one.
func (k *Keeper) Restart(ctx context.Context, given string, force bool) (where string, leads bool, _ error) {
	m, old, err := k.open(ctx)
	if m == nil {
		return "", false, err
	}
	if old != nil {
		s, failure := old.Read(ctx)
		k.progress() // The old place may have been silent, here and below.
		switch {
		case failure == nil && !force:
			return "", false, errors.Join(fmt.Errorf("nothing has changed, since %w", ErrIntact), old.checkServing(s.Head, m.RestoreTag()))
		case errors.Is(failure, ErrRevoked), errors.Is(failure, errNewerFormat):
			return "", false, failure
		}
		given = cmp.Or(given, old.Place())
	}
	r, err := k.choose(ctx, m, cmp.Or(given, m.RecordPlace()))
	if err != nil {
		return "", false, err
	}
	r.Require(m.RecordMark())
	leads = old != nil && old.Place() == r.Place()
	if leads { // A series that a restore has begun since that reading must not be hidden.
		r.listed = old.listed
	} else if old != nil { // Earlier backups name the old place.
		sign, err := old.Begin(ctx, pb.RecordEntry_LOSS, &pb.RecordEntry{MovedTo: r.Place()})
		k.progress()
		if err == nil {
			r.Require(sign.Mark())
			leads = true
		}
	}
	return r.Place(), leads, k.begin(ctx, r, pb.RecordEntry_LOSS)
}
