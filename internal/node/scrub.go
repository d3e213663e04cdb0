package node

import (
	"github.com/ledgerlock/ledgerlock/internal/host"
)

// scrub reads a little of one store in each election time-out, and mends what it or any reader has found.
func (n *node) scrub() {
	for turn := 0; host.Sleep(n.ctx, n.Runtime, n.election); {
		groups, read := n.groups(), false
		for i, first := 0, turn; i < len(groups); i++ {
			at := (first + i) % len(groups)
			if r := groups[at].replica.Load(); r != nil {
				if !read && r.Scrub() {
					read, turn = true, at+1
				}
				r.Mend(n.ctx)
			}
		}
	}
}
