package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// ClusterMap returns the first map of a topology that is complete.
func (t *Topology) ClusterMap() *pb.ClusterMap {
	m := &pb.ClusterMap{Settings: control.DefaultSettings()}
	for i, n := range t.Nodes {
		m.Nodes = append(m.Nodes, &pb.NodeInfo{
			Id: uint32(i + 1), Name: n.Name, Address: n.Address, Zone: n.Zone, Anchors: t.AnchorsIn(n.AnchorSet),
		})
	}
	for _, a := range t.Anchors {
		m.Anchors = append(m.Anchors, &pb.AnchorInfo{Name: a.Name, Address: a.Address, Set: a.AnchorSet, Zone: a.Zone})
	}
	m.Shards, m.Values = control.Place(m.Nodes, t.Shards, t.Replicas), pb.FirstValues()
	s := m.Settings
	s.RotateEveryMs = cmp.Or(t.RotateEvery.Milliseconds(), s.RotateEveryMs)
	s.ElectionTimeoutMs = cmp.Or(t.ElectionTimeout.Milliseconds(), s.ElectionTimeoutMs)
	s.ContentsRetentionMs = cmp.Or(t.ContentsRetention.Milliseconds(), s.ContentsRetentionMs)
	s.HistoryRetentionMs, s.RetentionSetMs = t.HistoryRetention.Milliseconds(), time.Now().UnixMilli()
	s.AnchorBudget, s.Replicas, s.SplitWithGrowth = uint32(*t.AnchorBudget), uint32(t.Replicas), t.Shards == 0
	s.Development, s.LeaderZone = t.Development, t.LeaderZone
	control.PlaceLeaders(m)
	return m
}

