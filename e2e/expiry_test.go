package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestExpiredMachinesAreNamedAtBothEnds(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin := c.admin()
	c.each(c.Nodes(), c.Stop)
	time.Sleep(time.Until(admin.renew("1s", c.Path("node-1"), c.Path("node-2"), c.Path("node-3"))))
	c.each(c.Nodes(), c.restart)
	eventually(t, "status names the expiry", func() bool {
		status := admin.run(failed, "status")
		return status.said("unreachable: wrong certificate: the certificate of node") && status.said("run ledgerlock renew")
	})
	for _, name := range []string{"node-1", "anchor-1"} {
		eventually(t, name+" logs the expiry", func() bool { return strings.Contains(c.Log(name), "expired at") })
	}
	admin.renew("30d", c.Path("node-1"), c.Path("node-2"), c.Path("node-3"))
	check(t, c.WaitHealthy(patient(t)))
}

func TestAMachineLosesItsOpenConnectionsWhenItsCertificateExpires(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	check(t, c.Stop("node-1"))
	c.admin().renew("8s", c.Path("node-1"))
	check(t, c.Restart("node-1"))
	eventually(t, "the node has had to dial its anchor again", func() bool { return strings.Contains(c.Log("anchor-1"), "expired at") })
	c.admin().renew("30d", c.Path("node-1"))
	check(t, c.WaitHealthy(patient(t)))
}

func TestAStrictStatusNamesAnExpiredAnchorUntilItIsRenewed(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin := c.admin()
	admin.renew("1s", c.Path("anchor-1"))
	eventually(t, "the status names it", func() bool {
		status := admin.spawn("status", "--strict", "--quick")
		return status.code() == failed && status.said("anchor-1: its certificate expired")
	})
	admin.renew("30d", c.Path("anchor-1"))
	admin.run(ok, "status", "--strict", "--quick", "--wait", patience.String())
}
