package issuer

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// decision is a certificate that may be made, once its key is in the register.
type decision struct {
	id   pki.Identity
	ca   ed25519.PublicKey
	term time.Duration
	// record is nil if the register has the key. UsesLeft goes with the record of a join.
	record   *pb.Certified
	usesLeft uint64
	// replaces means that the certificate takes the place of its name's earlier ones.
	replaces bool
}

// join decides an application that has the signature of a token.
func (f *facts) join(name string, public crypto.PublicKey, tokenKey ed25519.PublicKey, signature []byte) (decision, error) {
	id := pki.KeyID(tokenKey)
	state := f.Token(id)
	token := state.GetToken()
	switch {
	case !slices.Equal(token.GetKey(), tokenKey):
		return decision{}, fmt.Errorf("the cluster has no token %s", id)
	case !f.Admits(token, name):
		return decision{}, fmt.Errorf("token %s is not for the name %q", id, name)
	case state.Revoked && token.Replaces != 0:
		return decision{}, fmt.Errorf("token %s has been revoked, or %q has been readmitted, revoked or replaced since: it needs a new token with --replace", id, name)
	case state.Revoked:
		return decision{}, fmt.Errorf("token %s has been revoked", id)
	case !slices.Equal(token.Ca, f.own.CA.Key()), f.EndedByRotation(id):
		return decision{}, fmt.Errorf("token %s has ended with the CA under which it was made", id)
	}
	d := decision{id: register.Joining(token, name), ca: token.Ca, term: time.Duration(token.TermMs) * time.Millisecond, replaces: token.Replaces != 0}
	d.id.Expires = f.expiry(d.term)
	key := pki.ClientKeyFor(public, d.id)
	if _, repeat := f.Grant(d.ca, key); repeat && !f.Ends(&d.id) {
		if recorded := f.RecordedExpiry(d.ca, key); recorded.Before(d.id.Expires) { // Otherwise a repeat would renew, whatever the grace.
			d.id.Expires = recorded
		}
		return d, nil
	}
	switch end := time.UnixMilli(token.ExpiresMs); {
	case f.now.After(end), f.Lapsed(id):
		return decision{}, fmt.Errorf("token %s expired at %s", id, date(end))
	case register.IsReserved(f.machines, name):
		return decision{}, fmt.Errorf("the name %q is the first admin's, or a machine's", name)
	}
	// A join whose reply was lost before the CA was replaced is finished with a new token. Its name belongs to the listed key.
	if listed, _ := f.FormerClient(d.ca, key); listed && f.own.ServesFormer() && !f.Ends(&d.id) {
		if grant, _ := f.Grant(f.own.CA.Former, key); grant.Token != "" {
			d.record = register.Certifying(d.id, key, d.ca, grant, grant.Token)
			return d, nil
		}
	}
	if err := f.checkName(name, public, token); err != nil {
		return decision{}, err
	}
	if state.Used >= token.Uses {
		return decision{}, fmt.Errorf("token %s has no use left, of %d", id, token.Uses)
	}
	d.record, d.usesLeft = register.Certifying(d.id, key, d.ca, register.Grant{Term: d.term, Token: id}, id), token.Uses-state.Used
	d.record.Consents = [][]byte{pki.Consent(signature, public)}
	if d.replaces {
		d.record.ReplacesUntilMs = token.ExpiresMs
	}
	// The control group checks the prefixes again, and must know which of them hold the name.
	terms := d.record.Terms
	d.record.Joins, terms.Read, terms.Write, terms.Follow = true, token.Rights.Read, token.Rights.Write, token.Rights.Follow
	return d, nil
}

// checkName says why a token can't give a name to a new key, or returns nil.
func (f *facts) checkName(name string, public crypto.PublicKey, token *pb.Token) error {
	endedKey := f.CheckKey(name, token.Replaces, pki.HashKey(public))
	if token.Replaces == 0 {
		return cmp.Or(f.CheckVacant(name, token.Rights), endedKey)
	}
	if err := cmp.Or(f.CheckReplaceable(name, token.Replaces), endedKey); err != nil || token.KeepsRightsOf == nil {
		return err
	}
	return cmp.Or(f.Lookup(name).CheckInheritance(), register.CheckToken(token)) // The name's rights may have outgrown a token.
}

// held is a certificate whose key an applicant holds, and which is from one of the cluster's CAs, or names one.
type held struct {
	pki.Identity
	public crypto.PublicKey
	ca     ed25519.PublicKey
	term   time.Duration
	// later is from an online issuer's certificate for the same key, if the applicant has shown one beside the CA's.
	later pki.Identity
}

