//go:build !race

package agent

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/approval"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// With roots, the model's cluster is a liar. It may commit anything, repeat any earlier version, claim a loss, and answer a fetch
// with other contents. It has the keys of c and d, whom the second policy removes, but not those of a and b.

const (
	forged      kind = "forged"       // No approval speaks of them.
	halfSigned  kind = "half signed"  // One approver has signed them, and a key that no policy has.
	stolen      kind = "stolen"       // Those two keys have signed them, with a date in the far future.
	final       kind = "final"        // These and the kinds below are fine, and approved.
	lateFinal   kind = "late final"   // They are final, and have the date of the commit before.
	staleFinal  kind = "stale final"  // They are final, and have the date of the first commit.
	newPolicy   kind = "new policy"   // They bring the second policy.
	sameAgain   kind = "same again"   // The head's contents get a new approval.
	honestUndo  kind = "undo"         // The version before the head is repeated, as by a revert.
	replayFirst kind = "replay first" // The first version is.
)

var rules = []approval.Rule{1: {Policy: 1, Need: 2, Keys: "a b c d"}, 2: {Policy: 2, Need: 2, Keys: "a b"}}

// approvals are the facts that the checks on approvals go by. They are indexed by the order of the commits.
type approvals struct {
	grants [maxVersions + 1]approval.Grant
	// policy is the newest that the roots have signed. The agent has been offered the second, and has since saved its record.
	policy                     uint64
	sawSecond, remembersSecond bool
	liesInFetches              bool
}

// approve gives a new version its contents and its grant.
func (w *world) approve(k kind, e *entry) approval.Grant {
	if k == newPolicy {
		w.policy = 2
	}
	g := approval.Grant{Rule: rules[w.policy], Signers: "a b", Rank: approval.Rank{Policy: w.policy, Date: int64(w.ids)}, Final: k == final}
	switch k {
	case forged:
		g = approval.Grant{Rule: g.Rule, Flaw: "it has no approval"}
	case halfSigned:
		g.Signers = "a x"
	case stolen:
		g = approval.Grant{Rule: rules[1], Signers: "c d", Rank: approval.Rank{Policy: 1, Date: 1 << 60}}
		e.Contents = sumOf(fine, w.ids)
	case final, newPolicy:
		e.Contents = sumOf(fine, w.ids)
	case lateFinal, staleFinal:
		e.Contents, g.Final, g.Rank.Date = sumOf(fine, w.ids), true, max(1, map[kind]int64{lateFinal: g.Rank.Date - 1}[k])
	case sameAgain:
		e.Contents = w.head().Contents
	case honestUndo, replayFirst:
		earlier := w.chain[map[kind]int{honestUndo: max(w.length-2, 0)}[k]]
		e.Contents, g = earlier.Contents, w.grants[indexOf(earlier.version)]
	}
	if is(e.Contents, forged) || is(e.Contents, halfSigned) { // Nobody approves those again.
		g.Signers = "a x"
	}
	g.Payload = e.Contents
	w.grants[w.ids] = g
	return g
}

// checkApproved is for each write, and each check, of an agent with roots.
func (w *world) checkApproved(e entry, isNew bool) {
	require(!is(e.Contents, forged) && !is(e.Contents, halfSigned), "the agent writes and checks only approved contents, or those that it first found")
	g := w.grants[indexOf(e.version)]
	require(!isNew || g.Signers != "c d" || !w.remembersSecond || w.forgot, "a removed approver counts for nothing")
	for i, other := range w.grants {
		require(!other.Final || w.reported[i] != fleet.Applied || !g.Rank.Below(other.Rank) || w.forgot, "nothing earlier follows a final change")
		if other.Final && w.reported[i] == fleet.Applied && g != other && !w.forgot && slices.Index(w.grants[:], other) == i {
			first := slices.Index(w.grants[:], g)
			require(first > i || w.reported[first] != fleet.Applied, "what ran before a final change never returns, whatever its date is")
		}
	}
}

// mayRefuse reports whether a fine version may be refused. A revert of the last change may not, unless that was final.
func (w *world) mayRefuse(v version) bool {
	g := w.grants[indexOf(v)]
	first := slices.Index(w.grants[:], g)
	var higher []approval.Rank
	for i, other := range w.grants {
		if w.proven[i] && other.Final && other != g && (first < i || g.Rank.Date < int64(first)) {
			return true // It came before a final change, or has the date of one that did.
		}
		if w.proven[i] && g.Rank.Below(other.Rank) && !slices.Contains(higher, other.Rank) {
			if higher = append(higher, other.Rank); other.Final || len(higher) > 1 {
				return true
			}
		}
	}
	return g.Signers == "c d" && w.policy == 2
}
