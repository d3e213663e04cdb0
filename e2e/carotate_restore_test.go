package e2e

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// After a break-in, an owner restores a backup and then replaces the CA. That lists none of the first cluster's signers.
func TestAClientLearnsOfALossFromBeforeTheCAWasReplaced(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{})
	away, backup, leaked := c.admin(), t.TempDir(), must(c.AdminProfile().Issuer())
	away.put("config", "kept")
	away.run(ok, "backup", "create", backup)
	lost := away.put("config", "lost")
	c.each(c.Machines(), c.Kill)
	restored := away.restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"))
	admin := restored.admin()
	admin.run(ok, "keys", "ca", "rotate")
	admin.run(ok, "keys", "ca", "retire")
	away.profile = admin.profile
	away.learnsOfLossAs("config", lost, "a loss that may have taken version 2", "proof of version 2")

	// An unlisted signer still can't halt a shard.
	p := must(ledgerlock.LoadProfile(admin.profile))
	verdict := must(newClient(t, p).Put(patient(t), "config", []byte("last")))
	statement := must(proof.Parse(verdict.Statement(), p.Credentials.CA.Cluster))
	statement.Head.Version++
	statement.Head.Hash = statement.Link()
	signer := must(leaked.Issue(pki.Identity{Role: pki.Signer, Name: "node-1"}, time.Now()))
	forged := &pb.Proof{Statement: statement.Encode(p.Credentials.CA.Cluster), Certificate: signer.Certificate.Raw, Format: proof.Format}
	proof.Attest(signer, []*pb.Proof{forged})
	pool := link.New(host.Real, transport.TLS{Credentials: p.Credentials}, p.Addresses, proof.NewVerifier(p.Credentials.CA))
	defer pool.Close()
	if reply := must(pool.Call(patient(t), &pb.Request{Object: "config", Call: &pb.Request_Evidence{Evidence: forged}})); reply.Status != pb.Reply_INVALID {
		t.Errorf("forged evidence got %v", reply)
	}
	admin.holds("config", "last")
}

func TestARestoredClusterKnowsWhichCertificatesItsAdminHasIssued(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	c.admin().enroll("app", "--write", "config").put("config", "kept")
	c.restoreWithout(func() {}).admin().run(ok, "keys", "ca", "rotate")
}
