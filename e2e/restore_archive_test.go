package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
)

// offSite copies the files that an admin keeps elsewhere, and returns that admin's shell and the root keys.
func (c cluster) offSite() (admin shell, rootKeys string) {
	dir := c.t.TempDir()
	for _, name := range []string{"admin.toml", "ca.key", c.Nodes()[0] + "/root-keys"} {
		check(c.t, os.WriteFile(filepath.Join(dir, filepath.Base(name)), must(os.ReadFile(c.Path(name))), 0o600))
	}
	return newShell(c.t, filepath.Join(dir, "admin.toml")), filepath.Join(dir, "root-keys")
}

func TestAClusterIsRestoredFromABucketAlone(t *testing.T) {
	t.Parallel()
	s3, c := objects.S3For(t), start(t, local.Options{})
	const dest = objects.Bucket + "/archive"
	survivor, keys := c.offSite()
	admin, archiver := c.admin(), c.archiver()
	survivor.env, archiver.env = s3.Env(), s3.Env()
	follower := archiver.archiveTo(dest)
	kept, keptClosure := admin.put("config", "kept"), admin.newID()
	admin.run(closed, "resolve", "config", keptClosure)
	admin.enroll("stolen", "--write", "config")
	admin.run(ok, "revoke", "stolen")
	admin.run(ok, "retention", "--contents", "90d")
	follower.catchesUp()
	check(t, follower.Kill())
	lost, lostClosure := admin.put("config", "lost"), admin.newID()
	admin.run(closed, "resolve", "config", lostClosure)
	c.each(c.Machines(), c.PowerOff)
	c.loseRecord()

	survivor.run(ok, "backup", "verify", dest).says("is intact", "is whole up to")
	survivor.run(ok, "backup", "extract", dest, "config", "--root-keys", keys).says("kept")
	otherKeys := file(t, []byte(survivor.run(ok, "keys", "root", "new").stdout.String()))
	survivor.run(failed, "restore", "--from", dest, "--dir", t.TempDir(), "--root-keys", otherKeys, recordIsLost).says("lacks the root key")
	survivor.run(failed, "restore", "--from", dest, "--dir", t.TempDir(), "--root-keys", keys, recordIsLost).says("is whole up to", "1 revocation")
	restored := survivor.restored("--from", dest, "--root-keys", keys, recordIsLost).admin()
	restored.holds("config", "kept")
	if again := restored.run(ok, "lookup", "config", kept.ID, "--json").verdict("committed"); again.Receipt.Hash != kept.Receipt.Hash {
		t.Errorf("the receipt was %+v, and is now %+v", kept, again)
	}
	restored.run(closed, "lookup", "config", keptClosure)
	restored.run(unknown, "resolve", "config", lost.ID).says("too old")
	restored.with("late").run(unknown, "commit", "config", "-", "--id", lostClosure).says("too old")
	restored.run(ok, "revocations").says("stolen")
	restored.run(ok, "retention").says("90d")
	restored.run(ok, "log", "--admin").says("stolen", dest)
}

func TestADamagedArchiveIsRefusedUntilTheAdminGivesUpItsEnd(t *testing.T) {
	t.Parallel()
	c, dest := start(t, local.Options{}), t.TempDir()
	admin, keys := c.admin(), c.Path("node-1/root-keys")
	unsigned := t.TempDir()
	admin.run(ok, "backup", "create", unsigned)
	admin.run(failed, "backup", "follow", unsigned).says("holds a backup")
	follower := c.archiver().archiveTo(dest)
	segments := func() []string { return must(filepath.Glob(dest + "/epoch-*/*/*/[0-9]*")) }
	admin.put("config", "one")
	follower.catchesUp()
	sound := len(segments())
	check(t, os.CopyFS(dest, os.DirFS(unsigned))) // It must never stand in for the archive.
	rehearse := []string{"restore", "--from", dest, "--dir", t.TempDir(), "--root-keys", keys, "--rehearsal"}
	token := admin.token(rehearse...)
	for i := 0; len(segments()) < sound+3; i++ {
		admin.put("later", fmt.Sprint(i))
		follower.catchesUp()
	}
	admin.run(ok, append(rehearse, "--confirm", token)...) // The archive has grown since.
	check(t, follower.Kill())

	newShell(t, "").run(usage, "backup", "verify", dest).says("any profile of its cluster")
	start(t, local.Options{Nodes: 1}).admin().run(failed, "backup", "verify", dest).says("another cluster")
	admin.run(usage, "backup", "seed", dest, c.Path("node-1")).says("is an archive")
	admin.run(usage, "backup", "combine", t.TempDir(), dest, dest).says("is an archive")

	victim := segments()[sound]
	data := must(os.ReadFile(victim))
	data[len(data)-1] ^= 1
	check(t, os.WriteFile(victim, data, 0o600))
	admin.run(failed, "backup", "verify", dest).says("altered")
	check(t, os.Remove(victim))
	rehearse[4] = t.TempDir()
	advice := admin.run(failed, append(rehearse, "--confirm", token)...).says("is missing").stderr.String()
	if left := must(os.ReadDir(rehearse[4])); len(left) > 0 {
		t.Errorf("the refused restore has left %v", left)
	}
	upTo := regexp.MustCompile(`--up-to (\S+)`).FindStringSubmatch(advice)[1]
	admin.restoredAsItIs("--from", dest, "--root-keys", keys, "--rehearsal", "--up-to", upTo).admin().holds("config", "one")
}

