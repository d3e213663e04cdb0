package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// This limit is missed in only some runs. So the test looks until it is missed, for long enough that any seed shows it.
func TestCommitsAlwaysKeepAThirdOfTheirRateBesideBackgroundWork(t *testing.T) {
	var broken error
	for try := 0; try < 30 && broken == nil; try++ {
		c := newFullCluster(t)
		c.RunFor(time.Duration(try) * moment) // This gives each try another run.
		for range 7 {                         // A backup of many shards has as many copies under way.
			c.After(wholeRead, func() { c.beginBackup() })
		}
		if alone, beside, _ := c.shareBesideBackgroundWork(); beside < alone/3 {
			broken = fmt.Errorf("in try %d, %d commits beside the background work, and %d without it", try+1, beside, alone)
		}
	}
	known.Issue(t, "background-work-takes-most-commits", broken)
}

// By chance, three seconds of losses can spare every packet by which a node measures itself. Here they do, and strike only its answers to clients.
func TestANodeThatLosesPacketsHandsOverWithinThreeSecondsWhicheverAreLost(t *testing.T) {
	const resentAfter = 200 * time.Millisecond
	c := newSpreadCluster(t)
	l := c.startTimedLoad(9, 80*time.Millisecond)
	for at := time.Duration(0); at < 4*time.Second; at += 3 * resentAfter {
		c.After(at, func() {
			c.After(resentAfter, c.holdPipes(func(p *machine.Pipe) bool { return p.From == c.a.process && p.To.Identity.Role == pki.Client }))
		})
	}
	c.RunFor(3 * time.Second)
	known.Issue(t, "slow-node-keeps-its-shards", tookOver(moment, l.worstOver(time.Second)))
}
