package faults

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// cluster is a local cluster, with or without proxies between its machines.
type cluster struct {
	*local.Cluster
	binary     string
	ports      *topology.Ports
	listen     map[string]string // by machine
	firstSite  []string          // the machines in the first node's zone
	spare      string            // a free address, for a clone
	spareInUse sync.Mutex
	proxies    []*proxy
}

// layout is the shape of a scenario's cluster.
type layout struct {
	nodes, anchors         int
	rotateEvery, retention time.Duration
	proxied, zoned         bool
}

// sites is how many a zoned cluster has.
const sites = 3

func startCluster(ctx context.Context, dir, binary string, l layout) (c *cluster, err error) {
	c = &cluster{binary: binary, listen: map[string]string{}}
	machines := l.nodes + l.anchors
	if c.ports, err = topology.ReservePorts(machines + 1); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, c.ports.Release)
	c.spare = c.ports.Addresses[machines]
	t := topology.Loopback(c.ports.Addresses[:machines], l.nodes)
	t.RotateEvery.Duration, t.ContentsRetention.Duration = l.rotateEvery, l.retention
	if l.zoned {
		t.DealZones(sites)
	}
	if _, err := deploy.Init(dir, t); err != nil {
		return nil, err
	}
	for _, m := range slices.Concat(t.Nodes, t.Anchors) {
		if c.listen[m.Name] = m.Address; m.Zone == t.Nodes[0].Zone {
			c.firstSite = append(c.firstSite, m.Name)
		}
	}
	for i := 0; l.proxied && i < len(t.Nodes); i++ {
		if err := c.interpose(ctx, dir, t.Nodes[i].Name); err != nil {
			return nil, err
		}
	}
	c.Cluster, err = local.Launch(dir, binary)
	return c, err
}

// interpose points a node's own copy of the cluster map at new proxies. Anchors learn those addresses from the nodes.
func (c *cluster) interpose(ctx context.Context, dir, node string) error {
	return editFile(filepath.Join(dir, node, "cluster.json"), func(data []byte) ([]byte, error) {
		var m pb.ClusterMap
		if err := protojson.Unmarshal(data, &m); err != nil {
			return nil, err
		}
		addresses := map[string]*string{}
		for _, n := range m.Nodes {
			addresses[n.Name] = &n.Address
		}
		for _, a := range m.Anchors {
			addresses[a.Name] = &a.Address
		}
		delete(addresses, node)
		for name, address := range addresses {
			p, err := newProxy(ctx, node, name, *address)
			if err != nil {
				return nil, err
			}
			c.proxies, *address = append(c.proxies, p), p.listener.Addr().String()
		}
		return protojson.Marshal(&m)
	})
}

// aliases maps each proxy to its machine. Clients learn the proxies' addresses from the nodes,
// and have links of their own.
func (c *cluster) aliases() map[string]string {
	aliases := map[string]string{}
	for _, p := range c.proxies {
		aliases[p.listener.Addr().String()] = c.listen[p.to]
	}
	return aliases
}

// afflict gives weather to what goes from one machine to another, wherever hit says so.
// The function that it returns heals those links.
func (c *cluster) afflict(w weather, hit func(from, to string) bool) (heal func(sever bool)) {
	var links []*link
	for _, p := range c.proxies {
		out, back := hit(p.from, p.to), hit(p.to, p.from)
		if !out && !back {
			continue
		}
		links = append(links, &p.link)
		p.change(func(s *linkState) {
			if out {
				s.out = w
			}
			if back {
				s.back = w
			}
		})
	}
	return func(sever bool) {
		for _, l := range links {
			l.heal(sever)
		}
	}
}

// isolate cuts a machine off from all others.
func (c *cluster) isolate(name string) (heal func(sever bool)) {
	return c.afflict(weather{Cut: true}, func(from, to string) bool { return from == name || to == name })
}

// restore reboots machines, puts back their saved data directories, and starts them.
// A machine with no saved directory is wiped.
func (c *cluster) restore(names []string, saved map[string]string) error {
	err := each(names, c.PowerOff)
	if err == nil {
		err = each(names, func(name string) error {
			if saved[name] == "" {
				return c.Wipe(name)
			}
			return c.RestoreData(name, saved[name])
		})
	}
	if err != nil {
		return err
	}
	return each(names, c.start)
}

// save copies the data directories of machines, running or not.
func (c *cluster) save(names []string) (map[string]string, error) {
	saved := map[string]string{}
	return saved, each(names, func(name string) (err error) {
		saved[name], err = c.SaveData(name)
		return err
	})
}

func (c *cluster) start(name string) error { return c.Restart(name) }

func each(names []string, do func(string) error) error {
	for _, name := range names {
		if err := do(name); err != nil {
			return err
		}
	}
	return nil
}
