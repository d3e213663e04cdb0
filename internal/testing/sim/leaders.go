package sim

import "strings"

// countHandover sees each message that a node logs. In the shapes with a short pace, the few calls of a run make a node busy.
func (s *sim) countHandover(message string) {
	if why, ok := strings.CutPrefix(message, "handing over the lead, since this node is "); ok {
		s.counts["handovers by leaders that were "+why]++
	}
}
