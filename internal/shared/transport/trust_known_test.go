package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARotationWithoutAListServesNoMadeUpClient(t *testing.T) {
	old := must.Get(pki.NewIssuer(time.Now()))
	node := must.Get(old.Issue(pki.Identity{Role: pki.Node, Name: "n"}, time.Now()))
	next := must.Get(old.CA.Successor([]pki.Holder{must.Get(pki.HolderOf(node.Certificate))}, time.Now()))
	next.CA.ListsClients = false // Release 0.3 made such a CA.
	serving := must.Get(pki.NewCredentials(next.CA, node.Certificate.Raw, nil))
	var broken error
	if new(tlsListener).trusts(serving, pki.Client, old.CA.Key(), pki.ClientKey{1}) {
		broken = errors.New("any client of the old CA is served")
	}
	known.Issue(t, "early-rotation-has-no-list", broken)
}
