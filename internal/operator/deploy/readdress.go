package deploy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/server/hosting"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Readdressed is a folder or a profile that Readdress has changed.
type Readdressed struct {
	Path string `json:"path"`
	// A folder has the first, and a profile the second.
	Listen    string   `json:"listen,omitzero"`
	Addresses []string `json:"addresses,omitzero"`
	// NoData is set for a node that has never run from this folder, whose idea of the cluster may be old.
	NoData bool `json:"no_data,omitzero"`
}

// rewrite is a file's next contents. It gets the owner and mode of the file at like.
type rewrite struct {
	path, like string
	data       []byte
}

// readdressing gathers every change before it makes any.
type readdressing struct {
	to      *topology.Topology
	files   []rewrite
	changed []Readdressed
	// admin is the first admin's profile among the files, and newest the newest map of their nodes. Either may be nil.
	admin  *profile.Profile
	newest *pb.ClusterMap
}

// Readdress prepares folders and profiles for machines that move to the addresses in a topology. It needs no running cluster.
// A path is a folder, a profile, or a directory of those. The nodes record the addresses in the map when they next start.
func Readdress(to *topology.Topology, paths []string) ([]Readdressed, error) {
	r := &readdressing{to: to}
	for _, path := range paths {
		if err := r.add(path); err != nil {
			return nil, err
		}
	}
	for _, f := range r.files {
		if err := f.write(); err != nil {
			return nil, fmt.Errorf("%w. Once that is mended, run this again", err)
		}
	}
	if err := r.record(); err != nil {
		return nil, fmt.Errorf("the files are ready, but a restore would not look for the machines at their new addresses: %w. Once that is mended, run this again", err)
	}
	return r.changed, nil
}

// record tells a later restore where the machines will be, if the first admin's profile and a map that names the record are at hand.
// Otherwise any admin's next status does that.
func (r *readdressing) record() error {
	if r.admin == nil || r.newest.RecordPlace() == "" {
		return nil
	}
	record, err := adminrecord.For(r.admin, r.newest, "", adminrecord.DefaultTimeout)
	if err != nil {
		return err
	}
	e := new(pb.RecordEntry)
	for _, node := range r.to.Nodes {
		e.NodeAddresses = append(e.NodeAddresses, node.Address)
	}
	for _, anchor := range r.to.Anchors {
		e.AnchorAddresses = append(e.AnchorAddresses, anchor.Address)
	}
	_, err = record.Append(context.Background(), r.newest.RestoreTag(), e)
	return err
}

func (r *readdressing) add(path string) error {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return err
	case !info.IsDir():
		return r.addProfile(path)
	case isFolder(path):
		return r.addFolder(path)
	}
	entries, err := os.ReadDir(path)
	before := len(r.changed)
	for i := 0; err == nil && i < len(entries); i++ {
		if inside := filepath.Join(path, entries[i].Name()); isFolder(inside) {
			err = r.addFolder(inside)
		} else if len(r.to.Addresses) > 0 && isProfile(inside) {
			err = r.addProfile(inside)
		}
	}
	if err == nil && len(r.changed) == before {
		err = fmt.Errorf("%s holds no machine's folder, and no profile", path)
	}
	return err
}

func isFolder(path string) bool {
	_, err := os.Stat(filepath.Join(path, folder.ConfigFile))
	return err == nil
}

// isProfile passes by other TOML, such as the topology itself.
func isProfile(path string) bool {
	if filepath.Ext(path) != ".toml" {
		return false
	}
	data, err := profile.ReadFile(path, profile.MaxFile)
	return err != nil || bytes.Contains(profile.Text(data), []byte("BEGIN CERTIFICATE"))
}

