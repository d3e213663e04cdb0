package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOnlyTheCADisownsANodeAndForGood(t *testing.T) {
	issuer, other, dir := must.Get(pki.NewIssuer(time.Now())), must.Get(pki.NewIssuer(time.Now())), t.TempDir()
	start := func(ca *pki.CA) *Pool {
		p := New(host.Real, nil, []string{"node:1"}, proof.NewVerifier(ca))
		t.Cleanup(p.Close)
		p.RefuseDisowned(&Disowned{Dir: func(bool) (host.Dir, error) { return host.DirAt(dir), nil }})
		return p
	}
	list := func(by *pki.Issuer, names ...string) *pb.NodeList {
		return &pb.NodeList{Disowned: &pb.DisownedNodes{Names: names, Signature: by.SignDisowned(names)}}
	}
	refuses := func(p *Pool) string {
		return fmt.Sprint(p.CheckNode("a") != nil, p.CheckNode("b") != nil, p.CheckNode("c") != nil)
	}
	p := start(issuer.CA)
	p.learn(list(issuer, "a"))
	p.learn(list(issuer, "b"))
	p.learn(list(other, "c"))
	must.Equal(t, refuses(p), "true true false")
	must.Equal(t, refuses(start(issuer.CA)), "true true false")
	must.Equal(t, refuses(start(must.Get(issuer.CA.Successor(nil, time.Now())).CA)), "false false false")
}

func TestAClientOfAReplacedCAHearsOfADisowningByTheSuccessorThatItHasEndorsed(t *testing.T) {
	old := must.Get(pki.NewIssuer(time.Now()))
	next, impostor := must.Get(old.Endorse(must.Get(old.CA.Successor(nil, time.Now())))), must.Get(old.CA.Successor(nil, time.Now()))
	p := New(host.Real, nil, []string{"node:1"}, proof.NewVerifier(old.CA))
	defer p.Close()
	for name, by := range map[string]*pki.Issuer{"a": next, "b": impostor} {
		names := []string{name}
		p.learn(&pb.NodeList{Disowned: &pb.DisownedNodes{Names: names, Signature: by.SignDisowned(names), Ca: by.CA.Key(), Endorsement: next.CA.Endorsement()}})
	}
	must.Fail(t, p.CheckNode("a"), "has been removed")
	must.Equal(t, p.CheckNode("b"), nil)
}
