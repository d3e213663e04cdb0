package knowledge

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOnlyTheCADisownsANodeAndForGood(t *testing.T) {
	issuer, other, dir := must.Get(pki.NewIssuer(time.Now())), must.Get(pki.NewIssuer(time.Now())), t.TempDir()
	start := func() *Disowned { return &Disowned{Dir: func(bool) (host.Dir, error) { return host.DirAt(dir), nil }} }
	list := func(by *pki.Issuer, names ...string) *pb.DisownedNodes {
		return &pb.DisownedNodes{Names: names, Signature: by.SignDisowned(names)}
	}
	refuses := func(d *Disowned, ca *pki.CA) string {
		return fmt.Sprint(d.Check(ca, "a") != nil, d.Check(ca, "b") != nil, d.Check(ca, "c") != nil)
	}
	d := start()
	d.Hear(issuer.CA, list(issuer, "a"))
	d.Hear(issuer.CA, list(issuer, "b"))
	d.Hear(issuer.CA, list(other, "c"))
	must.Equal(t, refuses(d, issuer.CA), "true true false")
	must.Equal(t, refuses(start(), issuer.CA), "true true false")
	must.Equal(t, refuses(start(), must.Get(issuer.CA.Successor(nil, time.Now())).CA), "false false false")
}

func TestAClientOfAReplacedCAHearsOfADisowningByTheSuccessorThatItHasEndorsed(t *testing.T) {
	old := must.Get(pki.NewIssuer(time.Now()))
	next, impostor := must.Get(old.Endorse(must.Get(old.CA.Successor(nil, time.Now())))), must.Get(old.CA.Successor(nil, time.Now()))
	d := new(Disowned)
	for name, by := range map[string]*pki.Issuer{"a": next, "b": impostor} {
		names := []string{name}
		d.Hear(old.CA, &pb.DisownedNodes{Names: names, Signature: by.SignDisowned(names), Ca: by.CA.Key(), Endorsement: next.CA.Endorsement()})
	}
	must.Fail(t, d.Check(old.CA, "a"), "has been removed")
	must.Equal(t, d.Check(old.CA, "b"), nil)
}
