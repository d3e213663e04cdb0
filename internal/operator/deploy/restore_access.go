package deploy

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/accesslog"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// gatherAccess reads the backup's access and the admin's copy, and gives the backup's map the later quotas and retentions.
func (r *Restore) gatherAccess() error {
	copied, err := r.registrar.Log()
	if err == nil && len(copied) == 0 && r.Backup.Map.LevelInUse() < register.Level {
		err = r.registrar.CarrySettings(r.Backup.Map)
	}
	if err == nil {
		r.Access, err = rescue.GatherAccess(r.source, r.Backup, copied, r.registrar.Unlogged())
	}
	return err
}

// checkCA refuses to go on under a CA that the access log shows to have been replaced, since its key may have leaked.
func (r *Restore) checkCA(ca *pki.CA, o RestoreOptions) error {
	if r.Access.Table.Replaced(ca) && ca.Rehearsal() == "" && !o.UseReplacedCA {
		return errors.New("this profile's CA has been replaced, so the restored cluster would serve its thief, and no current profile: use the newest admin.toml and ca.key. " +
			"If those are lost, or the replacement was not yours or never finished, add --use-replaced-ca, and replace the CA again at once")
	}
	return nil
}

// loggedRootKey returns the last root key that the access log has put in use since the backup, or else the one that the notes beside the profile name.
// A note still counts if the log has never heard of its key, since the command that wrote it may have been interrupted.
func (r *Restore) loggedRootKey(noted, file string) string {
	logged := r.Access.RootKeys
	unlogged := func(id string) bool { return id != "" && !slices.Contains(logged, id) }
	if len(logged) == 0 || unlogged(noted) || unlogged(r.LaterRootKey) {
		return noted
	}
	last := logged[len(logged)-1]
	if r.rootKeys.Named(last) != nil {
		r.LaterRootKey, r.RootKeyDoubt = "", nil
		return last
	}
	r.LaterRootKey = last
	r.RootKeyDoubt = fmt.Errorf("%s lacks the later root key %q, and an older one may have leaked. Add it, or name another with --use-root-key", file, last)
	return ""
}

// writeAccess gives the new cluster's map its access, and writes the log into each node's folder and beside the profile.
func (r *Restore) writeAccess(ctx context.Context, m *pb.ClusterMap, dir, adminPath string) error {
	rehearsal := r.issuer.CA.Rehearsal() != ""
	m.SetRecord("", nil)
	log := r.Access.Restore(m, r.Backup.RootKey, pki.FirstAdminName, time.Now(), rehearsal)
	for _, node := range m.Nodes {
		logDir, err := host.OpenDir(filepath.Join(dir, node.Name, folder.DataDir, folder.LogDir))
		if err == nil {
			err = accesslog.Seed(logDir, log)
		}
		if err != nil {
			return err
		}
	}
	if !rehearsal {
		return r.registrar.HandOn(ctx, adminPath, log)
	}
	return nil
}
