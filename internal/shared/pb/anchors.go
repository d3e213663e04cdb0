package pb

import (
	"fmt"
	"slices"
	"time"
)

// AnchorReview is what the nodes' reports say about one anchor. One that serves any node is warm, and holds every record.
type AnchorReview struct {
	// Reported is set if any of its nodes answers, and Answers if any of those is connected to it.
	Reported, Answers bool
	// Problem is why the nodes in Troubled can't store their records on it.
	Problem  string
	Troubled []string
	// Unproven has the nodes that know of no problem, but for which it has yet to store anything, or has not since the status began.
	Unproven []string
}

// OK reports whether the anchor stores the writes of its running nodes.
func (r AnchorReview) OK() bool { return r.Reported && r.Problem == "" && len(r.Unproven) == 0 }

// ReviewAnchor judges an anchor at the address that m gives it. The map may be newer than the status.
func (s *ClusterStatus) ReviewAnchor(m *ClusterMap, name string) (r AnchorReview) {
	for _, node := range m.GetNodes() {
		report := first(ByID(s.GetNodes(), node.Id).GetAnchors(), func(a *AnchorStatus) bool { return a.Name == name })
		if report == nil || !slices.Contains(node.Anchors, name) {
			continue
		}
		if report.Moves != nil && *report.Moves != m.Anchor(name).GetMoves() {
			report = &AnchorStatus{Problem: "the node knows another address for it"}
		}
		r.Reported, r.Answers = true, r.Answers || report.Problem == "" || report.Life != AnchorLifeState_LIFE_NONE
		if report.Problem != "" && !report.Unknown {
			r.Problem, r.Troubled = report.Problem, append(r.Troubled, node.Name)
		} else if report.Unknown || slices.Contains(ByID(s.Nodes, node.Id).Links.GetUnprovenAnchors(), name) {
			r.Unproven = append(r.Unproven, node.Name)
		}
	}
	return r
}

// ExpiryProblem says what is wrong with a machine whose certificate ends at some time, by this node's reckoning, if anything.
func (n *NodeStatus) ExpiryProblem(expiresMs int64) string {
	if expiresMs == 0 || expiresMs >= n.GetClockMs()-n.GetClockSkewMs() {
		return ""
	}
	return fmt.Sprintf("its certificate expired at %s, so no new connection can be made: renew it", time.UnixMilli(expiresMs).UTC().Format(time.RFC3339))
}

// AnchorRisk says what could keep an anchor that is OK from returning by itself after a restart, if anything.
func (s *ClusterStatus) AnchorRisk(m *ClusterMap, name string) string {
	for _, node := range s.GetNodes() {
		report := first(node.GetAnchors(), func(a *AnchorStatus) bool { return a.Name == name })
		if problem := node.ExpiryProblem(report.GetExpiresMs()); problem != "" {
			return problem
		}
		if report.GetMemoryFailed() {
			return "it can't use its memory directory, so a restart counts as a reboot: see its log"
		}
		for _, peer := range report.GetUnreached() {
			if s.ReviewAnchor(m, peer).OK() {
				return "its last try to reach " + peer + ", which it needs after a reboot, failed or timed out"
			}
		}
	}
	return ""
}
