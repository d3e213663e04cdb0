package e2e

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/local"
)

func TestWatchCommandStartsAtTheHeadAndOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.commit("one", "two")
	watch := a.spawn("watch", "config", "--json", "--heartbeat", "1s").willSay(`"version":2`)
	impatient := a.spawn("watch", "config", "--timeout", "1s").willSay("version 2")
	check(t, a.cluster.Kill("node-1"))
	watch.willSay("will keep trying")
	impatient.exits(failed).says("timed out after 1s")
	check(t, a.cluster.Restart("node-1"))
	a.commit("three", "four")
	watch.willSay(`"version":4`).terminate().says("in touch with the cluster again")

	log := a.run(ok, "log", "config", "--from", "2", "--json").verdicts()
	watched := watch.verdicts()
	for i := range max(len(log), len(watched)) {
		if len(log) != len(watched) || watched[i].Receipt != log[i].Receipt {
			t.Fatalf("the log is %+v: %s", log, watch)
		}
	}
	a.run(ok, "verify", file(t, []byte(strings.Split(watch.stdout.String(), "\n")[2])), "--ca", a.cluster.Path("ca.pem"), "--contents", file(t, []byte("four")))
	if out := a.run(ok, "watch", "config", "--from", "1", "--count", "2").says("version 1 ", "version 2 "); out.said("version 3") {
		t.Error(out)
	}
	a.run(failed, "watch", "config", "--from", "9").says("its head is 4")
}

// With four nodes, some watchers' nodes have no replica of their shards.
func TestWatchersUnderLoadMissNothingWhileNodesFail(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 4, Shards: 4, RotateEvery: 2 * time.Second})
	l := c.startLoad()
	ctx, cancel := context.WithCancel(t.Context())
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer cancel()
	reached := make([]atomic.Int64, 4*len(l.writers))
	for i := range reached {
		w, client := &l.writers[i%len(l.writers)], c.client()
		watchers.Go(func() {
			for value, err := range client.Watch(ctx, w.object, ledgerlock.Head{}, ledgerlock.WithHeartbeat(time.Second)) {
				if next := int(reached[i].Load()) + 1; err != nil || int(value.Head().Version) != next || !bytes.Equal(value.Contents, w.contents(next)) {
					if ctx.Err() == nil {
						t.Errorf("a watcher of %s wants version %d, and got %v: %v", w.object, next, value.Verdict, err)
					}
					return
				}
				reached[i].Add(1)
			}
		})
	}
	keepUp := func(when string) {
		l.progress()
		for i := range reached {
			committed := l.writers[i%len(l.writers)].commits.Load()
			eventually(t, fmt.Sprintf("watcher %d has version %d, %s", i, committed, when), func() bool { return reached[i].Load() >= committed || t.Failed() })
		}
	}
	keepUp("at first")
	check(t, c.Kill("node-1"))
	keepUp("with a node dead")
	check(t, c.Wipe("node-1"))
	check(t, c.Restart("node-1"))
	check(t, c.WaitHealthy(patient(t)))
	check(t, c.Pause("node-2"))
	keepUp("with a node paused")
	check(t, c.Resume("node-2"))
	check(t, c.WaitHealthy(patient(t)))
	check(t, c.Stop("node-3"))
	keepUp("with a node stopped")
	l.finish(1)
}