func TestALostShardGoesOnFromTheArchive(t *testing.T) {
	t.Parallel()
	long(t)
	c, dest := start(t, local.Options{Shards: 1}), t.TempDir()
	admin, follower := c.admin(), c.archiver().archiveTo(dest)
	c.each(c.Machines(), c.Kill)
	saved := map[string]string{}
	c.each(c.Machines(), func(name string) (err error) { saved[name], err = c.SaveData(name); return err })
	c.each(c.Machines(), c.restart)
	kept := admin.put("config", "only in the archive")
	follower.catchesUp()
	c.each(c.Machines(), c.Kill)
	c.each(c.Machines(), func(name string) error { return c.RestoreData(name, saved[name]) })
	check(t, c.HideRestore(patient(t)))
	c.each(c.Machines(), c.restart)
	admin.run(failed, "get", "config", "--timeout", patience.String()).says("rolled back")

	accept := []string{"accept-loss", "1", "--from", dest}
	c.admin().run(ok, append(accept, "--confirm", c.admin().token(accept...))...)
	c.admin().holds("config", "only in the archive")
	c.admin().run(ok, "lookup", "config", kept.ID)
	c.admin().put("config", "next")
}

func TestResumeRefusesDisksThatAreBehindTheArchive(t *testing.T) {
	t.Parallel()
	long(t)
	for finding, change := range map[string]func(c cluster){
		"shard 1 has gone back": func(c cluster) { c.admin().put("object", "v1") },
		"shard 0 has gone back": func(c cluster) {
			mount := c.unmountRecord() // Otherwise the record would show the rollback too.
			c.admin().run(unknown, "revoke", "stolen")
			mount()
		},
	} {
		t.Run(finding, func(t *testing.T) {
			t.Parallel()
			c, dest := start(t, local.Options{Production: true, Shards: 1}), t.TempDir()
			archiver := c.archiver()
			c.admin().enroll("stolen", "--write", "object")
			follower := archiver.archiveTo(dest)
			follower.catchesUp()
			eventually(t, "the cluster names its archive", func() bool {
				return len(must(deploy.Resume(patient(t), c.AdminProfile(), nil, new(pb.Resume))).Map.ArchivePlaces()) > 0
			})
			check(t, follower.Kill())
			swap := c.snapshot(c.Machines()...)
			follower = archiver.archiveTo(dest)
			change(c)
			follower.catchesUp()
			check(t, follower.Kill())
			powerCut := func() {
				c.each(c.Machines(), c.PowerOff)
				swap()
				c.each(c.Machines(), c.restart)
				c.allAnswer()
			}

			powerCut()
			c.admin().run(failed, "resume").says(finding, "the archive has entry")
			check(t, os.Rename(dest, dest+"-moved"))
			c.admin().run(failed, "resume").says("NOT READ: the archive at "+dest, "no archive has anything later")
			token := c.admin().word() // Nothing else shows the rollback.
			c.admin().run(failed, "resume", "--confirm", strings.TrimSuffix(token, "-without-archive")).says("does not confirm")
			c.admin().run(failed, "resume", "--archive", t.TempDir(), "--confirm", token).says("holds no archive")
			c.admin().run(failed, "resume", "--archive", dest+"-moved", "--confirm", token).says(finding, "the archive has entry")
			check(t, os.Rename(dest+"-moved", dest))
			powerCut()
			c.admin().run(failed, "resume").says("The archive shows no rollback")
			c.admin().resume()
			c.admin().run(ok, "backup", "forget", dest)
			c.admin().run(failed, "backup", "forget", dest).says("names no archive")
		})
	}
}

