package enrolment

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Beside its copy of the register, the first admin keeps the machines of the newest map that it has seen, since a backup can't know
// of later ones. With them go the settings and quotas, which count only for a cluster that has no access log yet.

const settingsSuffix = ".settings"

// settingsOf returns the part of a map that is kept.
func settingsOf(m *pb.ClusterMap) *pb.ClusterMap {
	return &pb.ClusterMap{Version: m.Version, Settings: m.Settings, Values: slices.Clone(m.ValuesUnder(pb.QuotaPrefix)), Nodes: m.Nodes, Anchors: m.Anchors}
}

// NoteMap keeps that part of a map which the cluster has shown, and the access log up to there, if the profile is the first admin's.
func NoteMap(ctx context.Context, admin *profile.Profile, pool *link.Pool, m *pb.ClusterMap) error {
	r, err := OpenRegistrar(admin, func(string, ...any) {})
	if err != nil {
		return err
	}
	r.pool, r.timeout, r.cluster, r.settings = pool, time.Minute, m, settingsOf(m)
	if saved, err := r.readSettings(); err == nil && !later(m, saved) {
		return nil
	}
	return r.withCopy(ctx, func(dir host.Dir) error {
		if err := r.writeSettings(dir); err != nil || m.Access == nil {
			return err
		}
		return r.updateLogCopy(ctx, dir)
	})
}

// Machines returns a map with the nodes and anchors that were last seen, if any.
func (r *Registrar) Machines() (*pb.ClusterMap, error) { return r.readSettings() }

// later orders two maps. A restored cluster repeats the versions that followed its backup, and has a later first epoch.
func later(a, b *pb.ClusterMap) bool {
	return cmp.Or(cmp.Compare(a.GetSettings().GetFirstEpoch(), b.GetSettings().GetFirstEpoch()), cmp.Compare(a.GetVersion(), b.GetVersion())) > 0
}

// readSettings returns an empty map if none has been kept.
func (r *Registrar) readSettings() (*pb.ClusterMap, error) {
	if r.copyPath() == "" {
		return new(pb.ClusterMap), nil
	}
	return readMap(r.copyPath()+settingsSuffix, 2*pb.MaxValues, "check the retentions and quotas yourself")
}

// writeSettings keeps those that the cluster has shown, unless later ones are kept. The caller holds the directory's lock.
func (r *Registrar) writeSettings(dir host.Dir) error {
	if saved, _ := r.readSettings(); !later(r.settings, saved) { // A file that can't be read is replaced.
		return nil
	}
	name := filepath.Base(r.copyPath()) + settingsSuffix
	return host.WriteUsersFile(dir, name, name+".tmp", register.Pack(r.settings))
}

// CarrySettings gives a backup's map the quotas and the retentions that were set after it.
// A retention never gets shorter, since the restore may be meant to bring back what that one has dropped.
func (r *Registrar) CarrySettings(m *pb.ClusterMap) error {
	saved, err := r.readSettings()
	if err != nil || !later(saved, m) {
		return err
	}
	s := m.Settings
	s.ContentsRetentionMs = pb.LongerRetention(s.ContentsRetentionMs, saved.Settings.GetContentsRetentionMs())
	s.HistoryRetentionMs = pb.LongerRetention(s.HistoryRetentionMs, saved.Settings.GetHistoryRetentionMs())
	m.Values = register.With(slices.DeleteFunc(m.Values, func(v *pb.Value) bool { return strings.HasPrefix(v.Name, pb.QuotaPrefix) }), saved.Values)
	return nil
}
