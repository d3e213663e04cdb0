package hosting

import "github.com/ledgerlock/ledgerlock/internal/server/shard"

// Scrub reads a little of one store in each election time-out, and mends what it or any reader has found.
func (h *Host) Scrub() {
	for turn := 0; h.Sleep(h.Election); {
		groups, read := h.Router.Groups(), false
		for i, first := 0, turn; i < len(groups); i++ {
			at := (first + i) % len(groups)
			if r := shard.Of(groups[at]).Replica(); r != nil {
				if !read && r.Scrubber.Scrub() {
					read, turn = true, at+1
				}
				r.Scrubber.Mend(h.Ctx)
				r.Scrubber.MendFromOtherStores(h.Ctx, h.Map())
				r.Scrubber.MendFromLog()
			}
		}
	}
}
