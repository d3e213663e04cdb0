package register

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A token that replaces a name carries the number of a revocation. Its use is one change, which makes that revocation and gives the
// new key a certificate with the same number. So the name has the old keys or the new one, and never both.
//
// No admin sees that change, so the admins' record may lack it. The record does have the token.
//
// Invariant: no use follows a change that has ended the token: its revocation, its admin's or its name's, a new CA's list,
// or any change dated after its expiry.
// So a log with none of those, and no use, can't tell whether the old keys have ended. A restore from it ends them.

// openReplacement is a token that replaces a name, and that has neither been used nor lapsed.
type openReplacement struct{ name, token string }

func compareReplacements(a, b openReplacement) int {
	return cmp.Or(strings.Compare(a.name, b.name), strings.Compare(a.token, b.token))
}

// CheckReplaceable says why a token that carries the number of a revocation can't replace a name, or returns nil.
func (t *Table) CheckReplaceable(name string, number uint64) error {
	switch e := t.Lookup(name); {
	case e.Role != "" && e.Role != pki.Client:
		return fmt.Errorf("%q has the role %s, and a token replaces only a client", name, e.Role)
	case e.State() == Vacant:
		return fmt.Errorf("the register lacks %q, so there is nothing to replace: check the spelling, or leave out --replace", name)
	case e.overtakes(number):
		return fmt.Errorf("%q has been revoked or replaced since the token was made: %s", name, howToReplace(name))
	}
	return nil
}

// overtakes reports whether the name has been revoked, replaced or readmitted beyond the number that a token carries.
func (e Entry) overtakes(number uint64) bool { return e.Revokes(number) || e.Enrolled >= number }

// Inheritance returns the rights that pass to the appliance which replaces the name's.
func (e Entry) Inheritance() pki.Identity {
	if e.Token != "" {
		return e.Joiner()
	}
	return e.Identity
}

// CheckInheritance says why a token can't give a name the rights that it has, or returns nil.
func (e Entry) CheckInheritance() error {
	switch rights := e.Inheritance(); {
	case rights.Role == "":
		return fmt.Errorf("the register has no rights for %q, so give the token its prefixes", e.Name)
	case rights.Rollouts:
		return fmt.Errorf("%q may plan rollouts, which no token allows: give the token its prefixes, if it can do without that", e.Name)
	}
	return nil
}

func keepsRights(token *pb.Token) bool { return token != nil && token.KeepsRightsOf != nil }

func withRights(token *pb.Token, rights pki.Identity) *pb.Token {
	token = token.CloneVT()
	token.Rights = TemplateOf(rights)
	return token
}

// EndedByReadmission returns the open tokens of the names that some enrolments readmit. The change that readmits them must revoke those,
// so that a node of release 0.6 refuses them too, and so that no join which was judged before it can follow it.
func (t *Table) EndedByReadmission(enrolments []*pb.Enrolment) (ids []string) {
	if t.open.Len() == 0 {
		return nil
	}
	for _, terms := range enrolments {
		for _, name := range terms.Names {
			for id := range t.openTokens(name) {
				if terms.Enrolled > t.Lookup(name).Enrolled && !t.tokenForAnyRelease(id).Revoked {
					ids = append(ids, id)
				}
			}
		}
	}
	return ids
}

func howToReplace(name string) string {
	return fmt.Sprintf("an admin can let a new key take its place, with `ledgerlock token create --name %s --replace`", name)
}

// Replaced returns the revocation by which some joins end their names' earlier keys, or nil if they don't.
func Replaced(c *pb.Certified) *pb.AccessChange_Revocation {
	if c.ReplacesUntilMs == 0 {
		return nil
	}
	return &pb.AccessChange_Revocation{Names: c.Terms.GetNames(), Number: c.Terms.GetEnrolled(), Replaces: true}
}

// LatestMillis is the latest date of any change.
func (t *Table) LatestMillis() int64 { return t.latestMillis }

// Lapsed reports whether a token that replaces a name had not been used when the log went past its expiry.
func (t *Table) Lapsed(id string) bool {
	_, r, _ := t.tokens.Get(id)
	return r.token.GetReplaces() != 0 && r.used == 0 && !t.open.Has(openReplacement{r.token.Name, id})
}

// followReplacements comes after a change's tokens and joins have been applied.
func (t *Table) followReplacements(change *pb.AccessChange) {
	for _, c := range change.GetCertified() {
		if Replaced(c) != nil {
			t.open.Delete(openReplacement{c.Terms.Names[0], c.Token})
		}
	}
	if t.latestMillis = max(t.latestMillis, change.GetTimeMs()); change.GetTimeMs() <= t.nextLapse {
		return
	}
	var lapsed []openReplacement
	t.nextLapse = never
	for o, expires := range t.open.Ascend(btreemap.Min[openReplacement](), btreemap.Max[openReplacement]()) {
		if expires < change.TimeMs {
			lapsed = append(lapsed, o)
		} else {
			t.nextLapse = min(t.nextLapse, expires)
		}
	}
	for _, o := range lapsed {
		t.open.Delete(o)
	}
}

const never = 1<<63 - 1

// endReplacements revokes the open tokens of a name that an admin has revoked, since that is to shut it out.
func (t *Table) endReplacements(name string) {
	for id := range t.openTokens(name) {
		t.updateToken(id, func(r *tokenRow) { r.revoked = true })
	}
}

// openTokens yields the IDs of those that replace a name, and have neither been used nor lapsed.
func (t *Table) openTokens(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for o := range t.open.Ascend(btreemap.GE(openReplacement{name: name}), btreemap.Max[openReplacement]()) {
			if o.name != name || !yield(o.token) {
				return
			}
		}
	}
}

// TokensThatMayReplace returns the IDs of the tokens for which MayBeReplaced has a name.
func (t *Table) TokensThatMayReplace(name string) []string {
	return slices.DeleteFunc(slices.Collect(t.openTokens(name)), func(id string) bool { return t.tokenForAnyRelease(id).Revoked })
}

// MayBeReplaced yields, in order, the revocations that a use of a token would have made, if that could have followed the table's last change.
// Each name has at most one, which the table lacks.
func (t *Table) MayBeReplaced() iter.Seq[Entry] {
	var all []Entry
	for o := range t.open.Ascend(btreemap.Min[openReplacement](), btreemap.Max[openReplacement]()) {
		state, e := t.tokenForAnyRelease(o.token), t.Lookup(o.name)
		if number := state.Token.Replaces; !state.Revoked && !state.EndedByRotation && number > e.Revoked && (e.Role == "" || e.Role == pki.Client) {
			if len(all) == 0 || all[len(all)-1].Name != o.name {
				all = append(all, Named(o.name))
			}
			all[len(all)-1].Revoked = max(all[len(all)-1].Revoked, number)
		}
	}
	return slices.Values(all)
}

// EndReplaced returns the changes that make those revocations, for a log that may have lost later changes. The tokens stay valid,
// so an appliance that has used one joins again with it.
func (t *Table) EndReplaced() (changes []*pb.AccessChange) {
	for change := range Batches(t.MayBeReplaced(), MaxChange) {
		for _, revocation := range change.Revocations {
			revocation.Replaces = true
		}
		changes = append(changes, change)
	}
	return changes
}
