package issuer

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// desk decides applications as a round would, with no cluster.
type desk struct {
	facts
	ca    *pki.Issuer
	token ed25519.PrivateKey
}

func newKey() ed25519.PrivateKey {
	_, key, err := ed25519.GenerateKey(nil)
	return must.Get(key, err)
}

func publicOf(key ed25519.PrivateKey) []byte { return key.Public().(ed25519.PublicKey) }

func newDesk() *desk {
	now := time.Unix(2e9, 0)
	d := &desk{facts{Table: register.NewTable(), machines: new(pb.ClusterMap), now: now, key: newKey()}, must.Get(pki.NewIssuer(now)), newKey()}
	d.own = must.Get(d.ca.Issue(pki.Identity{Role: pki.Node, Name: "n"}, now))
	d.Apply(&pb.AccessChange{Issuer: publicOf(d.key), Renewers: &pb.Renewers{Patterns: []string{"*"}, Revision: 1}, Token: &pb.Token{
		Key: publicOf(d.token), Ca: d.ca.CA.Key(), Rights: register.Template(pki.Identity{Write: []string{"fleet/{name}/"}}),
		Uses: 9, ExpiresMs: now.Add(time.Hour).UnixMilli(), TermMs: time.Hour.Milliseconds(),
	}})
	return d
}

func (d *desk) decide(key *pki.Credentials, a *pb.Application) (*pki.Credentials, error) {
	rule, err := ruleFor(d.own, key.Key.Public(), a)
	for err == nil {
		var made decision
		if made, err = rule(&d.facts); made.record != nil {
			d.Apply(&pb.AccessChange{Certified: []*pb.Certified{made.record}})
		} else if err == nil {
			return d.certify(d.key, made, key), nil
		}
	}
	return nil, err
}

func (d *desk) certify(issuer ed25519.PrivateKey, made decision, key *pki.Credentials) *pki.Credentials {
	ca := d.own.CA
	if !made.ca.Equal(ca.Key()) {
		ca = d.ca.CA
	}
	return must.Get(pki.NewCredentials(ca, must.Get(pki.CertifyOnline(issuer, ca, made.ca, made.id, key.Key.Public(), made.term, nil)), key.Key))
}

func (d *desk) application(name string, key *pki.Credentials) *pb.Application {
	return &pb.Application{Name: name, Token: publicOf(d.token), Signature: pki.SignJoin(d.token, d.own.CA.Key(), name, key.Key.Public())}
}

func (d *desk) joins(name string) (*pki.Credentials, error) {
	key := &pki.Credentials{Key: newKey()}
	return d.decide(key, d.application(name, key))
}

func (d *desk) renews(c *pki.Credentials) (*pki.Credentials, error) {
	return d.decide(c, &pb.Application{Certificate: c.Certificate.Raw})
}

func (d *desk) issues(id pki.Identity) *pki.Credentials { return must.Get(d.ca.Issue(id, d.now)) }

func reader(name, prefix string) pki.Identity {
	return pki.Identity{Role: pki.Client, Name: name, Read: []string{prefix}, Recorded: true}
}

func failure(_ *pki.Credentials, err error) error { return err }

func TestAnApplicationIsOfNoUseWithAnotherKeyOrName(t *testing.T) {
	d, own, other := newDesk(), &pki.Credentials{Key: newKey()}, &pki.Credentials{Key: newKey()}
	seen := d.application("a", own)
	must.Fail(t, failure(d.decide(other, seen)), "has not signed")
	seen.Name = "b"
	must.Fail(t, failure(d.decide(own, seen)), "has not signed")
	must.Fail(t, failure(d.joins("a/b")), "can't join")
	must.Fail(t, failure(d.decide(other, &pb.Application{Certificate: must.Get(d.joins("a")).Certificate.Raw})), "another key")
}

