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
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// replacedDir gets the folders of anchors that were replaced.
const replacedDir = "replaced"

// AddAnchors makes a new anchor set, for nodes that are added later, and writes its folders in dir.
// An empty address is a free port on loopback. The anchors get the zones in turn, if there are any.
func (r *Resizer) AddAnchors(ctx context.Context, dir, set string, addresses, zones []string) (anchors []topology.Machine, _ error) {
	c, err := r.newCluster(nil)
	if err != nil {
		return nil, err
	}
	c.clusterMap, err = r.update(ctx, func(m *pb.ClusterMap) (change *pb.MapChange, err error) {
		change, anchors, err = planAnchorSet(m.CloneVT(), dir, set, addresses, zones)
		return change, err
	})
	if err != nil {
		return nil, err
	}
	return anchors, c.installAnchors(dir, anchors)
}

// planAnchorSet names a new set's anchors, adds them to a map, and notes in dir that their folders are due. It returns no change if the map has them.
func planAnchorSet(m *pb.ClusterMap, dir, set string, addresses, zones []string) (_ *pb.MapChange, anchors []topology.Machine, err error) {
	t := topology.Of(m)
	if members := t.AnchorsIn(set); len(members) > 0 {
		if err := t.CheckMachines(); err != nil { // This fills in their defaults.
			return nil, nil, err
		}
		if anchors = halfAddedSet(dir, t, set, addresses); anchors != nil {
			return nil, anchors, nil
		}
		return nil, nil, fmt.Errorf("the set %q has the anchors %v, and a set never changes its size", set, members)
	}
	change := new(pb.MapChange)
	for i, address := range addresses {
		a := topology.Machine{Name: topology.FreeName(m, "anchor", len(m.Anchors)), AnchorSet: set}
		if a.Address, err = topology.AddressOrFreePort(t, address); err != nil {
			return nil, nil, err
		}
		if err := MustBeFree(filepath.Join(dir, a.Name)); err != nil {
			return nil, nil, err
		}
		if len(zones) > 0 {
			a.Zone = zones[i%len(zones)]
			if err := putInZone(change, m, a.Name, a.Zone); err != nil {
				return nil, nil, err
			}
		}
		info := &pb.AnchorInfo{Name: a.Name, Address: a.Address, Set: set}
		t.Anchors, m.Anchors, change.Anchors = append(t.Anchors, a), append(m.Anchors, info), append(change.Anchors, info)
	}
	if err := t.CheckMachines(); err != nil {
		return nil, nil, err
	}
	anchors = t.Anchors[len(t.Anchors)-len(addresses):]
	if err := t.CheckAliases(anchors...); err != nil {
		return nil, nil, err
	}
	if _, err := host.OpenDir(dir); err != nil {
		return nil, nil, err
	}
	for _, a := range anchors {
		if err := writeFile(filepath.Join(dir, a.Name+addingSuffix), nil); err != nil {
			return nil, nil, err
		}
	}
	return change, anchors, nil
}

// putInZone adds a machine's zone to a change of a map.
func putInZone(change *pb.MapChange, m *pb.ClusterMap, name, zone string) error {
	change.Zones = append(change.Zones, &pb.MapChange_Zone{Name: name, Zone: zone})
	return topology.Of(m).CheckZone(zone)
}

// halfAddedSet returns a set's anchors if the same command was cut short before it had written all their folders in dir, and otherwise nil.
func halfAddedSet(dir string, t *topology.Topology, set string, addresses []string) []topology.Machine {
	anchors := slices.DeleteFunc(slices.Clone(t.Anchors), func(a topology.Machine) bool { return a.AnchorSet != set })
	same := slices.EqualFunc(anchors, addresses, func(a topology.Machine, address string) bool { return address == "" || address == a.Address })
	if !same || !slices.ContainsFunc(anchors, func(a topology.Machine) bool { return HalfAdded(dir, a.Name) }) {
		return nil
	}
	return anchors
}

