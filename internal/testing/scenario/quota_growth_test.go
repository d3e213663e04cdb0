package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAClientsGrowthOutlastsItsLeader(t *testing.T) {
	for name, fault := range map[string]func(*cluster){
		"the leader dies":   func(c *cluster) { c.a.kill() },
		"all nodes restart": func(c *cluster) { each(c.nodes, (*server).restart) },
		"the leader is wiped": func(c *cluster) {
			c.a.restore(c.empty())
			must.Equal(t, c.a.joins(), true)
			c.awaitLeader(c.a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.setQuota(tenantID.Name, admin.Quota{Growth: roomForFive})
			k := c.newClientOn(tenantID, c.NewDisk("state"))
			for version := 1; version <= 5; version++ {
				c.ends(k.store(0, block), fmt.Sprint("v", version))
			}
			fault(c)
			c.RunFor(patience)
			c.overQuota(k.store(0, block), "growth limit")

			each(slices.Concat(c.nodes, c.anchors), func(s *server) { s.Skew = 5 * time.Hour }) // This gives back one commit's worth.
			each(slices.Concat(c.nodes, c.anchors), (*server).restart)
			c.RunFor(patience)
			k = c.newClientOn(tenantID, c.NewDisk("state"))
			c.ends(k.store(1, block), "v1")
			c.overQuota(k.store(1, block), "growth limit")
		})
	}
}
