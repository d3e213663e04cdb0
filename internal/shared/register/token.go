package register

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/RaduBerinde/btreemap"

	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Whoever holds a token chooses the name that goes into its prefixes. So a name has few characters, and each place for it
// in a prefix is followed by one that no name has. Two names of one token then never share an object through that prefix.

// NamePlace stands for a client's name in a prefix.
const NamePlace = label.NamePlace

const (
	maxJoinedName = 128
	// maxTokenRights bounds a token's prefixes, in bytes. Even with every byte escaped, a certificate stays below 32 KiB.
	maxTokenRights = 8 << 10
	maxTerm        = 100 * 365 * 24 * time.Hour
)

var (
	joinedName    = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:@-]*$`)
	continuesName = regexp.MustCompile(`^([A-Za-z0-9._:@-]|$)`)
)

// CheckJoinedName refuses a name under which nobody may join.
func CheckJoinedName(name string) error {
	if len(name) > maxJoinedName || !joinedName.MatchString(name) {
		return fmt.Errorf("%.60q can't join: use up to %d ASCII letters, digits and . _ - : @, and start with a letter or a digit", name, maxJoinedName)
	}
	return nil
}

// Template returns a token's rights, given a client whose prefixes may hold NamePlace.
func Template(rights pki.Identity) *pb.Enrolment {
	rights.Role, rights.Name, rights.Expires = pki.Client, NamePlace, unixTime(0)
	return termsOf(rights)
}

// Joining returns the identity that a token gives a name, without its expiry.
func Joining(token *pb.Token, name string) pki.Identity {
	rights := identity(token.Rights, name)
	return pki.Identity{
		Role: pki.Client, Name: name, Read: rights.Read, Write: rights.Write, Follow: rights.Follow,
		Enrolled: token.Replaces, Recorded: true, NewAfter: pki.Loss{Restore: token.LossRestore, Epoch: token.LossEpoch},
	}
}

// CheckToken refuses a token that is malformed, or whose prefixes a name could widen.
func CheckToken(token *pb.Token) error {
	all := patternsIn(token.GetRights())
	switch term := token.GetTermMs(); {
	case len(token.GetKey()) != ed25519.PublicKeySize || len(token.Ca) != ed25519.PublicKeySize:
		return errors.New("the token's keys are malformed")
	case token.Uses == 0:
		return errors.New("a token needs at least one use")
	case term < time.Second.Milliseconds() || term > maxTerm.Milliseconds():
		return errors.New("a token's certificates must last from a second to 100 years")
	case len(all) == 0:
		return errors.New("a token needs at least one prefix")
	case token.Name != "" && (token.Uses != 1 || token.Listed != 0):
		return errors.New("a token for one name has one use, and no list")
	case token.Name != "" && CheckJoinedName(token.Name) != nil:
		return CheckJoinedName(token.Name)
	case token.Replaces != 0 && (token.Name == "" || token.Labels != ""):
		return errors.New("a token that replaces is for one name, which keeps its labels")
	case token.Replaces == 0 && (keepsRights(token) || len(token.OldKeys) > 0):
		return errors.New("only a token that replaces has a name's rights or keys")
	case label.Set(token.Labels).Check() != nil:
		return label.Set(token.Labels).Check()
	}
	size := 0
	for _, pattern := range all {
		text, longest := fillPattern(pattern, NamePlace), fillPattern(pattern, strings.Repeat("n", maxJoinedName))
		if err := proof.CheckObject(fillPattern(pattern, "n")); text != "" && err != nil {
			return fmt.Errorf("a prefix matches no object: %w", err)
		}
		if size += len(longest) + len("follow="); size > maxTokenRights {
			return fmt.Errorf("a token's prefixes may take %d bytes, with the longest name in them", maxTokenRights)
		}
		if canWiden(pattern) {
			return fmt.Errorf("with the prefix %q, whoever joins could choose a name that covers other objects: put text before %s, and a / after it", text, NamePlace)
		}
	}
	return nil
}

func canWiden(pattern *pb.Enrolment_Prefix) bool {
	return len(pattern.Parts) > 1 && (len(pattern.Parts[0]) == 0 || slices.ContainsFunc(pattern.Parts[1:], continuesName.Match))
}

// TemplateOf returns the rights of a token that gives a name just the prefixes that it has.
func TemplateOf(id pki.Identity) *pb.Enrolment {
	terms := termsOf(pki.Identity{Role: pki.Client, Name: id.Name, Read: id.Read, Write: id.Write, Follow: id.Follow, Expires: unixTime(0)})
	for _, pattern := range patternsIn(terms) {
		if canWiden(pattern) {
			pattern.Parts = [][]byte{[]byte(fillPattern(pattern, id.Name))}
		}
	}
	return terms
}

// NeedsLevel4 reports whether a token has terms that came with that feature level.
func NeedsLevel4(token *pb.Token) bool {
	return token.GetLabels() != "" || token.GetName() != "" || token.GetListed() != 0
}

// Admits reports whether a token is for a name: for that one alone, for a list with it, or for any.
func (t *Table) Admits(token *pb.Token, name string) bool {
	return (token.Name == "" || token.Name == name) && (token.Listed == 0 || t.listed.Has(pki.KeyID(token.Key)+name))
}

func patternsIn(terms *pb.Enrolment) []*pb.Enrolment_Prefix {
	return slices.Concat(terms.GetRead(), terms.GetWrite(), terms.GetFollow())
}

// tokenRow has no token if only a revocation is known.
type tokenRow struct {
	token   *pb.Token
	used    uint64
	revoked bool
	// lists is how many parts of the CAs' lists the log had before the token.
	lists int
	// readmitted says that the token's name has been readmitted since. A node of release 0.6 revokes nothing for that.
	readmitted bool
}

// use counts some joins. A token that keeps its name's rights then has those with which it was used.
func (r *tokenRow) use(joins *pb.Certified) {
	r.used += uint64(len(joins.Keys))
	if keepsRights(r.token) {
		r.token = withRights(r.token, identity(joins.Terms, r.token.Name))
	}
}

func (t *Table) updateToken(id string, update func(*tokenRow)) {
	_, r, _ := t.tokens.Get(id)
	update(&r)
	t.tokens.ReplaceOrInsert(id, r)
}

func (t *Table) applyTokens(change *pb.AccessChange) {
	if token := change.GetToken(); token != nil && t.Token(pki.KeyID(token.Key)) == nil {
		t.updateToken(pki.KeyID(token.Key), func(r *tokenRow) { r.token, r.lists = token, len(t.former) })
		t.notePrefixes(token.Rights)
		if token.Replaces != 0 {
			t.open.ReplaceOrInsert(openReplacement{token.Name, pki.KeyID(token.Key)}, token.ExpiresMs)
			t.nextLapse = min(t.nextLapse, token.ExpiresMs)
		}
	}
	for _, name := range change.GetTokenNames().GetNames() {
		t.listed.ReplaceOrInsert(change.TokenNames.Token+name, struct{}{})
	}
	for _, id := range change.GetRevokedTokens() {
		t.updateToken(id, func(r *tokenRow) { r.revoked = true })
	}
}

// Token returns the token with an ID, or nil. Its rights are those that it gives now, or has given.
func (t *Table) Token(id string) *pb.TokenState {
	_, r, _ := t.tokens.Get(id)
	r.revoked = r.revoked || r.readmitted && r.used == 0
	return t.stateOf(id, r)
}

// tokenForAnyRelease is Token without what only this release counts as an end.
func (t *Table) tokenForAnyRelease(id string) *pb.TokenState {
	_, r, _ := t.tokens.Get(id)
	return t.stateOf(id, r)
}

func (t *Table) stateOf(id string, r tokenRow) *pb.TokenState {
	if r.token == nil {
		return nil
	}
	admin, _ := t.get(r.token.Admin)
	state := &pb.TokenState{
		Token: r.token, Used: r.used, Revoked: r.revoked || r.token.Admin != "" && admin.revoked > r.token.AdminEnrolled, EndedByRotation: t.EndedByRotation(id),
	}
	if r.token.Replaces != 0 && r.used == 0 {
		e := t.Lookup(r.token.Name)
		state.Revoked = state.Revoked || e.overtakes(r.token.Replaces)
		if keepsRights(r.token) && !state.Revoked {
			state.Token = withRights(r.token, e.Inheritance())
		}
	}
	return state
}

// EndedByRotation reports whether another CA has listed its predecessor's clients since a token was made. A later join would not be on that list.
func (t *Table) EndedByRotation(id string) bool {
	_, r, _ := t.tokens.Get(id)
	return slices.ContainsFunc(t.former[r.lists:], func(part *pb.AccessChange_FormerClients) bool { return !slices.Equal(part.Ca, r.token.GetCa()) })
}

// Tokens yields those whose IDs come after one, in order.
func (t *Table) Tokens(after string) iter.Seq[*pb.TokenState] {
	return func(yield func(*pb.TokenState) bool) {
		for id, r := range t.tokens.Ascend(btreemap.GT(after), btreemap.Max[string]()) {
			if r.token != nil && !yield(t.Token(id)) {
				return
			}
		}
	}
}

// ValidTokens returns those with which a name may still join.
func (t *Table) ValidTokens(now time.Time) (valid []*pb.Token) {
	for s := range t.Tokens("") {
		if !s.Revoked && !s.EndedByRotation && s.Used < s.Token.Uses && s.Token.ExpiresMs >= now.UnixMilli() {
			valid = append(valid, s.Token)
		}
	}
	return valid
}
