package scenario

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// justAfterALoss returns a client without a connection, whose last answer came a moment before a loss was accepted.
func justAfterALoss(t *testing.T) (*cluster, *ticketed) {
	c := newCluster(t, controlOnA)
	k, d := c.newTicketed("a"), c.newDesk()
	d.backUp(false)
	each([]*server{c.b, c.c}, (*server).kill)
	must.Do(d.acceptLoss())
	must.Equal(t, k.connections(), 0)
	return c, k
}

func TestNewIDKnowsOfALossThatHasJustBeenAccepted(t *testing.T) {
	c, k := justAfterALoss(t)
	c.ends(k.put("v3", ledgerlock.WithID(get(k.client, k.NewID))), "v3")
}

func TestAWriteKnowsOfALossThatHasJustBeenAccepted(t *testing.T) {
	_, k := justAfterALoss(t)
	v, _ := k.put("v3").wait()
	var broken error
	if errors.Is(v.Cause, ledgerlock.ErrTooOld) {
		broken = fmt.Errorf("the write ended %v", v)
	} else {
		must.Equal(t, v.Outcome, ledgerlock.Committed)
	}
	known.Issue(t, "write-just-after-a-loss-stays-unknown", broken)
}
