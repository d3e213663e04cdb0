package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// By chance, three seconds of losses can spare every packet by which a node measures itself. Here they do, and strike only its answers to clients.
func TestANodeThatLosesPacketsHandsOverWithinThreeSecondsWhicheverAreLost(t *testing.T) {
	const resentAfter = 200 * time.Millisecond
	c := newSpreadCluster(t).overTLS()
	l := c.startTimedLoad(9, 80*time.Millisecond)
	for at := time.Duration(0); at < 4*time.Second; at += 3 * resentAfter {
		c.After(at, func() {
			c.After(resentAfter, c.holdPipes(func(p *machine.Pipe) bool { return p.From == c.a.process && p.To.Identity.Role == pki.Client }))
		})
	}
	c.RunFor(3 * time.Second)
	known.Issue(t, "slow-node-keeps-its-shards", tookOver(moment, l.worstOver(time.Second)))
}
