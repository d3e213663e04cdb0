package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

// Only some schedules show this, so it tries one seed after another, from one that showed it when the test was written.
func TestStarvedNodesKeepTheirFirstLeaderAfterAPowerCut(t *testing.T) {
	const first, seeds = 12, 400
	way := allSlow["starved, and disks of 0.7 s"]
	write := way.nodes + way.anchors + 8*way.lateness
	defer func(given uint64) { *seed = given }(*seed)
	var broken error
	for *seed = first; *seed < first+seeds && broken == nil; *seed++ {
		t.Run(fmt.Sprint(*seed), func(t *testing.T) {
			c := newRoomyCluster(t)
			l := c.startLoad(2, 100, 50*time.Millisecond)
			c.RunFor(time.Second)
			each(c.nodes, func(s *server) { s.disk.SyncTime, s.Lateness = way.nodes, way.lateness })
			each(c.anchors, func(s *server) { s.disk.SyncTime = way.anchors })
			c.RunFor(3 * write)
			each(c.nodes, (*server).losePower)
			c.RunFor(moment)
			before, limit := l.commits, 5*time.Second+25*write
			if !c.RunUntil(limit, func() bool { return l.commits > before+4 }) {
				broken = fmt.Errorf("with seed %d, %d commits in %v", *seed, l.commits-before, limit)
			}
		})
	}
	known.Issue(t, "slow-nodes-elect-twice", broken)
}
