package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Pebble's compactions are off in a scenario, so the test reports their damage as Pebble would.
func TestAStoreThatCannotBeCompactedStaysWhileTheQuorumNeedsIt(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 3)
	var reports []func(error)
	c.b.tune = func(o *pebble.Options) { reports = append(reports, o.EventListener.BackgroundError) }
	c.b.restart()
	must.Equal(t, c.b.joins(), true)
	c.c.kill()
	reports[1](fmt.Errorf("%w: a block fails its checksum", pebble.ErrCorruption)) // The control group's store is opened first.
	for version := 4; version <= 8; version++ {
		c.fill(version, version)
		c.RunFor(30 * time.Second)
	}
	must.Equal(t, c.b.replica().Joined && c.b.replica().Store.Damage != "", true)

	c.c.start()
	c.RunFor(time.Minute)
	must.Equal(t, c.b.replica().Joined && c.b.replica().Store.Damage == "", true)
	c.a.kill()
	c.fill(9, 9)
}
