package pb

import "slices"

// AnchorReview is what the nodes' reports say about one anchor. At level 2, one that serves any node is warm, and holds every record.
//
// At level 1, an anchor that was emptied or restored counts against
// its set's budget until every node of the set has written to it. A restore may look like a restart, so the anchor is
// ok only once every node has written to it since it started, including the nodes that are down.
type AnchorReview struct {
	// Reported is set if any of its nodes answers, and Answers if any of those is connected to it.
	Reported, Answers bool
	// Problem is why the nodes in Troubled can't store their records on it.
	Problem  string
	Troubled []string
	// FolderLacksSet is set if only its data directory records that the upgrade to level 2 was finished.
	FolderLacksSet bool
	// Unwritten are the nodes that are not known to have written to it since it started.
	// Lost are those of them whose record it lacks, or has only from a copy of its directory.
	Unwritten, Lost []string
}

// OK reports whether the anchor stores the writes of its running nodes, and holds the records of the others.
func (r AnchorReview) OK() bool { return r.Reported && r.Problem == "" && len(r.Unwritten) == 0 }

// ReviewAnchor judges an anchor at the address that m gives it. The map may be newer than the status.
func (s *ClusterStatus) ReviewAnchor(m *ClusterMap, name string) (r AnchorReview) {
	users := slices.DeleteFunc(slices.Clone(m.GetNodes()), func(n *NodeInfo) bool { return !slices.Contains(n.Anchors, name) })
	var holdings []*AnchorHoldings
	hasLives := false
	var others []string // These nodes do not say themselves that the anchor stores their writes.
	for _, node := range users {
		report := first(ByID(s.GetNodes(), node.Id).GetAnchors(), func(a *AnchorStatus) bool { return a.Name == name })
		if report != nil && report.Moves != nil && *report.Moves != m.Anchor(name).GetMoves() {
			report = &AnchorStatus{Problem: "the node knows another address for it"}
		}
		if report == nil || report.Problem != "" {
			others = append(others, node.Name)
		}
		if report == nil {
			continue
		}
		r.Reported, r.FolderLacksSet = true, r.FolderLacksSet || report.FolderLacksSet
		hasLives = hasLives || report.Life != AnchorLifeState_LIFE_NONE
		r.Answers = r.Answers || report.Problem == "" || report.Holdings != nil || hasLives
		if report.Problem != "" {
			r.Problem, r.Troubled = report.Problem, append(r.Troubled, node.Name)
		}
		if report.Holdings != nil {
			holdings = append(holdings, report.Holdings)
		}
	}
	if hasLives {
		return r
	}
	// A node may not have noticed yet that the anchor has restarted, so the least favourable report counts.
	for _, node := range others {
		unwritten := func(h *AnchorHoldings) bool { return !slices.Contains(h.Written, node) }
		if len(holdings) == 0 || slices.ContainsFunc(holdings, unwritten) {
			r.Unwritten = append(r.Unwritten, node)
		}
		if slices.ContainsFunc(holdings, func(h *AnchorHoldings) bool { return unwritten(h) && !slices.Contains(h.Kept, node) }) {
			r.Lost = append(r.Lost, node)
		}
	}
	return r
}