func TestStaffMachinesAndEndedCertificatesDoNotRenew(t *testing.T) {
	d := newDesk()
	for _, role := range []pki.Role{pki.Admin, pki.Operator, pki.Archiver, pki.Node, pki.Anchor, pki.Signer} {
		must.Fail(t, failure(d.renews(d.issues(pki.Identity{Role: role, Name: "x", Recorded: true}))), "only clients")
	}
	first := d.issues(reader("a", "a/"))
	second := must.Get(d.renews(first))
	d.Add(d.Lookup("a").Revoking(5))
	must.Fail(t, failure(d.renews(first)), "revoked")
	must.Fail(t, failure(d.renews(second)), "revoked")

	unrecorded := reader("b", "b/")
	unrecorded.Recorded = false
	must.Fail(t, failure(d.renews(d.issues(unrecorded))), "no rights")
}

func TestAnUnlistedIssuerGainsNoTimeAndNoRights(t *testing.T) {
	d := newDesk()
	joined := must.Get(d.joins("a"))
	forged := decision{id: joined.Identity, ca: d.own.CA.Key(), term: pki.Lifetime}
	forged.id.Expires = d.now.Add(pki.Lifetime)
	late := d.certify(newKey(), forged, joined)
	must.Equal(t, must.Get(d.renews(late)).Term(), time.Hour)
	forged.id.Write = []string{""}
	must.Fail(t, failure(d.renews(d.certify(d.key, forged, joined))), "lacks the key")
	d.now = d.now.Add(2 * time.Hour)
	must.Fail(t, failure(d.renews(late)), "beyond the grace")
}

func TestANameThatHasJoinedGetsNoRightsThatWereMeantForAnother(t *testing.T) {
	d := newDesk()
	for name, hear := range map[string]func(pki.Identity){
		"from-the-admin": func(id pki.Identity) { d.Add(register.Entry{Identity: id}) },
		"from-a-renewal": func(id pki.Identity) { must.Get(d.renews(d.issues(id))) },
	} {
		squatter := must.Get(d.joins(name))
		hear(pki.Identity{Role: pki.Client, Name: name, Write: []string{""}, Recorded: true})
		must.Equal(t, must.Get(d.renews(squatter)).Identity.CanWrite("other"), false)
	}
}

func TestOnlyTheFormerCAsListedClientsRenewAndOnlyThoseThatJoinedLeaveIt(t *testing.T) {
	d := newDesk()
	joined, enrolled := must.Get(d.joins("joined")), d.issues(reader("enrolled", "e/"))
	unlisted := []*pki.Credentials{must.Get(d.joins("intruder")), d.issues(reader("thief", ""))}
	absent := must.Get(d.joins("absent"))
	next := must.Get(d.ca.CA.Successor([]pki.Holder{must.Get(pki.HolderOf(d.own.Certificate))}, d.now))
	d.own = must.Get(pki.NewCredentials(next.CA, d.own.Certificate.Raw, nil))
	d.Apply(register.ListClients(next, []pki.ClientKey{joined.Identity.Online.Key, absent.Identity.Online.Key, pki.ClientKeyOf(enrolled.Certificate, enrolled.Identity)})[0])
	for _, c := range unlisted {
		must.Fail(t, failure(d.renews(c)), "not listed")
	}
	must.Fail(t, failure(d.joins("late")), "has ended with the CA")
	must.Equal(t, must.Get(d.renews(joined)).CA, next.CA)
	must.Equal(t, must.Get(d.renews(enrolled)).CA, d.ca.CA)

	d.own = must.Get(next.Issue(d.own.Identity, d.now))
	must.Equal(t, must.Get(d.renews(joined)).CA, next.CA) // Its key has moved, so only its disk can have gone back.
	must.Fail(t, failure(d.renews(absent)), "replaced")
	must.Fail(t, failure(d.renews(enrolled)), "replaced")
	d.Apply(register.ListRenewed(next, []pki.ClientKey{pki.AllJoined})[0])
	must.Equal(t, must.Get(d.renews(absent)).CA, next.CA)
	must.Fail(t, failure(d.renews(enrolled)), "replaced")

	// Only the new CA can say that an enrolled key goes on, and that lets in no certificate that it has not listed.
	renewedKey := func(c *pki.Credentials) []pki.ClientKey {
		return []pki.ClientKey{pki.RenewedKey(c.Certificate.PublicKey, c.Identity.Name)}
	}
	forged := register.ListRenewed(d.ca, renewedKey(enrolled))[0]
	forged.FormerClients.Ca = next.CA.Key()
	d.Apply(forged)
	must.Fail(t, failure(d.renews(enrolled)), "replaced")
	d.Apply(register.ListRenewed(next, renewedKey(enrolled))[0])
	must.Equal(t, must.Get(d.renews(enrolled)).CA, next.CA)
	for _, c := range unlisted {
		d.Apply(register.ListRenewed(next, renewedKey(c))[0])
		must.Fail(t, failure(d.renews(c)), "not listed")
	}
}

