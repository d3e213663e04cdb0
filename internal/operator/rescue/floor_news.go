package rescue

import (
	"context"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/client/knowledge"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// AwaitClients follows Accept, and returns once no client would make an ID below the new floor.
// One without a connection is told nothing, and goes by its last answer for a while. Each answer of a node that has the map names that floor.
func (a *Admin) AwaitClients(ctx context.Context) error {
	v, err := a.look(ctx)
	if err != nil || !v.Map.ServesClients() {
		return err
	}
	if !host.Sleep(ctx, a.Runtime, knowledge.PredictFor+dialTimeout*a.election) { // The second part is for the map to reach every node.
		return fmt.Errorf("waiting for the clients to hear of the new floor: %w", context.Cause(ctx))
	}
	return nil
}
