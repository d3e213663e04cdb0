package e2e

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
)

func tableOf(t *testing.T, s *adminrecord.State) *register.Table {
	for _, encoded := range s.Log {
		change := new(pb.AccessChange)
		check(t, change.UnmarshalVT(encoded))
		s.Outside.Apply(change)
	}
	return s.Outside
}

// recordAt reads the record as a restore would, with no cluster.
func (c cluster) recordAt(where string) *adminrecord.State {
	return must(must(adminrecord.Open(where, must(profile.Load(c.Path(profile.AdminFile))).Credentials, patience)).Read(patient(c.t)))
}

func (c cluster) recordRevokes(where string, names ...string) {
	c.t.Helper()
	recorded := tableOf(c.t, c.recordAt(where))
	for _, name := range names {
		if recorded.Lookup(name).Revoked == 0 {
			c.t.Errorf("the record at %s lacks the revocation of %s", where, name)
		}
	}
}

// unmountRecord hides the record, and returns what brings it back.
func (c cluster) unmountRecord() (mount func()) {
	check(c.t, os.Rename(c.Path("record"), c.Path("unmounted")))
	return func() { check(c.t, os.Rename(c.Path("unmounted"), c.Path("record"))) }
}

// checkOldFiles checks that the importer reads what a fixture's release has left beside its profile.
func checkOldFiles(t *testing.T, dir string) {
	old, s := must(adminrecord.ReadOldFiles(must(profile.Load(filepath.Join(dir, profile.AdminFile))))), must(adminrecord.Fold(nil))
	if _, err := os.Stat(filepath.Join(dir, adminrecord.DevelopmentDir)); err == nil { // That release has a record instead.
		return
	}
	check(t, s.Apply(old.Entry(s)))
	if tableOf(t, s).Lookup("revoked").Revoked == 0 {
		t.Errorf("%v lack the revocation", old.Paths)
	}
}

func TestAProductionClusterMustNameItsRecord(t *testing.T) {
	t.Parallel()
	const machines = "[[node]]\naddress = '192.0.2.1:1'\n[[node]]\naddress = '192.0.2.2:1'\n[[node]]\naddress = '192.0.2.3:1'\n" +
		"[[anchor]]\naddress = '192.0.2.4:1'\n[[anchor]]\naddress = '192.0.2.5:1'\n[[anchor]]\naddress = '192.0.2.6:1'\n"
	sh, shared, bare := newShell(t, ""), t.TempDir(), file(t, []byte(machines))
	sh.wrapper = []string{"env", adminrecord.Variable + "="}
	dir := filepath.Join(t.TempDir(), "prod")
	sh.run(failed, "init", "--dir", dir, "--topology", bare).says(`record = "s3://bucket/prefix"`, "--record", adminrecord.Variable)
	sh.run(failed, "init", "--dir", dir, "--topology", bare, "--record", "gs://bucket/x").says("is a URL")
	sh.run(failed, "init", "--dir", dir, "--topology", bare, "--record", filepath.Join(bare, "x")).says("cannot be reached")

	sh.run(ok, "init", "--dir", dir, "--topology", bare, "--record", shared)
	sh.run(ok, "init", "--dir", t.TempDir(), "--topology", file(t, []byte("record = '"+shared+"'\n"+machines)))
	sh.wrapper = []string{"env", adminrecord.Variable + "=" + shared}
	sh.run(ok, "init", "--dir", t.TempDir(), "--topology", bare)
	sh.run(failed, "init", "--dir", dir, "--topology", bare).says("exists already")
	if found := must(os.ReadDir(shared)); len(found) != 3 {
		t.Errorf("three clusters have made %v", found)
	}
}

