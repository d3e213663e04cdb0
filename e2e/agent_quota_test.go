package e2e

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAnAgentThatCannotReportDoesNotVouchForItsReport(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, a := c.admin(), c.appliance("site/config")
	a.commit("one")
	site := *a
	site.profile = admin.enroll("site", "--write", "site/").profile
	site.agent("", "--report", "site/status")
	becomes := func(state string) {
		eventually(t, "the appliance is "+state, func() bool {
			return admin.run(ok, "fleet", "status", "site/config", "--json").said(`"state":"` + state + `"`)
		})
	}
	becomes("current")
	admin.run(ok, "quota", "site", "--growth", "1B")
	eventually(t, "the quota holds", func() bool {
		return newShell(t, site.profile).with("x").spawn("commit", "site/probe/"+admin.newID(), "-").code() != ok
	})
	admin.run(ok, "local", "hold", a.file)
	becomes("unknown")
	admin.run(ok, "quota", "site", "--growth", "unlimited")
	becomes("held")
	admin.run(ok, "local", "release", a.file)
	becomes("current")
}
