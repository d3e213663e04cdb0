package scenario

import (
	"strings"
	"testing"
	"time"

	servers "github.com/ledgerlock/ledgerlock/internal/server/cluster"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARestoredClusterServesOnSlowDisks(t *testing.T) {
	c, restore := backedUp(t)
	c.switchTo(restore())
	syncIn := func(d time.Duration) { each(c.servers(), func(s *server) { s.disk.SyncTime = d }) }
	syncIn(500 * time.Millisecond)
	c.RunFor(time.Minute)
	_, broken := c.newClient().head()
	must.Equal(t, broken == nil || strings.Contains(broken.Error(), servers.EpochPending), true)

	// Once its date is final, the same disks do no harm.
	syncIn(time.Millisecond)
	c.RunFor(patience)
	c.fill(2, 2)
	syncIn(500 * time.Millisecond)
	c.RunFor(patience)
	must.Equal(t, must.Get(c.newClient().head()).Version, 2)
	known.Issue(t, "restored-cluster-waits-for-quick-disks", broken)
}
