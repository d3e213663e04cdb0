package faults

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// resizeSteps are an operator's acts, with the commands that an operator types.
var resizeSteps = []struct {
	name string
	do   func(*run)
}{
	{"node added", (*run).addNode},
	{"shards split", func(r *run) { r.operate("shard", "split", "--to", fmt.Sprint(2*r.Nodes)) }},
	{"live node removed", func(r *run) { r.operate("node", "remove", "node-1", "--folder-destroyed") }},
	{"another node added", (*run).addNode},
	{"dead node removed", func(r *run) {
		r.must(r.cluster.Kill("node-2"))
		r.operate("node", "remove", "node-2", "--folder-destroyed")
	}},
	{"anchor replaced", func(r *run) {
		r.must(r.cluster.PowerOff("anchor-1"))
		r.operate("anchor", "replace", "anchor-1", "--address", r.cluster.spare)
		r.must(r.cluster.start("anchor-1"))
	}},
}

// operate runs one of the admin's commands. One that makes no progress within the bound fails the run.
func (r *run) operate(args ...string) {
	_, err := r.command(r.ctx, append(args, "--timeout", r.Bound.String())...)
	r.must(err)
}

func (r *run) addNode() {
	r.operate("node", "add")
	r.must(r.cluster.Adopt())
	r.operate("shard", "list", "--wait")
}

func resize(r *run) {
	pause := r.Duration / time.Duration(len(resizeSteps)+1)
	r.quiet(pause)
	for _, step := range resizeSteps {
		at, began := r.inject(step.name, "begins"), time.Now()
		step.do(r)
		r.say("it took %v", time.Since(began).Round(time.Millisecond))
		r.wait(pause)
		r.latency(step.name, at, now(), everyone)
	}
	r.recovery()
}

// resizeUnderFire makes the same steps, while one node after another is killed, restored or wiped.
// With a node dead for good, the cluster has no other to spare, so the last steps meet no such fault.
func resizeUnderFire(r *run) {
	saved, err := r.cluster.save(r.cluster.Nodes())
	r.must(err)
	for _, step := range resizeSteps {
		r.wait(r.Duration / time.Duration(len(resizeSteps)))
		victims := r.cluster.Nodes()
		r.inject(step.name, "begins")
		if slices.Contains([]string{"dead node removed", "anchor replaced"}, step.name) {
			step.do(r)
			continue
		}
		working, done := context.WithCancel(r.ctx)
		go func() {
			defer done()
			step.do(r)
		}()
		// Each fault is given time to mend, so a step can end in spite of them, and no more than one disk is behind.
		for sleep(working, time.Duration(r.random.Int64N(int64(time.Second/2)))); working.Err() == nil; sleep(working, time.Second) {
			r.upset(victims[r.random.IntN(len(victims))], saved)
			r.recovery()
		}
	}
	r.recovery()
}

// upset restarts a node on its own disk, on one that was saved, or on none. It saves the one that it had.
func (r *run) upset(node string, saved map[string]string) {
	current, err := r.cluster.SaveData(node)
	r.must(err)
	switch names := []string{node}; r.random.IntN(3) {
	case 0:
		r.inject("node killed", node)
		r.must(r.cluster.start(node))
	case 1:
		r.inject("node restored", node)
		r.must(r.cluster.restore(names, saved))
	default:
		r.inject("node wiped", node)
		r.must(r.cluster.restore(names, nil))
	}
	saved[node] = current
}
