package e2e

import (
	"bytes"
	"net/http"
	"os"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// restoreWithout restores a cluster from a backup that lacks what happens in between.
func (c cluster) restoreWithout(between func()) cluster {
	admin, backup := c.admin(), c.t.TempDir()
	admin.run(ok, "backup", "create", backup)
	between()
	c.each(c.Machines(), c.Kill)
	return admin.restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"))
}

func TestEveryNameIsToldOfARestoreUntilItAcknowledges(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 4})
	names := map[string]shell{}
	for _, name := range []string{"wiped", "put-back", "listed", "behind-gateway", "last"} {
		names[name] = c.admin().enroll(name, "--write", "site/")
	}
	c.admin().put("site/0", "kept")
	names["put-back"].holds("site/0", "kept")
	restored := c.restoreWithout(func() { names["wiped"].put("site/0", "lost") })
	admin, told := restored.admin(), []string{"may have taken versions of any object", "ledgerlock acknowledge"}
	admin.holds("site/0", "kept")

	wiped := names["wiped"].at(restored)
	wiped.run(failed, "get", "site/0", "--json").says(told...).says(`"code":"lost"`)
	wiped.run(failed, "list", "site/").says(told...)
	wiped.run(failed, "watch", "site/0").says(told...)
	wiped.with("new").run(failed, "commit", "site/0", "-").says(told...)
	wiped.run(failed, "acknowledge", "listed").says("may not administer")
	wiped.run(ok, "acknowledge").says("Acknowledged every loss")
	wiped = wiped.at(restored)
	for _, object := range []string{"site/1", "site/2", "site/3", "site/4", "site/5"} {
		wiped.put(object, "new")
	}

	putBack := names["put-back"]
	putBack.profile = putBack.at(restored).profile
	putBack.run(failed, "get", "site/0").says(told...)
	putBack.run(ok, "reconcile", "site/0", "--acknowledge-loss").says("acknowledged", "at version 1")

	admin.enroll("listed", "--write", "site/").run(failed, "get", "site/0").says(told...)
	admin.with("listed\nlistde\n").run(failed, "acknowledge", "--list", "-").says("never heard of", "listde")
	names["listed"].at(restored).holds("site/0", "kept")

	g := names["behind-gateway"].at(restored).gateway(socketPath(t))
	g.curl("/v1/objects/site/0").is(http.StatusServiceUnavailable, `"code":"lost"`)
	g.curl("/v1/acknowledge/site/0", "-X", "POST").is(http.StatusOK, "any object", `"version":1`)
	g.curl("/v1/objects/site/1").is(http.StatusOK, "new")

	admin.run(ok, "bench", "--fleet", "--objects", "8", "--rate", "50", "--duration", "100ms", "--warmup", "0s")

	last := names["last"].at(restored)
	last.run(failed, "get", "site/0").says(told...)
	admin.run(ok, "acknowledge", "--all").says("every name")
	eventually(t, "every node knows", func() bool { return last.spawn("get", "site/0").code() == ok })
}

func TestAnAgentPassesALossAndLeavesItsNameToBeTold(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Shards: 1}).appliance("config")
	a.profile = a.enroll("appliance", "--read", "config", "--write", "status").profile
	a.commit("kept")
	a.loseShardOf("other", func() { a.commit("lost") })
	check(t, os.WriteFile(a.file, nil, 0o600))
	a.agent("", "--report", "status").willSay("may have taken versions of any object")
	a.ran("1=kept")
	a.commit("anew")
	a.ran("1=kept 2=anew")
	eventually(t, "it has reported", func() bool { return must(a.operator.Head(patient(t), "status")).Version > 0 })
	newShell(t, a.profile).run(failed, "get", "config").says("may have taken versions of any object")
}

func TestAnAgentKeepsAFileThatMayHoldALostVersionWhateverBecameOfItsState(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"lost", "put back"} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			a := start(t, local.Options{Shards: 1}).appliance("config")
			a.profile = a.enroll("appliance", "--read", "config", "--write", "status").profile
			a.commit("kept")
			agent, earlier := a.agent(""), t.TempDir()
			a.ran("1=kept")
			if check(t, agent.Kill()); state == "put back" {
				check(t, os.CopyFS(earlier, os.DirFS(a.state)))
			}
			a.loseShardOf("other", func() {
				a.commit("lost")
				agent = a.agent("")
				eventually(t, "the file has the version", func() bool { return string(read(a.file)) == "lost" })
				check(t, agent.Kill())
			})
			a.state = earlier
			a.loseRecoveryFolder()
			a.agent("", "--report", "status").willSay("may hold a version")
			eventually(t, "its report says so", func() bool {
				report, _ := a.operator.Get(patient(t), "status")
				return bytes.Contains(report.Contents, []byte("may hold a version"))
			})
			a.fileHolds("lost")
			a.commit("anew")
			a.fileHolds("anew")
		})
	}
}

func TestEnrollingANameThatARestoreHasLostDoesNotHideTheLossFromIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	safe, backup := c.adminElsewhere(), t.TempDir()
	c.admin().put("site/0", "kept")
	c.admin().run(ok, "backup", "create", backup)
	early, late, replaced := c.admin().enroll("early", "--write", "site/"), c.admin().enroll("late", "--write", "site/"), c.admin().enroll("replaced", "--write", "site/")
	late.put("site/0", "lost")
	c.each(c.Machines(), c.Kill)
	restored := safe.restoredAsItIs("--from", backup, "--root-keys", c.Path("node-1/root-keys"))
	admin := restored.admin()
	repeated := admin.enroll("early", "--write", "site/")
	restored.confirmAccess()
	again := admin.enroll("late", "--write", "site/")
	admin.run(ok, "enroll", "replaced", "--write", "site/", "--out", replaced.profile)
	for _, holder := range []shell{early, repeated, late, again, replaced} {
		holder.at(restored).run(failed, "get", "site/0").says("may have taken versions of any object")
	}
}

func TestANameThatIsNewAfterAProvenRestoreIsNotTold(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	c.admin().put("site/0", "kept")
	restore := c.restoreArgs()
	c.each(c.Nodes(), c.Kill)
	c.admin().run(ok, append(restore, "--confirm", c.admin().token(restore...))...)
	admin := launch(t, restore[len(restore)-1]).admin()
	newcomer := admin.enroll("newcomer", "--read", "site/")
	admin.run(ok, "renew", newcomer.profile)
	newcomer.holds("site/0", "kept")
}