func TestAChangeThatIsNotRecordedIsEnforcedAndExitsWith4(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	first := c.admin()
	alice, a1, a2 := first.enroll("alice", "--role", "admin"), first.enroll("a1", "--write", "a1/"), first.enroll("a2", "--write", "a2/")
	token, root := first.makesToken(), c.giveRootKey("node-1")
	library := newClient(t, must(ledgerlock.LoadProfile(alice.profile))).Admin()
	changes := [][]string{
		{"revoke", "a1"}, {"token", "revoke", token.ID}, {"issuer", "replace"}, {"issuer", "retire"}, {"issuer", "allow", "--none"},
		{"issuer", "grace", "0"}, {"retention", "--history", "30d"}, {"quota", "--live", "5MiB"},
	}

	mount := c.unmountRecord()
	for _, change := range changes {
		alice.run(unknown, change...).says("the change is in force", "is not there")
	}
	alice.run(unknown, "revoke", "a1", "--json").says(`"code":"unknown"`)
	if err := library.Revoke(patient(t), "a2"); !errors.Is(err, admin.ErrNotRecorded) {
		t.Errorf("the library's revocation gives %v", err)
	}
	a1.isRevoked("a1/x")
	a2.isRevoked("a2/x")
	token.refuses("a3", "revoked")
	first.cannotEnroll("a4", "--write", "a4/").says("no certificate has been written")
	alice.run(failed, "token", "create", "--write", "other/{name}/").says("its secret is dropped")
	alice.run(failed, "keys", "root", "use", root).says("has not been changed")
	first.run(ok, "clients").says("a1", "the admins' record may lack")
	first.run(ok, "shard", "split", "1").says("a restore may not know of this change")
	first.commits("x")

	mount()
	alice.run(ok, changes[0]...)
	c.recordRevokes(c.Path("record"), "a1", "a2")
	first.enroll("a4", "--write", "a4/")
	check(t, library.Revoke(patient(t), "a4"))
	c.recordRevokes(c.Path("record"), "a4")
}

func TestAReplacementOfTheCAExitsWith4UntilItIsRecorded(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	first, thief := c.admin(), c.adminElsewhere()
	first.enroll("alice", "--role", "admin").run(ok, "quota", "--live", "5MiB")
	for _, step := range []string{"rotate", "retire"} {
		mount := c.unmountRecord()
		first.run(unknown, "keys", "ca", step).says("the change is in force")
		thief.run(failed, "clients", "--timeout", "2s")
		mount()
		first.run(ok, "keys", "ca", step)
	}
	if s := c.recordAt(c.Path("record")); len(s.CAs) != 2 || !tableOf(t, s).Replaced(must(profile.Load(thief.profile)).Credentials.CA) {
		t.Error("the record lacks the new CA")
	}
	first.run(ok, "record", "check").says("intact")
}

func TestARecordThatWasRolledBackIsRefusedUntilItIsRestarted(t *testing.T) {
	t.Parallel()
	c, old := start(t, local.Options{Nodes: 1}), t.TempDir()
	first, record := c.admin(), c.Path("record")
	first.enroll("a1", "--write", "a1/")
	first.enroll("a2", "--write", "a2/")
	check(t, local.CopyDir(record, old))
	first.run(ok, "revoke", "a1")
	first.run(failed, "record", "restart").says("the record is intact")

	check(t, errors.Join(os.RemoveAll(record), local.CopyDir(old, record)))
	first.run(failed, "record", "check").says("lacks entries")
	first.run(unknown, "revoke", "a2").says("lacks entries")
	anew := t.TempDir()
	first.run(ok, "record", "restart", anew)
	first.run(ok, "record", "check").says(anew, "after an earlier one was lost")
	c.recordRevokes(anew, "a1", "a2")
	c.recordRevokes(record, "a1", "a2") // An earlier backup names this place.

	check(t, os.RemoveAll(anew))
	first.run(ok, "record", "restart")
	c.recordRevokes(anew, "a1", "a2")
}

func TestTheRecordMovesToABucketAndBack(t *testing.T) {
	t.Parallel()
	s3, c := objects.S3For(t), start(t, local.Options{Nodes: 1})
	first, record := c.admin(), c.Path("record")
	alice := first.enroll("alice", "--role", "admin")
	first.enroll("a1", "--write", "a1/")
	first.enroll("a2", "--write", "a2/")
	first.wrapper = append([]string{"env"}, s3.Env()...)
	alice.wrapper = first.wrapper
	for range 2 {
		alice.run(ok, "record", "move", objects.Bucket+"/records/")
	}
	first.run(ok, "revoke", "a1")

	s3.Inject(objects.Outage)
	first.run(unknown, "revoke", "a2", "--timeout", "10s").says("cannot be reached")
	s3.Inject(nil)
	first.run(ok, "record", "move", record)
	alice.run(ok, "record", "check").says(record, "with the cluster")
	c.recordRevokes(record, "a1", "a2")
}

