package pki_test

import (
	"crypto/ed25519"
	"reflect"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestPermissions(t *testing.T) {
	appliance := pki.Identity{Role: pki.Client, Write: []string{"fleet/7/"}, Read: []string{"shared/"}}
	for _, c := range []struct {
		who         pki.Identity
		object      string
		read, write bool
	}{
		{appliance, "fleet/7/config", true, true},
		{appliance, "shared/policy", true, false},
		{appliance, "fleet/70/config", false, false},
		{appliance, "x/fleet/7/config", false, false},
		{pki.Identity{Role: pki.Client}, "x", false, false},
		{pki.Identity{Role: pki.Admin}, "x", true, true},
		{pki.Identity{Role: pki.Anchor, Read: []string{""}, Write: []string{""}}, "x", false, false},
		{pki.Identity{Role: pki.Signer}, "x", false, false},
	} {
		if read, write := c.who.CanRead(c.object), c.who.CanWrite(c.object); read != c.read || write != c.write {
			t.Errorf("%#v on %q: read %t, write %t", c.who, c.object, read, write)
		}
	}
}

// No name or prefix can spell another role or prefix.
func TestIdentitySurvivesItsCertificate(t *testing.T) {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	for _, text := range []string{"plain", "a b/c", "x?write=", "x&write=", "../admin/x", "%41#;+", "näme", "/"} {
		want := pki.Identity{Role: pki.Client, Name: text, Read: []string{text, "other"}, Write: []string{text}, Enrolled: 7, Expires: time.Unix(2e9, 0).UTC()}
		got := must.Get(issuer.CA.Check(must.Get(issuer.Issue(want, time.Now())).Certificate))
		if !reflect.DeepEqual(got, want) {
			t.Errorf("issued %#v, and read %#v", want, got)
		}
	}
}

func TestCredentialsMustBelongTogether(t *testing.T) {
	ours, theirs := must.Get(pki.NewIssuer(time.Now())), must.Get(pki.NewIssuer(time.Now()))
	a := must.Get(ours.Issue(pki.Identity{Role: pki.Client, Name: "a"}, time.Now()))
	must.Equal(t, must.Get(pki.NewCredentials(ours.CA, a.Certificate.Raw, a.Key)).Identity.Name, "a")

	_, err := pki.NewCredentials(theirs.CA, a.Certificate.Raw, a.Key)
	must.Fail(t, err, "was not issued by cluster")
	_, err = pki.NewCredentials(ours.CA, a.Certificate.Raw, theirs.Key)
	must.Fail(t, err, "private key does not belong")
	_, err = pki.ParseCA(a.Certificate.Raw)
	must.Fail(t, err, "not the CA certificate")
	_, err = ours.CA.Check(ours.CA.Certificate)
	must.Fail(t, err, "names no Ledgerlock role")

	// A client's key certifies nothing.
	minted := must.Get((&pki.Issuer{CA: &pki.CA{Certificate: a.Certificate}, Key: a.Key.(ed25519.PrivateKey)}).Issue(pki.Identity{Role: pki.Admin}, time.Now()))
	_, err = ours.CA.Check(minted.Certificate)
	must.Fail(t, err, "was not issued by cluster")
}
