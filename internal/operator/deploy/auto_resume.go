package deploy

import (
	"context"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// InheritedAutoResume reports whether a new anchor gets auto_resume unless the admin says otherwise: if every other anchor
// that answers has it, or the folder in dir of the one that it replaces. That name is empty for a new set.
func (r *Resizer) InheritedAutoResume(ctx context.Context, dir, replaced string) (bool, error) {
	if f, err := folder.Read(filepath.Join(dir, replaced)); replaced != "" && err == nil && f.AutoResume {
		return true, nil
	}
	status, err := r.pool.ClusterStatus(ctx)
	settings := map[bool]bool{}
	for _, node := range status.GetNodes() {
		for _, a := range node.Anchors {
			if a.Life != pb.AnchorLifeState_LIFE_NONE && a.Name != replaced {
				settings[a.AutoResume] = true
			}
		}
	}
	return settings[true] && !settings[false], err
}
