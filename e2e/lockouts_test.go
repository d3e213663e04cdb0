package e2e

import (
	"os"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// snapshot returns a client with a copy of the profile as it is now, and no state.
func (s shell) snapshot() shell { return newShell(s.t, file(s.t, read(s.profile))) }

// knowing returns such a client whose profile has only one address.
func (s shell) knowing(address string) shell {
	p := must(profile.Load(s.profile))
	p.Addresses = []string{address}
	return newShell(s.t, file(s.t, p.Marshal()))
}

func TestAnEnrolledApplianceReturnsFromASnapshotOfBeforeTheCAWasReplaced(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	a1, leaked := admin.enroll("a1", "--write", "a1/"), admin.enroll("a2", "--write", "a2/")
	fixed := admin.enroll("a3", "--write", "a3/", "--no-renewal", "--valid-for", "30d")
	first, second, stolen, off := a1.snapshot(), a1.snapshot(), leaked.snapshot(), fixed.snapshot()
	replaceCA := func() {
		admin.run(ok, "keys", "ca", "rotate")
		admin.run(ok, "renew", a1.profile, fixed.profile)
		admin.run(ok, "enroll", "a2", "--write", "a2/", "--out", leaked.profile)
		admin.run(ok, "keys", "ca", "retire", "--force")
	}

	// No admin has started the issuer, or allowed a renewal.
	replaceCA()
	first.put("a1/x", "one")
	off.put("a3/x", "one")
	off.holds("a3/x", "one")
	admin.run(ok, "issuer", "allow", "*")
	stolen.run(failed, "renew", "--self").says("counts no more")

	replaceCA()
	second.run(ok, "renew", "--self")
	second.holds("a1/x", "one")
	stolen.run(failed, "renew", "--self")
	admin.run(ok, "revoke", "a3")
	off.run(failed, "renew", "--self").says("revoked")
}

func TestARestoreKeepsALaterRemovalsDisowning(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 4, Shards: 1})
	admin, backup := c.admin(), t.TempDir()
	earlier := admin.enroll("a1", "--write", "a1/")
	v := admin.put("object", "v1")
	verdict := admin.run(ok, "lookup", "object", v.ID, "--json").stdout.String()
	admin.run(ok, "backup", "create", backup)
	c.addNode() // The backup has never heard of this one.
	stolen := must(folder.Read(c.Path("node-4")))
	proofs := map[string]string{}
	for _, name := range []string{"node-3", "node-4", "node-5"} {
		proofs[name] = signedAgain(verdict, must(folder.Read(c.Path(name))).Signer)
	}
	mount := c.unmountRecord()
	c.resize(unknown, "node", "remove", "node-5").says("a restore would trust its folder")
	mount()
	c.resize(ok, "node", "remove", "node-4")
	c.addNode()
	c.resize(ok, "node", "remove", "node-3", "--folder-destroyed")
	c.each(c.Nodes(), c.Kill)

	restored := admin.restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"))
	for name, code := range map[string]int{"node-3": ok, "node-4": unknown, "node-5": unknown} {
		admin.with(proofs[name]).run(code, "verify", "-", "--ca", restored.Path(profile.CAFile))
	}
	thief, heard := posesAs(t, stolen.Credentials)
	client := earlier.at(restored)
	restored.admin().run(ok, "acknowledge", "--all")
	client.put("a1/x", "v1")
	check(t, restored.Close())
	check(t, os.WriteFile(client.profile, read(client.knowing(thief).profile), 0o600))
	client.run(failed, "get", "a1/x").says("node-4, which has been removed")
	if heard.Load() > 0 {
		t.Error("a client has spoken to the removed node")
	}
}

func TestAClientWithNoStateRefusesANodeThatWasDisownedBeforeItsCertificateWasMade(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 4, Shards: 1})
	admin := c.admin()
	renewed := admin.enroll("a1", "--write", "a1/")
	thief, heard := posesAs(t, must(folder.Read(c.Path("node-4"))).Credentials)
	c.resize(ok, "node", "remove", "node-4")
	admin.run(ok, "renew", renewed.profile)
	for _, s := range []shell{renewed, admin.enroll("a2", "--write", "a2/"), admin.makesToken().joins("a3")} {
		s.knowing(thief).run(failed, "list").says("node-4, which has been removed")
	}
	if heard.Load() > 0 {
		t.Error("a client has spoken to the removed node")
	}
}

func TestNoRestoreLosesAnIssuer(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, backup, rootKeys := c.admin(), t.TempDir(), c.Path("node-1/root-keys")
	joined := admin.makesToken().joins("a1")
	admin.run(ok, "backup", "create", backup)
	isRecorded := func(s shell) {
		t.Helper()
		s.run(ok, "renew", "--self")
		table := register.NewTable()
		for _, encoded := range c.recordAt(c.Path(adminrecord.DevelopmentDir)).Log {
			change := new(pb.AccessChange)
			check(t, change.UnmarshalVT(encoded))
			table.Apply(change)
		}
		if !table.ListsIssuer(s.ownCredentials().Identity.Online.Issuer) {
			t.Error("a key that the record lacks has signed a certificate")
		}
	}

	// No admin's command follows either renewal.
	c.each(c.Nodes(), c.Kill)
	restored := admin.restored("--from", backup, "--root-keys", rootKeys)
	joined = joined.at(restored)
	isRecorded(joined)
	client := restored.client()
	check(t, client.Admin().UseRootKey(patient(t), restored.giveRootKey(restored.Nodes()...)))
	isRecorded(joined)
	keeper := adminrecord.Connect(must(profile.Load(restored.admin().profile)), patience)
	defer keeper.Pool.Close()
	if must(manage.ChangeMap(patient(t), keeper.Pool, new(pb.MapChange))).Value(control.FirstIssuerName) != nil {
		t.Error("the map, and so a backup, has the issuer's key")
	}
}
