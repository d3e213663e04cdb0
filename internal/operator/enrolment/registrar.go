package enrolment

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// namesAtOnce is how many names may take one time-out to be looked up or recorded.
const namesAtOnce = 5000

// Registrar keeps the cluster's register and the first admin's copy of it in step.
//
// The copy is two files. One has the cluster's access log, and only grows (logcopy.go). The other has the entries that are in no
// access log yet (mapcopy.go): those of certificates that were issued offline, and all of them until an upgrade is finished.
type Registrar struct {
	admin   *profile.Profile
	pool    *link.Pool // This is nil if the cluster is not asked.
	timeout time.Duration
	note    func(format string, args ...any)

	cluster  *pb.ClusterMap  // This is the map of the last exchange, or nil.
	inLog    *register.Table // This has what the access log says of the names that have been looked up.
	inMap    *pb.ClusterMap  // This has the entries that are in no access log. Only its values are set.
	settings *pb.ClusterMap  // These are the latest that the cluster has shown, or nil.
	goal     uint64          // This is the number of the last change that it has made.
	unsaved  error           // This is why the admin's copy could not be written at the last change.
	// wholeCopy reads all of the admin's copy, at most once.
	wholeCopy func() (*register.Table, error)
}

// OpenRegistrar opens the admin's copy. Note is told of trouble that need not stop the command.
func OpenRegistrar(admin *profile.Profile, note func(format string, args ...any)) (*Registrar, error) {
	r := &Registrar{admin: admin, note: note, inLog: register.NewTable(), inMap: new(pb.ClusterMap)}
	r.wholeCopy = sync.OnceValues(func() (_ *register.Table, err error) {
		all := register.TableOf(r.inMap)
		all.InBulk(func() {
			err = r.readLogCopy(func(change *pb.AccessChange, _ []byte, _ *pb.AccessState) { all.Apply(change) })
		})
		return all, err
	})
	return r, r.readMapCopy()
}

// Connect exchanges news with the cluster, now and at each later change. Each exchange may take the time-out.
func (r *Registrar) Connect(ctx context.Context, timeout time.Duration) error {
	p := r.admin
	r.pool, r.timeout = link.New(host.Real, transport.ClientTLS(p.Credentials), p.Addresses, proof.NewVerifier(p.Credentials.CA)), timeout
	return r.record(ctx, nil, recording{})
}

// Close ends its connections.
func (r *Registrar) Close() {
	if r.pool != nil {
		r.pool.Close()
	}
}

// bounded gives a step the time-out.
func (r *Registrar) bounded(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, r.timeout, link.Timeoutf("timed out after %s", r.timeout))
	defer cancel()
	return step(ctx)
}

// hasLog reports whether the cluster is asked, and has an access log.
func (r *Registrar) hasLog() bool { return r.cluster.LevelInUse() >= register.Level }

// entry returns what is known of a name that has been looked up. Any goroutine may call it.
func (r *Registrar) entry(name string) register.Entry {
	return r.inLog.Lookup(name).Join(register.InMap(r.inMap, name))
}

