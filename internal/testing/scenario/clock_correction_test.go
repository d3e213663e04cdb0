package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// slightly is too little for a status to name a node's clock as wrong.
const slightly = 20 * time.Second

// greetsWithin requires a node to tell the true time, give or take a margin.
func (c *cluster) greetsWithin(margin time.Duration, s *server) {
	c.t.Helper()
	earliest := machine.Epoch.Add(c.Now() - margin).Truncate(time.Millisecond)
	told := time.UnixMilli(c.connect(applianceID, s).hello.GetTimeMs())
	if now := machine.Epoch.Add(c.Now()); told.Before(earliest) || told.After(now.Add(margin)) {
		c.t.Fatalf("the greeting of %s is off by %v", s.Name, told.Sub(now))
	}
}

func TestOneSlightlyWrongClockIsCorrected(t *testing.T) {
	for _, skew := range []time.Duration{slightly, -slightly, time.Second, -time.Second} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			c := newCluster(t)
			c.RunFor(time.Minute)
			for _, step := range []func(){func() { c.a.Skew = skew }, c.a.restart, func() { c.c.kill(); c.RunFor(time.Minute) }, c.a.restart} {
				step()
				c.RunFor(time.Second)
				c.greetsWithin(moment, c.a)
				c.greetsWithin(0, c.b)
			}
		})
	}
}

// What a node has heard before the clocks were set must not keep it at their old time. A leap second sets them all.
func TestNodesFollowWhenMostClocksAreSetSlightly(t *testing.T) {
	for _, wrong := range []int{2, 3} {
		c := newCluster(t)
		for range 5 { // A routine survey may fall within one round's second.
			each(c.nodes[:wrong], func(s *server) { s.Skew = time.Second })
			c.RunFor(time.Minute)
			each(c.nodes, func(s *server) { s.Skew = 0 })
			c.RunFor(time.Second)
			each(c.nodes, func(s *server) { c.greetsWithin(0, s) })
		}
	}
}

// Each step comes when the next survey is seconds away, and a node would hold to the old time until then.
func TestNodesFollowEachSmallStepOfAllClocksAtOnce(t *testing.T) {
	c := newCluster(t)
	for range 5 {
		each(c.nodes, func(s *server) { s.Skew = time.Second })
		c.RunFor(time.Minute)
		each(c.nodes, func(s *server) { s.Skew = 0 })
		c.RunFor(time.Second / 4)
		each(c.nodes, func(s *server) { c.greetsWithin(0, s) })
	}
}

func TestSlowAnswersMoveNoRightClock(t *testing.T) {
	for _, slow := range []func(*cluster){
		func(c *cluster) { c.b.Delay, c.c.Delay = 4*moment, 4*moment },
		func(c *cluster) { c.a.DialTime = 4 * moment },
	} {
		c := newCluster(t)
		slow(c)
		for range 20 {
			c.RunFor(time.Second)
			c.greetsWithin(0, c.a)
		}
	}
}
