package e2e

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// giveUpABackedUpVersion has some admin accept a loss, and stops the nodes. It returns the arguments of a restore that has the lost version.
func (c cluster) giveUpABackedUpVersion(acceptor shell) []string {
	monday, restore := c.haltAfterBackups()
	accept := []string{"accept-loss", "1", "--from", monday}
	acceptor.run(ok, append(accept, "--confirm", acceptor.token(accept...))...)
	c.each(c.Nodes(), c.Kill)
	return restore
}

// haltAfterBackups rolls the shard back, and returns a backup from before its lost version, and the arguments of a restore that has that.
func (c cluster) haltAfterBackups() (monday string, restore []string) {
	t := c.t
	admin, saved := c.admin(), map[string]string{}
	admin.put("config", "kept")
	monday = t.TempDir()
	admin.run(ok, "backup", "create", monday)
	c.each(c.Machines(), c.Kill)
	c.each(c.Machines(), func(name string) (err error) { saved[name], err = c.SaveData(name); return err })
	c.each(c.Machines(), c.restart)
	admin.put("config", "given up")
	restore = c.restoreArgs()
	c.each(c.Machines(), c.Kill)
	c.each(c.Machines(), func(name string) error { return c.RestoreData(name, saved[name]) })
	check(t, c.HideRestore(patient(t)))
	c.each(c.Machines(), c.restart)
	admin.run(failed, "get", "config").says("rolled back")
	return monday, restore
}

// restoresOnly confirms a restore that must leave something out, and checks what the object then holds.
func (s shell) restoresOnly(restore []string, contents string) cluster {
	s.t.Helper()
	dir := s.t.TempDir()
	restore = append(restore, "--dir", dir)
	s.run(failed, restore...).says("LEFT OUT: verdicts of shard 1")
	s.run(ok, append(restore, "--confirm", s.token(restore...))...)
	restored := launch(s.t, dir)
	restored.admin().holds("config", contents)
	restored.admin().put("config", "later")
	restored.admin().run(ok, "audit")
	return restored
}

func TestARestoreLeavesOutWhatAnotherAdminsLossHasGivenUp(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	admin := c.admin()
	restore := c.giveUpABackedUpVersion(admin.enroll("alice", "--role", "admin"))
	admin.run(usage, append(restore, "--undo-losses")...).says("has been removed")
	c.each(c.Anchors(), c.PowerOff)
	admin.restoresOnly(append(restore, oldClusterIsOff), "kept")
}

func TestARestorePutsItsSourceInDoubtForALossThatOnlyTheAnchorsKnowOf(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	admin := c.admin()
	restore := c.giveUpABackedUpVersion(admin.enroll("alice", "--role", "admin"))
	c.loseRecord()
	restore = append(restore, recordIsLost)
	admin.run(failed, restore...).says("was made by accepting a loss", "IN DOUBT: verdicts of shard 1")
	admin.restoresDoubting(restore, "config")
}

// restoresDoubting confirms a restore, and checks that an object can't be read until its next commit.
func (s shell) restoresDoubting(restore []string, object string) shell {
	s.t.Helper()
	dir := s.t.TempDir()
	restore = append(restore, "--dir", dir)
	s.run(ok, append(restore, "--confirm", s.token(restore...))...)
	restored := launch(s.t, dir).admin()
	restored.run(failed, "get", object).says("can't vouch for the head")
	restored.put(object, "later")
	restored.holds(object, "later")
	backup, _ := restored.backUp()
	restored.run(ok, "backup", "verify", backup)
	return restored
}

func TestARecordThatIsBegunAgainGetsTheCutsOfEarlierLosses(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	admin := c.admin()
	c.giveUpABackedUpVersion(admin)
	c.each(c.Nodes(), c.restart)
	c.loseRecord()
	admin.run(ok, "record", "restart")
	if losses := must(c.recordAt(c.Path("record")).Clusters())[0].Losses; len(losses) != 1 || losses[0].Last != math.MaxUint64 {
		t.Errorf("the record has the cuts %v", losses)
	}
}

func TestAcceptLossSaysThatARevokedAdminHasSignedItsBackup(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	admin := c.admin()
	signed, _ := admin.enroll("alice", "--role", "admin").backUp()
	admin.run(ok, "revoke", "alice")
	c.haltAfterBackups()
	admin.run(failed, "accept-loss", "1", "--from", signed).says("who has been revoked", "--confirm")
}

