package enrolment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// namesAtOnce is how many names may take one time-out to be looked up or recorded.
const namesAtOnce = 5000

// Registrar enters certificates in the running cluster's register, and in the admins' record, before anyone has them.
type Registrar struct {
	// ClusterIsDown spares Renew the wait for a cluster that is known not to answer.
	ClusterIsDown bool

	admin   *profile.Profile
	notes   Notes
	pool    *link.Pool
	timeout time.Duration
	note    func(format string, args ...any)

	cluster *pb.ClusterMap  // This is nil until connect has succeeded.
	known   *register.Table // This has what the register says of the names that have been looked up.
	// changed says that the register has taken a change, or may have.
	changed bool
	// whole reads all of the register, at most once. Any goroutine may call it.
	whole func() (*register.Table, error)
	// reach calls connect for Renew, at most once, and returns its error. Any goroutine may call it.
	reach func() error
}

// NewRegistrar uses no network yet. The context and the time-out, which is for each step, bound its reading of the whole register.
// Note is told of trouble that need not stop the command.
func NewRegistrar(ctx context.Context, admin *profile.Profile, timeout time.Duration, note func(format string, args ...any)) *Registrar {
	r := &Registrar{admin: admin, notes: Notes{admin}, pool: setup.Connect(admin), timeout: timeout, note: note, known: register.NewTable()}
	r.whole = sync.OnceValues(func() (*register.Table, error) { return r.readWhole(ctx) })
	r.reach = sync.OnceValue(func() error {
		if r.ClusterIsDown {
			return errors.New("no node listens, or the admin's certificate has expired")
		}
		return r.connect(ctx)
	})
	return r
}

// unfinished marks the failure of a command that may have changed access.
func (r *Registrar) unfinished(failure error) error {
	if failure != nil && r.changed {
		return fmt.Errorf("%w: %w", manage.ErrMayBeChanged, failure)
	}
	return failure
}

// Close ends its connections.
func (r *Registrar) Close() { r.pool.Close() }

// connect takes the cluster's map. It also brings the record up to date, so that the register has what release 0.5 enrolled offline,
// and so that a record which is out of reach stops the command before it has changed anything.
func (r *Registrar) connect(ctx context.Context) error {
	if r.cluster != nil {
		return nil
	}
	var m *pb.ClusterMap
	err := r.bounded(ctx, func(ctx context.Context) (err error) {
		m, err = manage.ChangeMap(ctx, r.pool, new(pb.MapChange))
		return err
	})
	if err != nil {
		return fmt.Errorf("a certificate is written only once the running cluster has registered it: %w", err)
	}
	if err := r.sync(ctx); err != nil {
		return err
	}
	r.cluster = m
	return nil
}

func (r *Registrar) sync(ctx context.Context) error {
	err := r.withKeeper(ctx, func(ctx context.Context, k *adminrecord.Keeper) error { return k.Sync(ctx) })
	if err != nil {
		return fmt.Errorf("no certificate has been written, since a restore must know of it: %w", err)
	}
	return nil
}

// withKeeper runs a job that gets the time-out afresh at each of its steps.
func (r *Registrar) withKeeper(ctx context.Context, job func(context.Context, *adminrecord.Keeper) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(r.timeout, func() { cancel(link.Timeoutf("timed out after %s", r.timeout)) })
	defer timer.Stop()
	return job(ctx, &adminrecord.Keeper{Admin: r.admin, Pool: r.pool, Timeout: r.timeout, Progress: func() { timer.Reset(r.timeout) }})
}

// bounded gives a step the time-out.
func (r *Registrar) bounded(ctx context.Context, step func(context.Context) error) error {
	return r.withKeeper(ctx, func(ctx context.Context, _ *adminrecord.Keeper) error { return step(ctx) })
}