// renew decides an application for a new certificate in place of one.
func (f *facts) renew(old held) (decision, error) {
	standing, err := f.checkReplaced(old)
	if err != nil {
		return decision{}, err
	}
	entry, grant, claimed := f.Lookup(old.Name), register.Grant{Term: old.term}, old.Expires
	if online := old.Online; online != nil {
		record, found := f.recordOf(old)
		if !found {
			return decision{}, errNoRecord(old.Identity)
		}
		grant, _ = f.Grant(record.ca, record.key)
		old.Identity = record.id
		if old.Online = nil; !f.believes(online) { // Its dates may be forged, so only the register's count.
			old.Expires = f.RecordedExpiry(record.ca, record.key)
		}
	} else if later := old.later; f.MayLackJoins() && later.Name == old.Name && later.Expires.After(old.Expires) && f.believes(later.Online) {
		old.Expires = later.Expires // The restore has lost the key's first renewal.
	}
	returns := standing != served
	grant.Interim = standing == interim || grant.Interim && !f.isRenewed(old)
	// A client that may not renew still gets the new CA, with the expiry and the rights that it has.
	mayRenew := !old.NoRenewal && (grant.Token != "" || f.LetsRenew(&old.Identity))
	onlyMoves := returns && !mayRenew && f.now.Before(old.Expires)
	switch {
	case old.Role != pki.Client || entry.Role != "" && entry.Role != pki.Client:
		return decision{}, fmt.Errorf("only clients renew by themselves, and not %q: run ledgerlock renew with ca.key", old.Name)
	case f.Ends(&old.Identity) || old.Enrolled < entry.Enrolled:
		return decision{}, fmt.Errorf("%s has been revoked", old.Identity)
	case grant.Interim && !f.RestoredBeforeRetiring(f.own.CA.Key()):
		return decision{}, errEndedWithCA(old.Identity)
	case old.NoRenewal && !onlyMoves:
		return decision{}, fmt.Errorf("%s was enrolled with --no-renewal", old.Identity)
	case !mayRenew && !onlyMoves:
		return decision{}, fmt.Errorf("%s was enrolled, and renews by itself only once an admin has named it in ledgerlock issuer allow", old.Identity)
	case entry.Role == "" && !old.Recorded: // Recording its rights could end a wider certificate of the name.
		return decision{}, fmt.Errorf("the register has no rights for %s: enroll the name again", old.Identity)
	case f.now.After(old.Expires.Add(f.Grace())):
		return decision{}, errExpired(old.Identity, claimed, f.Grace())
	}
	d := decision{id: old.Identity, ca: old.ca, term: grant.Term}
	if mayRenew {
		d.id.Expires = f.expiry(d.term)
	}
	// An enrolled key may have been stolen with the former CA's, so it moves to the new CA for good only on the admin's word.
	if returns {
		d.ca = f.own.CA.Key()
	}
	rights := entry.Identity
	if grant.Token != "" { // An appliance that has joined gets no rights that were meant for another.
		d.ca, rights = f.own.CA.Key(), entry.Joiner()
		grant.InTransit = !d.ca.Equal(old.ca)
	}
	// The former CA's clients are listed with their rights.
	if mayRenew && d.ca.Equal(f.own.CA.Key()) && !grant.Interim && widens(rights, old.Identity) {
		d.id = d.id.WithRights(rights)
	}
	key := pki.ClientKeyFor(old.public, d.id)
	if recorded, found := f.Grant(d.ca, key); !found || recorded != grant {
		if !entry.Joiner().Covers(d.id) { // An earlier release has enrolled it offline, in ignorance of any join.
			entry.Token = ""
		}
		d.record = register.Certifying(d.id, key, d.ca, grant, entry.Token)
	}
	if d.record.SizeVT() > register.MaxChange/2 {
		return decision{}, fmt.Errorf("the register has more prefixes for %s than fit in a certificate", old.Identity)
	}
	return d, nil
}

// widens reports whether a name's rights add to those of one of its certificates.
func widens(rights, old pki.Identity) bool {
	return rights.Role == pki.Client && rights.Enrolled == old.Enrolled && rights.Covers(old) && !old.Covers(rights)
}

// errExpired is for a certificate whose expiry, as far as that is believed, is beyond the grace. It may claim a later one.
func errExpired(who pki.Identity, claimed time.Time, grace time.Duration) error {
	what := fmt.Sprintf("the certificate of %s", who)
	if claimed.After(who.Expires) {
		what = fmt.Sprintf("the dates in %s can't be verified, since its issuer is retired or unknown. The last that the register has", what)
	}
	return fmt.Errorf("%s expired at %s, which is beyond the grace of %s: an admin can raise that with ledgerlock issuer grace", what, date(who.Expires), grace)
}

func errNoRecord(who pki.Identity) error {
	return fmt.Errorf("the register lacks the key of %s: if the cluster has been restored from before it joined, it must join again", who)
}

// expiry is that of a new certificate, which has whole seconds.
func (f *facts) expiry(term time.Duration) time.Time {
	return f.now.Add(term + time.Second - 1).Truncate(time.Second)
}

func date(t time.Time) string { return t.UTC().Format(time.RFC3339) }