func TestOldFilesAreImportedWhenTheirAdminNextRunsACommand(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	stolen, elsewhere := c.admin().enroll("a1", "--write", "a1/"), c.adminElsewhere()

	// Release 0.5 has left a revocation that the cluster lacks, and an enrolment that it made offline.
	dir, tag := must(host.OpenDir(filepath.Join(filepath.Dir(elsewhere.profile), profile.RegisterDir))), c.AdminProfile().Credentials.CA.FileTag()
	revocation, _ := register.Append(nil, &pb.AccessChange{Revocations: []*pb.AccessChange_Revocation{{Names: []string{"a1"}, Number: 7}}})
	check(t, register.WriteFile(dir, tag+".access", [][]byte{revocation}))
	waiting := pki.Identity{Role: pki.Client, Name: "waiting", Write: []string{"fleet/waiting/"}, Expires: time.Now().Add(time.Hour), Recorded: true}
	check(t, host.WriteFile(dir, tag, register.Pack(&pb.ClusterMap{Values: register.Add(new(pb.ClusterMap), []pki.Identity{waiting})})))

	elsewhere.run(ok, "status")
	c.recordRevokes(c.Path("record"), "a1")
	eventually(t, "the revocation is enforced", func() bool {
		get := stolen.spawn("get", "a1/x")
		return get.code() == failed && get.said("has been revoked")
	})
	c.admin().makesToken().refuses("waiting", "in use")
	if left := must(adminrecord.ReadOldFiles(must(profile.Load(elsewhere.profile)))).Paths; len(left) > 0 {
		t.Errorf("%v would be imported again", left)
	}
	// A backup from before the upgrade names no record, and its restore must not go without what those files had.
	if r, err := adminrecord.For(must(profile.Load(elsewhere.profile)), new(pb.ClusterMap), "", patience); err != nil || r.Place() != c.Path("record") {
		t.Errorf("the profile does not lead to the record: %v", err)
	}
}

func TestRevokingAnAdminNamesThoseWhoJoinedByItsTokens(t *testing.T) {
	t.Parallel()
	first := start(t, local.Options{Nodes: 1}).admin()
	token := first.enroll("alice", "--role", "admin").makesToken()
	token.joins("hers")
	first.makesToken().joins("others")
	if revoked := first.run(ok, "revoke", "alice").says("hers", "clients --token "+token.ID); revoked.said("others") {
		t.Errorf("another admin's appliance is named: %s", revoked)
	}
}

func TestTheOldCAIsNotRetiredWhileAnEnrolledApplianceThatIsOffNeedsIt(t *testing.T) {
	t.Parallel()
	first := start(t, local.Options{Nodes: 1}).admin()
	moved, renewed := first.enroll("moved", "--write", "moved/"), first.enroll("renewed", "--write", "renewed/")
	first.enroll("off", "--write", "off/")
	first.enroll("gone", "--write", "gone/")
	first.run(ok, "keys", "ca", "rotate")
	first.run(ok, "renew", moved.profile, renewed.profile)
	first.run(ok, "revoke", "gone")
	first.enroll("later", "--write", "later/")
	moved.commits("moved/x")
	eventually(t, "the arrival is recorded", func() bool {
		return first.run(ok, "keys", "ca", "status", "--json").said(`"enrolled_with_old_ca":["off","renewed"]`)
	})
	first.run(failed, "keys", "ca", "retire").says("2 of the enrolled clients", "--force")
	for range 2 {
		first.run(ok, "keys", "ca", "retire", "--force").says("can pose as a node to it:\n  off\n  renewed\n")
	}
}