func TestARestoreLeavesOutWhatAnEarlierOneHasGivenUp(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	admin := c.admin()
	admin.put("config", "kept")
	monday := c.restoreArgs()
	admin.put("config", "given up")
	admin.put("other", "given up")
	c.each(c.Nodes(), c.Stop) // Each stores what it has applied, so the backup has those in its rows, and the next in its log.
	c.each(c.Nodes(), c.restart)
	admin.put("config", "given up too")
	tuesday := append(c.restoreArgs(), oldClusterIsOff)
	c.each(c.Nodes(), c.Kill)
	admin.run(ok, append(monday, "--confirm", admin.token(monday...))...)
	if listed := admin.restoresOnly(tuesday, "kept").admin().run(ok, "list"); listed.said("other") {
		t.Errorf("an object that was given up has returned: %s", listed)
	}
}

func TestAHeadThatCannotBePutBackCostsNoOtherObject(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1, Shards: 1})
	admin := c.admin()
	admin.put("other", "intact")
	admin.put("config", "kept")
	monday := c.restoreArgs()
	admin.put("config", "given up")
	admin.run(ok, "retention", "--contents", "1s")
	eventually(t, "the first version is dropped", func() bool {
		get := admin.spawn("get", "config", "--version", "1")
		get.code()
		return get.said("has dropped the contents")
	})
	tuesday := c.restoreArgs()
	c.each(c.Nodes(), c.Kill)
	admin.run(ok, append(monday, "--confirm", admin.token(monday...))...)

	tuesday = append(tuesday, oldClusterIsOff)
	admin.run(failed, tuesday...).says("NO HEAD: for", "config")
	admin.restoresDoubting(tuesday, "config").holds("other", "intact")
}

func TestARestoreLeavesOutOfAnArchiveWhatWasGivenUp(t *testing.T) {
	t.Parallel()
	c, dest := start(t, local.Options{Shards: 1}), t.TempDir()
	admin := c.admin()
	admin.put("config", "kept")
	monday := c.restoreArgs()
	admin.put("config", "given up")
	follower := admin.archiveTo(dest)
	follower.catchesUp()
	check(t, follower.Kill())
	c.each(c.Nodes(), c.Kill)
	admin.run(ok, append(monday, "--confirm", admin.token(monday...))...)
	admin.restoresOnly([]string{"restore", "--from", dest, "--root-keys", c.Path("node-1/root-keys"), oldClusterIsOff}, "kept")
}

func TestARestoreLeavesOutWhatOneWithoutARecordHasGivenUp(t *testing.T) {
	t.Parallel()
	released, _ := buildRelease(t, releaseBeforeRecord)
	dir, monday, tuesday := t.TempDir(), t.TempDir(), t.TempDir()
	newShell(t, "").using(released).run(ok, "init", "--dir", dir, "--shards", "1")
	installed := filepath.Join(t.TempDir(), "ledgerlock")
	install(t, released, installed)
	c := launchBinary(t, dir, installed)
	old, keys := c.admin().using(released), c.Path("node-1/root-keys")
	old.run(ok, "status", "--wait", patience.String())
	old.put("config", "kept")
	old.run(ok, "backup", "create", monday)
	old.put("config", "given up")
	old.run(ok, "backup", "create", tuesday)
	c.each(c.Machines(), c.PowerOff)
	first := []string{"restore", "--from", monday, "--root-keys", keys, "--dir", t.TempDir(), oldClusterIsOff}
	old.run(ok, append(first, "--confirm", old.token(first...))...)

	second := []string{"restore", "--from", tuesday, "--root-keys", keys, oldClusterIsOff}
	c.admin().run(failed, append(second, "--dir", t.TempDir())...).says("The source names no record", "no admin has signed the backup", "ANY EARLIER RESTORE")
	restored := c.admin().restoresOnly(second, "kept")
	restored.admin().run(ok, "record", "check")
	install(t, must(local.Binary()), installed)
	c.each(c.Machines(), c.restart)
	c.allAnswer()
	c.admin().run(failed, "resume").says("a restore replaced this cluster")
}
