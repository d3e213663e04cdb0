package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// From release 0.4 on, each release has a second fixture, with what only disasters and leaks leave on a disk. Its cluster has dropped
// history, was restored from a salvage with a hole, has accepted a loss, and has replaced its root key and its CA. Its keys are encrypted.
const recoveredFixtures = fixtures + "/recovered"

// recoveredFacts are what that cluster had answered.
type recoveredFacts struct {
	Answers []savedAnswer
	Lost    verdict // The client "witness" has proof of this version, and has yet to hear that it is lost.
	// HasMachine is set from release 0.5 on, whose fixture also has
	// the clients "machine", which has acknowledged the loss for its state directory alone, and "joined", which has renewed under the new CA.
	HasMachine bool
	// HasRecord is set from release 0.6 on, whose fixture also has the admins' record of all that,
	// and "snapshot", a copy of the disk of "joined" from before the CA was replaced.
	HasRecord bool
}

func TestRecoveredFixtures(t *testing.T) {
	t.Parallel()
	eachFixture(t, recoveredFixtures, openRecoveredFixture)
}

func TestNewFixtureOfARecoveredCluster(t *testing.T) {
	long(t)
	t.Parallel()
	inOwnNetwork(t, func() { makeAndOpen(t, recoveredFixtures, makeRecoveredFixture, openRecoveredFixture) })
}

// salvageWithAHole leaves a backup, a later salvage, and the two combined in dir. It returns their cluster, stopped, and its verdicts.
func salvageWithAHole(t *testing.T, dir string) (c cluster, all []ledgerlock.Verdict) {
	c = start(t, local.Options{Nodes: 1, Shards: 1})
	admin, writer := c.admin(), c.client()
	dropped := must(writer.Put(patient(t), "aged", []byte("dropped")))
	admin.put("aged", "head")
	admin.run(ok, "retention", "--contents", "1s", "--history", "1s")
	eventually(t, "the first version is dropped", func() bool {
		_, err := writer.Lookup(patient(t), "aged", dropped.ID)
		return errors.Is(err, ledgerlock.ErrTooOld)
	})
	admin.run(ok, "retention", "--contents", "0", "--history", "0")
	for i := range 60 { // These keep "aged" out of the block that will be zeroed, even if it is in the same table.
		must(writer.Put(patient(t), fmt.Sprintf("spacer/%02d", i), fmt.Append(nil, "spacer ", i)))
	}
	for i := range 60 {
		all = append(all, must(writer.Put(patient(t), fmt.Sprintf("site/%02d", i), fmt.Append(nil, "contents ", i))))
	}
	c.awaitStored("node-1", all[len(all)-1].Receipt.Index)
	admin.run(ok, "backup", "create", filepath.Join(dir, "backup")) // For that, the node writes a checkpoint.
	c.each(c.Machines(), c.Kill)
	c.each(must(filepath.Glob(filepath.Join(c.DataDir("node-1"), "log", "*.log"))), os.Remove)
	c.zeroInStore("node-1", slices.Concat(all[0].Receipt.Binding[:], all[0].Receipt.Digest[:]))
	check(t, c.Restart("node-1"))
	admin.run(ok, "backup", "create", filepath.Join(dir, "salvage"), "--salvage").says("HOLE", `NO RECEIPT: version 1 of "site/00"`)
	admin.run(ok, "backup", "combine", filepath.Join(dir, "combined"), filepath.Join(dir, "salvage"), filepath.Join(dir, "backup"))
	check(t, c.Kill("node-1"))
	copyFile(t, c.Path("node-1/"+folder.RootKeysFile), filepath.Join(dir, "former-root-keys"))
	return c, append(all, dropped)
}

