package admin

import (
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// BrokenLink is a way from a node to another node, or to an anchor, that does not work although both machines run.
// The cluster goes round it, but may then be unable to lose a machine.
type BrokenLink struct {
	From    string `json:"from"`
	To      string `json:"to"`
	Problem string `json:"problem"`
	// Unknown is set if its test has not ended in time, so that it may work.
	Unknown bool `json:"unknown,omitempty"`
}

func brokenLinks(m *pb.ClusterStatus) (links []BrokenLink) {
	for _, l := range m.BrokenLinks() {
		links = append(links, BrokenLink{l.From, l.To, link.Printable(l.Problem), l.Unknown})
	}
	return links
}
