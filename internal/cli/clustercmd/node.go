package clustercmd

import (
	"cmp"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func NodeCommand() *cobra.Command {
	return cli.ParentCommand("node", "Add or remove a node", nodeAddCommand(), nodeRemoveCommand())
}

func addPlaceFlags(cmd *cobra.Command, m *topology.Machine, byDefault string) {
	cmd.Flags().StringVar(&m.Address, "address", "", "the `host:port` that others dial (default: "+byDefault+")")
	cmd.Flags().StringVar(&m.Listen, "listen", "", "the `host:port` that it listens on (default: its address)")
}

func nodeAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add --dir D",
		Short: "Register the next node, and write its folder",
		Long: `Register a node with its anchors and with the cluster, write its folder in D, and add its address to admin.toml.
Once it runs, replicas and leaders move to it by themselves. This machine must be able to reach the anchors.

With --topology it adds every [[node]] of that file that the cluster lacks.`,
		Args: cli.Arguments(),
	}
	var node topology.Machine
	flags := cmd.Flags()
	addPlaceFlags(cmd, &node, "a free port, in a cluster on loopback")
	flags.StringVar(&node.Name, "name", "", "its `name` (default: the next of node-1, node-2, ...)")
	flags.StringVar(&node.Zone, "zone", "", "its `zone`, if the other nodes have one")
	flags.StringVar(&node.AnchorSet, "anchor-set", "", "its anchor `set` (default: the one with the fewest nodes)")
	topologyFile := flags.String("topology", "", "the cluster's topology `file`, with more nodes than before")
	rootKeys := flags.String("root-keys", "", "a copy of any node's root-keys `file` (default: from a folder in D)")
	for _, name := range []string{"address", "listen", "name", "zone", "anchor-set"} {
		cmd.MarkFlagsMutuallyExclusive("topology", name)
	}
	return resizeCommand(cmd, func(r *resizing, _ []string) error {
		if r.dir == "" {
			return errNoDir
		}
		m, err := r.resizer.Change(r.Ctx, nil)
		if err != nil {
			return err
		}
		nodes := []topology.Machine{node}
		if *topologyFile != "" {
			if nodes, err = missingNodes(cmd, m, *topologyFile, r.dir); err != nil {
				return err
			}
		}
		for i := range nodes {
			if err := r.resizer.AddNode(r.Ctx, r.dir, &nodes[i], *rootKeys); err != nil {
				return err
			}
			if r.Timer.Reset(r.Timeout); len(nodes) > 1 {
				cli.Note(cmd, "added %s, %d of %d", nodes[i].Name, i+1, len(nodes))
			}
		}
		if r.Piped != nil {
			cli.Note(cmd, "%v, so add the new addresses to it yourself, if it lists the nodes", cli.ErrPiped)
		}
		if node.Zone != "" && !slices.ContainsFunc(m.Nodes, func(n *pb.NodeInfo) bool { return n.Zone == node.Zone }) {
			cli.Note(cmd, "no other node is in the zone %s. Groups will count on it to fail apart from all of them, so if that is a mistake, remove the node", cli.Quote(node.Zone))
		}
		return r.printFolders(nodes, "To follow the moves: "+cli.CommandLine("shard", nil, []string{"list", "--wait", "--profile", r.Profile}))
	})
}

func missingNodes(cmd *cobra.Command, m *pb.ClusterMap, topologyFile, dir string) ([]topology.Machine, error) {
	t, err := topology.Load(topologyFile)
	if err != nil {
		return nil, err
	}
	whole := m.CloneVT()
	whole.Nodes = slices.DeleteFunc(whole.Nodes, func(n *pb.NodeInfo) bool { return deploy.HalfAdded(dir, n.Name) })
	nodes, removed := t.NodesNotIn(whole)
	for _, n := range removed {
		cli.Note(cmd, "skipping %s, which was removed. To add a node in its place, give it a new name in the file", cmp.Or(n.Name, "the node at "+n.Address))
	}
	if len(nodes) == 0 {
		return nil, errors.New("that topology has no new node")
	}
	return nodes, nil
}
