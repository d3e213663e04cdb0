package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/anchor"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/link"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/profile"
	"github.com/ledgerlock/ledgerlock/internal/proof"
	"github.com/ledgerlock/ledgerlock/internal/seal"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

// Resizer changes the machines and shards of a running cluster. Each step is safe to repeat after any failure.
type Resizer struct {
	path    string // of the profile
	profile *profile.Profile
	pool    *link.Pool
	root    string // the ID of the root key in use, once it is known
}

// NewResizer takes the path of an admin's profile.
func NewResizer(path string) (*Resizer, error) {
	p, err := profile.Load(path)
	if err != nil {
		return nil, err
	}
	return &Resizer{path: path, profile: p, pool: link.New(host.Real, wire.TLS{Credentials: p.Credentials}, p.Addresses, proof.NewVerifier(p.Credentials.CA))}, nil
}

// Close ends its connections.
func (r *Resizer) Close() { r.pool.Close() }

// Change has the control group make a change, which may be nil, and returns the map after it. A refusal comes with the map too.
func (r *Resizer) Change(ctx context.Context, change *pb.MapChange) (*pb.ClusterMap, error) {
	if change == nil && r.profile.Credentials.Identity.Role == pki.Operator { // who gets the map only with a status
		status, err := r.pool.ClusterStatus(ctx)
		return status.GetMap(), err
	}
	return r.pool.ChangeMap(ctx, change)
}

// AddNode registers a node with its anchors and with the control group, and writes its folder in dir.
// It fills in the node's defaults. The root keys come from a file, or if that is empty, from another node's folder.
func (r *Resizer) AddNode(ctx context.Context, dir string, node *Machine, rootKeysPath string) error {
	m, err := r.Change(ctx, nil)
	if err != nil {
		return err
	}
	c, err := r.newCluster(m)
	if err != nil {
		return err
	}
	if c.rootKeys, err = findRootKeys(dir, m, rootKeysPath); err != nil {
		return err
	}
	if err := r.checkRootKeys(ctx, c.rootKeys); err != nil {
		return err
	}
	info, err := completeNode(m, node)
	if err != nil {
		return err
	}
	if err := MustBeFree(filepath.Join(dir, node.Name)); err != nil {
		return err
	}
	credentials, err := c.issue(pki.Node, node.Name)
	if err != nil {
		return err
	}
	for _, timeout := range []time.Duration{5 * time.Second, 15 * time.Second, wire.MaxDial} {
		err = anchor.Introduce(ctx, anchor.SetConfig{
			Runtime: host.Real, Network: wire.TLS{Credentials: credentials},
			Anchors: m.AnchorsOf(info), Budget: int(m.Settings.AnchorBudget), Timeout: timeout,
		})
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil { // only a slow dial is worth a longer try
			break
		}
	}
	if err != nil {
		return fmt.Errorf("cannot register %s: %w", node.Name, err)
	}
	if c.clusterMap, err = r.Change(ctx, &pb.MapChange{AddNode: info}); err == nil {
		err = c.install(dir, pki.Node, node)
	}
	if err != nil {
		return fmt.Errorf("%w\nRun it again with --name %s --address %s to finish", err, node.Name, node.Address)
	}
	// A profile that names no node is behind a load balancer.
	if slices.ContainsFunc(m.Nodes, func(n *pb.NodeInfo) bool { return slices.Contains(r.profile.Addresses, n.Address) }) {
		return r.setAddresses(append(r.addressesBut(node.Address), node.Address))
	}
	return nil
}

// NodesNotIn returns the topology's nodes that a cluster has never had, and those that it has removed. A node with no name of its own
// goes by its address, since its place in the file need not match the order in which nodes were added.
func (t *Topology) NodesNotIn(m *pb.ClusterMap) (missing, removed []Machine) {
	for _, n := range t.Nodes {
		if n.unnamed {
			n.Name = ""
		}
		here := func(other *pb.NodeInfo) bool { return strings.EqualFold(other.Address, n.Address) }
		i := slices.IndexFunc(m.Nodes, here)
		switch {
		case i >= 0 && (n.unnamed || m.Nodes[i].Name == n.Name || tagged(m.Nodes[i].Name, n.Name)):
		case m.Removed(nameIn(m, n.Name)) || n.unnamed && slices.ContainsFunc(m.FormerNodes, here):
			removed = append(removed, n)
		default:
			missing = append(missing, n)
		}
	}
	return missing, removed
}

// Forget takes a removed node's address out of the profile, unless it has no other.
func (r *Resizer) Forget(address string) error {
	if rest := r.addressesBut(address); len(rest) > 0 && len(rest) < len(r.profile.Addresses) {
		return r.setAddresses(rest)
	}
	return nil
}

func (r *Resizer) addressesBut(address string) []string {
	return slices.DeleteFunc(slices.Clone(r.profile.Addresses), func(a string) bool { return a == address })
}

