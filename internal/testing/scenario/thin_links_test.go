package scenario

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// thinLinks limits the bytes a second on each connection between two nodes, in each direction.
func (c *cluster) thinLinks(rate int) {
	isNode := func(p *machine.Process) bool {
		return slices.ContainsFunc(c.nodes, func(s *server) bool { return s.Machine == p.Machine })
	}
	c.OnConnect = func(p *machine.Pipe) {
		if isNode(p.From) && isNode(p.To) {
			p.Rate, p.Back.Rate = rate, rate
		}
	}
	for _, p := range c.Pipes() {
		c.OnConnect(p)
	}
}

func TestLargeCommitCausesNoElectionOnThinLinks(t *testing.T) {
	for _, rate := range []int{1 << 20, 512 << 10, 200 << 10} {
		c := newCluster(t)
		k, terms := c.newClientAt(c.a), c.a.terms()
		c.thinLinks(rate)
		c.ends(k.put(strings.Repeat("x", proof.MaxContents)), "v1")
		c.RunFor(time.Second)
		must.Equal(t, c.a.terms(), terms)
	}
}

func TestLeaderThatIsCutOffWithinALargeEntryIsSoonReplaced(t *testing.T) {
	c := newCluster(t)
	k := c.newClientAt(c.a)
	c.thinLinks(200 << 10)
	k.put(strings.Repeat("x", proof.MaxContents))
	c.RunFor(time.Second)
	must.Equal(t, c.a.leads(), true)
	c.a.part(c.b, c.c)
	c.RunFor(2 * time.Second)
	must.Equal(t, c.a.replica().Leader, false)
	must.Equal(t, c.b.replica().Leader || c.c.replica().Leader, true)
}

// A frame of the copy takes longer than either end would wait for a silent peer.
func TestWipedNodeRepairsItselfOverAThinLink(t *testing.T) {
	for _, rate := range []int{200 << 10, 64 << 10} {
		c := newCluster(t)
		k := c.newClient()
		const size = 4 << 20
		for range 8 {
			must.Equal(t, get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
				return k.Put(ctx, object, make([]byte, size/8))
			}).Outcome, ledgerlock.Committed)
		}
		c.thinLinks(rate)
		c.c.restore(c.empty())
		c.RunFor(time.Duration(size/rate) * time.Second * 3 / 2)
		must.Equal(t, c.c.replica().Joined, true)
	}
}

// startLargeCommits has each of some clients commit the most that it may, once.
func (c *cluster) startLargeCommits(count int) *load {
	l := c.startLoad(count, proof.MaxContents, 0)
	c.RunFor(time.Second)
	l.stopped = true
	return l
}

func TestALeaderWhoseOwnLinksAloneAreThinIsReplaced(t *testing.T) {
	c := newRoomyCluster(t)
	c.OnConnect = func(p *machine.Pipe) {
		if p.From == c.a.process && (p.To == c.b.process || p.To == c.c.process) {
			p.Rate = 600 << 10
		}
	}
	for _, p := range c.Pipes() {
		c.OnConnect(p)
	}
	c.startLargeCommits(24)
	began := c.Now()
	c.ends(c.newClientAt(c.b).put("small"), "v1")
	if took := c.Now() - began; took > 9*time.Second {
		t.Errorf("a small commit took %v", took)
	}
}

func TestLeadersAreNotReplacedInTurnWhenAllLinksAreThin(t *testing.T) {
	c := newRoomyCluster(t)
	term := c.a.replica().Term
	c.thinLinks(600 << 10)
	l := c.startLargeCommits(16)
	c.RunFor(time.Minute)
	if elections := c.b.replica().Term - term; elections > 3 || l.commits < 4 {
		t.Errorf("%d elections and %d commits", elections, l.commits)
	}
}
