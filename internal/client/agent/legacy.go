package agent

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
)

// legacy has the fields that only formats 1 and 2 have, as releases up to 0.5 wrote them. Those name the wanted version at the top.
// Their "earlier" and "suspect" are not read. Nor is "undone" tried again: like any version, one of those is installed only as the head.
type legacy struct {
	// State is empty before release 0.4. Otherwise it is keeping, trying, confirming, returning, rejected or postponed.
	State     string            `json:"state,omitzero"`
	Within    time.Duration     `json:"confirm_within_ns,omitzero"`
	Good      *entry            `json:"good,omitzero"`
	Doubted   bool              `json:"doubted,omitzero"`
	Left      *legacySetback    `json:"left,omitzero"`
	Rejected  []ledgerlock.Hash `json:"rejected,omitzero"`
	Succeeded []ledgerlock.Head `json:"succeeded,omitzero"`
	Undone    []version         `json:"undone,omitzero"`
}

type legacySetback struct {
	entry
	Step  string `json:"step"`
	Error string `json:"error"`
	Late  bool   `json:"late"`
}

// convert returns the record for one of formats 1 and 2, and false if that is not sound.
//
// Release 0.5 called a version "keeping" from its first test of the link on, and named a good one until the last.
// Such a version is still on trial, unless the record may be from a snapshot.
func (s *stored) convert(mirrored bool) (record, bool) {
	r := record{Done: s.Done, Runs: s.Runs, Waits: s.Waits, Epoch: s.version.Epoch}
	top := entry{version: s.version, Contents: s.Contents, Status: good}
	verdict, wentBack := map[string]verdict{"returning": pending, "postponed": excused, "rejected": blamed}[s.State]
	switch {
	case wentBack && s.Left != nil:
	case wentBack || top.Version == 0 || !slices.Contains([]string{"", "keeping", "trying", "confirming"}, s.State):
		return record{}, false
	case s.State == "trying" || s.State == "confirming" || s.State == "" && !s.Done || s.Good != nil && mirrored:
		top.Status, top.Within = onTrial, s.Within
	default:
		r.Runs, r.Waits = 0, 0
	}

	last := &top
	if top.Status == onTrial {
		last = s.Good
	}
	if last != nil {
		r.Versions = s.succeededBefore(last.Version)
		r.Versions = append(r.Versions, entry{version: last.version, Contents: last.Contents, Status: good, Doubted: s.Doubted && last.Version > 0})
	}
	for _, hash := range s.Rejected {
		if s.Left == nil || hash != s.Left.Hash {
			r.Versions = append(r.Versions, entry{version: version{Head: ledgerlock.Head{Hash: hash}}, Status: rejected, Setback: setback{Step: stepHook, Verdict: blamed}})
		}
	}
	if s.Left != nil {
		left := s.Left.convert(verdict, slices.Contains(s.Rejected, s.Left.Hash), last)
		left.Within, r.Epoch = s.Within, max(r.Epoch, left.Epoch)
		if left.Hash == top.Hash {
			top.Setback = left.Setback
		} else if left.Setback.Verdict == blamed || wentBack && left.Setback.Step == stepConfirm { // Otherwise the user has asked for another try.
			r.Versions = append(r.Versions, left)
		}
	}
	if top.Status == onTrial {
		r.Versions = append(r.Versions, top)
	}
	return r, true
}

// succeededBefore returns the versions that can stand in for a good one that the cluster loses. Their contents must be fetched.
func (s *stored) succeededBefore(last ledgerlock.Version) (all []entry) {
	for _, head := range s.Succeeded {
		wasLeft := slices.Contains(s.Rejected, head.Hash) || slices.ContainsFunc(s.Undone, func(v version) bool { return v.Head == head })
		if head.Version < last && !wasLeft && !slices.ContainsFunc(all, func(e entry) bool { return e.Head == head }) {
			all = append(all, entry{version: version{Head: head}, Status: good})
		}
	}
	return all
}

// convert gives a rejection for the link the pause of a first one.
func (l *legacySetback) convert(v verdict, isRejected bool, backTo *entry) entry {
	e := entry{version: l.version, Contents: l.Contents, Status: rejected, Setback: setback{Step: l.Step, Error: l.Error, Verdict: v, Slow: l.Late}}
	if backTo != nil {
		e.Setback.BackTo = backTo.Version
	}
	if isRejected {
		e.Setback.Verdict = blamed
	}
	if isRejected && l.Step == stepConfirm {
		e.Setback.Blames, e.Setback.Pause = 1, firstRejection
	}
	return e
}

// fillInChanges gives the entries of releases up to 0.6 the facts about their changes, as far as the list has them.
func (r *record) fillInChanges() {
	fill := func(e *entry, before []entry) {
		if e.Replaced.IsZero() && e.Version > 0 && e.Status != rejected {
			replaced, reverts := (&record{Versions: before}).changeTo(e.Contents)
			e.Replaced, e.Reverts = replaced, e.Reverts || reverts
		}
	}
	for i := range r.Versions {
		fill(&r.Versions[i], r.Versions[:i])
	}
	fill(&r.Next, r.Versions)
}

// forgetEnvelopes drops the versions that release 0.5 wrote to the file with their envelopes on, so the head is installed anew.
func (r *record) forgetEnvelopes(contents map[ledgerlock.Hash][]byte) {
	isWrapped := func(e entry) bool { return e.Version > 0 && envelope.Is(contents[e.Contents]) }
	if w := r.wanted(); w != nil && isWrapped(*w) {
		r.Done, r.Runs, r.Waits = false, 0, 0
	}
	r.remove(isWrapped)
}