func TestAClientThatMayNotRenewReturnsWithItsExpiryAndNotAfterIt(t *testing.T) {
	d, id := newDesk(), reader("a", "a/")
	id.NoRenewal, id.Expires = true, d.now.Add(time.Hour)
	enrolled := d.issues(id)
	next := must.Get(d.ca.CA.Successor(nil, d.now))
	d.own = must.Get(next.Issue(d.own.Identity, d.now))
	d.Apply(register.ListClients(next, []pki.ClientKey{pki.ClientKeyOf(enrolled.Certificate, enrolled.Identity)})[0])
	d.Apply(register.ListRenewed(next, []pki.ClientKey{pki.RenewedKey(enrolled.Certificate.PublicKey, "a")})[0])
	d.now = d.now.Add(time.Minute)
	returned := must.Get(d.renews(enrolled))
	must.Equal(t, returned.CA, next.CA)
	must.Equal(t, returned.Identity.Expires, enrolled.Identity.Expires)
	must.Fail(t, failure(d.renews(returned)), "--no-renewal")
	d.now = d.now.Add(time.Hour)
	must.Fail(t, failure(d.renews(enrolled)), "--no-renewal")
}

func TestAnInterimKeyEndsWithTheFormerCAUnlessTheAdminHasRenewedIt(t *testing.T) {
	d := newDesk()
	d.machines.Values = pb.FirstValues()
	stolen, renewed, unlisted := d.issues(reader("a", "a/")), d.issues(reader("b", "b/")), d.issues(reader("c", "c/"))
	next := must.Get(d.ca.CA.Successor(nil, d.now))
	d.own = must.Get(next.Issue(d.own.Identity, d.now))
	list := register.ListClients(next, []pki.ClientKey{pki.ClientKeyOf(stolen.Certificate, stolen.Identity), pki.ClientKeyOf(renewed.Certificate, renewed.Identity)})[0]
	list.FormerClients.Tracked = true
	d.Apply(list)
	d.Apply(&pb.AccessChange{Event: pb.AccessChange_RESTORE})
	must.Fail(t, failure(d.renews(unlisted)), "not listed")
	lent, kept := must.Get(d.renews(must.Get(d.renews(stolen)))), must.Get(d.renews(renewed))
	must.Do(checkIssued(d.Table, lent.Identity))
	d.Apply(register.ListRenewed(next, []pki.ClientKey{pki.RenewedKey(renewed.Certificate.PublicKey, "b")})[0])

	end := register.EndList(next)
	d.Apply(end)
	must.Equal(t, register.Revokes(end) && d.Ends(&lent.Identity), true)
	must.Fail(t, checkIssued(d.Table, lent.Identity), "counts no more")
	for _, c := range []*pki.Credentials{stolen, lent} {
		must.Fail(t, failure(d.renews(c)), "counts no more")
	}
	must.Do(checkIssued(d.Table, must.Get(d.renews(kept)).Identity))
}
