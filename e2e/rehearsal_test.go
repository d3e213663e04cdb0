package e2e

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// withDefaultState returns an admin's shell that names no state directory, as a user whose home is at a path.
func (c cluster) withDefaultState(home string) shell {
	return shell{t: c.t, profile: c.Path("admin.toml"), wrapper: []string{"env", "XDG_STATE_HOME=" + home}}
}

// enrolls returns the shell of a new admin, who shares this one's home.
func (s shell) enrolls(name string) shell {
	profile := filepath.Join(s.t.TempDir(), name+".toml")
	s.run(ok, "enroll", name, "--role", "admin", "--out", profile)
	s.profile = profile
	return s
}

// presents sends a verdict's proof to a cluster as evidence.
func (c cluster) presents(v ledgerlock.Verdict) error {
	admin, evidence := c.AdminProfile(), new(pb.Proof)
	check(c.t, evidence.UnmarshalVT(v.Proof()))
	pool := link.New(host.Real, transport.TLS{Credentials: admin.Credentials}, admin.Addresses, proof.NewVerifier(admin.Credentials.CA))
	defer pool.Close()
	return link.StatusError(must(pool.Call(patient(c.t), &pb.Request{Object: v.Object, Call: &pb.Request_Evidence{Evidence: evidence}})))
}

func TestARehearsalRunsBesideTheRealClusterAndCannotPassForIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	admin, backup, keys, home := c.admin(), t.TempDir(), c.Path("node-1/root-keys"), t.TempDir()
	admin.put("config", "kept")
	admin.run(ok, "backup", "create", backup)
	rehearsal := admin.restored("--from", backup, "--root-keys", keys, "--rehearsal")

	// One user writes to the rehearsal and reads the real cluster, with a named state directory and with the default one.
	sameState := admin
	sameState.profile = rehearsal.Path("admin.toml")
	saved := sameState.with("drill").run(ok, "commit", "config", "-", "--json").says("not the real cluster", `"rehearsal":"`).stdout.String()
	rehearsal.withDefaultState(home).with("again").run(ok, "commit", "config", "-").says("REHEARSAL")
	admin.holds("config", "kept")
	c.withDefaultState(home).holds("config", "kept")

	drill := must(rehearsal.client().Put(patient(t), "config", []byte("more")))
	if err := c.presents(drill); !errors.Is(err, link.ErrInvalid) {
		t.Errorf("the real cluster took a rehearsal's proof: %v", err)
	}
	admin.run(ok, "status")

	admin.with(saved).run(failed, "verify", "-", "--ca", c.Path("ca.pem")).says("is from rehearsal")
	admin.with(saved).run(ok, "verify", "-", "--ca", rehearsal.Path("ca.pem")).says("REHEARSAL")

	// Neither cluster serves the other's profiles, whatever their addresses.
	for own, other := range map[*cluster]cluster{&c: rehearsal, &rehearsal: c} {
		misled := *own.AdminProfile()
		misled.Addresses = other.AdminProfile().Addresses
		newShell(t, file(t, misled.Marshal())).run(failed, "get", "config", "--timeout", "10s").says("wrong certificate", "rehearsal")
	}

	// Nothing of the rehearsal becomes a real cluster.
	drilled := t.TempDir()
	sameState.run(ok, "backup", "create", drilled)
	admin.run(failed, "restore", "--from", drilled, "--dir", t.TempDir(), "--root-keys", keys).says("the backup is of a rehearsal")
	sameState.run(failed, "restore", "--from", backup, "--dir", t.TempDir(), "--root-keys", keys).says("the profile is a rehearsal's")
}

func TestNoTwoRestoresShareAnAdminsStateAndARealOnesProofHalts(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	backup, home := t.TempDir(), t.TempDir()
	admin := c.withDefaultState(home)
	admin.put("config", "kept")
	admin.run(ok, "backup", "create", backup)
	alice := admin.enrolls("alice")
	alice.holds("config", "kept")
	c.each(c.Machines(), c.Kill)
	var last ledgerlock.Verdict
	var signers []string
	for range 2 {
		restored := admin.restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"))
		own := restored.withDefaultState(home)
		own.run(ok, "renew", own.profile)
		own.put("config", "drill") // with the other restore's proof, it would be told of a loss
		alice := own.enrolls("alice")
		alice.run(ok, "acknowledge")
		alice.put("config", "a named admin's drill")
		last, signers = must(restored.client().Put(patient(t), "config", []byte("more"))), restored.Nodes()
		restored.each(restored.Machines(), restored.Kill)
	}
	if dirs := must(filepath.Glob(filepath.Join(home, "ledgerlock", "*", "*"))); len(dirs) != 4 { // the original's two, and one for each restore
		t.Errorf("the admins have the state directories %v", dirs)
	}
	check(t, c.HideRestore(patient(t))) // Only a false word lets the original serve again.
	c.each(c.Machines(), c.restart)
	admin.holds("config", "kept")
	alice.holds("config", "kept")
	admin.run(ok, "shard", "evidence").says("No node that answers reports a halted shard")

	if err := c.presents(last); !errors.Is(err, ledgerlock.ErrRolledBack) {
		t.Fatalf("the proof of a real restore did not halt the shard: %v", err)
	}
	tag := signers[0][len("node-1"):]
	admin.run(ok, "shard", "evidence", "1").says(`"config"`, last.Receipt.Hash.String(), tag, "from a later epoch")
	admin.run(failed, "shard", "evidence", "2").says("shard 2")
}
