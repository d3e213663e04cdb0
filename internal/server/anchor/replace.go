package anchor

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// replacedPrefix starts the name of the map's value for an anchor that an admin has replaced. The value stays until a later
// replacement finds the anchor ok. It tells an empty anchor that has yet to start from an intact one that is down.
const replacedPrefix = "anchor-replaced/"

// Replacement is an admin's wish to put an empty anchor in the place of one. The empty one counts against the set's budget.
type Replacement struct {
	Name    string
	Address string // If this is empty, the old address stays.
	// OthersIntact is the admin's word that the other anchors have only restarted. The cluster may be waiting for this one.
	OthersIntact bool
	// ExceedBudget gives up the nodes that are down: they may never join again.
	ExceedBudget bool
}

// Plan returns the change that records the replacement, or the reason why it is unsafe. The map may be newer than the status.
func (r Replacement) Plan(status *pb.ClusterStatus, m *pb.ClusterMap) (*pb.MapChange, error) {
	change := &pb.MapChange{IfVersion: &m.Version}
	i := slices.IndexFunc(m.Nodes, func(n *pb.NodeInfo) bool { return slices.Contains(n.Anchors, r.Name) })
	if i < 0 {
		return change, nil // No node uses this anchor's set.
	}
	set, address := m.Nodes[i].Anchors, m.Anchor(r.Name).GetAddress()
	working, spent := 0, []string(nil)
	for _, name := range set {
		if name == r.Name {
			continue
		}
		review := status.ReviewAnchor(m, name)
		if review.Reported && review.Problem == "" {
			working++
		}
		if m.LevelInUse() >= pb.LivesLevel {
			continue
		}
		if reason := r.counts(name, review, m); reason != "" {
			spent = append(spent, reason)
		} else if review.OK() {
			change.Values = append(change.Values, &pb.Value{Name: replacedPrefix + name})
		}
	}
	if !r.OthersIntact && working <= len(set)/2 {
		return nil, fmt.Errorf("only %d of the %d anchors of its set would be left working, so %s may hold what no other does: mend those first.\n"+
			"One that has restarted is not trusted until %[3]s answers. If they all run on their own disks, neither emptied nor restored, "+
			"add --others-intact, and start %[3]s at its old address, %s", working, len(set), r.Name, address)
	}
	if budget := int(m.Settings.AnchorBudget); len(spent) >= max(budget, 1) && !r.ExceedBudget {
		return nil, fmt.Errorf("replacing %s could put its set over the anchor_budget of %d:\n  %s\n"+
			"Start the machines that are down, or remove those nodes, and wait until status shows the other anchors as ok.\n"+
			"If the nodes that are down will never return, add --exceed-budget, and remove them afterwards", r.Name, budget, strings.Join(spent, "\n  "))
	}
	// At one address the nodes can't tell the new anchor from the old, so they would report it as filled before it has started.
	if review := status.ReviewAnchor(m, r.Name); review.Reported && review.Problem == "" && (r.Address == "" || r.Address == address) {
		return nil, fmt.Errorf("stop %s first: it still serves its nodes at %s", r.Name, address)
	}
	if m.LevelInUse() < pb.LivesLevel {
		change.Values = append(change.Values, &pb.Value{Name: replacedPrefix + r.Name, Data: []byte{1}})
	}
	return change, nil
}

// counts says why another anchor of the set counts against the budget, if it does.
func (r Replacement) counts(name string, review pb.AnchorReview, m *pb.ClusterMap) string {
	switch {
	case len(review.Lost) > 0:
		return fmt.Sprintf("%s lacks the record of %s", name, strings.Join(review.Lost, ", "))
	case r.OthersIntact:
	case review.Answers && len(review.Unwritten) > 0:
		return fmt.Sprintf("%s has had no write from %s since it started, so it may have been restored (if it was not, add --others-intact)", name, strings.Join(review.Unwritten, ", "))
	case !review.Answers && m.Value(replacedPrefix+name) != nil:
		return name + " was replaced last, and does not answer: start it, or replace it first"
	}
	return ""
}
