package e2e

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestLabelsFromASpreadsheetChooseNamesAndObjects(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	sheet := file(t, []byte("\ufeffSerial;Site;\"Notes\"\r\na1;ber;\"rack 1; left\"\r\na2;\"muc\";\r\na3;ber;\r\n"))
	admin.run(failed, "label", "--list", sheet, "--column", "serial", "--new").says("line 2: column 3")
	admin.run(failed, "label", "--list", sheet, "--column", "serial", "--keys", "site").says("line 2", "--new")
	admin.run(failed, "clients", "--select", "site").says("matches nothing")
	admin.run(ok, "label", "--list", sheet, "--column", "serial", "--keys", "site", "--new", "--json").reports(map[string]any{"changed": 3})
	token := admin.makesToken("--list", sheet, "--column", "serial", "--label", "ring=1")
	token.refuses("a4", "not for the name")
	a1 := token.joins("a1")
	a1.failsWith("denied", "label", "a1", "site=muc")
	admin.run(ok, "clients", "--select", "site in (ber), ring").says("a1", "ring=1,site=ber")
	admin.run(ok, "clients", "--by", "site", "--json").says(`{"value":"ber","names":2,"not_joined":1,"revoked":0}`)
	admin.run(ok, "log", "--admin").says("labelled")

	for _, name := range []string{"a1", "a2", "a3"} {
		admin.put("fleet/"+name+"/config", "old")
	}
	ci := admin.enroll("ci", "--write", "fleet/", "--rollouts")
	rollout := []string{"rollout", file(t, []byte("new")), "--prefix", "fleet/", "--id", ci.newID(), "--json", "--select"}
	ci.run(failed, append(rollout, "site=bre")...).says("matches nothing")
	ci.run(ok, append(rollout, "site=ber", "--dry-run", "--waves", "ring=1;100%")...).says("objects: 1, 2")
	ci.run(ok, append(rollout, "site=ber")...).reports(map[string]any{"committed": 2})
	admin.run(ok, "label", "a2", "site=ber")
	ci.run(ok, append(rollout, "site=ber")...).reports(map[string]any{"objects": 2, "earlier": 2})
	admin.holds("fleet/a2/config", "old")
}

func TestAReplacedDiskStaysOutAfterARestoreFromAnOlderArchive(t *testing.T) {
	t.Parallel()
	c, archive := start(t, local.Options{Nodes: 1}), t.TempDir()
	first := c.admin()
	follower, alice, old := c.archiver().archiveTo(archive), first.enroll("alice", "--role", "admin"), first.enroll("a1", "--write", "fleet/a1/")
	old.put("fleet/a1/x", "kept")
	alice.run(ok, "label", "a1", "site=ber")
	follower.catchesUp()
	check(t, follower.Kill())

	check(t, os.Rename(c.Path(profile.CAKeyFile), c.Path("locked-away")))
	alice.run(ok, "label", "a1", "ring=1")
	alice.makesToken().refuses("a1", "token create --name a1 --replace")
	first.run(failed, "token", "create", "--name", "alice", "--replace").says("only a client")
	token := joinToken{t: t}
	check(t, json.Unmarshal([]byte(alice.run(ok, "token", "create", "--name", "a1", "--replace", "--json").stdout.String()), &token))
	fresh := token.joins("a1") // No admin's command follows, so the record lacks this.
	fresh.holds("fleet/a1/x", "kept")
	old.isRevoked("fleet/a1/x")
	c.each(c.Machines(), c.Kill)

	check(t, os.Rename(c.Path("locked-away"), c.Path(profile.CAKeyFile)))
	restored := first.restored("--from", archive, "--root-keys", c.Path("node-1/root-keys"))
	old.at(restored).isRevoked("fleet/a1/x")
	fresh = fresh.at(restored)
	token.repeats(fresh, "a1", "--address", restored.AdminProfile().Addresses[0]).exits(ok)
	fresh.run(ok, "acknowledge")
	fresh.holds("fleet/a1/x", "kept")
	if listed := restored.admin().run(ok, "clients", "a1").stdout.String(); !strings.Contains(listed, "ring=1,site=ber") {
		t.Errorf("the restored register has:\n%s", listed)
	}
}

func TestTheRecordGivesBackTheLabelsAndTheReplacementThatARollbackTook(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true, Shards: 1})
	old := c.admin().enroll("a1", "--write", "fleet/a1/")
	swap := c.snapshot(c.Machines()...)
	c.admin().run(ok, "label", "a1", "site=ber", "ring=1")
	c.admin().run(ok, "token", "create", "--name", "a1", "--replace")
	c.each(c.Machines(), c.PowerOff)
	swap()
	c.each(c.Machines(), c.restart)
	c.allAnswer()
	c.admin().run(failed, "resume").says("the cluster has gone back: the record")
	mount := c.unmountRecord() // Only an admin who goes on without the record can miss this rollback.
	c.admin().resume()
	mount()

	c.admin().run(ok, "record", "check")
	c.admin().run(ok, "clients", "a1").says("ring=1,site=ber")
	old.isRevoked("fleet/a1/x")
}
