package transport

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARotationWithoutAListServesNoMadeUpClient(t *testing.T) {
	old := must.Get(pki.NewIssuer(time.Now()))
	node := must.Get(old.Issue(pki.Identity{Role: pki.Node, Name: "n"}, time.Now()))
	next := must.Get(old.CA.Successor([]pki.Holder{must.Get(pki.HolderOf(node.Certificate))}, time.Now()))
	next.CA.ListsClients = false // Release 0.3 made such a CA.
	serving := must.Get(pki.NewCredentials(next.CA, node.Certificate.Raw, nil))
	l := &tlsListener{formerClient: func(ed25519.PublicKey, pki.ClientKey) (listed, whole bool) { return false, false }}
	must.Equal(t, l.trusts(serving, pki.Client, old.CA.Key(), pki.ClientKey{1}), false)
	madeUp := must.Get(old.Issue(pki.Identity{Role: pki.Client, Name: "thief", Write: []string{""}}, time.Now()))
	must.Fail(t, l.checkListed(next.CA, old.CA.Key(), madeUp.Certificate, madeUp.Identity), "was not listed at the rotation")
}
