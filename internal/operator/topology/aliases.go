package topology

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// lookupTimeout bounds the search for all of a topology's hosts.
const lookupTimeout = 5 * time.Second

var lookupHost = net.DefaultResolver.LookupHost

// CheckAliases applies the rule of checkHosts to what the machines' addresses resolve to, and checks that a node and an anchor agree
// about a host that they share. It judges only the new machines, so that two old ones on one host never keep an admin from changing the cluster.
func (t *Topology) CheckAliases(added ...Machine) error {
	if t.Development || t.SharesHosts || len(added) == 0 {
		return nil
	}
	all := slices.Concat(t.Nodes, t.Anchors)
	hosts := resolveAll(all)
	isNew := func(m Machine) bool { return slices.Contains(added, m) }
	for i := len(t.Nodes); i < len(all); i++ {
		anchor := all[i]
		for j, other := range all[:i] {
			shared := slices.IndexFunc(hosts[i], func(host string) bool { return slices.Contains(hosts[j], host) })
			var err error
			switch isNode := j < len(t.Nodes); {
			case !isNew(anchor) && !isNew(other):
			case isNode && pb.SameHost(anchor.Address, other.Address):
				err = checkOneZone(anchor, other)
			case isNode && shared >= 0:
				err = fmt.Errorf("%s shares the host %s with %s, since both %s and %s lead there. "+
					"Spell the host alike in both, so that resume can tell that one snapshot would roll back both",
					anchor.Name, hosts[i][shared], other.Name, anchor.Address, other.Address)
			case shared >= 0 && other.AnchorSet == anchor.AnchorSet:
				err = fmt.Errorf("%s shares the host %s with %s, since both %s and %s lead there, so one snapshot would roll back both. "+
					"Give each a host of its own, or its own IP address if the name resolves wrongly here",
					anchor.Name, hosts[i][shared], other.Name, anchor.Address, other.Address)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// checkOneZone refuses two zones for one host, since the loss of each would seem to spare the other machine.
func checkOneZone(anchor, node Machine) error {
	if anchor.Zone != node.Zone && anchor.Zone != "" && node.Zone != "" {
		return fmt.Errorf("%s is in the zone %q and %s in %q, but they share the host %s: put them in one zone, for a running cluster with ledgerlock zone set",
			anchor.Name, anchor.Zone, node.Name, node.Zone, pb.HostIn(node.Address))
	}
	return nil
}

// resolveAll returns each machine's IP addresses, as HostOf spells them. A name that does not resolve has none:
// its host may not exist yet, or be known only inside the cluster's network.
func resolveAll(machines []Machine) [][]string {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	hosts := make([][]string, len(machines))
	var lookups sync.WaitGroup
	for i, m := range machines {
		lookups.Go(func() {
			name, port, _ := net.SplitHostPort(m.Address)
			ips := []string{name}
			if net.ParseIP(name) == nil {
				ips, _ = lookupHost(ctx, name)
			}
			for _, ip := range ips {
				if host, _ := HostOf(net.JoinHostPort(ip, port)); host != "" {
					hosts[i] = append(hosts[i], host)
				}
			}
		})
	}
	lookups.Wait()
	return hosts
}
