package faults

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// settleTime is how soon callers should stop seeing a slow machine.
const settleTime = 3 * time.Second

// slowdown makes a machine slow, and returns how to mend it.
type slowdown func(machine string) (mend func() error, err error)

// delaySyncs has strace hold back each of a machine's fsyncs.
func (c *cluster) delaySyncs(d time.Duration) slowdown {
	return func(machine string) (func() error, error) {
		tracer, err := local.Spawn(exec.Command("strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync",
			"-e", fmt.Sprint("inject=fsync,fdatasync:delay_exit=", d.Microseconds()), "-p", fmt.Sprint(c.Process(machine).PID())))
		if err != nil {
			return nil, err
		}
		return func() error {
			if !tracer.Running() {
				return fmt.Errorf("strace could not stay attached to %s: %w", machine, tracer.Wait())
			}
			return tracer.Kill()
		}, nil
	}
}

// spoilLinks gives weather to all that a machine sends to other machines. Its clients' links stay sound.
func (c *cluster) spoilLinks(w weather) slowdown {
	return func(machine string) (func() error, error) {
		heal := c.afflict(w, func(from, _ string) bool { return from == machine })
		return func() error { heal(false); return nil }, nil
	}
}

// starve lets a machine run for a fifth of the time, as a processor quota would.
func (c *cluster) starve(machine string) (mend func() error, _ error) {
	ctx, stop := context.WithCancel(context.Background())
	var starving sync.WaitGroup
	var err error
	starving.Go(func() {
		for err == nil && sleep(ctx, 20*time.Millisecond) {
			err = c.Pause(machine)
			sleep(ctx, 80*time.Millisecond)
			err = errors.Join(err, c.Resume(machine))
		}
	})
	return func() error {
		stop()
		starving.Wait()
		return err
	}, nil
}

func slowDisk(r *run) {
	c, d := r.cluster, r.Duration/3
	r.quiet(d)
	r.slowMachine(d, "anchor on a slow disk", c.Anchors()[0], c.delaySyncs(170*time.Millisecond))
	r.slowMachine(d, "node on a slow disk", c.Nodes()[0], c.delaySyncs(170*time.Millisecond))
}

func slowNetwork(r *run) {
	c, d := r.cluster, r.Duration/3
	r.quiet(d)
	r.slowMachine(d, "node on slow links", c.Nodes()[0], c.spoilLinks(weather{Delay: 100 * time.Millisecond}))
	r.slowMachine(d, "node on lossy links", c.Nodes()[1], c.spoilLinks(weather{Loss: 0.1}))
}

func starvedNode(r *run) {
	r.quiet(r.Duration / 2)
	r.slowMachine(r.Duration/2, "node starved", r.cluster.Nodes()[0], r.cluster.starve)
}

// slowMachine keeps one machine slow for settleTime and then d. Meanwhile every appliance must commit.
func (r *run) slowMachine(d time.Duration, name, machine string, slow slowdown) {
	comparable := r.quick()
	at := r.inject(name, machine)
	mend, err := slow(machine)
	if !r.must(err) {
		return
	}
	r.wait(settleTime)
	settled := now()
	r.wait(d)
	r.latency(name+", at first", at, settled, everyone)
	r.latency(fmt.Sprintf("%s, after %v", name, settleTime), settled, now(), everyone)
	r.tell(order{Do: commit})
	passedOver := comparable && r.awaitPassedOver(machine)
	r.must(mend())
	// Where the whole host is slow, no machine stands out, and none should give way.
	if comparable && !passedOver && r.quick() {
		r.fail(fmt.Errorf("%s still led a shard after %v, or the status did not name it", machine, r.Bound))
	}
	r.recovery()
}

// quick reports whether most of a few statuses, which each commit an entry in every shard, come within 50 ms.
func (r *run) quick() bool {
	const tries = 10
	quick := 0
	for range tries {
		began := time.Now()
		if _, err := r.admin.library.Admin().Status(r.ctx); err == nil && time.Since(began) < 50*time.Millisecond {
			quick++
		}
	}
	return quick >= tries-1
}

// awaitPassedOver reports whether the status comes to name a machine as slow, and as no shard's leader.
func (r *run) awaitPassedOver(machine string) (passedOver bool) {
	ctx, cancel := context.WithTimeout(r.ctx, r.Bound)
	defer cancel()
	_, _ = local.AwaitStatus(ctx, r.admin.library, func(s *admin.Status) bool {
		slow := s.SlowMachines()
		i := slices.IndexFunc(slow, func(line string) bool { return strings.HasPrefix(line, machine+":") })
		passedOver = i >= 0 && !slices.ContainsFunc(s.Shards, func(shard admin.ShardStatus) bool { return shard.Leader == machine })
		if passedOver {
			r.say("%s", slow[i])
		}
		return passedOver
	})
	return passedOver
}

// allSlow kills a node while every node's disk is slow. The others must elect leaders, and every appliance must commit.
func allSlow(r *run) {
	c := r.cluster
	r.setRate(r.Rate / 10)
	at := r.inject("all nodes on slow disks", c.Nodes())
	var mends []func() error
	for _, node := range c.Nodes() {
		if mend, err := c.delaySyncs(700 * time.Millisecond)(node); r.must(err) {
			mends = append(mends, mend)
		}
	}
	r.wait(r.Duration / 2)
	r.latency("all nodes on slow disks", at, now(), everyone)
	if len(mends) > 0 {
		r.must(mends[0]())
		at, mends = r.inject("node killed", c.Nodes()[0]), mends[1:]
		r.must(c.Kill(c.Nodes()[0]))
	}
	r.tell(order{Do: commit})
	r.say("every appliance has committed")
	r.wait(r.Duration / 2)
	r.latency("with a node killed too", at, now(), everyone)
	for _, mend := range mends {
		r.must(mend())
	}
	r.must(c.start(c.Nodes()[0]))
	r.recovery()
}
