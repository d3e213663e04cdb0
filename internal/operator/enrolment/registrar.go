package enrolment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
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

const (
	// maxRegister leaves most of the map's room for revocations.
	maxRegister = 1 << 20
	// maxPush is about the size of one change of the map.
	maxPush = 64 << 10
)

// Registrar keeps the cluster's register and the first admin's copy of it in step.
type Registrar struct {
	admin    *profile.Profile
	pool     *link.Pool // This is nil if the cluster is not asked.
	timeout  time.Duration
	note     func(format string, args ...any)
	known    *pb.ClusterMap // This has all that either copy holds. Only its values are set.
	settings *pb.ClusterMap // These are the latest that the cluster has shown, or nil.
	unsaved  error          // This is why the admin's copy could not be written at the last change.
}

// OpenRegistrar reads the admin's copy. Note is told of trouble that need not stop the command.
func OpenRegistrar(admin *profile.Profile, note func(format string, args ...any)) (*Registrar, error) {
	r := &Registrar{admin: admin, note: note, known: new(pb.ClusterMap)}
	return r, r.readCopy()
}

// Connect exchanges news with the cluster, now and at each later change. Each exchange may take the time-out.
func (r *Registrar) Connect(ctx context.Context, timeout time.Duration) error {
	p := r.admin
	r.pool, r.timeout = link.New(host.Real, transport.ClientTLS(p.Credentials), p.Addresses, proof.NewVerifier(p.Credentials.CA)), timeout
	return r.record(ctx, nil)
}

// Close ends its connections.
func (r *Registrar) Close() {
	if r.pool != nil {
		r.pool.Close()
	}
}

func (r *Registrar) bounded(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, r.timeout, link.Timeoutf("timed out after %s", r.timeout))
}

// record adds certificates to both copies.
func (r *Registrar) record(ctx context.Context, certificates []pki.Identity) error {
	r.known.Values = register.With(r.known.Values, register.Add(r.known, certificates))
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

// Unsaved says why the admin's copy lacks what the last exchange has shown, or returns nil.
func (r *Registrar) Unsaved() error { return r.unsaved }

// exchange gives the cluster what it lacks, and takes what it has.
func (r *Registrar) exchange(ctx context.Context) error {
	ctx, cancel := r.bounded(ctx)
	defer cancel()
	m, err := r.pool.ChangeMap(ctx, new(pb.MapChange))
	for err == nil {
		missing := register.Missing(m, r.known)
		change := &pb.MapChange{IfVersion: new(m.Version), Values: fitting(m, missing)}
		if len(change.Values) == 0 {
			if len(missing) > 0 {
				r.note("the cluster's register is full, so only %s knows of the newest names", profile.RegisterDir)
			}
			r.settings = settingsOf(m)
			r.known.Values = register.With(slices.DeleteFunc(m.Values, func(v *pb.Value) bool { return !register.Owns(v) }), missing)
			return nil
		}
		// A refusal comes with the map. If that is newer, another change got in first, or the first copy of this one.
		if m, err = r.pool.ChangeMap(ctx, change); m.GetVersion() > *change.IfVersion {
			err = nil
		}
	}
	return err
}

// fitting returns as many values as one change takes, and the register has room for.
func fitting(m *pb.ClusterMap, values []*pb.Value) (some []*pb.Value) {
	room, size := maxRegister-(&pb.ClusterMap{Values: m.ValuesUnder(register.Prefix)}).SizeVT(), 0
	room = min(room, m.RoomForNames())
	for _, v := range values {
		growth := 0
		if register.IsPage(v) {
			growth = len(v.Data) - len(m.Value(v.Name))
		}
		if size+v.SizeVT() <= maxPush && growth <= max(room, 0) {
			some, size, room = append(some, v), size+v.SizeVT()+4, room-growth
		}
	}
	return some
}

// copyPath is empty for any profile but the first admin's file.
func (r *Registrar) copyPath() string {
	if r.admin.Path == "" || !r.admin.Credentials.Identity.FirstAdmin() {
		return ""
	}
	return filepath.Join(filepath.Dir(r.admin.Path), profile.RegisterDir, r.admin.Credentials.CA.FileTag())
}

func (r *Registrar) readCopy() error {
	const maxCopy = 64 << 20
	path, saved := r.copyPath(), new(pb.ClusterMap)
	data, err := profile.ReadFile(path, maxCopy)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := register.Unpack(data, saved); err != nil {
		return fmt.Errorf("%s is damaged (%w): delete it, and the cluster's copy will replace it", path, err)
	}
	r.known.Values = register.With(r.known.Values, register.Missing(r.known, saved))
	return nil
}

// writeCopy keeps what other commands have written meanwhile.
func (r *Registrar) writeCopy(ctx context.Context) error {
	path := r.copyPath()
	if path == "" || len(r.known.Values) == 0 && r.settings == nil {
		return nil
	}
	dir, err := host.OpenUsersDir(filepath.Dir(path))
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
	if err := r.readCopy(); err != nil {
		return err
	}
	name := filepath.Base(path)
	return errors.Join(host.WriteUsersFile(dir, name, name+".tmp", register.Pack(r.known)), r.writeSettings(dir))
}

// CarryOver adds to a restored cluster's map the revocations and entries that are newer than its backup.
func (r *Registrar) CarryOver(m *pb.ClusterMap) {
	for some := fitting(m, register.Missing(m, r.known)); len(some) > 0; some = fitting(m, register.Missing(m, r.known)) {
		m.Values = register.With(m.Values, some)
	}
}

// HandOn puts the admin's copy, with its settings, beside a restored cluster's profile, which may be used for the next restore.
// Chosen is that cluster's map if the admin has given it other settings, or else nil.
func (r *Registrar) HandOn(ctx context.Context, adminPath string, chosen *pb.ClusterMap) (err error) {
	heir := Registrar{admin: &profile.Profile{Path: adminPath, Credentials: r.admin.Credentials}, known: r.known}
	if heir.settings, err = r.readSettings(); err != nil {
		return err
	}
	if old := heir.settings; chosen != nil { // The old machines must still not run beside the next restore.
		heir.settings = settingsOf(chosen)
		heir.settings.Nodes, heir.settings.Anchors = slices.Concat(old.Nodes, chosen.Nodes), slices.Concat(old.Anchors, chosen.Anchors)
	}
	return heir.writeCopy(ctx)
}

// renewed notes the new expiry of those certificates whose names have an entry.
func (r *Registrar) renewed(ctx context.Context, certificates []pki.Identity) error {
	certificates = slices.DeleteFunc(certificates, func(id pki.Identity) bool {
		entry, ok := register.Lookup(r.known, id.Name)
		return !ok || !id.Revocable() || id.Enrolled != entry.Enrolled || !entry.Covers(id)
	})
	if len(certificates) == 0 {
		return nil
	}
	return r.record(ctx, certificates)
}
