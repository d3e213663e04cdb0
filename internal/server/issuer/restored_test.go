package issuer

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// renewedAfterBackup returns a certificate that the lost cluster made two hours on, under an issuer that the log lacks, and restores the desk.
func (d *desk) renewedAfterBackup(c *pki.Credentials, roots seal.RootKeys, write ...string) *pki.Credentials {
	issuer, made := newKey(), decision{id: c.Identity, ca: d.own.CA.Key(), term: time.Hour}
	d.now = d.now.Add(2 * time.Hour)
	made.id.Expires, made.id.Write = d.now.Add(time.Hour), append(write, made.id.Write...)
	made.id.Online = &pki.Online{Mark: roots.IssuerMark(roots[0].ID(), publicOf(issuer))}
	d.Apply(&pb.AccessChange{Event: pb.AccessChange_UNPROVEN_RESTORE})
	return d.certify(issuer, made, c)
}

func TestARestoredClusterBelievesOnlyTheIssuersThatItsRootKeysHaveMarked(t *testing.T) {
	d := newDesk()
	d.roots = seal.RootKeys{seal.NewRootKey()}
	joined := must.Get(d.joins("a"))
	must.Fail(t, failure(d.renews(d.renewedAfterBackup(joined, seal.RootKeys{seal.NewRootKey()}))), "can't be verified")
	genuine := d.renewedAfterBackup(joined, d.roots)
	must.Get(d.renews(genuine))
	d.Apply(&pb.AccessChange{RetiredIssuers: [][]byte{publicOf(newKey())}})
	must.Fail(t, failure(d.renews(genuine)), "beyond the grace")
}

func TestARestoredClusterRenewsAKeyWithTheRightsThatItKnows(t *testing.T) {
	d := newDesk()
	d.roots = seal.RootKeys{seal.NewRootKey()}
	renewed := must.Get(d.renews(d.renewedAfterBackup(must.Get(d.joins("a")), d.roots, "logs/")))
	must.Equal(t, renewed.Identity.Rights(), `write "fleet/a/"`)
}

func TestARestoredClusterRenewsAnEnrolledKeyWhoseFirstRenewalItHasLost(t *testing.T) {
	d, id := newDesk(), reader("a", "a/")
	d.roots, id.Expires = seal.RootKeys{seal.NewRootKey()}, d.now.Add(time.Hour)
	enrolled := d.issues(id)
	with := func(roots seal.RootKeys) error {
		return failure(d.decide(enrolled, &pb.Application{Certificate: enrolled.Certificate.Raw, Refused: d.renewedAfterBackup(enrolled, roots).Certificate.Raw}))
	}
	must.Fail(t, with(seal.RootKeys{seal.NewRootKey()}), "beyond the grace")
	must.Equal(t, with(d.roots), nil)
}

// Only a restore without the record loses an issuer. The old root key may have leaked, so its marks show nothing.
func TestNoMarkOutlastsItsRootKey(t *testing.T) {
	d := newDesk()
	d.roots = seal.RootKeys{seal.NewRootKey()}
	joined, leaked := must.Get(d.joins("a")), d.roots
	d.roots = seal.RootKeys{seal.NewRootKey()}
	must.Fail(t, failure(d.renews(d.renewedAfterBackup(joined, leaked))), "can't be verified")
}

func TestARestoredClusterBelievesALostIssuerAfterAChangeOfTheRootKey(t *testing.T) {
	d := newDesk()
	d.roots = seal.RootKeys{seal.NewRootKey()}
	genuine := d.renewedAfterBackup(must.Get(d.joins("a")), d.roots)
	d.roots = seal.RootKeys{seal.NewRootKey()}
	known.Issue(t, "root-change-forgets-lost-issuer", failure(d.renews(genuine)))
}

func TestAKeyIsInTransitToANewCAUntilItShowsTheNewCertificate(t *testing.T) {
	d := newDesk()
	d.machines.Values = pb.FirstValues()
	joined := must.Get(d.joins("a"))
	next := must.Get(d.ca.CA.Successor([]pki.Holder{must.Get(pki.HolderOf(d.own.Certificate))}, d.now))
	d.own = must.Get(pki.NewCredentials(next.CA, d.own.Certificate.Raw, nil))
	d.Apply(register.ListClients(next, []pki.ClientKey{joined.Identity.Online.Key})[0])
	inTransit := func() bool {
		grant, _ := d.Grant(next.CA.Key(), joined.Identity.Online.Key)
		return grant.InTransit
	}
	moved := must.Get(d.renews(joined))
	must.Equal(t, inTransit(), true)
	must.Get(d.renews(moved))
	must.Equal(t, inTransit(), false)
}
