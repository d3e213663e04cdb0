package enrolment

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// A prefix is plain text, so fleet/a1 covers fleet/a10 too. Many prefixes rightly end without a separator, as an
// object's whole name does. This file refuses only those that seem to end with one client's name or number, or within another's word.

var trailingNumber = regexp.MustCompile(`[0-9]*$`)

// Prefixes returns those of all the rights.
func (e *Enrolment) Prefixes() []string { return slices.Concat(e.Read, e.Write, e.Follow) }

// checkPrefixes refuses the prefixes that would give these names the objects of other clients, now or later.
func (e *Enrolment) checkPrefixes(ctx context.Context, names []string) error {
	if e.OpenPrefix {
		return nil
	}
	for _, pattern := range e.Prefixes() {
		if other, err := e.longerWord(ctx, pattern); err != nil {
			return err
		} else if other != "" {
			return errOpenPrefix(pattern, other)
		}
		// In a list, a pattern is about each client only where it has the client's name.
		if len(names) > 1 && !strings.HasSuffix(pattern, NamePlace) {
			continue
		}
		for _, name := range names {
			if prefix := fill(pattern, name); endsWithClient(prefix, name, slices.Contains(e.Write, pattern)) {
				return errOpenPrefix(prefix, prefix+"0/")
			}
		}
	}
	// The cluster checks each pair as it registers the names, but only a part of a long list at a time.
	if e.Registrar == nil || len(names) <= register.MaxChange/(2*maxClientName) {
		return nil
	}
	all, err := e.Registrar.whole()
	if err != nil {
		return err
	}
	return all.CheckApart(func(yield func(pki.Identity) bool) {
		for _, name := range names {
			if id, _ := e.identity(name); !yield(id) { // Making the profile reports any failure.
				return
			}
		}
	}, time.Now())
}

func errOpenPrefix(prefix, other string) error {
	return fmt.Errorf("the prefix %q also covers %q, which may be another client's: end it with a separator, such as /. "+
		"If it is meant as it is, add --open-prefix", prefix, other)
}

// endsWithClient reports whether a prefix ends with a client's name or number, and has not named the client before.
func endsWithClient(prefix, name string, writes bool) bool {
	if before, found := strings.CutSuffix(prefix, name); found {
		if last, _ := utf8.DecodeLastRuneInString(before); !unicode.IsLetter(last) && !unicode.IsDigit(last) {
			return !strings.Contains("/"+before, "/"+name+"/")
		}
	}
	number := trailingNumber.FindString(prefix)
	before := strings.TrimSuffix(prefix, number)
	return number != "" && number == trailingNumber.FindString(name) && !strings.Contains(before, number+"/") &&
		(writes || strings.HasSuffix(before, "/")) // Many clients read the likes of shared/v1.
}

// longerWord returns an enrolled prefix that goes on with the number or the word with which this one ends, if there is one.
func (e *Enrolment) longerWord(ctx context.Context, prefix string) (string, error) {
	if e.Registrar == nil || !register.IsOpen(prefix) {
		return "", nil
	}
	return e.Registrar.cutBy(ctx, prefix)
}