func (r *Resizer) setAddresses(addresses []string) error {
	path, err := filepath.EvalSymlinks(r.path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	r.profile.Addresses = addresses
	return (&newFile{path, r.profile.Marshal(), info}).write()
}

func (r *Resizer) newCluster(m *pb.ClusterMap) (newCluster, error) {
	issuer, err := r.profile.Issuer()
	return newCluster{issuer: issuer, clusterMap: m}, err
}

func findRootKeys(dir string, m *pb.ClusterMap, path string) (seal.RootKeys, error) {
	if path != "" {
		return profile.ParseFile(path, parseRootKeys)
	}
	for _, n := range m.Nodes {
		if keys, err := parseFile(filepath.Join(dir, n.Name), rootKeysFile, parseRootKeys); !errors.Is(err, fs.ErrNotExist) {
			return keys, err
		}
	}
	return nil, fmt.Errorf("%s has no node's folder to take the root keys from: give --root-keys, with a copy of any node's %s", dir, rootKeysFile)
}

// checkRootKeys refuses keys from before the root key was changed, with which the node would halt at its first replica.
func (r *Resizer) checkRootKeys(ctx context.Context, keys seal.RootKeys) error {
	if r.root == "" { // a status is costly, so it is asked for once
		status, err := r.pool.ClusterStatus(ctx)
		if err != nil {
			return err
		}
		r.root = strings.Clone(status.GetKeyring().GetRoot())
	}
	if r.root != "" && keys.Named(r.root) == nil {
		return fmt.Errorf("the cluster uses the root key %s, which those at hand lack: give --root-keys, with a copy of a running node's %s", r.root, rootKeysFile)
	}
	return nil
}

// topologyOf describes a running cluster's machines, so that a new one meets the checks of init.
func topologyOf(m *pb.ClusterMap) *Topology {
	t := &Topology{Development: m.Settings.Development, AnchorBudget: new(int(m.Settings.AnchorBudget))}
	for _, a := range m.Anchors {
		t.Anchors = append(t.Anchors, Machine{Name: a.Name, Address: a.Address, AnchorSet: a.Set})
	}
	for _, n := range m.Nodes {
		t.Nodes = append(t.Nodes, Machine{Name: n.Name, Address: n.Address, Zone: n.Zone, AnchorSet: m.Anchor(n.Anchors[0]).GetSet()})
	}
	return t
}

// checkMachines is complete, for the machines of a running cluster.
func (t *Topology) checkMachines() error {
	for _, step := range []func() error{t.completeMachines, t.completeAnchorSets, t.checkHosts} {
		if err := step(); err != nil {
			if field, ok := errors.AsType[*fieldError](err); ok {
				return fmt.Errorf("%s: %s", field.key, field.cause)
			}
			return err
		}
	}
	return nil
}

// completeNode picks the next name, a free port in a cluster on loopback, and the anchor set with the fewest nodes.
func completeNode(m *pb.ClusterMap, node *Machine) (_ *pb.NodeInfo, err error) {
	t := topologyOf(m)
	if node.Name == "" {
		node.Name = freeName(m, "node", len(m.Nodes)+len(m.FormerNodes))
	}
	if node.Name = nameIn(m, node.Name); m.Removed(node.Name) {
		return nil, fmt.Errorf("%s was removed, and a node's name is never used again", node.Name)
	}
	if node.Address == "" && node.Listen != "" {
		return nil, fmt.Errorf("others must know how to reach a node that listens on %s: give --address", node.Listen)
	}
	if node.Address, err = addressOrFreePort(t, node.Address); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(t.Nodes, func(n Machine) bool { return n.Name == node.Name && n.Address == node.Address }); i >= 0 {
		node.AnchorSet, t.Nodes = t.Nodes[i].AnchorSet, slices.Delete(t.Nodes, i, i+1) // an earlier try was cut short
	} else if node.AnchorSet == "" {
		users := map[string]int{}
		for _, n := range t.Nodes {
			users[n.AnchorSet]++
		}
		node.AnchorSet = slices.MinFunc(t.Anchors, func(a, b Machine) int { return cmp.Compare(users[a.AnchorSet], users[b.AnchorSet]) }).AnchorSet
	}
	if node.Zone == "" && len(m.Nodes) > 0 && m.Nodes[0].Zone != "" {
		return nil, fmt.Errorf("the cluster's nodes have zones, such as %q: give --zone", m.Nodes[0].Zone)
	}
	t.Nodes = append(t.Nodes, *node)
	if err = t.checkMachines(); err == nil {
		err = t.checkAliases(t.Nodes[len(t.Nodes)-1])
	}
	*node = t.Nodes[len(t.Nodes)-1]
	return &pb.NodeInfo{Name: node.Name, Address: node.Address, Zone: node.Zone, Anchors: t.anchorSet(node.AnchorSet)}, err
}

func freeName(m *pb.ClusterMap, table string, index int) string {
	for ; ; index++ {
		if name := nameIn(m, defaultName(table, index)); m.NodeNamed(name) == nil && m.Anchor(name) == nil && !m.Removed(name) {
			return name
		}
	}
}

func addressOrFreePort(t *Topology, address string) (string, error) {
	if address != "" {
		return address, nil
	}
	var taken []string
	for _, m := range t.machines {
		if host, _ := hostOf(m.Address); host != "localhost" {
			return "", errors.New("the cluster is not on loopback: give the machine's address, as host:port")
		}
		taken = append(taken, m.Address)
	}
	for address == "" || slices.Contains(taken, address) { // by a machine that is down
		ports, err := ReservePorts(1)
		if err != nil {
			return "", err
		}
		ports.Release()
		address = ports.Addresses[0]
	}
	return address, nil
}
