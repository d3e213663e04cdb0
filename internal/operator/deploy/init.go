package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/fetch"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Init makes a new cluster in dir: a folder for each machine, the CA's certificate and key,
// and the first admin's profile. It begins the admins' record, and fills in t's defaults. It replaces nothing, and leaves nothing if it fails.
func Init(dir string, t *topology.Topology) (*profile.Profile, error) {
	if err := t.Complete(); err != nil {
		return nil, err
	}
	if err := t.CheckAliases(slices.Concat(t.Nodes, t.Anchors)...); err != nil {
		return nil, err
	}
	where, err := adminrecord.Choose(t.Record, t.Development, dir)
	if errors.Is(err, adminrecord.ErrUnnamed) {
		return nil, fmt.Errorf(`a production cluster needs a place for its admins' record, from which a restore learns of every revocation and every other restore. `+
			`%s, or with this line at the top of the topology: record = "s3://bucket/prefix"`, adminrecord.HowToName)
	} else if err != nil {
		return nil, err
	}
	var undo func()
	admin, err := create(dir, t, machineNames(t), func(string) (c newCluster, err error) {
		c = newCluster{clusterMap: t.ClusterMap(), rootKeys: seal.RootKeys{seal.NewRootKey()}}
		if c.issuer, err = pki.NewIssuer(time.Now()); err != nil {
			return c, err
		}
		author, err := c.issue(pki.Admin, pki.FirstAdminName)
		if err == nil {
			undo, err = adminrecord.Init(context.Background(), where, author, c.clusterMap)
		}
		return c, err
	})
	if err != nil && undo != nil {
		undo()
	}
	return admin, err
}

// unfinishedDir holds a cluster until it is whole, so that a command that is killed leaves no machine that could be started.
const unfinishedDir = ".unfinished"

// create writes the folders of some machines of a complete topology. It calls begin with the directory in which they are being written.
func create(dir string, t *topology.Topology, machines []string, begin func(scratch string) (newCluster, error)) (*profile.Profile, error) {
	top, err := host.OpenDir(dir)
	if err != nil {
		return nil, err
	}
	lock, err := top.Lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	usable := append(slices.Clone(machines), profile.AdminFile) // The admin's profile comes last, so where it exists, the cluster is whole.
	names := append(caFiles(), usable...)
	for _, name := range slices.Backward(names) {
		if err := MustBeFree(filepath.Join(dir, name)); err != nil {
			return nil, err
		}
	}
	scratch := filepath.Join(dir, unfinishedDir)
	if err := os.RemoveAll(scratch); err != nil {
		return nil, err
	}
	repeatable := false
	defer func() {
		if !repeatable {
			_ = os.RemoveAll(scratch)
		}
	}()
	c, err := begin(scratch)
	if err != nil {
		return nil, err
	}
	admin, err := c.write(scratch, t, machines)
	if err == nil && c.attempt != nil {
		err = c.attempt.write(scratch)
	}
	if err != nil {
		return nil, err
	}
	err = moveAll(scratch, dir, caFiles()) // No machine can start from these.
	if err == nil && c.attempt != nil {
		err = c.announce()
	}
	if err == nil {
		err = moveAll(scratch, dir, usable)
	}
	if err == nil && c.attempt != nil {
		err = c.tidy()
	}
	if repeatable = err != nil && c.attempt != nil && !errors.Is(err, errUnfinishedReplaced) && !errors.Is(err, fetch.ErrTaken); repeatable {
		return nil, fmt.Errorf("%w. The cluster has been made: mend that, and repeat the command to finish it", err)
	} else if err != nil {
		for _, name := range names {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
		}
		return nil, err
	}
	admin.Path = filepath.Join(dir, profile.AdminFile)
	return admin, nil
}

func caFiles() []string { return []string{profile.CAFile, profile.CAKeyFile} }

func machineNames(t *topology.Topology) (names []string) {
	for _, m := range t.All {
		names = append(names, m.Name)
	}
	return names
}

// moveAll durably moves some entries of one directory to another, in their order.
func moveAll(from, to string, names []string) error {
	for _, name := range names {
		if err := os.Rename(filepath.Join(from, name), filepath.Join(to, name)); err != nil {
			return err
		}
	}
	return host.DirAt(to).SyncDir()
}