func TestOneArchiveOutlastsARestoreAndANewCA(t *testing.T) {
	t.Parallel()
	long(t)
	first, dest := start(t, local.Options{}), t.TempDir()
	burnDown := func(c cluster, follower archiving) cluster {
		follower.catchesUp()
		check(t, follower.Kill())
		survivor, keys := c.offSite()
		c.each(c.Machines(), c.PowerOff)
		return survivor.restored("--from", dest, "--root-keys", keys)
	}
	first.admin().put("first", "one")
	second := burnDown(first, first.admin().archiveTo(dest))
	second.admin().put("second", "two")
	follower := second.admin().archiveTo(dest)
	follower.catchesUp()
	check(t, follower.Kill())
	outdated, _ := second.offSite()
	second.admin().run(ok, "keys", "ca", "rotate")
	second.admin().run(ok, "keys", "ca", "retire")
	second.admin().run(ok, "backup", "verify", dest)
	second.admin().put("third", "three")
	third := burnDown(second, second.admin().archiveTo(dest)).admin()
	outdated.run(failed, "backup", "verify", dest).says("under this CA")
	for object, contents := range map[string]string{"first": "one", "second": "two", "third": "three"} {
		third.holds(object, contents)
	}
}

func TestJoinedAppliancesOutliveARestoreFromAnArchive(t *testing.T) {
	t.Parallel()
	c, dest := start(t, local.Options{Nodes: 1}), t.TempDir()
	follower, token := c.archiver().archiveTo(dest), c.admin().makesToken("--uses", "3")
	follower.catchesUp()
	kept, stolen := token.joins("kept"), token.joins("stolen")
	c.admin().run(ok, "revoke", "stolen")
	follower.catchesUp()
	check(t, follower.Kill())
	survivor, keys := c.offSite()
	c.each(c.Machines(), c.Kill)

	restored := survivor.restored("--from", dest, "--root-keys", keys)
	kept = kept.at(restored)
	kept.run(ok, "acknowledge")
	kept.commits("fleet/kept/x")
	kept.run(ok, "renew", "--self")
	stolen.at(restored).isRevoked("fleet/stolen/x")
	address := restored.AdminProfile().Addresses[0]
	_, again := token.tries("kept", "--address", address)
	again.exits(failed)
	token.joins("third", "--address", address)
	_, fourth := token.tries("fourth", "--address", address)
	fourth.exits(failed).says("no use left")
}

func TestARestoreLeavesDroppedContentsOutUnlessItKeepsThemLonger(t *testing.T) {
	t.Parallel()
	c, dest := start(t, local.Options{Nodes: 1, Shards: 1}), t.TempDir()
	admin := c.admin()
	follower := c.archiver().archiveTo(dest)
	admin.put("config", "first")
	follower.catchesUp()
	admin.put("config", "second")
	admin.run(ok, "retention", "--contents", "1s")
	rehearse := []string{"restore", "--from", dest, "--root-keys", c.Path("node-1/root-keys"), "--rehearsal", "--nodes", "1"}
	eventually(t, "the plan has the drop", func() bool {
		admin.run(closed, "resolve", "config", admin.newID()) // An idle archive gets a page only once a minute.
		plan := admin.spawn(append(rehearse, "--dir", t.TempDir())...)
		return plan.code() == failed && plan.said("which stay dropped") && plan.said("DISK FOR ITS FIRST START")
	})
	check(t, follower.Kill())
	restore := func(flags ...string) (seed []byte, _ shell) {
		dir := t.TempDir()
		args := slices.Concat(rehearse, flags, []string{"--dir", dir})
		admin.run(ok, append(args, "--confirm", admin.token(args...))...)
		return read(must(filepath.Glob(dir + "/node-*/data/log/0-seed-*"))[0]), launch(t, dir).admin()
	}
	thin, restored := restore()
	restored.holds("config", "second")
	restored.run(failed, "get", "config", "--version", "1").says("dropped")
	whole, restored := restore("--contents-retention", "1h")
	restored.run(ok, "get", "config", "--version", "1").says("first")
	if len(thin) >= len(whole) {
		t.Errorf("the seed has %d bytes without the dropped contents, and %d with them", len(thin), len(whole))
	}
}
