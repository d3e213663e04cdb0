package topology

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// LoadMove reads a topology file for its addresses. It may list only the machines that move.
func LoadMove(path string) (*Topology, error) {
	return loadWith(path, func(t *Topology) error {
		if len(t.Nodes)+len(t.Anchors) == 0 {
			return errors.New("it has no [[node]] and no [[anchor]]")
		}
		return t.completeMachines()
	})
}

// Named returns the machine that a cluster knows by a name, or nil.
func (t *Topology) Named(name string) *Machine {
	for _, m := range t.machines {
		if m.Name == name || tagged(name, m.Name) {
			return m
		}
	}
	return nil
}

// NewAddresses returns what a node with this map needs to find the machines, once they are where the topology says.
// It refuses a layout that init would.
func (t *Topology) NewAddresses(m *pb.ClusterMap) (all pb.Addresses, err error) {
	after, unmatched := Of(m), map[*Machine]bool{}
	for at, machine := range t.machines {
		complete := at.table == "node" && len(t.Nodes) == len(m.Nodes) && len(m.FormerNodes) == 0 || at.table == "anchor" && len(t.Anchors) == len(m.Anchors)
		if machine.unnamed && !complete {
			return nil, fmt.Errorf("give each [[%s]] its name, as status shows it: their order does not tell which is which", at.table)
		}
		unmatched[machine] = true
	}
	known, changed := m.Addresses(), map[*Machine]bool{}
	for _, machine := range after.machines {
		now := known[slices.IndexFunc(known, func(a *pb.NewAddress) bool { return a.Name == machine.Name })]
		if moved := t.Named(machine.Name); moved != nil {
			changed[machine] = machine.Address != moved.Address
			machine.Address, now.Address, now.Moves = moved.Address, moved.Address, now.Moves+1
			delete(unmatched, moved)
		}
		if now.Moves > 0 { // Earlier moves stay, for a disk that is restored to before them.
			all = append(all, now)
		}
	}
	for _, machine := range t.machines {
		if unmatched[machine] {
			return nil, fmt.Errorf("this node knows no machine %q. If the node has been down since that was added, give it a file without that machine", machine.Name)
		}
	}
	if err := after.CheckMachines(); err != nil {
		return nil, err
	}
	var moving []Machine
	for _, machine := range after.machines {
		if changed[machine] {
			moving = append(moving, *machine)
		}
	}
	return all, after.CheckAliases(moving...)
}
