package rescue

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// troubled reports whether a node is silent, or says that it has a problem.
func (v view) troubled(node uint32) bool {
	return !v.answers(node) || pb.ByID(v.Nodes, node).Problem != ""
}

// AvoidTroubledNodes goes on through the sound nodes, if the control group seems not to serve.
// A node that takes part in no group, as on a read-only disk, may know no leader, and says the same of a control group that serves.
func (a *Admin) AvoidTroubledNodes(ctx context.Context) error {
	v, err := a.look(ctx)
	if err != nil || v.shard(control.Group).GetServing() {
		return err
	}
	var sound []string
	for _, node := range v.Map.Nodes {
		if !v.troubled(node.Id) {
			sound = append(sound, node.Address)
		}
	}
	if len(sound) > 0 {
		a.pool.Close()
		a.pool = link.New(a.Runtime, a.Network, sound, proof.NewVerifier(a.CA))
	}
	return nil
}
