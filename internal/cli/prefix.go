package cli

import (
	"iter"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

func AddOpenPrefixFlag(cmd *cobra.Command, open *bool) {
	cmd.Flags().BoolVar(open, "open-prefix", false, "let a prefix such as site/1 cover site/10 too")
}

// inWord takes the results of decoding a character.
func inWord(r rune, _ int) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }

// CheckListedReach is checkReach for the objects under a prefix that match. It lists them only if the prefix could be refused.
func (c *Invocation) CheckListedReach(prefix, match string) error {
	if !inWord(utf8.DecodeLastRuneInString(prefix)) {
		return nil
	}
	c.Timer.Reset(c.Timeout)
	objects, err := c.objectsUnder(prefix)
	if err != nil {
		return err
	}
	return CheckReach(prefix, slices.DeleteFunc(objects, func(name string) bool { return !fleet.Matches(match, name) }))
}

// CheckQueryReach is checkListedReach for an abort or a revert. The rollout's own prefix always passes.
func (c *Invocation) CheckQueryReach(q ledgerlock.RolloutQuery) error {
	err := c.CheckListedReach(q.Prefix, "")
	if err == nil {
		return nil
	}
	c.Timer.Reset(c.Timeout)
	defer c.Timer.Stop()
	recent, _ := c.RecentRollouts(c.Ctx, q.Prefix, math.MaxInt) // If that fails, the refusal stands.
	if slices.ContainsFunc(recent, func(r ledgerlock.BegunRollout) bool { return r.ID == q.ID && r.Prefix == q.Prefix }) {
		return nil
	}
	return err
}

// CheckReach refuses a prefix that is a whole word in some of these names, and only the start of one in others,
// as site/1 is in site/1/config and site/10/config. It also refuses one that ends within a number or a run of letters,
// since the name that was meant may not exist. The names all start with it.
func CheckReach(prefix string, objects []string) error {
	goesOn := func(object string) bool { return inWord(utf8.DecodeRuneInString(strings.TrimPrefix(object, prefix))) }
	longer := slices.IndexFunc(objects, goesOn)
	whole := slices.IndexFunc(objects, func(object string) bool { return !goesOn(object) })
	cut := slices.IndexFunc(objects, func(object string) bool { return proof.CutsWord(prefix, object) })
	if cut >= 0 && whole < 0 {
		return CodeInvalid.Errorf("the prefix %q also covers %q: end it with a separator, such as /. If that is meant, add --open-prefix", prefix, objects[cut])
	}
	if !inWord(utf8.DecodeLastRuneInString(prefix)) || longer < 0 || whole < 0 {
		return nil
	}
	return CodeInvalid.Errorf("the prefix %q covers %q, and also covers %q: end it with a separator, such as /. If both are meant, add --open-prefix",
		prefix, objects[whole], objects[longer])
}

// objectsUnder returns the sorted names under a prefix, and leaves the time-out to whatever uses them.
func (c *Invocation) objectsUnder(prefix string) ([]string, error) {
	return c.Names(c.List(c.Ctx, prefix))
}

// Names is objectsUnder for any listing.
func (c *Invocation) Names(listing iter.Seq2[ledgerlock.Entry, error]) (objects []string, err error) {
	defer c.Timer.Stop()
	for entry, err := range listing {
		if err != nil {
			return nil, err
		}
		if objects = append(objects, entry.Object); len(objects)%256 == 0 {
			c.Timer.Reset(c.Timeout)
		}
	}
	return objects, nil
}