func (c newCluster) writeMachines(dir string, t *topology.Topology, names []string) error {
	var writers errgroup.Group
	writers.SetLimit(16) // The writers mostly wait for fsync.
	for role, m := range t.All {
		if slices.Contains(names, m.Name) {
			writers.Go(func() error { return c.writeMachine(filepath.Join(dir, m.Name), role, m) })
		}
	}
	return writers.Wait()
}

func (c newCluster) write(dir string, t *topology.Topology, machines []string) (*profile.Profile, error) {
	top, err := host.OpenDir(dir)
	if err != nil {
		return nil, err
	}
	if err := c.writeMachines(dir, t, machines); err != nil {
		return nil, err
	}
	ca, err := c.issuer.Disowning(c.clusterMap.ToDisown()) // A restore inherits removals.
	if err != nil {
		return nil, err
	}
	if err := host.WriteFile(top, profile.CAFile, profile.CertificatePEM(ca.Certificate)); err != nil {
		return nil, err
	}
	if err := os.Chmod(filepath.Join(dir, profile.CAFile), 0o644); err != nil {
		return nil, err
	}
	key, err := profile.MarshalCAKey(c.issuer.Key)
	if err != nil {
		return nil, err
	}
	if err := host.WriteFile(top, profile.CAKeyFile, key); err != nil {
		return nil, err
	}
	admin := &profile.Profile{Addresses: t.Addresses}
	if admin.Credentials, err = c.issue(pki.Admin, pki.FirstAdminName); err != nil {
		return nil, err
	}
	return admin, host.WriteFile(top, profile.AdminFile, admin.Marshal())
}

type newCluster struct {
	issuer     *pki.Issuer
	clusterMap *pb.ClusterMap
	rootKeys   seal.RootKeys
	// commander is set in place of the map, for the folders of nodes that will fetch their shards.
	commander string
	// replacesAnchor is for an anchor's folder. One that replaces another has no records, and never the word of a development cluster.
	replacesAnchor bool
	// attempt is set by a restore. It is noted once every file has been written, so one that is missing afterwards has been moved into place.
	attempt *Attempt
	// These are set with it. announce is called just before the folders appear, and tidy just after, while the attempt's note is still there.
	announce, tidy func() error
}

func (c newCluster) issue(role pki.Role, name string) (*pki.Credentials, error) {
	return c.issuer.Issue(pki.Identity{Role: role, Name: name}, time.Now())
}

func (c newCluster) writeMachine(path string, role pki.Role, m *topology.Machine) (err error) {
	f := &folder.Folder{Listen: m.Listen}
	if f.Credentials, err = c.issue(role, m.Name); err != nil {
		return err
	}
	switch role {
	case pki.Anchor:
		f.Set = c.clusterMap.AnchorSetOf(m.Name)
	default:
		f.Map, f.Commander, f.RootKeys = c.clusterMap, c.commander, c.rootKeys
		if f.Signer, err = c.issue(pki.Signer, m.Name); err != nil {
			return err
		}
	}
	if err := f.Write(path); err != nil {
		return err
	}
	lock, err := folder.ClaimData(path, f.Credentials, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer lock.Close()
	if c.commander != "" {
		return nil
	}
	if role == pki.Node {
		return folder.MarkLevel(filepath.Join(path, folder.DataDir), f.Credentials, c.clusterMap.LevelInUse())
	}
	records, err := host.OpenDir(filepath.Join(path, folder.DataDir, folder.RecordsDir))
	if err != nil || c.replacesAnchor {
		return err
	}
	if c.clusterMap.Settings.Development {
		if err := folder.AllowFirstStart(path); err != nil {
			return err
		}
	}
	return anchor.Register(records, c.clusterMap, m.Name, c.clusterMap.Settings.Development)
}

// MustBeFree returns an error if anything is at a path.
func MustBeFree(path string) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s %w", path, errExists))
	}
	return nil
}

var errExists = errors.New("exists already, and a cluster's files are never replaced")
