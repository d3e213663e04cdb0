package e2e

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAnApplianceThatKeepsALostVersionIsNotCurrent(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Shards: 1}).appliance("config")
	a.commit("kept")
	status := func() *command { return a.cluster.admin().run(ok, "fleet", "status", "config", "--json") }
	a.loseShardOf("other", func() {
		a.agent("", "--report", "status")
		a.reported("1 applied")
		a.commit("lost")
		eventually(t, "the second report", func() bool { return status().said(`"applied":2`) })
	})
	eventually(t, "the report is back", func() bool { return status().said(`"wanted":1,"applied":2`) })
	status().says(`"state":"behind"`, "the cluster has lost")
}
