package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Slowness says why a machine that works is passed over. It is not one of the Problems, since the cluster copes with it.
type Slowness struct {
	// Cause is disk, network, processor, anchors or unknown.
	Cause string `json:"cause"`
	// Delay is what the machine would add to a commit, and PeerDelay what its peers add.
	Delay     time.Duration `json:"delay_ns"`
	PeerDelay time.Duration `json:"peer_delay_ns"`
	// Recovering is set for a node that is quick again, but not yet for long enough to lead.
	Recovering bool `json:"recovering,omitempty"`
	// Detail says all that in words.
	Detail string `json:"detail"`
}

func slowness(m *pb.Slowness) *Slowness {
	if m == nil {
		return nil
	}
	return &Slowness{
		Cause: m.Cause.Name(), Delay: time.Duration(m.DelayUs) * time.Microsecond, PeerDelay: time.Duration(m.PeerDelayUs) * time.Microsecond,
		Recovering: m.Recovering, Detail: m.Describe(),
	}
}

// anchorSlowness is the finding of an anchor's nodes, if at least half of them agree. One node alone may have a slow link to it.
func anchorSlowness(m *pb.ClusterStatus, name string) *Slowness {
	var findings []*pb.Slowness
	for _, n := range m.GetNodes() {
		if i := slices.IndexFunc(n.Anchors, func(a *pb.AnchorStatus) bool { return a.Name == name }); i >= 0 {
			findings = append(findings, n.Anchors[i].Slowness)
		}
	}
	users := len(findings)
	if findings = slices.DeleteFunc(findings, func(s *pb.Slowness) bool { return s == nil }); len(findings) == 0 || 2*len(findings) < users {
		return nil
	}
	return slowness(findings[0])
}

// SlowMachines lists the nodes and anchors that are much slower than their peers, each with its cause.
func (s *Status) SlowMachines() (machines []string) {
	add := func(name string, slow *Slowness) {
		if slow != nil {
			machines = append(machines, name+": "+slow.Detail)
		}
	}
	for _, n := range s.Nodes {
		add(n.Name, n.Slow)
	}
	for _, a := range s.Anchors {
		add(a.Name, a.Slow)
	}
	return machines
}

// HotShards lists the shards that only a split can spread, each with the command for that. They are not Problems.
func (s *Status) HotShards() (shards []string) {
	for _, shard := range s.Shards {
		if shard.HotRate > 0 && shard.ID != 0 {
			shards = append(shards, fmt.Sprintf("%s: it takes %d calls a second, which is over twice what another node leads. "+
				"Unless a few objects cause that, a split spreads it, and can't be undone: ledgerlock shard split %d", shard.Name(), shard.HotRate, shard.ID))
		}
	}
	return shards
}
