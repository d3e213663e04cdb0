package e2e

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestWatchCommandStartsAtTheHeadAndOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.commit("one", "two")
	watch := a.spawn("watch", "config", "--json", "--heartbeat", "1s").willSay(`"version":2`)
	impatient := a.spawn("watch", "config", "--timeout", "6s").willSay("version 2")
	check(t, a.cluster.Kill("node-1"))
	watch.willSay("will keep trying")
	impatient.exits(failed).says("timed out after 6s")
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

// Their names need several messages between nodes, and each node in turn loses them all.
func TestOneClientWatchesThousandsOfObjects(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	client, writer := c.client(), c.client()
	ctx, cancel := context.WithCancel(t.Context())
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer cancel()
	var names []string
	var seen atomic.Int64
	for i := range 1500 {
		name := fmt.Sprintf("%0512d", i)
		names = append(names, name)
		watchers.Go(func() {
			for _, err := range client.Watch(ctx, name, ledgerlock.Head{}, ledgerlock.WithoutContents()) {
				if seen.Add(1); err != nil && ctx.Err() == nil {
					t.Error(err)
				}
			}
		})
	}
	for round, node := range c.Nodes() {
		fill(t, writer, names)
		eventually(t, "every watch has its version", func() bool { return int(seen.Load()) == (round+1)*len(names) || t.Failed() })
		check(t, c.Kill(node))
		check(t, c.Restart(node))
	}
}

func TestRevocationEndsAWatchAndLeavesAnAgentItsFile(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	a := c.appliance("config")
	a.profile = filepath.Join(t.TempDir(), "profile")
	c.admin().run(ok, "enroll", "site-1", "--read", "config", "--out", a.profile)
	a.commit("one")
	watch, agent := a.spawn("watch", "config").willSay("version 1"), a.agent("")
	a.ran("1=one")
	c.admin().run(ok, "revoke", "site-1")
	a.commit("two")
	agent.willSay("revoked")
	if watch.exits(failed).says("revoked").said("version 2") || textOf(a.file) != "one" {
		t.Fatalf("a revoked client got a later version: %s\n%s", watch, agent)
	}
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
