package faults

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// background runs a repair, a split and a backup together, twice. The second time every node loses power amid them.
// None of that work counts as a fault, so the checker bounds each call's wait, from the moment that the nodes start again.
func background(r *run) {
	nodes := r.cluster.Nodes()
	r.quiet(r.Duration / 2)
	for round, name := range []string{"background work", "a power cut amid background work"} {
		r.inject("node wiped", nodes[round])
		r.must(r.cluster.restore(nodes[round:round+1], nil))
		began := r.inject("split and backup begun", round+1)
		var work sync.WaitGroup
		work.Go(func() { r.operate("shard", "split", fmt.Sprint(round+1)) })
		work.Go(func() { r.operate("backup", "create", filepath.Join(r.Dir, fmt.Sprint("backup-", round))) })
		calm := began
		if round == 1 {
			r.wait(r.Duration / 50)
			r.inject("power cut", nodes)
			r.must(errors.Join(each(nodes, r.cluster.Kill), each(nodes, r.cluster.uncache), each(nodes, r.cluster.start)))
			calm = now()
		}
		work.Wait()
		r.recovery()
		r.say("all is done after %v", time.Duration(now()-began).Round(time.Millisecond))
		r.wait(r.Duration / 20)
		r.admin.record.Record(check.Event{Op: check.Calm, Start: calm, End: now()})
		r.latency(name, began, now(), everyone)
	}
}

// uncache drops a machine's files from the page cache, as far as they have been written back.
func (c *cluster) uncache(name string) (err error) {
	files, _ := listFiles(c.DataDir(name))
	for _, f := range files {
		err = errors.Join(err, dropFromCache(f.path))
	}
	return err
}

// overload doubles the load again and again, until every appliance always has a call under way.
// No replica may have to leave its group for that, and it is no fault, so the checker bounds each call's wait.
func overload(r *run) {
	step := r.Duration / 8
	r.admin.calm(now())
	r.quiet(step)
	copies := r.cluster.copies()
	cost := r.measureCost()
	r.inject("overload", "all clients")
	for _, times := range []float64{2, 4, 8, 16, 16} {
		from := now()
		r.setRate(times * r.Rate)
		r.wait(step)
		r.latency(fmt.Sprintf("%.0f calls/s offered", times*r.Rate), from, now(), everyone)
	}
	r.setRate(r.Rate)
	for i := range 6 {
		from := now()
		r.wait(step / 3)
		r.latency(fmt.Sprintf("from %v after the overload", time.Duration(i)*step/3), from, now(), everyone)
	}
	cost("the overload", r.Clients)
	r.recovery()
	if left := r.cluster.copies() - copies; left > 0 {
		r.fail(fmt.Errorf("replicas left their groups %d times under the overload", left))
	}
}

// copies counts the times that a replica has had to copy its way back into its group.
func (c *cluster) copies() (n int) {
	for _, node := range c.Nodes() {
		n += strings.Count(c.Log(node), `msg="adopted a log"`)
	}
	return n
}
