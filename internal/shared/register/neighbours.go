package register

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/RaduBerinde/btreemap"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A prefix is plain text, so fleet/a covers fleet/a17/. This file refuses the second of such a pair, whether clients or tokens have them.

// CheckApart refuses new certificates if one makes a pair with another of them, with a name that is not revoked, or with a token that is valid.
// A name may keep what it has.
func (t *Table) CheckApart(certificates iter.Seq[pki.Identity], now time.Time) error {
	tokens, samples := t.ValidTokens(now), sync.OnceValue(t.sampleHolders)
	anyOpen := slices.ContainsFunc(t.rights, MayBeOpen)
	var fresh []pki.Identity
	for id := range certificates {
		had := t.Lookup(id.Name)
		if had.State() == Admitted && had.Covers(id) {
			continue
		}
		fresh = append(fresh, id)
		for _, prefix := range prefixesOf(id) {
			if err := checkApartFromTokens(prefix, tokens, false); err != nil {
				return err
			}
			if !anyOpen && !IsOpen(prefix) {
				continue
			}
			if err := t.checkApartFromNames(prefix, had, samples()); err != nil {
				return err
			}
		}
	}
	return t.checkApartFromEachOther(fresh)
}

func (t *Table) checkApartFromEachOther(certificates []pki.Identity) error {
	if !slices.ContainsFunc(certificates, func(id pki.Identity) bool { return slices.ContainsFunc(prefixesOf(id), IsOpen) }) {
		return nil
	}
	all := NewTable()
	for _, id := range certificates {
		all.Add(Entry{Identity: id})
	}
	samples := all.sampleHolders()
	for _, id := range certificates {
		for _, prefix := range prefixesOf(id) {
			if err := all.checkApartFromNames(prefix, t.Lookup(id.Name), samples); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckTokenApart is CheckApart for a new token. It reads every name.
func (t *Table) CheckTokenApart(token *pb.Token, now time.Time) error {
	patterns := prefixesOf(Joining(token, NamePlace))
	for e := range t.Entries("", "") {
		for _, prefix := range prefixesOf(e.Identity) {
			for _, pattern := range patterns {
				if e.State() == Admitted && (reachesJoiners(prefix, pattern) || goesOn(pattern, prefix)) {
					return errPair(fmt.Sprintf("%q", e.Name), prefix, pattern)
				}
			}
		}
	}
	tokens := append(t.ValidTokens(now), token)
	for _, pattern := range patterns {
		if err := checkApartFromTokens(pattern, tokens, true); err != nil {
			return err
		}
	}
	return nil
}

func checkApartFromTokens(prefix string, tokens []*pb.Token, isPattern bool) error {
	for _, token := range tokens {
		for _, pattern := range prefixesOf(Joining(token, NamePlace)) {
			if reachesJoiners(prefix, pattern) || goesOn(pattern, prefix) || isPattern && reachesJoiners(pattern, prefix) {
				return errPair("token "+pki.KeyID(token.Key), pattern, prefix)
			}
		}
	}
	return nil
}

// checkApartFromNames takes the entry that the prefix's name has had so far.
func (t *Table) checkApartFromNames(prefix string, had Entry, samples map[stem][]string) error {
	for _, name := range t.namesNear(prefix, samples) {
		e := t.Lookup(name)
		if name == had.Name || e.State() != Admitted {
			continue
		}
		for _, other := range prefixesOf(e.Identity) {
			if goesOn(prefix, other) || goesOn(other, prefix) && !had.CanFollow(prefix) {
				return errPair(fmt.Sprintf("%q", name), other, prefix)
			}
		}
	}
	return nil
}

// stem is the text of a prefix before its holder's name, or all of a prefix that has no name.
type stem struct {
	text  string
	named bool
}

// sampleHolders returns up to two names for each stem, which are not revoked. One of two is not the name that is being checked.
func (t *Table) sampleHolders() map[stem][]string {
	samples, taken := map[stem][]string{}, make([]int, len(t.rights))
	for name, r := range t.rows.Ascend(btreemap.Min[string](), btreemap.Max[string]()) {
		if r.revoked > r.enrolled || taken[r.rights] == 2 {
			continue
		}
		taken[r.rights]++
		for _, pattern := range patternsIn(t.rights[r.rights]) {
			if len(pattern.Parts) == 0 {
				continue
			}
			if s := (stem{string(pattern.Parts[0]), len(pattern.Parts) > 1}); len(samples[s]) < 2 && !slices.Contains(samples[s], name) {
				samples[s] = append(samples[s], name)
			}
		}
	}
	return samples
}

// namesNear returns some names. If any names make a pair with a prefix, two of those are among them, or the only one.
func (t *Table) namesNear(prefix string, samples map[stem][]string) (names []string) {
	open := IsOpen(prefix)
	for i := range len(prefix) + 1 {
		names = append(names, samples[stem{prefix[:i], false}]...)
		if samples[stem{prefix[:i], true}] == nil {
			continue
		}
		// The holder's name starts the rest, or goes on with it.
		rest := prefix[i:]
		for j := range len(rest) {
			names = append(names, rest[:j+1])
		}
		if open {
			for name := range t.rows.Ascend(btreemap.GE(rest+"0"), btreemap.LT(rest+"\xff")) {
				names = append(names, name)
			}
		}
	}
	if open {
		for text := range t.stems.Ascend(btreemap.GE(prefix+"0"), btreemap.LT(prefix+"\xff")) {
			names = append(append(names, samples[stem{text, false}]...), samples[stem{text, true}]...)
		}
	}
	return names
}

func prefixesOf(id pki.Identity) []string { return slices.Concat(id.Read, id.Write, id.Follow) }

func errPair(holder, held, wanted string) error {
	return fmt.Errorf("%s has the prefix %q, which overlaps %q for lack of a separator, such as /, after the shorter one. "+
		"If that is meant, add --open-prefix", holder, held, wanted)
}

// IsOpen reports whether a prefix ends with a letter or a digit.
func IsOpen(prefix string) bool {
	return proof.CutsWord(prefix, prefix+"0") || proof.CutsWord(prefix, prefix+"a")
}

// MayBeOpen reports whether some rights have a prefix that does not end with a slash. Replicas apply entries by it, so it must never change.
// IsOpen would not do for that, since each version of Unicode has more letters.
func MayBeOpen(terms *pb.Enrolment) bool {
	return slices.ContainsFunc(patternsIn(terms), func(pattern *pb.Enrolment_Prefix) bool { return !strings.HasSuffix(fillPattern(pattern, "n"), "/") })
}

// reachesJoiners reports whether a prefix may end within a word or a number of what a token's pattern gives some name.
func reachesJoiners(prefix, pattern string) bool {
	text, _, named := strings.Cut(pattern, NamePlace)
	start, within := strings.CutPrefix(prefix, text)
	return goesOn(prefix, text) || named && within && IsOpen(prefix) && (start == "" || CheckJoinedName(start) == nil)
}