// installAnchors writes the folders that are still to be written. Any other may be on its host by now, with records.
func (c newCluster) installAnchors(dir string, anchors []topology.Machine) error {
	for i, a := range anchors {
		if HalfAdded(dir, a.Name) {
			if err := c.install(dir, pki.Anchor, &anchors[i]); err != nil {
				return fmt.Errorf("%w\nThe set is in the map. Run the command again to write the missing folders", err)
			}
		}
		if err := os.Remove(filepath.Join(dir, a.Name+addingSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// ReplaceAnchor writes in dir the folder of an empty anchor in place of an old one, and tells the nodes its address.
func (r *Resizer) ReplaceAnchor(ctx context.Context, dir string, a *topology.Machine) error {
	status, err := manage.ClusterStatus(ctx, r.pool) // If too few anchors work, the control group can't answer.
	if err != nil {
		return err
	}
	if _, err := (anchor.Replacement{Name: a.Name, Address: a.Address}).Plan(status, status.Map); err != nil {
		return err
	}
	if err := r.replaceAnchor(ctx, status, dir, a); err != nil {
		return err
	}
	m, err := r.Change(ctx, nil)
	if err != nil {
		return err
	}
	return manage.Report(ctx, r.pool, pb.NewAct("replaced_anchor", a.Name, "address", a.Address, "map_version", m.Version))
}

// replaceAnchor writes the folder only once the map has the replacement, since that folder would take the place from a running anchor.
func (r *Resizer) replaceAnchor(ctx context.Context, status *pb.ClusterStatus, dir string, a *topology.Machine) error {
	c, err := r.newCluster(nil)
	if err != nil {
		return err
	}
	c.replacesAnchor = true
	var old, successor *pb.AnchorInfo
	c.clusterMap, err = r.update(ctx, func(m *pb.ClusterMap) (*pb.MapChange, error) {
		if now := m.Anchor(a.Name); old != nil && (now == nil || now.Moves != old.Moves) {
			if now.GetAddress() == successor.Address && now.Moves == successor.Moves { // The reply was lost.
				return nil, nil
			}
			return nil, fmt.Errorf("%s has been replaced or removed meanwhile", a.Name)
		}
		change, err := anchor.Replacement{Name: a.Name, Address: a.Address}.Plan(status, m)
		if err == nil && a.Zone != "" {
			err = putInZone(change, m, a.Name, a.Zone)
		}
		if err == nil && old == nil {
			old, err = m.Anchor(a.Name), prepareSuccessor(dir, m, a)
		}
		if err != nil {
			return nil, err
		}
		successor = &pb.AnchorInfo{Name: a.Name, Address: a.Address, Moves: m.MovesOfSuccessor(old)}
		change.Anchors = []*pb.AnchorInfo{successor}
		return change, nil
	})
	if err != nil {
		return err
	}
	return c.install(dir, pki.Anchor, a)
}

// prepareSuccessor fills in and checks a new anchor's settings, and puts the old one's folder aside.
func prepareSuccessor(dir string, m *pb.ClusterMap, a *topology.Machine) error {
	t := topology.Of(m)
	i := slices.IndexFunc(t.Anchors, func(old topology.Machine) bool { return old.Name == a.Name })
	if i < 0 {
		return topology.NoAnchor(m, a.Name)
	}
	old := t.Anchors[i]
	a.Address, a.Zone, a.AnchorSet = cmp.Or(a.Address, old.Address), cmp.Or(a.Zone, old.Zone), old.AnchorSet
	if f, err := folder.Read(filepath.Join(dir, a.Name)); err == nil && a.Address == old.Address {
		a.Listen = cmp.Or(a.Listen, f.Listen)
	}
	t.Anchors[i] = *a
	if err := t.CheckMachines(); err != nil {
		return err
	}
	if *a = t.Anchors[i]; a.Address != old.Address {
		if err := t.CheckAliases(*a); err != nil {
			return err
		}
	}
	if _, err := host.OpenDir(dir); err != nil {
		return err
	}
	return putAside(dir, a.Name)
}

// putAside moves a machine's folder out of the way, if there is one, and if nothing runs from it.
func putAside(dir, name string) error {
	home := filepath.Join(dir, name)
	if _, err := os.Lstat(home); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	data, err := host.OpenDir(filepath.Join(home, folder.DataDir))
	if err != nil {
		return err
	}
	lock, err := data.Lock()
	if err != nil {
		return fmt.Errorf("stop %s first: its data directory %w", name, err)
	}
	defer lock.Close()
	if _, err := host.OpenDir(filepath.Join(dir, replacedDir)); err != nil {
		return err
	}
	return os.Rename(home, filepath.Join(dir, replacedDir, name+time.Now().UTC().Format("-20060102-150405.000")))
}

// unusedSetTimeout limits a call to an anchor of a new set, and the wait for those that the set can do without.
const unusedSetTimeout = 5 * time.Second

// startUnusedSet gives the word for a set that no node uses, which has nothing to forget. M must be the control group's own map.
// It fails if the context ends while the set is filling. Whatever else goes wrong here shows when the new node is registered.
func (r *Resizer) startUnusedSet(ctx context.Context, m *pb.ClusterMap, anchorName string) error {
	used := func(m *pb.ClusterMap) bool {
		return slices.ContainsFunc(m.Nodes, func(n *pb.NodeInfo) bool { return slices.Contains(n.Anchors, anchorName) })
	}
	if used(m) {
		return nil
	}
	set, caller := m.AnchorSetOf(anchorName), anchoradmin.Caller{Runtime: host.Real, Network: transport.ClientTLS(r.profile.Credentials), Timeout: unusedSetTimeout}
	var unfilled error // This describes the last look that was not cut short, if the set was filling then.
	for end := time.Now().Add(unusedSetTimeout); ; host.Sleep(ctx, host.Real, 50*time.Millisecond) {
		reports, _ := caller.InspectAll(ctx, set.Anchors)
		now, err := r.send(ctx, nil)
		if err = cmp.Or(context.Cause(ctx), err); err != nil {
			return errors.Join(unfilled, err)
		}
		if used(now) { // So the word is only for lives that began before any use of the set.
			return nil
		}
		warm, filling := 0, 0
		for i, report := range reports {
			if report != nil && report.Set == nil { // A release before 0.4 has added it.
				report, _ = caller.Start(ctx, set.Anchors[i], set)
			}
			if state := report.GetLife().GetState(); state == pb.AnchorLifeState_LIFE_WARM {
				warm++
			} else if slices.Contains([]pb.AnchorLifeState{pb.AnchorLifeState_LIFE_COLD, pb.AnchorLifeState_LIFE_ATTESTED}, state) {
				_, _ = caller.Attest(ctx, set.Anchors[i], &pb.AnchorCall_Attest{Life: report.Id})
				filling++
			}
		}
		majority := len(set.Anchors)/2 + 1
		needed := warm < majority && warm+filling >= majority
		if filling == 0 || !needed && time.Now().After(end) {
			return nil
		}
		unfilled = errUnfilled(set, reports)
	}
}

// errUnfilled says which of its peers each anchor of a set has failed to reach.
func errUnfilled(set *pb.AnchorSet, reports []*pb.AnchorReport) error {
	text := "the new anchors answer, but are not warm, since they have yet to fill themselves from each other"
	for i, report := range reports {
		for _, peer := range report.GetPeers() {
			if peer.Problem != "" {
				text += "\n  " + link.Printable(fmt.Sprintf("%s can't reach %s: %s", set.Anchors[i].Name, peer.Name, peer.Problem))
			}
		}
	}
	return errors.New(text)
}
