package rescue

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// A token has two halves. The first names the shard and the source, and the second all else that the plan has shown to be given up.
// The command that confirms makes the plan afresh, so a token is refused once a disk has returned, or the shard has served again.

// Token names the plan. An admin repeats it to confirm what was shown.
func (p *Plan) Token() string {
	shown := fmt.Appendf(nil, "%d %d %t %d %q", p.Child, p.SparedChild, p.Unborn, p.Part.Reached, p.Part.Unread)
	shown = append(shown, p.Unsigned...)
	if p.refusing { // Its log goes on growing, but decides nothing. A disk that returns can only have what the source found damaged.
		damaged := p.Part.NeedsNewEpoch() || p.Census.Lost > 0
		for _, r := range p.Replicas {
			shown = fmt.Appendf(shown, " %t", damaged && r.Committed > 0)
		}
	} else {
		shown = fmt.Appendf(shown, " %d", p.unkept)
		for _, r := range p.Replicas {
			shown = fmt.Appendf(shown, " %q %d", r.Node, r.Committed)
		}
	}
	digest := sha256.Sum256(shown)
	return fmt.Sprintf("%s%x", p.sourceToken(), digest[:5])
}

// givesUpMoreThan reports whether the plan knows of entries or copies that an earlier one, for the same source, has not shown.
func (p *Plan) givesUpMoreThan(shown *Plan) bool {
	if p.refusing && shown.refusing {
		return false
	}
	had := map[string]uint64{}
	for _, r := range shown.Replicas {
		had[r.Node] = r.Committed
	}
	return p.unkept > shown.Promised || slices.ContainsFunc(p.Replicas, func(r Replica) bool { return r.Committed > had[r.Node] })
}

func (p *Plan) sourceToken() string {
	return fmt.Sprintf("shard-%d-after-%d-%.5x", p.Shard, p.Part.Log.LastIndex, p.Census.Seed)
}

// ConfirmedBy reports whether a token is this plan's. Once the loss has been accepted, nothing more is given up,
// so the token that began it goes on confirming the same source.
func (p *Plan) ConfirmedBy(token string) bool {
	return token == p.Token() || p.Begun && strings.HasPrefix(token, p.sourceToken())
}
