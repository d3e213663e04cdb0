package rescue

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A node that was removed out of reach keeps its stores, which may become the last copy. But removal is also how an admin stops
// trusting a node, and nothing shows whether a store is forged. So a salvage asks only those that the admin names.

// removedNodes looks up some removed nodes. Those of a cluster that this one was restored from have no address.
func (v view) removedNodes(names []string) (nodes []*pb.NodeInfo, _ error) {
	for _, name := range names {
		i := slices.IndexFunc(v.Map.FormerNodes, func(n *pb.NodeInfo) bool { return n.Name == name && n.Address != "" })
		if i < 0 {
			return nil, fmt.Errorf("no node named %q has been removed from this cluster", name)
		}
		nodes = append(nodes, v.Map.FormerNodes[i])
	}
	return nodes, nil
}

// unasked has a line for the other removed nodes, if there are any.
func (a *Admin) unasked(v view) []string {
	var names []string
	for _, n := range v.Map.FormerNodes {
		if n.Address != "" && pb.ByID(a.removed, n.Id) == nil {
			names = append(names, n.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the removed nodes (%s). If one still has its disk, and you trust it, start it with `serve --salvage`, and name it with --removed", strings.Join(names, ", "))}
}
