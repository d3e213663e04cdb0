package anchor

import "github.com/ledgerlock/ledgerlock/internal/shared/pb"

// tally counts the replies to a round of claims. At level 2 none is suspect, so any majority is sufficient.
type tally struct {
	replies  int
	suspects int // These anchors have started since the node last wrote to them.
	copies   int // These suspects know that they run on a copy of their directory.
	empty    int // These suspects have no record, although the node depends on them for it.
}

func (t *tally) add(reply *pb.AnchorReply) {
	t.replies++
	if reply.Suspect {
		t.suspects++
	}
	if reply.Copied {
		t.copies++
	}
}

// sufficient reports whether the replies must include one from an anchor that has all that a majority has stored.
// Any suspect may have forgotten something, but only as many as the budget are taken to, unless more are known to have.
func (t tally) sufficient(anchors, budget int) bool {
	forgetful := max(min(t.suspects, budget), t.copies+t.empty)
	if t.copies > budget {
		forgetful = t.suspects // The budget has been exceeded, so it says nothing about the other suspects.
	}
	spare := anchors - (anchors/2 + 1)
	return t.replies > anchors/2 && t.replies-spare > forgetful
}
