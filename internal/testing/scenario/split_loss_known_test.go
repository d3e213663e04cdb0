package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The control group stops as soon as the split has begun, and the child then loses a commit.
func TestTheLossOfAChildThatTheMapCallsUnbornCanBeAccepted(t *testing.T) {
	c := newCluster(t, inUpperHalf, controlOnA)
	c.fill(1, 1)
	d := c.newDesk()
	d.backUp(false)
	c.beginSplit()
	c.RunUntil(patience, func() bool { return c.b.storesNamed("shard-3") != "" })
	c.a.kill()
	c.RunFor(time.Minute)
	restore := saveAll([]*server{c.b, c.c})
	c.fill(2, 2)
	restore()
	c.a.start()
	c.RunFor(time.Minute)
	must.Equal(t, c.b.hasJoined(1) && !c.b.hasJoined(3), true)
	err := d.acceptLossOf(3)
	must.Equal(t, err == nil || strings.Contains(err.Error(), "still being split"), true)
	known.Issue(t, "lost-split-child-cannot-be-accepted", err)
}
