package exporter

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// This file counts appliances, and does no I/O.

// These bound the series, whatever the fleet's size and labels are.
const (
	MaxKeys     = 10
	maxValues   = 50
	maxRollouts = 10
	// other stands for the values and the rollouts beyond those. It is neither a valid value nor an ID.
	other = "(other)"
)

// longBehind is the state of an appliance that may be in touch, and has yet to apply a version that was committed long ago.
const longBehind fleet.State = "long_behind"

// revoked is the contact of an appliance whose name an admin has shut out. It is meant to be off, so it is no trouble.
const revoked fleet.State = "revoked"

// An appliance has one of the states and, if it has an agent, one of the contacts.
var (
	states = [...]fleet.State{
		fleet.Current, fleet.Behind, longBehind, fleet.Failed, fleet.Held, fleet.Scheduled, fleet.Confirming, fleet.Waiting, fleet.Unreported, fleet.Unknown,
	}
	contacts = [...]fleet.State{fleet.Online, fleet.Off, fleet.Cloned, revoked, fleet.Unknown}
	// troubles are what an alert names, with the gravest first.
	troubles = []fleet.State{fleet.Failed, fleet.Cloned, longBehind, fleet.Off}
)

// tally counts some appliances, in the order of states and of contacts.
type tally struct {
	states   [len(states)]int32
	contacts [len(contacts)]int32
}

// placeOf takes a word that it does not know for the last, which is Unknown.
func placeOf(words []fleet.State, word fleet.State) int {
	return (slices.Index(words, word) + len(words)) % len(words)
}

// tallyOf counts one appliance. Versions from before a time are overdue.
func tallyOf(a fleet.Appliance, overdue time.Time) (t tally) {
	state, contact := a.State, a.Presence
	lags := state == fleet.Behind || state == fleet.Confirming || state == fleet.Unreported
	if lags && contact != fleet.Off && contact != revoked && !a.Since.IsZero() && a.Since.Before(overdue) {
		state = longBehind
	}
	if a.Cloned {
		contact = fleet.Cloned
	}
	t.states[placeOf(states[:], state)]++
	if a.ReportObject != "" {
		t.contacts[placeOf(contacts[:], contact)]++
	}
	return t
}

func (t tally) plus(more tally) tally {
	for i, n := range more.states {
		t.states[i] += n
	}
	for i, n := range more.contacts {
		t.contacts[i] += n
	}
	return t
}

func (t tally) size() (n int32) {
	for _, count := range t.states {
		n += count
	}
	return n
}

// inTrouble counts the appliances that have one of the troubles.
func (t tally) inTrouble(trouble fleet.State) int32 {
	if i := slices.Index(states[:], trouble); i >= 0 {
		return t.states[i]
	}
	return t.contacts[placeOf(contacts[:], trouble)]
}

// doubted is what a count says once it is out of date. Its troubles stand, so that no alert ends for want of news. All else is unknown.
func (t tally) doubted() tally {
	doubt := func(words []fleet.State, counts []int32) {
		last := len(words) - 1
		for i, word := range words[:last] {
			if !slices.Contains(troubles, word) {
				counts[last] += counts[i]
				counts[i] = 0
			}
		}
	}
	doubt(states[:], t.states[:])
	doubt(contacts[:], t.contacts[:])
	return t
}

// census is one count of the fleet.
type census struct {
	all       tally
	rollouts  []fleet.Begun
	byRollout map[proof.ID]tally          // The zero ID has the appliances whose wanted version is from none of the rollouts.
	byLabel   map[string]map[string]tally // These are by key, and then by value.
}

func newCensus() *census {
	return &census{byRollout: map[proof.ID]tally{}, byLabel: map[string]map[string]tally{}}
}

// add counts an appliance under those of its labels that have one of the keys, or under all if there are no keys.
func (c *census) add(t tally, wanted proof.ID, labels label.Set, keys []string) {
	c.all = c.all.plus(t)
	if !slices.ContainsFunc(c.rollouts, func(r fleet.Begun) bool { return r.ID == wanted }) {
		wanted = proof.ID{}
	}
	c.byRollout[wanted] = c.byRollout[wanted].plus(t)
	for key, value := range labels.All() {
		if len(keys) > 0 && !slices.Contains(keys, key) {
			continue
		}
		if c.byLabel[key] == nil {
			c.byLabel[key] = map[string]tally{}
		}
		c.byLabel[key][value] = c.byLabel[key][value].plus(t)
	}
}

// bound follows the last add. It keeps the keys that most appliances have, and the values with most of each trouble, in turn.
// So a failing site has its own series, however many sites there are.
func (c *census) bound() {
	sizes := map[string]int32{}
	for key, values := range c.byLabel {
		for _, t := range values {
			sizes[key] += t.size()
		}
	}
	keys := slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return cmp.Or(cmp.Compare(sizes[b], sizes[a]), cmp.Compare(a, b)) })
	for i, key := range keys {
		if i >= MaxKeys {
			delete(c.byLabel, key)
		} else if len(c.byLabel[key]) > maxValues {
			c.byLabel[key] = boundValues(c.byLabel[key])
		}
	}
}

func boundValues(values map[string]tally) map[string]tally {
	kept := map[string]tally{}
	keepTop := func(n int, weight func(tally) int32) {
		for _, value := range heaviest(values, n, weight) {
			kept[value] = values[value]
			delete(values, value)
		}
	}
	for i, trouble := range troubles { // Each leaves a few places for those after it.
		keepTop(maxValues-len(kept)-5*(len(troubles)-1-i), func(t tally) int32 { return t.inTrouble(trouble) })
	}
	keepTop(maxValues-len(kept), tally.size)
	var rest tally
	for _, t := range values {
		rest = rest.plus(t)
	}
	kept[other] = rest
	return kept
}

// heaviest returns up to n values whose weights are above 0. It does not sort them all, since each appliance may have its own.
func heaviest(values map[string]tally, n int, weight func(tally) int32) (names []string) {
	type weighed struct {
		weight int32
		value  string
	}
	var top []weighed
	for value, t := range values {
		w := weighed{weight(t), value}
		if w.weight == 0 {
			continue
		}
		place, _ := slices.BinarySearchFunc(top, w, func(a, b weighed) int { return cmp.Or(cmp.Compare(b.weight, a.weight), cmp.Compare(a.value, b.value)) })
		if place < n {
			top = slices.Insert(top[:min(len(top), n-1)], place, w)
		}
	}
	for _, w := range top {
		names = append(names, w.value)
	}
	return names
}
