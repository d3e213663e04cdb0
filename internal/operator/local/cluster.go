// Package local runs a cluster of real "ledgerlock serve" processes on loopback, and does to them
// what happens to real machines.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Options describe a new cluster. Zero values mean the defaults: three nodes and three anchors.
type Options struct {
	Nodes, Anchors, Shards, Replicas int
	RotateEvery, ElectionTimeout     time.Duration
	// Zones puts the nodes in zone-1, zone-2, ... in turn, and the anchors likewise. LeaderZone is as in a topology.
	Zones      int
	LeaderZone string
	// Dir gets the cluster's files, and keeps them. The default is a temporary directory that Close removes.
	Dir string
	// Binary is the ledgerlock command. The default is what the function Binary builds.
	Binary string
	// Production makes a cluster whose first start takes an admin's word, which Start gives.
	Production bool
	// Advertise returns the address that others dial to reach a machine, such as that of a proxy in front of it.
	Advertise func(name, listen string) (string, error)
}

// Cluster is a running cluster. Its machines are named like their folders: "node-1", "anchor-2".
// It is safe for concurrent use, as long as one caller at a time acts on each machine.
type Cluster struct {
	dir, binary    string
	memory         string // The anchors keep their memory under this directory.
	temporary      bool
	ports          *topology.Ports
	admin          *profile.Profile
	nodes, anchors []string
	zones          map[string]string // These are by machine.
	exits          chan error

	mu        sync.Mutex
	processes map[string]*Process // the latest of each machine
}

// Start makes a new cluster on free ports, and returns once it is healthy.
func Start(ctx context.Context, o Options) (_ *Cluster, err error) {
	if o.Binary == "" {
		if o.Binary, err = Binary(); err != nil {
			return nil, err
		}
	}
	c := &Cluster{dir: o.Dir, binary: o.Binary, memory: folder.MemoryBase(), temporary: o.Dir == ""}
	if c.temporary {
		if c.dir, err = os.MkdirTemp("", "ledgerlock-"); err != nil {
			return nil, err
		}
	}
	if err = c.create(o); err == nil {
		err = c.launch()
	}
	if err == nil && o.Production {
		err = c.GiveWord(ctx, new(pb.Resume))
	}
	if err == nil {
		err = c.await(ctx, flawless)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%w\n%s", err, c.logTails()), c.Close(), c.Forget())
	}
	return c, nil
}

// Launch starts every machine of the cluster that init made in dir, and does not wait for them.
func Launch(dir, binary string) (*Cluster, error) {
	return LaunchApart(dir, binary, folder.MemoryBase())
}

// LaunchApart is Launch with a place of its own for the anchors' memory, so that copies of one cluster can run side by side.
func LaunchApart(dir, binary, memory string) (*Cluster, error) {
	c := &Cluster{dir: dir, binary: binary, memory: memory}
	if err := c.launch(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) create(o Options) (err error) {
	nodes := cmp.Or(o.Nodes, 3)
	if c.ports, err = topology.ReservePorts(nodes + cmp.Or(o.Anchors, 3)); err != nil {
		return err
	}
	t := topology.Loopback(c.ports.Addresses, nodes)
	t.Development, t.SharesHosts, t.Record = !o.Production, true, c.Path(adminrecord.DevelopmentDir)
	t.Shards, t.Replicas, t.RotateEvery.Duration, t.ElectionTimeout.Duration = o.Shards, o.Replicas, o.RotateEvery, o.ElectionTimeout
	t.DealZones(o.Zones)
	t.LeaderZone, c.zones = o.LeaderZone, map[string]string{}
	for _, m := range t.All {
		c.zones[m.Name] = m.Zone
	}
	for _, machines := range [][]topology.Machine{t.Nodes, t.Anchors} {
		for i := 0; i < len(machines) && o.Advertise != nil; i++ {
			m := &machines[i]
			m.Listen = m.Address
			if m.Address, err = o.Advertise(m.Name, m.Listen); err != nil {
				return err
			}
		}
	}
	_, err = deploy.Init(c.dir, t)
	return err
}

func (c *Cluster) launch() (err error) {
	if c.admin, err = profile.Load(c.Path(profile.AdminFile)); err != nil {
		return err
	}
	c.processes, c.exits = map[string]*Process{}, make(chan error, maxExits)
	if err = c.Adopt(); err == nil && len(c.Machines()) == 0 {
		return fmt.Errorf("%s holds no folder of a node or an anchor", c.dir)
	}
	return err
}

const maxExits = 1 << 11

// Path is the place of a file or a machine's folder in the cluster's directory.
func (c *Cluster) Path(name string) string { return filepath.Join(c.dir, name) }

// Nodes returns the nodes' names.
func (c *Cluster) Nodes() []string { return c.list(&c.nodes) }

// Anchors returns the anchors' names.
func (c *Cluster) Anchors() []string { return c.list(&c.anchors) }

func (c *Cluster) list(names *[]string) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(*names)
}

// Adopt starts the machines whose folders have been added to the cluster's directory.
func (c *Cluster) Adopt() error {
	known := c.Machines()
	nodes, anchors, err := folder.List(c.dir)
	if err != nil {
		return err
	}
	c.mu.Lock()
	c.nodes, c.anchors = nodes, anchors
	c.mu.Unlock()
	for _, name := range c.Machines() {
		if !slices.Contains(known, name) {
			err = errors.Join(err, c.Restart(name))
		}
	}
	return err
}

// Machines returns the anchors' names, then the nodes'.
func (c *Cluster) Machines() []string { return slices.Concat(c.Anchors(), c.Nodes()) }

// AdminProfile returns the admin's profile, which can enroll clients. Its addresses are the nodes', in order.
func (c *Cluster) AdminProfile() *profile.Profile { return c.admin }

// Close ends every process: the nodes first, since they need their anchors to the last.
// A throwaway cluster is killed and removed.
func (c *Cluster) Close() (err error) {
	end := (*Process).Stop
	if c.temporary {
		end = (*Process).Kill
	}
	for _, names := range [][]string{c.Nodes(), c.Anchors()} {
		errs := make([]error, len(names))
		var ending sync.WaitGroup
		for i, name := range names {
			if c.Running(name) {
				ending.Go(func() { errs[i] = c.act(name, end) })
			}
		}
		ending.Wait()
		err = errors.Join(err, errors.Join(errs...))
	}
	if c.ports != nil {
		c.ports.Release()
	}
	if c.temporary {
		err = errors.Join(err, c.Forget(), os.RemoveAll(c.dir))
	}
	return err
}
