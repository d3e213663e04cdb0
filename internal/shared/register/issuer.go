package register

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"path"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/RaduBerinde/btreemap"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// The register has each key that the online issuer may certify, with its name and rights. A key is recorded when it joins or first renews,
// and again only with other rights, another term or another CA. So the log does not grow as a fleet renews.

// Grant is the terms on which a key is certified.
type Grant struct {
	// Term is how long each certificate lasts.
	Term time.Duration
	// Token is the ID of the one with which the key has joined. It is empty for a key that was enrolled.
	Token string
	// InTransit says that the key has been moved to this CA, and its holder has yet to show that it has the new certificate.
	InTransit bool
	// Interim says that the key is a client of the former CA, which a restored cluster's nodes can't serve as such. It ends with that CA.
	Interim bool
}

// issuance is the part of a Table that is about the online issuer. A snapshot shares its slices, so none is changed in place.
type issuance struct {
	issuers, retired [][]byte
	grace            *pb.Grace
	renewers         *pb.Renewers
	// mayLackIssuers is set by a restore that may have lost changes, until the earlier issuers are retired.
	mayLackIssuers bool
	// hasInterim is set once any key has been interim, which spares other clusters a look-up for each client.
	hasInterim bool
	// The table's keys have indexes into these two, since they are many.
	cas    []string
	grants []Grant
}

type keyUnderCA struct {
	key pki.ClientKey
	ca  int32
}

type keyRow struct {
	expires int64
	grant   int32
}

func compareKeys(a, b keyUnderCA) int {
	return cmp.Or(bytes.Compare(a.key[:], b.key[:]), cmp.Compare(a.ca, b.ca))
}

// nameWithRights has an index into a table's rights.
type nameWithRights struct {
	name   string
	rights uint32
}

func compareRights(a, b nameWithRights) int {
	return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.rights, b.rights))
}

// Certifying returns the record of one key, which joins or renews. Label is the name's token, if these rights are meant for the appliance that has joined.
func Certifying(id pki.Identity, key pki.ClientKey, ca ed25519.PublicKey, g Grant, label string) *pb.Certified {
	terms := termsOf(id)
	terms.Names, terms.Token, terms.Renews = []string{id.Name}, label, true
	return &pb.Certified{Terms: terms, Keys: [][]byte{key[:]}, Ca: ca, TermMs: g.Term.Milliseconds(), Token: g.Token, InTransit: g.InTransit, Interim: g.Interim}
}

// Merge returns the same keys in few records. It changes none of those that it is given.
func Merge(all []*pb.Certified) (merged []*pb.Certified) {
	byTerms := map[string]*pb.Certified{}
	for _, c := range all {
		shared := c.CloneVT()
		shared.Terms.Names, shared.Keys, shared.Consents = nil, nil, nil
		key := string(encode(shared))
		if byTerms[key] == nil {
			byTerms[key], merged = shared, append(merged, shared)
		}
		shared = byTerms[key]
		shared.Terms.Names, shared.Keys = append(shared.Terms.Names, c.Terms.Names...), append(shared.Keys, c.Keys...)
		shared.Consents = append(shared.Consents, c.Consents...)
	}
	return merged
}

func (t *Table) applyIssuance(change *pb.AccessChange) {
	if key := change.GetIssuer(); len(key) > 0 {
		t.issuers = append(t.issuers, key)
	}
	t.retired = append(t.retired, change.GetRetiredIssuers()...)
	t.mayLackIssuers = change.GetEvent() == pb.AccessChange_UNPROVEN_RESTORE || t.mayLackIssuers && len(change.GetRetiredIssuers()) == 0
	if change.GetGrace().GetRevision() > t.grace.GetRevision() {
		t.grace = change.Grace
	}
	if change.GetRenewers().GetRevision() > t.renewers.GetRevision() {
		t.renewers = change.Renewers
	}
	for _, c := range change.GetCertified() {
		t.enroll(c.Terms)
		t.internCA(c.Ca)
		g := Grant{time.Duration(c.TermMs) * time.Millisecond, c.Token, c.InTransit, c.Interim}
		t.hasInterim = t.hasInterim || c.Interim
		if _, ok := t.knownGrants[g]; !ok {
			t.knownGrants[g], t.grants = int32(len(t.grants)), append(t.grants, g)
		}
		for _, key := range c.Keys {
			t.keys.ReplaceOrInsert(t.under(c.Ca, pki.ClientKey(key)), keyRow{c.Terms.Expires, t.knownGrants[g]})
		}
		if c.Joins {
			t.updateToken(c.Token, func(r *tokenRow) { r.use(c) })
			continue
		}
		rights := t.intern(c.Terms)
		for _, name := range c.Terms.Names {
			t.renewedWith.ReplaceOrInsert(nameWithRights{name, rights}, struct{}{})
		}
	}
}

func (t *Table) internCA(ca []byte) (index int) {
	if !slices.Contains(t.cas, string(ca)) {
		t.cas = append(t.cas, string(ca))
	}
	return slices.Index(t.cas, string(ca))
}

// ConnectedUnder reports whether a name is recorded to have connected with a certificate that a CA has signed.
// Nodes record that only for a CA that has replaced another.
func (t *Table) ConnectedUnder(ca []byte, name string) bool {
	r, _ := t.get(name)
	return r.ca != 0 && t.cas[r.ca-1] == string(ca)
}

