package main

import (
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

func addOpenPrefixFlag(cmd *cobra.Command, open *bool) {
	cmd.Flags().BoolVar(open, "open-prefix", false, "let a prefix such as site/1 cover site/10 too")
}

// inWord takes the results of decoding a character.
func inWord(r rune, _ int) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }

// checkListedReach is checkReach for the objects under a prefix that match. It lists them only if the prefix could be refused.
func (c *invocation) checkListedReach(prefix, match string) error {
	if !inWord(utf8.DecodeLastRuneInString(prefix)) {
		return nil
	}
	c.timer.Reset(c.timeout)
	objects, err := c.objectsUnder(prefix)
	if err != nil {
		return err
	}
	return checkReach(prefix, slices.DeleteFunc(objects, func(name string) bool { return !fleet.Matches(match, name) }))
}

// checkQueryReach is checkListedReach for an abort or a revert. The rollout's own prefix always passes.
func (c *invocation) checkQueryReach(q ledgerlock.RolloutQuery) error {
	err := c.checkListedReach(q.Prefix, "")
	if err == nil {
		return nil
	}
	c.timer.Reset(c.timeout)
	defer c.timer.Stop()
	recent, _ := c.RecentRollouts(c.ctx, q.Prefix, math.MaxInt) // If that fails, the refusal stands.
	if slices.ContainsFunc(recent, func(r ledgerlock.BegunRollout) bool { return r.ID == q.ID && r.Prefix == q.Prefix }) {
		return nil
	}
	return err
}

// checkReach refuses a prefix that is a whole word in some of these names, and only the start of one in others,
// as site/1 is in site/1/config and site/10/config. It also refuses one that ends within a number or a run of letters,
// since the name that was meant may not exist. The names all start with it.
func checkReach(prefix string, objects []string) error {
	goesOn := func(object string) bool { return inWord(utf8.DecodeRuneInString(strings.TrimPrefix(object, prefix))) }
	longer := slices.IndexFunc(objects, goesOn)
	whole := slices.IndexFunc(objects, func(object string) bool { return !goesOn(object) })
	cut := slices.IndexFunc(objects, func(object string) bool { return proof.CutsWord(prefix, object) })
	if cut >= 0 && whole < 0 {
		return codeInvalid.errorf("the prefix %q also covers %q: end it with a separator, such as /. If that is meant, add --open-prefix", prefix, objects[cut])
	}
	if !inWord(utf8.DecodeLastRuneInString(prefix)) || longer < 0 || whole < 0 {
		return nil
	}
	return codeInvalid.errorf("the prefix %q covers %q, and also covers %q: end it with a separator, such as /. If both are meant, add --open-prefix",
		prefix, objects[whole], objects[longer])
}
