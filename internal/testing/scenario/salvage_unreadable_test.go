package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestASalvageReadsOrNamesAStoreThatWasKeptAsUnreadable(t *testing.T) {
	c := newCluster(t)
	c.sealedVersions(40, 1500)
	each(c.servers(), (*server).kill)
	c.a.move("store/shard-1", "store/shard-1.unreadable")
	c.a.start()
	d := c.newDesk()
	census := d.census(d.backUp(true))
	must.Equal(t, census.Receipts+census.LoggedCommits, 40)

	c.a.kill()
	must.Do(c.a.store.MkdirAll("store/shard-1.unreadable-2", 0o700))
	c.a.start()
	c.names(c.newDesk().backUp(true).Parts[0], "a's store of a former replica")
}
