package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlock/ledgerlock/internal/anchor"
	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/profile"
	"github.com/ledgerlock/ledgerlock/internal/seal"
)

// Init makes a new cluster in dir: a folder for each machine, the CA's certificate and key,
// and the first admin's profile. It fills in t's defaults. It replaces nothing, and leaves nothing if it fails.
func Init(dir string, t *Topology) (*profile.Profile, error) {
	if err := t.complete(); err != nil {
		return nil, err
	}
	if err := t.checkAliases(slices.Concat(t.Nodes, t.Anchors)...); err != nil {
		return nil, err
	}
	return create(dir, t, func(string) (newCluster, error) {
		issuer, err := pki.NewIssuer(time.Now())
		return newCluster{issuer: issuer, clusterMap: t.clusterMap(), rootKeys: seal.RootKeys{seal.NewRootKey()}}, err
	})
}

// unfinishedDir holds a cluster until it is whole, so that a command that is killed leaves no machine that could be started.
const unfinishedDir = ".unfinished"

// create calls begin with the directory in which the machines' folders are being written.
func create(dir string, t *Topology, begin func(scratch string) (newCluster, error)) (*profile.Profile, error) {
	if err := t.complete(); err != nil {
		return nil, err
	}
	top, err := host.OpenDir(dir)
	if err != nil {
		return nil, err
	}
	lock, err := top.Lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	names := []string{CAFile, profile.CAKeyFile}
	for _, m := range t.machines {
		names = append(names, m.Name)
	}
	names = append(names, AdminProfile) // it comes last: where it exists, the cluster is whole
	for _, name := range slices.Backward(names) {
		if err := MustBeFree(filepath.Join(dir, name)); err != nil {
			return nil, err
		}
	}
	scratch := filepath.Join(dir, unfinishedDir)
	if err := os.RemoveAll(scratch); err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	admin, err := writeCluster(scratch, t, begin)
	for i := 0; i < len(names) && err == nil; i++ {
		err = os.Rename(filepath.Join(scratch, names[i]), filepath.Join(dir, names[i]))
	}
	if err = cmp.Or(err, top.SyncDir()); err != nil {
		for _, name := range names {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
		}
		return nil, err
	}
	admin.Path = filepath.Join(dir, AdminProfile)
	return admin, nil
}

func writeCluster(dir string, t *Topology, begin func(string) (newCluster, error)) (*profile.Profile, error) {
	top, err := host.OpenDir(dir)
	if err != nil {
		return nil, err
	}
	c, err := begin(dir)
	if err != nil {
		return nil, err
	}
	var writers errgroup.Group
	writers.SetLimit(16) // they mostly wait for fsync
	for at, m := range t.machines {
		writers.Go(func() error { return c.writeMachine(filepath.Join(dir, m.Name), pki.Role(at.table), m) })
	}
	if err := writers.Wait(); err != nil {
		return nil, err
	}
	if err := host.WriteFile(top, CAFile, profile.CertificatePEM(c.issuer.CA.Certificate)); err != nil {
		return nil, err
	}
	if err := os.Chmod(filepath.Join(dir, CAFile), 0o644); err != nil {
		return nil, err
	}
	if err := host.WriteFile(top, profile.CAKeyFile, profile.KeyPEM(c.issuer.Key)); err != nil {
		return nil, err
	}
	admin := &profile.Profile{Addresses: t.Addresses}
	if admin.Credentials, err = c.issue(pki.Admin, pki.FirstAdminName); err != nil {
		return nil, err
	}
	return admin, host.WriteFile(top, AdminProfile, admin.Marshal())
}

type newCluster struct {
	issuer     *pki.Issuer
	clusterMap *pb.ClusterMap
	rootKeys   seal.RootKeys
}

func (c newCluster) issue(role pki.Role, name string) (*pki.Credentials, error) {
	return c.issuer.Issue(pki.Identity{Role: role, Name: name}, time.Now())
}

func (c newCluster) writeMachine(path string, role pki.Role, m *Machine) (err error) {
	f := &folder{listen: m.Listen}
	if f.credentials, err = c.issue(role, m.Name); err != nil {
		return err
	}
	if role == pki.Node {
		f.clusterMap, f.rootKeys = c.clusterMap, c.rootKeys
		if f.signer, err = c.issue(pki.Signer, m.Name); err != nil {
			return err
		}
	}
	if err := f.write(path); err != nil {
		return err
	}
	lock, err := claimData(path, f.credentials, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer lock.Close()
	if role == pki.Node {
		return nil
	}
	records, err := host.OpenDir(filepath.Join(path, DataDir, recordsDir))
	if err != nil {
		return err
	}
	return anchor.Register(records, c.clusterMap, m.Name)
}

func (t *Topology) clusterMap() *pb.ClusterMap {
	m := &pb.ClusterMap{Settings: control.DefaultSettings()}
	for i, n := range t.Nodes {
		m.Nodes = append(m.Nodes, &pb.NodeInfo{
			Id: uint32(i + 1), Name: n.Name, Address: n.Address, Zone: n.Zone, Anchors: t.anchorSet(n.AnchorSet),
		})
	}
	for _, a := range t.Anchors {
		m.Anchors = append(m.Anchors, &pb.AnchorInfo{Name: a.Name, Address: a.Address, Set: a.AnchorSet})
	}
	m.Shards, m.Values = control.Place(m.Nodes, t.Shards, t.Replicas), m.ReachLevel(pb.Level).Values
	s := m.Settings
	s.RotateEveryMs = cmp.Or(t.RotateEvery.Milliseconds(), s.RotateEveryMs)
	s.ElectionTimeoutMs = cmp.Or(t.ElectionTimeout.Milliseconds(), s.ElectionTimeoutMs)
	s.ContentsRetentionMs = cmp.Or(t.ContentsRetention.Milliseconds(), s.ContentsRetentionMs)
	s.HistoryRetentionMs, s.RetentionSetMs = t.HistoryRetention.Milliseconds(), time.Now().UnixMilli()
	s.AnchorBudget, s.Replicas, s.SplitWithGrowth = uint32(*t.AnchorBudget), uint32(t.Replicas), t.Shards == 0
	s.Development = t.Development
	return m
}

// MustBeFree returns an error if anything is at a path.
func MustBeFree(path string) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s exists already, and a cluster's files are never replaced", path))
	}
	return nil
}

// install writes a machine's folder, which appears whole or not at all.
func (c newCluster) install(dir string, role pki.Role, m *Machine) error {
	top, err := host.OpenDir(dir)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(dir, ".new-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	if err := c.writeMachine(filepath.Join(scratch, m.Name), role, m); err != nil {
		return err
	}
	return cmp.Or(os.Rename(filepath.Join(scratch, m.Name), filepath.Join(dir, m.Name)), top.SyncDir())
}
