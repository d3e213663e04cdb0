package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAnOperatorIsToldOfABadChangeAndAbortsIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, l := c.admin(), besideTheConfiguration
	c.configure(l, 3)
	for n := 1; n <= 3; n++ {
		c.runAgent(l, n)
	}
	admin.run(ok, "label", "a2", "model=x200")
	admin.run(ok, "label", "a1", "model=x100")
	olga := admin.enroll("olga", "--role", "operator")
	exporter := olga.spawn("fleet", "metrics", "fleet/", "--listen", "127.0.0.1:0", "--pause", "100ms", "--timeout", "2s")
	var url string
	eventually(t, "it serves", func() bool {
		url = regexp.MustCompile(`http://\S+/metrics`).FindString(exporter.stderr.String())
		return url != ""
	})
	serves := func(samples ...string) {
		t.Helper()
		for _, sample := range samples {
			eventually(t, sample, func() bool {
				_, body := fetch(url)
				return strings.Contains(regexp.MustCompile(`cluster_id="\w+",?`).ReplaceAllString(body, ""), sample)
			})
		}
	}
	serves(`known{} 1`, `fleet_appliances{state="current"} 3`, `fleet_contacts{state="online"} 3`)

	id := admin.newID()
	admin.run(stopped, "rollout", file(t, []byte("bad for a2")), "--prefix", "fleet/", "--id", id, "--waves", "2,100%", "--message", "raise the MTU").says("bad for a2")
	serves(`label_appliances{key="model",state="failed",value="x200"} 1`, fmt.Sprintf(`rollout_appliances{rollout="%s",state="failed"} 1`, id), `state="stopped"`)
	olga.run(ok, "rollouts", "list").says("stopped", "raise the MTU")
	for _, seen := range []*command{
		olga.run(ok, "fleet", "status", "--by", "model").says("model=x200: 1 appliance: 0 current, 0 behind, 1 failed", "no model: 1 appliance"),
		olga.run(ok, "fleet", "status", "fleet/", "--select", "model notin (x100),model", "--json").says(`"labels":{"model":"x200"}`, `"appliances":1`),
		olga.run(ok, "rollouts", "show", id, "--list").says("2 uncompared", "1 failed"),
	} {
		if !seen.said("check: (not shown to an operator)") || seen.said("bad for") {
			t.Errorf("an operator has seen %q", seen.stdout.String())
		}
	}
	olga.run(failed, "fleet", "status", "--select", "model=x300").says("model=x300")
	olga.run(failed, "rollouts", "revert", id, "--id", admin.newID()).says("permission denied")
	olga.run(ok, "rollouts", "abort", id).says("1 closed")
	serves(`state="aborted"`)
	admin.run(ok, "revoke", "a3")
	serves(`fleet_contacts{state="revoked"} 1`, `fleet_contacts{state="off"} 0`)

	c.each([]string{"node-1", "node-2"}, c.Kill)
	serves(`known{} 0`, `fleet_appliances{state="current"} 0`, `fleet_appliances{state="failed"} 1`)
}
