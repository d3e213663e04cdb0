package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// widens gives a name that has joined by makesToken one more prefix to write, and returns the profile that this writes.
func (s shell) widens(name, prefix string, flags ...string) shell {
	s.t.Helper()
	return s.enroll(name, append([]string{"--joined", "--write", "fleet/" + name + "/", "--read", "fleet/shared/", "--write", prefix}, flags...)...)
}

func TestAnAdminsRenewalLeavesAJoinedNameItsToken(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	token := admin.makesToken()
	a1 := token.joins("a1")
	admin.run(ok, "renew", admin.widens("a1", "logs/", "--valid-for", "100d").profile, "--valid-for", "200d")
	admin.run(ok, "clients", "--token", token.ID).says("a1", "renews")
	a1.run(ok, "renew", "--self")
	a1.commits("logs/x")
}

func TestARepeatedJoinKeepsTheRightsFromARenewal(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	token := admin.makesToken()
	a1 := token.joins("a1")
	admin.widens("a1", "logs/")
	a1.run(ok, "renew", "--self")
	token.repeats(a1, "a1").exits(ok)
	a1.commits("logs/x")
}

// widenedByRenewing returns an enrolled client that has got logs/ by renewing, and the admin's copy of its first profile.
func (s shell) widenedByRenewing() (client, copied shell) {
	s.run(ok, "issuer", "allow", "a*")
	client = s.enroll("a1", "--write", "a1/", "--valid-for", "90d")
	copied = newShell(s.t, file(s.t, read(client.profile)))
	second := s.enroll("a1", "--write", "a1/", "--write", "logs/")
	client.run(ok, "renew", "--self")
	second.run(ok, "renew", "--self")
	return client, copied
}

func TestAnAdminsRenewalKeepsTheRightsThatAClientGotByRenewing(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	a1, copied := admin.widenedByRenewing()
	admin.run(ok, "renew", a1.profile, "--valid-for", "200d")
	a1.commits("logs/x")
	admin.run(ok, "clients")
	admin.run(ok, "renew", copied.profile)
	copied.commits("logs/y")
}

func TestANewCAListsTheRightsThatAClientGotByRenewing(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	a1, copied := admin.widenedByRenewing()
	admin.run(ok, "keys", "ca", "rotate")
	a1.commits("logs/x")
	admin.run(ok, "renew", copied.profile)
	copied.commits("logs/y")
}

func TestANewCAListsNoRightsThatAThiefGaveAJoinedAppliance(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	a1 := c.admin().makesToken().joins("a1")
	c.adminElsewhere().widens("a1", "logs/")
	c.admin().run(failed, "keys", "ca", "rotate").says(`"a1"`, `write "logs/"`)
	a1.run(ok, "renew", "--self")
	c.admin().run(failed, "keys", "ca", "rotate").says(`"a1"`, "enroll --joined")
	c.admin().widens("a1", "logs/")
	c.admin().run(ok, "keys", "ca", "rotate")
	a1.commits("logs/x")
}

func TestNoApplianceIsShutOutByWhatItDoesWhileARotationWaits(t *testing.T) {
	t.Parallel()
	c, copies := start(t, local.Options{Nodes: 1}), t.TempDir()
	admin := c.admin()
	token := admin.makesToken("--uses", "2")
	a1 := token.joins("a1")
	admin.widens("a1", "logs/")
	for _, name := range c.Machines() {
		check(t, os.Mkdir(filepath.Join(copies, name), 0o700))
		for _, path := range must(filepath.Glob(c.Path(name + "/*certificate.pem"))) {
			copyFile(t, path, filepath.Join(copies, name, filepath.Base(path)))
		}
	}
	rotate := admin.spawn("keys", "ca", "rotate", "--dir", copies).willSay("waiting for you")
	token.refuses("a2", "has ended")
	a1.run(ok, "renew", "--self")
	check(t, rotate.Kill())
	rotate.code()
	for _, name := range c.Machines() {
		copyFile(t, c.Path(profile.CAFile), filepath.Join(c.Path(name), profile.CAFile))
	}
	eventually(t, "the node has the new CA", func() bool { return admin.spawn("clients").code() == ok })
	a1.commits("logs/x")
}

func TestAJoinThatLostItsReplyIsFinishedUnderANewCA(t *testing.T) {
	t.Parallel()
	admin, key := start(t, local.Options{Nodes: 1}).admin(), filepath.Join(t.TempDir(), "key.pem")
	admin.makesToken().joins("a1", "--key-file", key)
	admin.run(ok, "keys", "ca", "rotate")
	token := admin.makesToken()
	token.refuses("a1", "in use")
	a1 := token.joins("a1", "--key-file", key)
	admin.run(ok, "keys", "ca", "retire")
	a1.commits("fleet/a1/x")
}

func TestAClientThatOneReplacementShutOutDoesNotStopTheNext(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin := c.admin()
	admin.makesToken().joins("gone")
	admin.enroll("scrapped", "--write", "scrapped/")
	kept := admin.enroll("kept", "--write", "kept/")
	admin.run(ok, "keys", "ca", "rotate")
	c.adminElsewhere().run(ok, "renew", kept.profile)
	admin.run(ok, "keys", "ca", "retire", "--force")
	changes := func() uint64 { return must(c.client().Admin().Access(patient(t))).Number }
	before := changes()
	kept.commits("kept/x")
	eventually(t, "the connection is recorded", func() bool { return changes() > before })

	admin.run(failed, "keys", "ca", "rotate").says(`1 of the register's clients, such as "kept"`)
	admin.run(ok, "keys", "ca", "rotate", "--clients", kept.profile).says("an earlier replacement has shut out 2")
	kept.commits("kept/x")
}

func TestARestoredClustersAdminKeepsItsNotesForANewCA(t *testing.T) {
	t.Parallel()
	c, backup := start(t, local.Options{Nodes: 1}), t.TempDir()
	c.admin().makesToken().joins("a1")
	c.admin().enroll("a2", "--write", "a2/")
	c.admin().run(ok, "backup", "create", backup)
	c.each(c.Machines(), c.Kill)
	c.admin().restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"), "--nodes", "1").admin().run(ok, "keys", "ca", "rotate")
}

func TestOtherProgramsUseTheAgentsRenewalOfAProfileThatCannotBeWritten(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, site := c.admin(), c.appliance("fleet/a1/config")
	text := string(read(admin.makesToken().joins("a1").profile))
	site.profile = "/dev/stdin"
	site.shell = site.with(text)
	site.commit("one")
	admin.run(ok, "keys", "ca", "rotate")
	agent := site.agent("")
	eventually(t, "the agent has taken the new CA", func() bool { return admin.spawn("keys", "ca", "retire").code() == ok })
	agent.terminate()
	site.with(text).run(ok, "get", site.object).says("one")

	// This is where release 0.4 kept it.
	saved := must(filepath.Glob(filepath.Join(site.state, "renewed-*")))[0]
	check(t, os.Rename(saved, filepath.Join(must(filepath.Glob(filepath.Join(site.state, "agent/*/proofs")))[0], filepath.Base(saved))))
	site.shell = site.with(text)
	site.agent("")
	eventually(t, "the agent has moved it", func() bool { return site.with(text).spawn("get", site.object).code() == ok })
}

func TestEnrollRefusesAPrefixThatAnotherClientsNumberFollows(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	admin.enroll("a17", "--write", "fleet/a17/")
	admin.cannotEnroll("gateway", "--write", "fleet/a").says("also covers", "fleet/a17/")
}
