package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file keeps a rolling upgrade safe. The control group's leader records in the map the feature level that all
// nodes have reached. An admin then puts that level in use (see pb.ClusterMap.UseLevel).
// From then on an older build can't open a node's data directory, and no node serves it or sends it log entries.

// levelReport is the feature level that a node last reported, and when.
type levelReport struct {
	level uint32
	at    time.Duration
}

func (p *member) noteLevel(level uint32) {
	p.level.Store(&levelReport{level, p.cluster.Runtime.Elapsed()})
}

// recordLevel brings the map's reached level up to date. Any node's report can lower it,
// but raising it takes a recent report from every node.
func (c *Cluster) recordLevel(ctx context.Context, r *roster) {
	lowest, heardAll := uint32(pb.Level), true
	for _, p := range r.members {
		if report := p.level.Load(); report != nil && c.Runtime.Elapsed()-report.at < 2*c.heartbeatEvery() {
			lowest = min(lowest, report.level)
		} else {
			heardAll = false
		}
	}
	if reached := r.LevelReached(); lowest < reached || lowest > reached && heardAll {
		c.changeAndWait(ctx, r.ReachLevel(lowest))
	}
}

// ownRaise is the change by which a cluster that serves no clients raises itself, or nil. That starts the migrations of the levels between.
// A restore gives such a cluster its record, which is all that finish-upgrade would add.
func ownRaise(m *pb.ClusterMap) *pb.MapChange {
	if !m.ServesClients() && m.RecordPlace() != "" {
		return m.UseLevel(pb.Level)
	}
	return m.UseLevel(pb.AdminsLevel)
}

// FollowLevel marks the data directory with the level in use, or stops a node that is below it.
// It waits for the disk, but only at the start and once for each level. Mark may be nil.
func (c *Cluster) FollowLevel(old, latest *pb.ClusterMap, mark func(level uint32) error) {
	switch level := latest.LevelInUse(); {
	case level > pb.Level:
		c.Stop(fmt.Errorf("the cluster uses feature level %d, and this release has level %d: upgrade this node", level, pb.Level))
	case (old == nil || level > old.LevelInUse()) && mark != nil:
		if err := mark(level); err != nil {
			c.Stop(fmt.Errorf("cannot record the feature level: %w", err))
		}
	}
}

// LearnLevel gets the map of a node that has this build's level in use, unless this one has it too. It reports whether it now has.
// A node must know of the level before it takes entries of the new kind, or it could pass them on to an older release.
func (c *Cluster) LearnLevel(from uint32) bool {
	if p := c.member(from); p != nil && c.Map().LevelInUse() < pb.Level {
		p.exchangeMaps(func() bool { return false })
	}
	return c.Map().LevelInUse() >= pb.Level
}

// flagDowngrade gives a node that is shut out for its level that as its problem. The status may be nil.
func flagDowngrade(status *pb.NodeStatus, m *pb.ClusterMap) {
	if problem := m.LevelProblem(status.GetLevel()); problem != "" {
		status.Problem = problem
		for _, r := range status.Replicas {
			r.Joined, r.Problem = false, "its node is shut out until it is upgraded"
		}
	}
}
