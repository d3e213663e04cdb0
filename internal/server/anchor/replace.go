package anchor

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// replacedPrefix starts the name of the map's value for an anchor that an admin has replaced at level 1. The value stays until
// a later replacement finds the anchor ok. It tells an empty anchor that has yet to start from an intact one that is down.
const replacedPrefix = "anchor-replaced/"

// Replacement is an admin's wish to put an empty anchor in the place of one.
// At level 2 that is always safe, but the empty one is of use only if a majority of the set can fill it.
// At level 1 it also counts against the set's budget.
type Replacement struct {
	Name    string
	Address string // If this is empty, the old address stays.
}

// Plan returns the change that records the replacement, or the reason to refuse it. The map may be newer than the status.
func (r Replacement) Plan(status *pb.ClusterStatus, m *pb.ClusterMap) (*pb.MapChange, error) {
	change := &pb.MapChange{IfVersion: &m.Version}
	i := slices.IndexFunc(m.Nodes, func(n *pb.NodeInfo) bool { return slices.Contains(n.Anchors, r.Name) })
	if i < 0 {
		return change, nil // No node uses this anchor's set.
	}
	set, address := m.Nodes[i].Anchors, m.Anchor(r.Name).GetAddress()
	works := func(name string) bool {
		review := status.ReviewAnchor(m, name)
		return review.Reported && review.Problem == ""
	}
	others := slices.DeleteFunc(slices.Clone(set), func(name string) bool { return name == r.Name })
	if working := len(slices.DeleteFunc(slices.Clone(others), func(name string) bool { return !works(name) })); working <= len(set)/2 {
		return nil, fmt.Errorf("only %d of the %d anchors of its set would be left working, so %s may hold what no other does: mend those first. "+
			"If their nodes wait, status says what to do", working, len(set), r.Name)
	}
	var err error
	if m.LevelInUse() < pb.LivesLevel {
		change.Values, err = r.spendBudget(status, m, others)
	}
	// At one address the nodes can't tell the new anchor from the old, so they would report it as filled before it has started.
	if err == nil && works(r.Name) && (r.Address == "" || r.Address == address) {
		err = fmt.Errorf("stop %s first: it still serves its nodes at %s", r.Name, address)
	}
	if err != nil {
		return nil, err
	}
	return change, nil
}

// spendBudget returns the values that record a replacement at level 1, unless the other anchors of the set have used up the budget.
func (r Replacement) spendBudget(status *pb.ClusterStatus, m *pb.ClusterMap, others []string) (values []*pb.Value, _ error) {
	var spent []string
	for _, name := range others {
		switch review := status.ReviewAnchor(m, name); {
		case len(review.Lost) > 0:
			spent = append(spent, fmt.Sprintf("%s lacks the record of %s", name, strings.Join(review.Lost, ", ")))
		case review.Answers && len(review.Unwritten) > 0:
			spent = append(spent, fmt.Sprintf("%s has had no write from %s since it started, so it may have been restored", name, strings.Join(review.Unwritten, ", ")))
		case !review.Answers && m.Value(replacedPrefix+name) != nil:
			spent = append(spent, name+" was replaced last, and does not answer: start it, or replace it first")
		case review.OK():
			values = append(values, &pb.Value{Name: replacedPrefix + name})
		}
	}
	if budget := int(m.Settings.AnchorBudget); len(spent) >= max(budget, 1) {
		return nil, fmt.Errorf("until the upgrade is finished, replacing %s could put its set over the anchor_budget of %d:\n  %s\n"+
			"Start the machines that are down, or remove those nodes, and wait until status shows the other anchors as ok", r.Name, budget, strings.Join(spent, "\n  "))
	}
	return append(values, &pb.Value{Name: replacedPrefix + r.Name, Data: []byte{1}}), nil
}