func (t *Table) under(ca []byte, key pki.ClientKey) keyUnderCA {
	return keyUnderCA{key, int32(slices.Index(t.cas, string(ca)))}
}

// Grant returns the terms of a key that is recorded under a CA.
func (t *Table) Grant(ca ed25519.PublicKey, key pki.ClientKey) (_ Grant, found bool) {
	if _, r, found := t.keys.Get(t.under(ca, key)); found {
		return t.grants[r.grant], true
	}
	return Grant{}, false
}

// CertifiedRights returns all the rights with which any key of a name has joined or renewed.
func (t *Table) CertifiedRights(name string) (all []pki.Identity) {
	if state := t.Token(t.Lookup(name).Token); state != nil {
		all = append(all, Joining(state.Token, name))
	}
	for key := range t.renewedWith.Ascend(btreemap.GE(nameWithRights{name: name}), btreemap.LT(nameWithRights{name: name + "\x00"})) {
		all = append(all, identity(t.rights[key.rights], name))
	}
	return all
}

// MayHaveLostIssuer reports whether a restore may have lost the record of an issuer's key, which has not been retired since.
func (t *Table) MayHaveLostIssuer(key []byte) bool {
	return t.mayLackIssuers && !has(t.issuers, key) && !has(t.retired, key)
}

// RecordedExpiry is that of the certificate with which a key was recorded. Its name's entry may have a later one, of another key.
func (t *Table) RecordedExpiry(ca ed25519.PublicKey, key pki.ClientKey) time.Time {
	_, r, _ := t.keys.Get(t.under(ca, key))
	return unixTime(r.expires)
}

// Used is how many names have joined with a token.
func (t *Table) Used(token string) uint64 {
	_, r, _ := t.tokens.Get(token)
	return r.used
}

// ListsIssuer reports whether a key is the online issuer's, or was and has not been retired.
func (t *Table) ListsIssuer(key []byte) bool { return has(t.issuers, key) && !has(t.retired, key) }

// NewestIssuer returns the online issuer's last key. It is nil until an admin has made a token, or set the grace.
func (t *Table) NewestIssuer() ed25519.PublicKey {
	if len(t.issuers) == 0 {
		return nil
	}
	return t.issuers[len(t.issuers)-1]
}

// Issuer describes the online issuer.
func (t *Table) Issuer() *pb.IssuerState {
	return &pb.IssuerState{Keys: slices.DeleteFunc(slices.Clone(t.issuers), func(key []byte) bool { return has(t.retired, key) }), Grace: t.grace, Renewers: t.renewers}
}

// Grace is how long after its expiry a certificate may be renewed.
func (t *Table) Grace() time.Duration { return time.Duration(t.grace.GetMs()) * time.Millisecond }

// LetsRenew reports whether a certificate from the CA may be renewed by its holder. That is so if an admin has allowed it,
// or if its rights are meant for an appliance that has joined.
func (t *Table) LetsRenew(who *pki.Identity) bool {
	r, _ := t.get(who.Name)
	return IsRenewer(t.renewers.GetPatterns(), who.Name) || t.rights[r.rights].GetToken() != "" && t.entry(who.Name, r).Joiner().Covers(*who)
}

// IsRenewer reports whether a name matches any of the patterns that an admin has allowed to renew.
func IsRenewer(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		matches, _ := path.Match(pattern, name) // CheckRenewers has passed it.
		return matches
	})
}

// CheckRenewers refuses patterns that are malformed, or too many to try on each connection.
func CheckRenewers(patterns []string) error {
	const maxPatterns, maxPattern = 64, 256
	if len(patterns) > maxPatterns {
		return fmt.Errorf("give at most %d patterns", maxPatterns)
	}
	for _, pattern := range patterns {
		if _, err := path.Match(pattern, ""); err != nil || pattern == "" || len(pattern) > maxPattern || !utf8.ValidString(pattern) {
			return fmt.Errorf("%.60q is no pattern of 1 to %d bytes", pattern, maxPattern)
		}
	}
	return nil
}

// WithoutJoins returns the entries that may go to another cluster with the same past. Keys don't go with them,
// so a name that has joined keeps only its revocation, and can otherwise join again. Nor do tokens, so one that may have replaced a name revokes it.
func (t *Table) WithoutJoins() *Table {
	kept := NewTable()
	for e := range t.Entries("", "") {
		if e.Token != "" && e.joiner == nil {
			e = Entry{Identity: pki.Identity{Name: e.Name}, Revoked: e.Revoked}
		}
		e.Token = ""
		if e.State() != Vacant {
			kept.Add(e)
		}
	}
	for e := range t.MayBeReplaced() {
		kept.Add(e)
	}
	return kept
}

// EndedIn returns a change that ends the tokens and issuers which another cluster with the same past has ended. It may be empty.
// Other has only that cluster's later changes. A token that it has used ends too, since those uses can't be counted here.
func (t *Table) EndedIn(other *Table) *pb.AccessChange {
	change := new(pb.AccessChange)
	for token := range t.Tokens("") {
		id := pki.KeyID(token.Token.Key)
		if _, r, _ := other.tokens.Get(id); !token.Revoked && (r.revoked || r.used > 0) {
			change.RevokedTokens = append(change.RevokedTokens, id)
		}
	}
	change.RetiredIssuers = slices.DeleteFunc(slices.Clone(other.retired), func(key []byte) bool { return has(t.retired, key) })
	return change
}

func has(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(other, key) })
}