func (r *readdressing) addProfile(path string) error {
	p, err := profile.Inspect(path)
	if err != nil {
		return err
	}
	if p.Addresses = r.to.Addresses; len(p.Addresses) == 0 {
		return fmt.Errorf("%s needs no change, since the topology has no [[node]] and no addresses", path)
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	if p.Credentials.Identity.FirstAdmin() {
		p.Path, r.admin = path, p
	}
	r.files, r.changed = append(r.files, rewrite{path, path, p.Marshal()}), append(r.changed, Readdressed{Path: path, Addresses: p.Addresses})
	return nil
}

var listenLine = regexp.MustCompile(`(?m)^[ \t]*listen[ \t]*=.*$`)

func (r *readdressing) addFolder(path string) error {
	f, err := folder.Read(path)
	if err != nil {
		return err
	}
	result, config := Readdressed{Path: path, Listen: f.Listen}, filepath.Join(path, folder.ConfigFile)
	if self := r.to.Named(f.Credentials.Identity.Name); self != nil {
		text, err := os.ReadFile(config)
		if text = profile.Text(text); err != nil || !listenLine.Match(text) {
			return errors.Join(fmt.Errorf("cannot set listen in %s", config), err)
		}
		result.Listen = self.Listen
		r.files = append(r.files, rewrite{config, config, listenLine.ReplaceAllLiteral(text, fmt.Appendf(nil, "listen = %q", self.Listen))})
		if err := r.addSet(path, f, self.Address); err != nil {
			return err
		}
	}
	if f.Map != nil {
		if result.NoData, err = r.addAddresses(path, f.Credentials.Identity.Name, f.Map); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	r.changed = append(r.changed, result)
	return nil
}

// addSet gives an anchor's folder its new address, as its next move. The anchor tells its peers, and they tell the nodes.
func (r *readdressing) addSet(path string, f *folder.Folder, address string) error {
	name, set := f.Credentials.Identity.Name, f.Set
	stored := anchor.StoredSet(host.DirAt(filepath.Join(path, folder.DataDir, folder.RecordsDir)))
	if place := stored.Place(name); place >= 0 && (set == nil || stored.Anchors[place].Moves >= set.Anchors[set.Place(name)].Moves) {
		set = stored
	}
	if set == nil || set.Anchors[set.Place(name)].Address == address {
		return nil
	}
	own := set.Anchors[set.Place(name)]
	own.Address, own.Moves = address, own.Moves+1
	text, err := folder.MarshalSet(set)
	r.files = append(r.files, rewrite{filepath.Join(path, folder.SetFile), filepath.Join(path, folder.ConfigFile), text})
	return err
}

// addAddresses goes by the newest map that the node has, and keeps what an earlier run has given it and no map has yet.
func (r *readdressing) addAddresses(path, name string, m *pb.ClusterMap) (noData bool, err error) {
	data := filepath.Join(path, folder.DataDir)
	saved, err := hosting.LoadMap(host.DirAt(filepath.Join(data, folder.LogDir)))
	if err != nil {
		return false, err
	} else if saved.GetVersion() > m.Version {
		m = saved
	}
	if m.Version >= r.newest.GetVersion() {
		r.newest = m
	}
	if m.Removed(name) {
		return false, nil
	}
	earlier, err := folder.ReadAddresses(path)
	if err != nil {
		return false, err
	}
	all, err := r.to.NewAddresses(withAddresses(m, earlier.Lacking(m), r.to))
	if err != nil {
		return false, err
	}
	countOn(all, earlier, name)
	text, err := folder.MarshalAddresses(all)
	r.files = append(r.files, rewrite{filepath.Join(path, folder.AddressesFile), filepath.Join(path, folder.MapFile), text})
	_, missing := os.Stat(filepath.Join(data, folder.StoreDir))
	return errors.Is(missing, fs.ErrNotExist), err
}

// countOn makes a node's own move count as later than its earlier ones, which the map on an empty or restored disk lacks.
func countOn(all, earlier pb.Addresses, name string) {
	own := func(a *pb.NewAddress) bool { return a.Name == name }
	i, j := slices.IndexFunc(all, own), slices.IndexFunc(earlier, own)
	if i < 0 || j < 0 {
		return
	}
	least := earlier[j].Moves
	if earlier[j].Address != all[i].Address {
		least++
	}
	all[i].Moves = max(all[i].Moves, least)
}

// withAddresses returns the map as it will be once it has these addresses, apart from those that the topology replaces.
func withAddresses(m *pb.ClusterMap, lacking pb.Addresses, to *topology.Topology) *pb.ClusterMap {
	m = m.CloneVT()
	m.Readdress(slices.DeleteFunc(lacking, func(a *pb.NewAddress) bool { return to.Named(a.Name) != nil }))
	return m
}

func (f rewrite) write() error {
	info, err := os.Stat(f.like)
	if err != nil {
		return err
	}
	access, err := host.ReadAccess(f.like, info)
	if err != nil {
		return err
	}
	name := filepath.Base(f.path)
	return host.Replace(host.DirAt(filepath.Dir(f.path)), name, name+".tmp", func(file host.File) error {
		if _, err := file.WriteAt(f.data, 0); err != nil {
			return err
		}
		return access.Apply(file)
	})
}
