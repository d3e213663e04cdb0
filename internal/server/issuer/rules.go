package issuer

import (
	"crypto"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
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
}

// join decides an application that has the signature of a token.
func (f *facts) join(name string, public crypto.PublicKey, tokenKey ed25519.PublicKey, signature []byte) (decision, error) {
	id := pki.KeyID(tokenKey)
	state := f.Token(id)
	token := state.GetToken()
	switch {
	case !slices.Equal(token.GetKey(), tokenKey):
		return decision{}, fmt.Errorf("the cluster has no token %s", id)
	case state.Revoked:
		return decision{}, fmt.Errorf("token %s has been revoked", id)
	case !slices.Equal(token.Ca, f.own.CA.Key()):
		return decision{}, fmt.Errorf("token %s has ended with the CA under which it was made", id)
	}
	d := decision{id: register.Joining(token, name), ca: token.Ca, term: time.Duration(token.TermMs) * time.Millisecond}
	d.id.Expires = f.expiry(d.term)
	key := pki.ClientKeyFor(public, d.id)
	if _, repeat := f.Grant(d.ca, key); repeat && !f.Ends(&d.id) {
		if recorded := f.RecordedExpiry(d.ca, key); recorded.Before(d.id.Expires) { // Otherwise a repeat would renew, whatever the grace.
			d.id.Expires = recorded
		}
		return d, nil
	}
	switch end := time.UnixMilli(token.ExpiresMs); {
	case f.now.After(end):
		return decision{}, fmt.Errorf("token %s expired at %s", id, date(end))
	case f.isReserved(name):
		return decision{}, fmt.Errorf("the name %q is the first admin's, or a machine's", name)
	}
	if err := f.CheckVacant(name, token.Rights); err != nil {
		return decision{}, err
	}
	if state.Used >= token.Uses {
		return decision{}, fmt.Errorf("token %s has no use left, of %d", id, token.Uses)
	}
	d.record, d.usesLeft = register.Certifying(d.id, key, d.ca, register.Grant{Term: d.term, Token: id}, id), token.Uses-state.Used
	d.record.Consents = [][]byte{pki.Consent(signature, public)}
	// The control group checks the prefixes again, and must know which of them hold the name.
	terms := d.record.Terms
	d.record.Joins, terms.Read, terms.Write, terms.Follow = true, token.Rights.Read, token.Rights.Write, token.Rights.Follow
	return d, nil
}

func (f *facts) isReserved(name string) bool {
	m := f.machines
	return strings.EqualFold(name, pki.FirstAdminName) ||
		slices.ContainsFunc(slices.Concat(m.Nodes, m.FormerNodes), func(n *pb.NodeInfo) bool { return strings.EqualFold(n.Name, name) }) ||
		slices.ContainsFunc(m.Anchors, func(a *pb.AnchorInfo) bool { return strings.EqualFold(a.Name, name) })
}

// held is a certificate whose key an applicant holds, and which is from a CA that the node serves, or names one.
type held struct {
	pki.Identity
	public crypto.PublicKey
	ca     ed25519.PublicKey
	term   time.Duration
}

// renew decides an application for a new certificate in place of one.
func (f *facts) renew(old held) (decision, error) {
	if ca := f.own.CA; !old.ca.Equal(ca.Key()) { // Without a list, the certificate may be the thief's.
		if listed, _ := f.FormerClient(ca.Key(), pki.ClientKeyFor(old.public, old.Identity)); !listed {
			return decision{}, fmt.Errorf("the certificate of %s is from a CA that has been replaced, and was not listed at the rotation", old.Identity)
		}
	}
	entry, grant := f.Lookup(old.Name), register.Grant{Term: old.term}
	if online := old.Online; online != nil {
		var found bool
		if grant, found = f.Grant(online.CA, online.Key); !found {
			return decision{}, errNoRecord(old.Identity)
		}
		if old.Online = nil; !f.ListsIssuer(online.Issuer) { // Its dates may be forged, so only the register's count.
			old.Expires = f.RecordedExpiry(online.CA, online.Key)
		}
	}
	switch {
	case old.Role != pki.Client || entry.Role != "" && entry.Role != pki.Client:
		return decision{}, fmt.Errorf("only clients renew by themselves, and not %q: run ledgerlock renew with ca.key", old.Name)
	case f.Ends(&old.Identity) || old.Enrolled < entry.Enrolled:
		return decision{}, fmt.Errorf("%s has been revoked", old.Identity)
	case old.NoRenewal:
		return decision{}, fmt.Errorf("%s was enrolled with --no-renewal", old.Identity)
	case grant.Token == "" && !f.LetsRenew(old.Name):
		return decision{}, fmt.Errorf("%s was enrolled, and renews by itself only once an admin has named it in ledgerlock issuer allow", old.Identity)
	case entry.Role == "" && !old.Recorded: // Recording its rights could end a wider certificate of the name.
		return decision{}, fmt.Errorf("the register has no rights for %s: enroll the name again", old.Identity)
	case f.now.After(old.Expires.Add(f.Grace())):
		return decision{}, fmt.Errorf("the certificate of %s expired at %s, which is beyond the grace of %s: an admin can raise that with ledgerlock issuer grace",
			old.Identity, date(old.Expires), f.Grace())
	}
	d := decision{id: old.Identity, ca: old.ca, term: grant.Term}
	d.id.Expires = f.expiry(d.term)
	// An enrolled key may have been stolen with the former CA's, so only the admin moves it to the new CA.
	if grant.Token != "" {
		d.ca = f.own.CA.Key()
	}
	// The former CA's clients are listed with their rights. And a name that has joined gets none that were meant for another.
	if d.ca.Equal(f.own.CA.Key()) && (grant.Token == "" || grant.Token == entry.Token) &&
		entry.Enrolled == old.Enrolled && entry.Covers(old.Identity) && !old.Covers(entry.Identity) {
		d.id.Read, d.id.Write, d.id.Follow = entry.Read, entry.Write, entry.Follow
	}
	key := pki.ClientKeyFor(old.public, d.id)
	if recorded, found := f.Grant(d.ca, key); !found || recorded != grant {
		if !entry.Covers(d.id) { // It was enrolled offline, in ignorance of any join.
			entry.Token = ""
		}
		d.record = register.Certifying(d.id, key, d.ca, grant, entry.Token)
	}
	if d.record.SizeVT() > register.MaxChange/2 {
		return decision{}, fmt.Errorf("the register has more prefixes for %s than fit in a certificate", old.Identity)
	}
	return d, nil
}

func errNoRecord(who pki.Identity) error {
	return fmt.Errorf("the register lacks the key of %s: if the cluster has been restored from before it joined, it must join again", who)
}

// expiry is that of a new certificate, which has whole seconds.
func (f *facts) expiry(term time.Duration) time.Time {
	return f.now.Add(term + time.Second - 1).Truncate(time.Second)
}

func date(t time.Time) string { return t.UTC().Format(time.RFC3339) }
