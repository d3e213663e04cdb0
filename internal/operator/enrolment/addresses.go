package enrolment

import (
	"crypto/rand"
	"path/filepath"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// A machine can move with no admin's command that changes the map, and a restore has to look for it.
// So the first admin also keeps each address that it has been shown, or has moved a machine to.

const addressesSuffix = ".addresses"

// NoteAddresses adds those of some nodes and anchors, if the profile is the first admin's.
func NoteAddresses(admin *profile.Profile, nodes, anchors []string) error {
	r := &Registrar{admin: admin}
	path := r.copyPath()
	if path == "" {
		return nil
	}
	m, err := r.Addresses()
	if err != nil { // A file that can't be read is replaced.
		m = new(pb.ClusterMap)
	}
	known := len(m.Nodes) + len(m.Anchors)
	for _, address := range nodes {
		if !slices.ContainsFunc(m.Nodes, func(n *pb.NodeInfo) bool { return n.Address == address }) {
			m.Nodes = append(m.Nodes, &pb.NodeInfo{Address: address})
		}
	}
	for _, address := range anchors {
		if !slices.ContainsFunc(m.Anchors, func(a *pb.AnchorInfo) bool { return a.Address == address }) {
			m.Anchors = append(m.Anchors, &pb.AnchorInfo{Address: address})
		}
	}
	if len(m.Nodes)+len(m.Anchors) == known {
		return nil
	}
	dir, err := host.OpenUsersDir(filepath.Dir(path))
	if err != nil {
		return err
	}
	// It takes no lock, which a status must not wait for. Of two writers one wins, and the next status adds what the other had.
	name := filepath.Base(path) + addressesSuffix
	return host.WriteUsersFile(dir, name, name+"."+rand.Text(), register.Pack(m))
}

// Addresses returns a map with a node or an anchor at each address that has been noted.
func (r *Registrar) Addresses() (*pb.ClusterMap, error) {
	if r.copyPath() == "" {
		return new(pb.ClusterMap), nil
	}
	return readMap(r.copyPath()+addressesSuffix, profile.MaxFile, "check yourself that no old machine runs")
}
