package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

func TestAPausedReplicaDoesNotRenewOverdueKeys(t *testing.T) {
	const period = 20 * time.Second
	c := newClusterWithControlApart(t, period)
	c.fill(1, 1)
	resume := c.a.process.Pause()
	c.RunFor(2 * period)
	c.nodes[3].kill()
	c.RunFor(3*period + time.Minute + patience)
	resume()
	c.RunFor(patience)
	c.awaitLeader(c.a)
	var broken error
	if !c.a.replica().GetFigures().GetOverdue() {
		broken = errors.New("it leads, and takes the keys for fresh")
	}
	known.Issue(t, "returning-replica-renews-overdue-keys", broken)
}
