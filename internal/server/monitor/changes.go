package monitor

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/clock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// trouble is something that can be wrong with a node: its writes, a link, an anchor or a replica.
type trouble struct {
	begins, ends string
	key          string // This is the key of the attribute that says which one it is. It is empty for the node itself.
	value        any
}

func troubles(status *pb.NodeStatus) map[trouble]string {
	found := map[trouble]string{}
	add := func(wrong bool, problem string, t trouble) {
		if wrong {
			found[t] = problem
		}
	}
	add(status.Problem != "", status.Problem, trouble{begins: "node cannot make writes durable", ends: "node makes writes durable again"})
	skew := time.Duration(status.ClockSkewMs) * time.Millisecond
	add(skew != 0, clock.Describe(skew), trouble{begins: "clock is wrong", ends: "clock is right again"})
	add(status.Slowness != nil, status.Slowness.Describe(), trouble{begins: "node is slow", ends: "node has proved healthy"})
	for _, a := range status.Anchors {
		add(a.Slowness != nil, a.Slowness.Describe(), trouble{"anchor is slow", "anchor is no longer slow", "anchor", a.Name})
		add(a.Problem != "", a.Problem, trouble{"anchor is lost", "anchor is no longer lost", "anchor", a.Name})
	}
	for _, l := range status.Links.GetBroken() {
		lost := slices.ContainsFunc(status.Anchors, func(a *pb.AnchorStatus) bool { return a.Name == l.To && a.Problem != "" })
		add(!lost, l.Problem, trouble{"link is broken", "link is no longer broken", "to", l.To})
	}
	for _, r := range status.Replicas {
		add(!r.Joined && !r.Figures.GetNew(), r.Problem, trouble{"replica is out of its group", "replica is no longer out of its group", "shard", r.Shard})
		add(r.Figures.GetHalted(), "a client's proof shows that it was rolled back", trouble{"shard has halted", "shard is no longer halted", "shard", r.Shard})
		add(r.Figures.GetOverdue(), "it has not heard from the control group", trouble{"keys are overdue", "keys are no longer overdue", "shard", r.Shard})
	}
	return found
}

// LogChanges looks at a node once a second, until ctx ends, and logs each trouble as it begins and as it ends.
func (m *Machine) LogChanges(ctx context.Context, log *slog.Logger) {
	var known map[trouble]string
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		view := m.node.Load()
		if view == nil {
			continue
		}
		found := troubles(view.Health())
		for t, problem := range found {
			if _, old := known[t]; !old {
				log.Warn(t.begins, slog.Any(t.key, t.value), "problem", problem)
			}
		}
		maps.DeleteFunc(known, func(t trouble, _ string) bool { _, lasts := found[t]; return lasts })
		for t := range known {
			log.Info(t.ends, slog.Any(t.key, t.value))
		}
		known = found
	}
}