// lookUp learns what the access log says of some names: from the cluster, or else from the admin's copy.
func (r *Registrar) lookUp(ctx context.Context, names []string) error {
	if r.pool == nil {
		return r.lookUpInCopy(names)
	}
	if !r.hasLog() {
		return nil
	}
	for some := range slices.Chunk(names, namesAtOnce) {
		err := r.bounded(ctx, func(ctx context.Context) error {
			found, err := r.pool.LookUp(ctx, r.cluster, some)
			if err == nil {
				for e := range found.Entries("", "") {
					r.inLog.Add(e)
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

// cutBy is register.Table.CutBy on all that is known.
func (r *Registrar) cutBy(ctx context.Context, prefix string) (other string, err error) {
	if !r.hasLog() {
		all, err := r.wholeCopy()
		return all.CutBy(prefix), err
	}
	err = r.bounded(ctx, func(ctx context.Context) error {
		reply, err := r.pool.AskAccess(ctx, &pb.AccessCall{Call: &pb.AccessCall_CutBy{CutBy: prefix}})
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

// record adds certificates, whose names have been looked up, to both copies.
func (r *Registrar) record(ctx context.Context, certificates []pki.Identity, how recording) error {
	certificates = slices.DeleteFunc(certificates, func(id pki.Identity) bool {
		return !how.joined && r.inLog.Lookup(id.Name).Includes(register.Entry{Identity: id})
	})
	if r.hasLog() {
		entries := make([]register.Entry, len(certificates))
		for i, id := range certificates {
			entries[i].Identity = id
			if known := r.entry(id.Name); how.joined && known.Enrolled == id.Enrolled {
				entries[i].Token = known.Token
			}
		}
		if err := r.send(ctx, entries, how.keepApart); err != nil {
			return err
		}
	} else {
		r.inMap.Values = register.With(r.inMap.Values, register.Add(r.inMap, certificates))
	}
	if r.pool != nil {
		if err := r.exchange(ctx); err != nil {
			return err
		}
	}
	if r.unsaved = r.writeCopy(ctx); r.unsaved != nil && r.pool == nil {
		r.note("these certificates are recorded nowhere, since the register can't be written: %v", r.unsaved)
	} else if r.unsaved != nil && len(certificates) > 0 {
		r.note("only the cluster has a record of these certificates, since %s can't be written: %v", profile.RegisterDir, r.unsaved)
	}
	return nil
}

// send adds entries to the cluster's access log.
func (r *Registrar) send(ctx context.Context, entries []register.Entry, keepApart bool) error {
	for some := range slices.Chunk(entries, namesAtOnce) {
		err := r.bounded(ctx, func(ctx context.Context) error {
			state, err := r.pool.RecordNew(ctx, slices.Values(some), keepApart)
			r.goal = max(r.goal, state.GetNumber())
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// sendLacking adds to the cluster's access log those of a table's entries that it lacks.
func (r *Registrar) sendLacking(ctx context.Context, t *register.Table) error {
	names := make([]string, 0, t.Len())
	for e := range t.Entries("", "") {
		names = append(names, e.Name)
	}
	if err := r.lookUp(ctx, names); err != nil {
		return err
	}
	return r.send(ctx, slices.Collect(r.inLog.Lacking(t.Entries("", ""))), false)
}

// Unsaved says why the admin's copy lacks what the last exchange has shown, or returns nil.
func (r *Registrar) Unsaved() error { return r.unsaved }

// exchange gives the cluster the entries that are in no access log, and takes its map.
func (r *Registrar) exchange(ctx context.Context) error {
	if err := r.bounded(ctx, r.exchangeMaps); err != nil || !r.hasLog() {
		return err
	}
	return r.sendLacking(ctx, register.TableOf(r.inMap))
}

// copyPath is empty for any profile but the first admin's file.
func (r *Registrar) copyPath() string {
	if r.admin.Path == "" || !r.admin.Credentials.Identity.FirstAdmin() {
		return ""
	}
	return filepath.Join(filepath.Dir(r.admin.Path), profile.RegisterDir, r.admin.Credentials.CA.FileTag())
}

// withCopy writes to the admin's copy, if there is one, under its lock.
func (r *Registrar) withCopy(ctx context.Context, write func(host.Dir) error) error {
	if r.copyPath() == "" {
		return nil
	}
	dir, err := host.OpenUsersDir(filepath.Dir(r.copyPath()))
	if err != nil {
		return err
	}
	lock, err := dir.Lock()
	for errors.Is(err, host.ErrLocked) && host.Sleep(ctx, host.Real, 5*time.Millisecond) {
		lock, err = dir.Lock()
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	return write(dir)
}

// writeCopy keeps what other commands have written meanwhile.
func (r *Registrar) writeCopy(ctx context.Context) error {
	if len(r.inMap.Values) == 0 && r.settings == nil {
		return nil
	}
	return r.withCopy(ctx, func(dir host.Dir) error {
		if !r.hasLog() {
			return errors.Join(r.writeMapCopy(dir), r.writeSettings(dir))
		}
		if err := r.updateLogCopy(ctx, dir); err != nil {
			return err
		}
		return errors.Join(r.dropMapCopy(dir), r.writeSettings(dir))
	})
}

// HandOn puts a restored cluster's access log beside its profile, which may be used for the next restore.
// The machines that were last seen go with it, since they must not run beside that either. So do the notes that a replacement of the CA needs.
func (r *Registrar) HandOn(ctx context.Context, adminPath string, changes [][]byte) (err error) {
	heir := Registrar{admin: &profile.Profile{Path: adminPath, Credentials: r.admin.Credentials}}
	if heir.settings, err = r.readSettings(); err != nil {
		return err
	}
	return heir.withCopy(ctx, func(dir host.Dir) error {
		return errors.Join(register.WriteFile(dir, heir.logName(), changes), heir.writeSettings(dir), r.handOnNotes(dir))
	})
}

// renewed notes the new expiry of those certificates whose names have an entry.
func (r *Registrar) renewed(ctx context.Context, certificates []pki.Identity) error {
	certificates = slices.DeleteFunc(certificates, func(id pki.Identity) bool { return !id.Revocable() })
	if len(certificates) == 0 {
		return nil
	}
	names := make([]string, len(certificates))
	for i, id := range certificates {
		names[i] = id.Name
	}
	if err := r.lookUp(ctx, names); err != nil {
		return err
	}
	return r.record(ctx, slices.DeleteFunc(certificates, func(id pki.Identity) bool {
		entry := r.entry(id.Name)
		return entry.Role == "" || id.Enrolled != entry.Enrolled || !entry.Covers(id)
	}), recording{})
}