func (r *Registrar) readWhole(ctx context.Context) (*register.Table, error) {
	var log [][]byte
	err := r.withKeeper(ctx, func(ctx context.Context, k *adminrecord.Keeper) (err error) {
		log, err = k.ReadLog(ctx)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("cannot read the cluster's register: %w", err)
	}
	all := register.NewTable()
	all.InBulk(func() {
		for _, encoded := range log {
			change := new(pb.AccessChange)
			_ = change.UnmarshalVTUnsafe(encoded) // ReadLog has decoded it too.
			all.Apply(change)
		}
	})
	return all, nil
}

// entry returns what is known of a name that has been looked up. Any goroutine may call it.
func (r *Registrar) entry(name string) register.Entry { return r.known.Lookup(name) }

// lookUp learns what the register says of some names.
func (r *Registrar) lookUp(ctx context.Context, names []string) error {
	if err := r.connect(ctx); err != nil {
		return err
	}
	for some := range slices.Chunk(names, namesAtOnce) {
		err := r.bounded(ctx, func(ctx context.Context) error {
			found, err := manage.LookUp(ctx, r.pool, some)
			if err == nil {
				for e := range found.Entries("", "") {
					r.known.Add(e)
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// cutBy is register.Table.CutBy on the whole register.
func (r *Registrar) cutBy(ctx context.Context, prefix string) (other string, err error) {
	err = r.bounded(ctx, func(ctx context.Context) error {
		reply, err := manage.AskAccess(ctx, r.pool, &pb.AccessCall{Call: &pb.AccessCall_CutBy{CutBy: prefix}})
		other = reply.GetPrefix()
		return err
	})
	return other, err
}

// recording says how certificates are recorded.
type recording struct {
	// joined is the admin's word that the appliances which have joined under those names are to get the same rights.
	joined bool
	// keepApart has the cluster refuse a prefix that covers a neighbour's. It is only for certificates that nobody has yet.
	keepApart bool
}

// record adds certificates, whose names have been looked up, to the register and then to the record.
func (r *Registrar) record(ctx context.Context, certificates []register.Entry, how recording) error {
	var entries []register.Entry
	for _, e := range certificates {
		known := r.entry(e.Name)
		if how.joined && known.Enrolled == e.Enrolled {
			e.Token = known.Token
		}
		if r.cluster.LevelInUse() < pb.Level5 {
			e.Key = pki.KeyHash{}
		}
		if how.joined || e.Key != (pki.KeyHash{}) || !known.Includes(e) {
			entries = append(entries, e)
		}
	}
	for some := range slices.Chunk(entries, namesAtOnce) {
		err := r.bounded(ctx, func(ctx context.Context) error {
			state, err := manage.RecordNew(ctx, r.pool, slices.Values(some), how.keepApart)
			r.changed = r.changed || state != nil || !manage.IsRefusal(err)
			return err
		})
		if err != nil {
			return err
		}
	}
	return r.sync(ctx)
}

// RecordNotedKeys gives the register the keys that only the first admin's notes have. It needs feature level 5.
func (r *Registrar) RecordNotedKeys(ctx context.Context) error {
	if !r.notes.Exist() {
		return nil
	}
	all, err := r.whole()
	if err != nil {
		return err
	}
	changes, err := r.notes.KeysLacking(all)
	if err != nil || len(changes) == 0 {
		return err
	}
	for _, change := range changes {
		err := r.bounded(ctx, func(ctx context.Context) error {
			_, err := manage.AskAccess(ctx, r.pool, &pb.AccessCall{Call: &pb.AccessCall_Record{Record: change}})
			return err
		})
		if err != nil {
			return err
		}
	}
	return r.withKeeper(ctx, func(ctx context.Context, k *adminrecord.Keeper) error { return k.Sync(ctx) })
}

// noteIssued tells of a failure, which need not stop the command: the profiles themselves will do too.
func (r *Registrar) noteIssued(ctx context.Context, all ...Issued) {
	if err := r.notes.addIssued(ctx, all); err != nil {
		r.note("keep these profiles, since their keys can't be noted in %s, and keys ca rotate would need them: %v", profile.RegisterDir, err)
	}
}

// renewed notes the new expiry of those certificates whose names have an entry.
func (r *Registrar) renewed(ctx context.Context, certificates []pki.Identity) error {
	certificates = slices.DeleteFunc(certificates, func(id pki.Identity) bool { return !id.Revocable() })
	if len(certificates) == 0 {
		return nil
	}
	if err := r.reach(); manage.IsRefusal(err) {
		return err
	} else if err != nil {
		r.note("the cluster can't be asked, or its record can't, so these certificates get no rights that their names have gained, and its register keeps their old expiry. "+
			"To mend that, renew them again later. The cause: %v", cmp.Or(errors.Unwrap(err), err))
		return nil
	}
	names := make([]string, len(certificates))
	for i, id := range certificates {
		names[i] = id.Name
	}
	if err := r.lookUp(ctx, names); err != nil {
		return err
	}
	var entries []register.Entry
	for _, id := range certificates {
		if known := r.entry(id.Name); known.Role != "" && id.Enrolled == known.Enrolled && known.Covers(id) {
			entries = append(entries, register.Entry{Identity: id})
		}
	}
	return r.record(ctx, entries, recording{})
}
