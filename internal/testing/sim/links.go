package sim

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// These faults break the way from one machine to another, and leave both of them running.

// linkBound is how long a call may take beside one broken link. It is in proportion to no time-out, since a client's are fixed.
// If a node also goes on losing packets, every majority may need it, and each hop then waits for TCP to send those again.
func (s *sim) linkBound() time.Duration {
	if s.staysSlow != nil && s.staysSlow.machine.Loss > 0 {
		return 2 * progressBound
	}
	return 10 * time.Second
}

// linkFault breaks a link, and returns how to mend it.
type linkFault struct {
	name string
	do   func(w *machine.World, from, to *machine.Machine) (heal func())
}

var linkFaults = []linkFault{
	{"one-way cut", (*machine.World).Cut},
	{"blocked port", (*machine.World).BlockPort},
	{"blocked dials", (*machine.World).BlockDials},
	{"low MTU", func(w *machine.World, from, to *machine.Machine) func() { return w.DropLarge(from, to, 1200) }},
	{"no jumbo frames", func(w *machine.World, from, to *machine.Machine) func() { return w.DropLarge(from, to, 4000) }},
}

// filterLink breaks a link of the program during the storm, in either direction.
func (s *sim) filterLink(p *program, at scene) bool {
	other := at.other
	if other == nil || other == p {
		other = pick(s, s.programs(pki.Node, pki.Anchor)...)
	}
	if s.Chance(0.5) {
		p, other = other, p
	}
	s.until(s.elections(2, 30), pick(s, linkFaults...).do(s.World, p.machine, other.machine))
	return true
}

// outliveBrokenLink breaks one link of a cluster that has recovered. Until it is mended, every shard must commit through
// each node within linkBound, for a client that can reach no other. Each node's status must name that link.
// The cluster must have been flawless.
func (s *sim) outliveBrokenLink(c *caller) {
	var nodes []*program
	for _, info := range s.current.Nodes {
		nodes = append(nodes, s.nodes[info.Id-1].programs[0])
	}
	order, kind := s.Rand.Perm(len(nodes)), pick(s, linkFaults...)
	from, to := nodes[order[0]], nodes[order[1]]
	s.note("lasting fault: "+kind.name, "from", from, "to", to)
	heal := kind.do(s.World, from.machine, to.machine)
	defer heal()
	if s.Chance(0.5) {
		s.resetBetween(from, to)
	}
	named := s.counts["broken links named"]
	var visitors []*machine.Process
	for _, node := range []*program{from, to, pick(s, nodes...)} {
		visitors = append(visitors, s.startAsAdmin("visitor", func(c *caller) {
			for _, other := range nodes {
				if other != node {
					s.Part(c.process.Machine, other.machine)
				}
			}
			c.within(progressBound, func(ctx context.Context) { _, _ = c.library.NewID(ctx) }) // This finds the node.
			for _, object := range s.names {
				s.decidesInTime(c, node, object)
			}
			s.namesLink(c, node, from, to)
		}))
	}
	for slices.ContainsFunc(visitors, (*machine.Process).Alive) {
		host.Sleep(context.Background(), c.process, s.election)
	}
	if named = s.counts["broken links named"] - named; named != len(visitors) {
		s.failf("only %d of %d visitors have seen the broken link named", named, len(visitors))
	}
}

// flawless waits until the cluster could lose any one machine. A wrong clock, or damage that is not mended yet, may never let it.
func (s *sim) flawless(c *caller) (flawless bool) {
	c.within(10*s.election, func(ctx context.Context) {
		for ; !flawless && ctx.Err() == nil; host.Sleep(ctx, c.process, s.election) {
			status, err := c.library.Admin().Status(ctx)
			flawless = err == nil && status.Healthy() && len(status.Problems()) == 0
		}
	})
	return flawless
}

// decidesInTime commits small or large contents, and reads the head back.
func (s *sim) decidesInTime(c *caller, through *program, object string) {
	c.within(s.linkBound(), func(ctx context.Context) {
		id, err := c.library.NewID(ctx)
		if err == nil {
			padding := make([]byte, pick(s, 0, 12<<10))
			rand.Read(padding)
			contents := append(s.contents(), padding...)
			var v ledgerlock.Verdict
			v, err = c.Put(ctx, check.Change{Object: object, ID: id, Contents: contents[:min(len(contents), 24<<10)]})
			s.counts["verdicts beside a broken link: "+v.Outcome.String()]++
		}
		if ctx.Err() == nil {
			_, err = c.Get(ctx, object)
		}
		if ctx.Err() != nil {
			s.failf("beside one broken link, %s gives no answer on %s within %v: %v", through.Name, object, s.linkBound(), err)
		}
	})
}

func (s *sim) namesLink(c *caller, through, from, to *program) {
	var problems []string
	named := false
	c.within(s.linkBound(), func(ctx context.Context) {
		for ; !named && ctx.Err() == nil; host.Sleep(ctx, c.process, s.election) {
			if status, err := c.library.Admin().Status(ctx); err == nil {
				problems = status.Problems()
				named = slices.ContainsFunc(status.BrokenLinks, func(l admin.BrokenLink) bool { return l.From == from.Name && l.To == to.Name })
			}
		}
	})
	if !named {
		s.failf("the status of %s does not name the link from %s to %s: %q", through.Name, from.Name, to.Name, problems)
	}
	s.counts["broken links named"]++
}
