package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestANodeOutlastsAFullDiskThatShowsOnlyAtTheSync(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	c.c.disk.FailNext = machine.FullAtSync
	c.fill(2, 3)
	c.RunFor(patience)
	must.Do(c.c.err)
	c.b.kill()
	c.fill(4, 4)
	c.c.process.PowerOff()
	c.a.restore(c.empty())
	c.c.start()
	c.RunFor(patience)
	c.holds(4)
}

// The first sync of a start is that of the log's directory.
func TestANodeStartsThoughItsFirstSyncFindsTheDiskFull(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 2)
	c.c.kill()
	c.c.disk.FailNext = machine.FullAtSync
	c.c.start()
	c.RunFor(patience)
	must.Equal(t, c.c.disk.FailNext, 0)
	must.Equal(t, c.c.err, nil)
	c.b.kill()
	c.fill(3, 3)
}