func TestAChangeOfTheRootKeyReplacesTheKeysThatTheOldOneWrapped(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	a1, library := c.admin().makesToken().joins("a1"), newClient(t, c.AdminProfile()).Admin()
	before, issuer := must(library.Status(patient(t))).Keys.Active, must(library.Issuer(patient(t))).Key
	c.resize(ok, "keys", "root", "use", c.giveRootKey("node-1")).says("issuer retire")
	if retired := must(library.Status(patient(t))).Keys.RetiredBelow; retired < before+2 {
		t.Errorf("generations from %d on count, though the old root key has wrapped %d and the next", retired, before)
	}
	if log := c.admin().run(ok, "log", "--admin"); log.said("rotated_keys") {
		t.Errorf("one change is listed as several: %s", log)
	}
	a1.run(ok, "renew", "--self")
	signer := must(profile.Load(a1.profile)).Credentials.Identity.Online.Issuer
	if s := c.recordAt(c.Path("record")); pki.KeyID(signer) == issuer || !tableOf(t, s).ListsIssuer(signer) || s.AskedRootKey != "" {
		t.Error("the issuer that signs is the old one, or the record lacks it or the change")
	}
}

func TestARestoreFromBeforeTheUpgradeFindsTheRecord(t *testing.T) {
	t.Parallel()
	released, _ := buildRelease(t, releaseBeforeRecord)
	dir, installed, backup, record := t.TempDir(), filepath.Join(t.TempDir(), "ledgerlock"), t.TempDir(), t.TempDir()
	old := newShell(t, filepath.Join(dir, profile.AdminFile)).using(released)
	old.run(ok, "init", "--dir", dir, "--nodes", "1", "--anchors", "1")
	install(t, released, installed)
	c := launchBinary(t, dir, installed)
	old.run(ok, "status", "--wait", patience.String())
	old.enroll("a1", "--write", "a1/")
	old.run(ok, "backup", "create", backup)
	old.run(ok, "revoke", "a1")
	old.enroll("waiting", "--write", "fleet/waiting/", "--offline")

	install(t, must(local.Binary()), installed)
	c.each(c.Machines(), c.Stop)
	c.each(c.Machines(), c.restart)
	first := newShell(t, old.profile)
	c.servesAdmins()
	first.run(ok, "finish-upgrade", "--record", record, "--timeout", patience.String())
	first.makesToken().refuses("waiting", "in use")

	c.each(c.Machines(), c.Kill)
	restore := []string{"restore", "--from", backup, "--dir", t.TempDir(), "--root-keys", c.Path("node-1/root-keys"), oldClusterIsOff}
	first.run(failed, restore...).says("keep the 1 revocation")
	check(t, os.RemoveAll(record))
	first.run(failed, restore...).says("is not there", recordIsLost)
}

// hangRecord makes every reading of the record wait for ever in a system call, as on a mount whose server is down.
func (c cluster) hangRecord() {
	entries := must(filepath.Glob(c.Path("record/*/0001/000000/*")))
	check(c.t, os.Remove(entries[len(entries)-1]))
	check(c.t, syscall.Mkfifo(entries[len(entries)-1], 0o600))
}

func TestNoCommandHangsOnTheRecordsDirectory(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true})
	first := c.admin()
	a1 := first.enroll("a1", "--write", "a1/")
	c.hangRecord()
	first.run(unknown, "revoke", "a1", "--timeout", "8s").says("the change is in force", "has not answered")
	a1.isRevoked("a1/x")
	c.reboot(c.Machines()...)
	c.allAnswer()
	first.resume("--timeout", "12s")
	c.flawless()
	first.run(ok, "record", "restart", c.Path("anew"), "--timeout", "8s")
	c.recordRevokes(c.Path("anew"), "a1")
}

func TestARecordIsReadForAsLongAsItsPlaceAnswers(t *testing.T) {
	t.Parallel()
	s3, c := objects.S3For(t), start(t, local.Options{Production: true})
	first := c.admin()
	record := must(adminrecord.Open(c.Path("record"), first.ownCredentials(), patience))
	for range 160 {
		must(record.Append(patient(t), "", new(pb.RecordEntry)))
	}
	first.wrapper = append([]string{"env"}, s3.Env()...)
	first.run(ok, "record", "move", objects.Bucket+"/records/")
	c.reboot(c.Machines()...)
	c.allAnswer()
	s3.Inject(func(*http.Request) objects.Fault { // The entries then take five rounds, and no answer takes a third of the time-out.
		time.Sleep(time.Second)
		return objects.None
	})
	first.run(failed, "resume", "--timeout", "15s").says("The record shows no rollback")
}
