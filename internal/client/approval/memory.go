package approval

import (
	"cmp"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Rule is what a policy that the roots have signed says about one object. It is zero for no policy. Need is 0 if the object has no approvers.
type Rule struct {
	Policy uint64 `json:"policy"`
	Need   int    `json:"need"`
	Keys   Keys   `json:"keys"`
}

// Contradicts reports whether two policies have the same number, and differ about the object. Nothing then tells which is the later.
func (r Rule) Contradicts(other Rule) bool { return r.Policy == other.Policy && r != other }

// Rank orders approvals. The policy comes first, so a new one outranks whatever date a former approver may have signed.
type Rank struct {
	Policy uint64 `json:"policy"`
	Date   int64  `json:"date_ms"`
}

// Below reports whether one approval is earlier than another.
func (r Rank) Below(other Rank) bool {
	return cmp.Or(cmp.Compare(r.Policy, other.Policy), cmp.Compare(r.Date, other.Date)) < 0
}

func (r Rank) String() string {
	return fmt.Sprintf("%s under policy %d", time.UnixMilli(r.Date).UTC().Format(time.RFC3339Nano), r.Policy)
}

// Grant is what signatures prove about one version.
type Grant struct {
	// Rule is that of the version's policy. It counts even if the version has a Flaw.
	Rule Rule
	// Flaw says why no approval speaks of the version. If it is empty, Signers have signed for these contents of this object.
	Flaw    string
	Signers Keys
	Payload proof.Hash
	Rank    Rank
	Final   bool
}

// Memory is what an agent remembers of approvals. None of it ever goes down, except with new roots.
type Memory struct {
	Roots proof.Hash `json:"roots"`
	// Rule is that of the highest policy with approvers that the agent has seen. It judges every version, so a new policy revokes an approver.
	Rule Rule `json:"rule,omitzero"`
	// Highest is the highest rank that has passed its trial here, and Floor is the lowest that may be installed.
	Highest Rank `json:"highest,omitzero"`
	Floor   Rank `json:"floor,omitzero"`
	// Spared is the SHA-256 of the final version's payload, if such a version has set the floor. That is allowed though it is below.
	Spared proof.Hash `json:"spared,omitzero"`
}

// Seeing takes note of a policy. One that names no approvers for the object may be another team's, so it replaces none.
// Release 0.6 took such a policy, which then gives way to any that is as new as what has passed here.
func (m Memory) Seeing(r Rule) Memory {
	if r.Need > 0 && (r.Policy > m.Rule.Policy || m.Rule.Need == 0 && r.Policy >= m.Highest.Policy) {
		m.Rule = r
	}
	return m
}

// Joined returns the higher of what two memories have. One of other roots adds nothing.
func (m Memory) Joined(other Memory) Memory {
	if m.Roots.IsZero() {
		return other
	} else if m.Roots != other.Roots {
		return m
	}
	if m.Highest.Below(other.Highest) {
		m.Highest = other.Highest
	}
	if m.Floor.Below(other.Floor) {
		m.Floor, m.Spared = other.Floor, other.Spared
	}
	if m.Rule.Policy < other.Rule.Policy && other.Rule.Need > 0 {
		m.Rule = other.Rule
	}
	return m
}

// ForAnotherObject returns what still holds for an appliance that is moved: the floor, if a final change has set that.
// The other object may have other approvers, and a head that is older than this one's.
func (m Memory) ForAnotherObject() Memory {
	if m.Spared.IsZero() {
		return Memory{}
	}
	m.Rule = Rule{}
	return m
}

// IsBarred reports whether the floor keeps a payload of some rank out.
func (m Memory) IsBarred(rank Rank, payload proof.Hash) bool {
	return rank.Below(m.Floor) && (m.Spared.IsZero() || payload != m.Spared)
}

// Refusal says why a version, whose policy has been seen, may not be installed. It is empty if it may.
func (m Memory) Refusal(g Grant) string {
	switch signed := m.Rule.Keys.Count(g.Signers); {
	case g.Flaw != "":
		return g.Flaw
	case g.Rule.Need == 0 && g.Rule.Policy > m.Rule.Policy:
		return fmt.Sprintf("policy %d names no approvers for the object", g.Rule.Policy)
	case m.Rule.Need == 0:
		return fmt.Sprintf("policy %d names no approvers for the object", m.Rule.Policy)
	case g.Rule.Contradicts(m.Rule):
		return fmt.Sprintf("another policy with the number %d has named other approvers: make the new one again, with a higher number", g.Rule.Policy)
	case signed < m.Rule.Need:
		return fmt.Sprintf("it has %d of the %d signatures that it needs from the approvers of policy %d", signed, m.Rule.Need, m.Rule.Policy)
	case m.IsBarred(g.Rank, g.Payload):
		return fmt.Sprintf("its approval is of %s, and this appliance takes none from before %s: approve these contents again", g.Rank, m.Floor)
	}
	return ""
}

// Passing takes note that a version has passed its trial, in the place of one of some rank. The floor rises only to that one,
// so a revert needs no new signature. It does not rise for a version that fails, so going back is always allowed.
//
// Whoever makes a change chooses its date, so a final one may rank below what it replaces. It raises the floor past all that has passed.
func (m Memory) Passing(passed Rank, payload proof.Hash, final bool, replaced Rank) Memory {
	if m.Highest.Below(passed) {
		m.Highest = passed
		if !replaced.Below(m.Floor) {
			m.Floor, m.Spared = replaced, proof.Hash{}
		}
	}
	if final && !passed.Below(m.Floor) {
		m.Floor, m.Spared = Rank{m.Highest.Policy, m.Highest.Date + 1}, payload
	}
	return m
}
