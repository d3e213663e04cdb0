package deploy

import (
	"context"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// NoteRemovedFolders has the cluster record which of the removed nodes' folders beside the profile have a root key, and returns their names.
// Such a folder may have got the key after its node was shut out, which no node can report.
func NoteRemovedFolders(ctx context.Context, admin *profile.Profile, id string) (holders []string, _ error) {
	pool := connect(admin)
	defer pool.Close()
	m, err := manage.ChangeMap(ctx, pool, new(pb.MapChange))
	if err != nil || admin.Path == "" {
		return nil, err
	}
	for _, n := range m.FormerNodes {
		// The folder is usually gone, or elsewhere.
		keys, _ := profile.ParseSecret(filepath.Join(filepath.Dir(admin.Path), n.Name, folder.RootKeysFile), folder.ParseRootKeys)
		if keys.Named(id) == nil {
			continue
		}
		if _, err := manage.ChangeMap(ctx, pool, &pb.MapChange{RemoveNode: n.Name, RemovedFolder: &pb.RemovedFolder{RootKeys: []string{id}}}); err != nil {
			return nil, err
		}
		holders = append(holders, n.Name)
	}
	return holders, nil
}