// Of describes a running cluster's machines, so that a new one meets the checks of init.
func Of(m *pb.ClusterMap) *Topology {
	t := &Topology{Development: m.Settings.Development, AnchorBudget: new(int(m.Settings.AnchorBudget))}
	for _, a := range m.Anchors {
		t.Anchors = append(t.Anchors, Machine{Name: a.Name, Address: a.Address, Zone: a.Zone, AnchorSet: a.Set})
	}
	for _, n := range m.Nodes {
		t.Nodes = append(t.Nodes, Machine{Name: n.Name, Address: n.Address, Zone: n.Zone, AnchorSet: m.Anchor(n.Anchors[0]).GetSet()})
	}
	return t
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

// CheckMachines is Complete, for the machines of a running cluster.
func (t *Topology) CheckMachines() error {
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

// CompleteNode picks the next name, a free port in a cluster on loopback, and an anchor set.
func CompleteNode(m *pb.ClusterMap, node *Machine) (_ *pb.NodeInfo, err error) {
	t := Of(m)
	if node.Name == "" {
		node.Name = FreeName(m, "node", len(m.Nodes)+len(m.FormerNodes))
	}
	if node.Name = nameIn(m, node.Name); m.Removed(node.Name) {
		return nil, fmt.Errorf("%s was removed, and a node's name is never used again", node.Name)
	}
	if node.Address == "" && node.Listen != "" {
		return nil, fmt.Errorf("others must know how to reach a node that listens on %s: give --address", node.Listen)
	}
	if node.Address, err = AddressOrFreePort(t, node.Address); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(t.Nodes, func(n Machine) bool { return n.Name == node.Name && n.Address == node.Address }); i >= 0 {
		node.AnchorSet = t.Nodes[i].AnchorSet // An earlier try was cut short.
		t.Nodes = slices.Delete(t.Nodes, i, i+1)
	} else if node.AnchorSet == "" {
		if node.AnchorSet, err = t.anchorSetFor(node.Zone); err != nil {
			return nil, err
		}
	}
	if node.Zone == "" && len(m.Nodes) > 0 && m.Nodes[0].Zone != "" {
		return nil, fmt.Errorf("the cluster's nodes have zones, such as %q: give --zone", m.Nodes[0].Zone)
	}
	t.Nodes = append(t.Nodes, *node)
	if err = t.CheckMachines(); err == nil {
		err = t.CheckAliases(t.Nodes[len(t.Nodes)-1])
	}
	*node = t.Nodes[len(t.Nodes)-1]
	return &pb.NodeInfo{Name: node.Name, Address: node.Address, Zone: node.Zone, Anchors: t.AnchorsIn(node.AnchorSet)}, err
}

// anchorSetFor picks the set with the fewest nodes. If there is a choice, it leaves out those that the loss of another zone would stop.
func (t *Topology) anchorSetFor(zone string) (string, error) {
	users, size, inZone := map[string]int{}, map[string]int{}, map[[2]string]int{}
	for _, n := range t.Nodes {
		users[n.AnchorSet]++
	}
	for _, a := range t.Anchors {
		size[a.AnchorSet]++
		inZone[[2]string{a.AnchorSet, a.Zone}]++
	}
	fit := slices.Clone(t.Anchors)
	for _, a := range t.Anchors {
		if len(size) > 1 && zone != "" && a.Zone != "" && a.Zone != zone && 2*inZone[[2]string{a.AnchorSet, a.Zone}] >= size[a.AnchorSet] {
			fit = slices.DeleteFunc(fit, func(other Machine) bool { return other.AnchorSet == a.AnchorSet })
		}
	}
	if len(fit) == 0 {
		return "", fmt.Errorf("every set of anchors depends on a zone other than %q: make one with anchor add, or give --anchor-set", zone)
	}
	return slices.MinFunc(fit, func(a, b Machine) int { return cmp.Compare(users[a.AnchorSet], users[b.AnchorSet]) }).AnchorSet, nil
}

// removedAnchorPrefix starts the names of the map's values that keep a removed anchor's name from being used again.
// A node's addresses.json may still have an address for that name.
const removedAnchorPrefix = "removed-anchor/"

// RemovedAnchors returns the values that go with the removal of some anchors.
func RemovedAnchors(names []string) (values []*pb.Value) {
	for _, name := range names {
		values = append(values, &pb.Value{Name: removedAnchorPrefix + name, Data: []byte{1}})
	}
	return values
}

// FreeName returns the first default name from an index on that the cluster has never had.
func FreeName(m *pb.ClusterMap, table string, index int) string {
	for ; ; index++ {
		if name := nameIn(m, defaultName(table, index)); m.NodeNamed(name) == nil && m.Anchor(name) == nil && !m.Removed(name) && m.Value(removedAnchorPrefix+name) == nil {
			return name
		}
	}
}

// AddressOrFreePort returns the address, or a free port if that is empty and the cluster is on loopback.
func AddressOrFreePort(t *Topology, address string) (string, error) {
	if address != "" {
		return address, nil
	}
	var taken []string
	for _, m := range t.machines {
		if !IsLoopback(m.Address) {
			return "", errors.New("the cluster is not on loopback: give the machine's address, as host:port")
		}
		taken = append(taken, m.Address)
	}
	for address == "" || slices.Contains(taken, address) { // A machine that is down may have taken the address.
		ports, err := ReservePorts(1)
		if err != nil {
			return "", err
		}
		ports.Release()
		address = ports.Addresses[0]
	}
	return address, nil
}

// HasSetOfThree reports whether some set has three anchors, and so needs an admin if one reboots while another is dead.
func (t *Topology) HasSetOfThree() bool {
	return slices.ContainsFunc(t.Anchors, func(a Machine) bool { return len(t.AnchorsIn(a.AnchorSet)) == 3 })
}

// NoAnchor is the error for a name that no anchor has.
func NoAnchor(m *pb.ClusterMap, name string) error {
	if set := Of(m).AnchorsIn(name); name != "" && set != nil {
		return fmt.Errorf("%q is a set, not an anchor: it has %s", name, strings.Join(set, " "))
	}
	return cmp.Or(CheckRenamed(m, name), fmt.Errorf("the cluster has no anchor %q", name))
}
