package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

// One entry has a retry for each of the two damaged records, and the sound replica is down.
func TestTwoReplicasWithoutRoomGetPastAnEntryThatNeitherCanApply(t *testing.T) {
	var broken error
	for try := 0; try < 12 && broken == nil; try++ { // The schedule decides whether they share an entry.
		c := newCluster(t)
		verdicts := c.damagedRecords()
		c.fillUp(c.a, c.b)
		c.c.kill()
		c.b.kill()
		c.RunFor(time.Second)
		for _, i := range []int{3, 13} { // They wait for a leader together.
			c.send(applianceID, c.a, resolveRequest(verdicts[i].ID))
		}
		c.RunFor(time.Duration(try) * 7 * time.Millisecond)
		c.b.start()
		c.RunFor(time.Minute)
		v, _ := c.newClient().put("next").wait()
		broken = v.Cause
	}
	known.Issue(t, "repair-needs-room-for-a-copy", broken)
}