func makeRecoveredFixture(t *testing.T, archive string) {
	holdFixturePorts(t)
	dir, sources := t.TempDir(), t.TempDir()
	old, verdicts := salvageWithAHole(t, sources)
	restore := []string{
		"restore", "--from", filepath.Join(sources, "salvage"), "--root-keys", filepath.Join(sources, "former-root-keys"),
		"--dir", dir, "--base-port", fmt.Sprint(fixturePort), oldClusterIsOff,
	}
	old.admin().run(ok, append(restore, "--confirm", old.admin().token(restore...))...)
	c := launch(t, dir)
	c.confirmAccess()
	c.admin().run(ok, "record", "move", c.Path("record"))
	check(t, local.CopyDir(sources, c.Path("sources")))

	var known recoveredFacts
	admin, witness := c.admin(), c.member("witness")
	for _, name := range []string{"witness", "told", "untold", "machine"} {
		admin.run(ok, "enroll", name, "--write", "loss/", "--valid-for", fixtureTerm, "--out", c.member(name).profile)
		admin.run(ok, "acknowledge", name) // The restore may have lost the name, so it is told of that loss.
	}
	saved := witness.with("kept").run(ok, "commit", "loss/config", "-", "--json").stdout.String()
	check(t, os.WriteFile(c.fleetPath("verdict.json"), []byte(saved), 0o600))
	machine, joined := c.member("machine"), c.member("joined")
	machine.put("loss/machine", "kept")
	known.HasMachine = true
	witness.loseShardOf("loss/halting", func() { known.Lost = witness.put("loss/config", "lost") })
	c.each(must(filepath.Glob(c.Path("saved-*"))), os.RemoveAll)
	c.member("told").run(ok, "acknowledge")
	machine.run(ok, "reconcile", "loss/machine", "--acknowledge-loss")
	token := admin.makesToken("--write", "store/{name}/", "--valid-for", fixtureTerm)
	check(t, os.WriteFile(c.fleetPath("factory.token"), []byte(token.Secret+"\n"), 0o600))
	joined.joinsFleet("factory.token").exits(ok)
	joined.run(ok, "acknowledge")
	check(t, local.CopyDir(joined.disk, c.fleetPath("snapshot")))
	known.HasRecord = true

	admin.run(ok, "keys", "root", "use", c.giveRootKey(c.Nodes()...), "--timeout", patience.String())
	admin.run(ok, "keys", "ca", "rotate")
	admin.run(ok, "renew", witness.profile, c.member("told").profile, c.member("untold").profile, machine.profile)
	machine.holds("loss/machine", "kept")
	joined.run(ok, "renew", "--self")
	joined.put("store/joined/note", "renewed")
	admin.run(ok, "keys", "ca", "retire", "--force") // Some clients stay away, so that they have yet to hear of the loss.
	*c.AdminProfile() = *must(ledgerlock.LoadProfile(admin.profile))

	lookup := func(v ledgerlock.Verdict) string { return fmt.Sprint("lookup ", v.Object, " ", v.ID) }
	known.Answers = slices.Concat(
		c.admin().saveAnswers(dir, ok, "log --admin", "clients", "list", "log aged", "get site/59", "get aged", lookup(verdicts[59]),
			"backup verify $FIXTURE/sources/salvage", "backup verify $FIXTURE/sources/combined", "verify $FIXTURE/fleet/verdict.json --ca $FIXTURE/ca.pem"),
		c.admin().saveAnswers(dir, unknown, lookup(verdicts[0]), lookup(verdicts[60]), "lookup loss/config "+known.Lost.ID))
	awaitCheckpoint()
	c.killWhenCaughtUp()
	admin = keyService{t, t.TempDir()}.use(admin)
	admin.run(ok, "keys", "ca", "encrypt")
	for _, node := range c.Nodes() {
		admin.run(ok, "keys", "root", "encrypt", c.Path(node+"/"+folder.RootKeysFile))
	}
	c.pack(admin, known, archive)
}

func openRecoveredFixture(t *testing.T, archive string) {
	var known recoveredFacts
	dir, kms := unpackFixture(t, archive, &known), keyService{t, t.TempDir()}
	admin := kms.use(newShell(t, filepath.Join(dir, profile.AdminFile)))
	admin.run(ok, "renew", dir, "--valid-for", "1d")
	check(t, readStores(dir))
	c := adopt(t, must(local.LaunchApart(dir, must(local.Binary()), ownMemory(t))))
	restartWithKeys := func(node string) error { return c.Restart(node, append([]string{"env"}, kms.env()...)...) }
	for _, node := range c.Nodes() { // They need the command that decrypts their keys.
		eventually(t, "the node exits for lack of its key", func() bool { return !c.Running(node) })
		check(t, os.Remove(c.LogPath(node)))
		check(t, restartWithKeys(node))
	}
	c.allAnswer()
	check(t, c.GiveWord(patient(t), &pb.Resume{Moved: true}))
	c.servesAdmins()
	c.neverLogged("adopted a log|" + signsOfDamage)

	admin.givesAnswers(dir, known.Answers)
	admin.run(ok, "finish-upgrade", "--timeout", patience.String())
	c.each(c.Nodes(), c.Kill)
	c.each(c.Nodes(), restartWithKeys)
	check(t, c.WaitHealthy(patient(t)))
	admin.givesAnswers(dir, known.Answers)
	admin.run(failed, "get", "aged", "--version", "1").says("dropped")
	admin.run(failed, "get", "site/00").says("damaged in every copy")
	for _, source := range []string{"backup", "salvage", "combined"} {
		admin.run(ok, "backup", "extract", c.Path("sources/"+source), "site/00", "--root-keys", c.Path("sources/former-root-keys")).says("contents 0")
	}
	c.member("untold").run(failed, "get", "loss/config").says("acknowledge")
	c.member("told").holds("loss/config", "kept")
	if known.HasMachine {
		machine := c.member("machine")
		machine.holds("loss/machine", "kept")
		newShell(t, machine.profile).run(failed, "get", "loss/machine").says("acknowledge")
		c.member("joined").holds("store/joined/note", "renewed")
	}
	if known.HasRecord {
		c.member("snapshot").holds("store/joined/note", "renewed")
		admin.run(ok, "record", "check")
		if record := c.recordAt(c.Path("record")); record.Serving == "" || len(record.CAs) != 2 {
			t.Errorf("the record says that %q serves, and has %d CAs", record.Serving, len(record.CAs))
		}
	}
	witness := c.member("witness")
	witness.run(failed, "get", "loss/config").says("accepted the loss of what followed version 1", "proof of version 2")
	witness.run(ok, "reconcile", "loss/config", "--acknowledge-loss")
	if v := witness.put("loss/config", "again"); v.Receipt.Version != 2 || v.Receipt.Hash == known.Lost.Receipt.Hash {
		t.Errorf("the object does not go on from its kept version: %+v", v)
	}
	c.neverLogged(signsOfDamage)

	// The admin's files know of the later root key, so a restore refuses to go back to the former one.
	check(t, c.Close())
	admin.run(failed, "restore", "--from", c.Path("sources/combined"), "--root-keys", c.Path("sources/former-root-keys"), "--dir", t.TempDir(), oldClusterIsOff).
		says("--use-root-key")
}
