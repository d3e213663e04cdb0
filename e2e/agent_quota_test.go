package e2e

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAnAgentThatCannotReportDoesNotVouchForItsReport(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin := c.admin()
	c.showsABlockedReport(func(profile string) func() {
		admin.run(ok, "quota", "site", "--growth", "1B")
		eventually(t, "the quota holds", func() bool {
			return newShell(t, profile).with("x").spawn("commit", "site/probe/"+admin.newID(), "-").code() != ok
		})
		return func() { admin.run(ok, "quota", "site", "--growth", "unlimited") }
	})
}

func TestAnAgentWhoseReportHangsDoesNotVouchForIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	disk := c.moveNodesToSmallDisks("64m")[0]
	c.showsABlockedReport(func(string) func() {
		check(t, c.Kill(disk.name))
		defer disk.restart()
		return disk.fill()
	})
}

// showsABlockedReport gives an agent news while its commits are blocked.
func (c cluster) showsABlockedReport(block func(profile string) (unblock func())) {
	admin, a := c.admin(), c.appliance("site/config")
	a.commit("one")
	site := *a
	site.profile = admin.enroll("site", "--write", "site/").profile
	site.agent("", "--report", "site/status")
	becomes := func(state string) {
		eventually(c.t, "the appliance is "+state, func() bool {
			return admin.run(ok, "fleet", "status", "site/config", "--json").said(`"state":"` + state + `"`)
		})
	}
	becomes("current")
	unblock := block(site.profile)
	admin.run(ok, "local", "hold", a.file)
	becomes("unknown")
	unblock()
	becomes("held")
	admin.run(ok, "local", "release", a.file)
	becomes("current")
}
