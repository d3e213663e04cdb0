package faults

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"
)

// chaos runs rounds of faults that overlap. The cluster must recover from each round that loses data.
type chaos struct {
	*run
	// reckless lets any number of nodes lose data at once. Otherwise one may, and either way one anchor.
	reckless bool
	saved    map[string][]string
	// damaged are the nodes that were ever corrupted. Damage can lie unnoticed, so they count as losing data for good.
	damaged map[string]bool
	// spared are machines that no round hits, and banned says which faults none uses.
	spared []string
	banned func(machineFault) bool
}

func (r *run) newChaos() chaos {
	return chaos{run: r, saved: map[string][]string{}, damaged: map[string]bool{}, banned: func(machineFault) bool { return false }}
}

func (r *run) chaos(reckless bool) {
	c := r.newChaos()
	c.reckless = reckless
	r.tell(order{Do: abuse, Gap: 10 * time.Second / time.Duration(min(r.Clients, clientsPerFleet))})
	if c.rounds(r.Duration); r.safetyOnly {
		return
	}
	r.tell(order{Do: spare})
	r.admin.calm(now())
	c.awaitRepair(nil)
}

// rounds begins one round after another for a time.
func (c chaos) rounds(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end) && c.ctx.Err() == nil; {
		if nodes, anchors := c.round(); len(nodes)+len(anchors) > 0 {
			if c.awaitRepair(nodes); c.safetyOnly {
				return
			}
		}
		c.revive()
		c.must(c.cluster.Crashed())
		c.wait(between(c.random, 0, 500*time.Millisecond))
	}
}

// round hits a few machines, or sometimes all, and returns those that lost data.
func (c chaos) round() (nodes, anchors []string) {
	var strikes sync.WaitGroup
	defer strikes.Wait()
	machines := slices.DeleteFunc(c.cluster.Machines(), func(name string) bool { return slices.Contains(c.spared, name) })
	c.random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	if c.random.IntN(5) > 0 {
		machines = machines[:1+c.random.IntN(3)]
	}
	for _, machine := range machines {
		if len(c.saved[machine]) == 0 || c.random.IntN(3) == 0 {
			c.saved[machine] = c.saveAnother(machine, c.saved[machine])
		}
		role, lost := "anchor", &anchors
		if slices.Contains(c.cluster.Nodes(), machine) {
			role, lost = "node", &nodes
		}
		f := c.draw(role)
		for !c.allows(f, machine, role == "node", len(*lost)) {
			f = c.draw(role)
		}
		if f.losesData {
			*lost = append(*lost, machine)
		}
		if f.lingers && role == "node" {
			c.damaged[machine] = true
		}
		s := strike{c.run, rand.New(rand.NewPCG(c.random.Uint64(), 0)), machine, c.saved[machine]}
		strikes.Go(func() {
			if s.wait(between(s.random, 0, 500*time.Millisecond)); s.ctx.Err() == nil {
				s.inject(role+" "+f.name, machine)
				s.must(f.do(s))
			}
		})
	}
	if emergency := c.random.IntN(2) == 0; c.random.IntN(2) == 0 {
		c.tryRotation(between(c.random, 0, time.Second), emergency)
	}
	return nodes, anchors
}

func (c chaos) draw(role string) machineFault {
	f := machineFaults[c.random.IntN(len(machineFaults))]
	f.losesData = f.losesData || f.endsMemory && role == "anchor"
	return f
}

// allows reports whether a machine may have a fault, when so many others of its role lose data in this round.
func (c chaos) allows(f machineFault, machine string, isNode bool, lost int) bool {
	switch {
	case c.banned(f), f.anchorsOnly && isNode, f.ofLinks && len(c.cluster.proxies) == 0:
		return false
	case isNode && c.reckless:
		return f.losesData || c.random.IntN(3) == 0
	case f.nodesOnly && !isNode, f.losesData && lost > 0:
		return false
	}
	return !f.lingers || !isNode || len(c.damaged) == 0 || c.damaged[machine]
}

// saveAnother copies a running machine's data directory, and keeps at most three copies.
func (r *run) saveAnother(machine string, saved []string) []string {
	if len(saved) == 3 {
		i := r.random.IntN(len(saved))
		r.must(os.RemoveAll(saved[i]))
		saved = slices.Delete(saved, i, i+1)
	}
	path, err := r.cluster.SaveData(machine)
	r.must(err)
	return append(saved, path)
}

// tryRotation asks for a rotation, which the faults may keep from finishing.
func (r *run) tryRotation(after time.Duration, emergency bool) {
	r.wait(after)
	r.inject(rotationName(emergency), "all shards")
	ctx, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	_, _ = r.admin.RotateKeys(ctx, emergency)
}

// revive restarts damaged nodes, as a service manager would: one that comes upon its damage may stop.
func (c chaos) revive() {
	for node := range c.damaged {
		if !c.cluster.Running(node) && c.ctx.Err() == nil {
			c.say("%s has stopped, and is started again", node)
			c.must(c.cluster.start(node))
		}
	}
}

// awaitRepair waits for a healthy cluster whose anchors are filled, after some machines have lost data. If a reckless run has
// hurt several nodes, the cluster may refuse service instead, and then the run checks safety alone.
func (c chaos) awaitRepair(lost []string) {
	hurt := maps.Clone(c.damaged)
	for _, node := range lost {
		hurt[node] = true
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.Bound)
	defer cancel()
	for {
		c.revive()
		err := c.cluster.WaitAnchored(ctx)
		switch {
		case err == nil:
		case sleep(ctx, 100*time.Millisecond):
			continue
		case c.reckless && len(hurt) > 1:
			c.say("the cluster refuses service: %v", err)
			c.revive()
			c.safetyOnly = true
		default:
			c.fail(fmt.Errorf("the cluster did not repair itself within %v: %w", c.Bound, err))
		}
		return
	}
}
