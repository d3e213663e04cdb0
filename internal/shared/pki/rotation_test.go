package pki

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestWhoCountsAfterARotation(t *testing.T) {
	now := time.Now()
	old := must.Get(NewIssuer(now))
	issue := func(by *Issuer, role Role, name string) *Credentials {
		return must.Get(by.Issue(Identity{Role: role, Name: name}, now))
	}
	node, signer := issue(old, Node, "n"), issue(old, Signer, "n")
	nodeKey := node.Certificate.PublicKey.(ed25519.PublicKey)
	next := must.Get(old.CA.Successor([]Holder{must.Get(HolderOf(node.Certificate)), must.Get(HolderOf(signer.Certificate))}, now))
	third := must.Get(next.CA.Successor(nil, now))
	serving, retired := must.Get(NewCredentials(next.CA, node.Certificate.Raw, nil)), must.Get(next.Certify(node.Identity, nodeKey, now))

	for name, test := range map[string]struct {
		*Credentials
		before, after, third bool // It counts before the retirement, after it, and after another rotation.
	}{
		"a listed node":                 {node, true, true, false},
		"a listed signer":               {signer, true, true, true},
		"that signer, renewed":          {must.Get(old.Renew(signer, now, now.Add(time.Hour))), true, true, true},
		"another key under its name":    {issue(old, Signer, "n"), false, false, false},
		"a listed key in another role":  {must.Get(old.Certify(Identity{Role: Signer, Name: "n"}, nodeKey, now)), false, false, false},
		"a listed key under a new name": {must.Get(old.Certify(Identity{Role: Node, Name: "m"}, nodeKey, now)), false, false, false},
		"an old admin":                  {issue(old, Admin, "admin"), false, false, false},
		"an old operator":               {issue(old, Operator, "o"), false, false, false},
		"an old client":                 {issue(old, Client, "c"), true, false, false},
		"another cluster's client":      {issue(must.Get(NewIssuer(now)), Client, "c"), false, false, false},
		"a new client":                  {issue(next, Client, "c"), true, true, false},
	} {
		_, issuer, before := serving.CheckCaller(test.Certificate)
		_, _, after := retired.CheckCaller(test.Certificate)
		_, later := third.CA.Check(test.Certificate)
		if (before == nil) != test.before || (after == nil) != test.after || (later == nil) != test.third {
			t.Errorf("%s: before the retirement %v, after it %v, after another rotation %v", name, before, after, later)
		}
		if role := test.Identity.Role; test.before && (!serving.StillTrusts(role, issuer) || retired.StillTrusts(role, issuer) != test.after) {
			t.Errorf("%s: its connection is judged otherwise than a new one", name)
		}
	}
	must.Equal(t, serving.StillTrusts(Admin, old.CA.Key()) || serving.StillTrusts(Node, old.CA.Key()), false)
}
