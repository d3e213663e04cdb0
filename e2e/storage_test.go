package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func (s shell) put(object, contents string) verdict {
	s.t.Helper()
	return s.with(contents).run(ok, "commit", object, "-", "--json").verdict("committed")
}

func (s shell) holds(object, contents string) {
	s.t.Helper()
	if got := s.run(ok, "get", object).stdout.String(); got != contents {
		s.t.Fatalf("%s holds %q, want %q", object, got, contents)
	}
}

// token runs a command that shows what is missing, and returns what confirms it.
func (s shell) token(args ...string) string {
	s.t.Helper()
	s.run(failed, args...).says("MISSING", "nothing has been changed")
	var shown struct{ Confirm string }
	check(s.t, json.Unmarshal([]byte(s.run(failed, append(args, "--json")...).stdout.String()), &shown))
	return shown.Confirm
}

func TestAHistoryRetentionIsSetOnARunningCluster(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin := c.admin()
	first := admin.put("config", "one")
	admin.put("config", "two")
	last := admin.put("config", "three")
	admin.run(ok, "retention").says("kept for ever")
	admin.run(usage, "retention", "--history", "-1h")
	admin.run(ok, "retention", "--contents", "90d").says("contents for 90d")
	admin.run(ok, "retention", "--history", "2s").says("kept for 2s")

	eventually(t, "the first version is dropped", func() bool { return admin.spawn("get", "config", "--version", "1").code() == failed })
	if log := admin.run(ok, "log", "config", "--json").says("dropped the history", "up to version 2"); len(log.verdicts()) != 1 {
		t.Errorf("want the head alone: %s", log)
	}
	admin.holds("config", "three")
	admin.run(ok, "resolve", "config", last.ID)
	tooOld := func() bool {
		retry := admin.with("one").spawn("commit", "config", "-", "--id", first.ID, "--json")
		if retry.code() == ok && retry.verdict("committed").Receipt.Version != 1 {
			t.Fatalf("it committed twice: %s", retry)
		}
		return retry.code() == unknown && retry.said("too old")
	}
	eventually(t, "the first ID is too old", tooOld)
	admin.run(unknown, "resolve", "config", first.ID).says("too old") // This drops the retry's intent.
	c.admin().run(ok, "reconcile", "config").says("dropped the history", "version 3")

	admin.run(ok, "retention", "--history", "0").says("kept for ever")
	c.each(c.Nodes(), c.Kill)
	c.each(c.Nodes(), c.restart)
	admin.put("config", "four")
	tooOld()
	admin.holds("config", "four")
}

// writing commits to some objects until the result is called, which returns their last receipts.
func writing(t *testing.T, client *ledgerlock.Client, objects int) (sample func() map[string]ledgerlock.Verdict, stop func()) {
	var mu sync.Mutex
	var writers sync.WaitGroup
	last := map[string]ledgerlock.Verdict{}
	ctx, cancel := context.WithCancel(t.Context())
	for i := range objects {
		writers.Go(func() {
			for object := fmt.Sprint("site/", i); ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				if v, _ := client.Put(ctx, object, []byte(rand.Text())); v.Outcome == ledgerlock.Committed {
					mu.Lock()
					last[object] = v
					mu.Unlock()
				}
			}
		})
	}
	stop = func() { cancel(); writers.Wait() }
	t.Cleanup(stop)
	return func() map[string]ledgerlock.Verdict {
		eventually(t, "every object has a version", func() bool {
			mu.Lock()
			defer mu.Unlock()
			return len(last) == objects
		})
		mu.Lock()
		defer mu.Unlock()
		sampled := last
		last = map[string]ledgerlock.Verdict{}
		return sampled
	}, stop
}

func TestABackupSeedsARepairAndRestoresACluster(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, backup := c.admin(), filepath.Join(t.TempDir(), "my backup")
	sample, stop := writing(t, c.client(), 8)
	admin.put("config", "kept")
	before := sample()
	admin.run(ok, "backup", "create", backup).says("is intact")
	admin.run(failed, "backup", "create", backup).says("not empty")
	sample()
	stop()
	lost := admin.put("config", "lost")

	damaged := filepath.Join(t.TempDir(), "damaged")
	check(t, local.CopyDir(backup, damaged))
	part := must(os.ReadFile(filepath.Join(damaged, "shard-1")))
	part[len(part)/2] ^= 1
	check(t, os.WriteFile(filepath.Join(damaged, "shard-1"), part, 0o400))
	admin.run(failed, "backup", "verify", damaged).says("shard-1", "damaged")
	admin.run(ok, "backup", "verify", backup)

	reseed := func(name string) error {
		check(t, errors.Join(c.Kill(name), c.Wipe(name)))
		admin.run(ok, "backup", "seed", backup, c.Path(name))
		return nil
	}
	check(t, errors.Join(reseed("node-1"), c.restart("node-1"), c.WaitHealthy(patient(t))))
	if !strings.Contains(c.Log("node-1"), "a backup does not complete the repair") {
		t.Errorf("the seed was not used:\n%s", c.Log("node-1"))
	}
	admin.holds("config", "lost")

	// With every disk put back to the backup, the cluster refuses.
	c.each(c.Nodes(), reseed)
	c.each(c.Nodes(), c.restart)
	c.admin().run(failed, "get", "config", "--timeout", "3s")
	admin.run(failed, "accept-loss", "1", "--from", backup).says("restore the whole cluster")
	salvage := t.TempDir()
	admin.run(ok, "backup", "create", salvage, "--salvage").says("salvaged")

	dir := filepath.Join(t.TempDir(), "restored")
	restore := []string{"restore", "--from", backup, "--dir", dir, "--root-keys", filepath.Join(c.Path("node-1"), "root-keys")}
	admin.run(failed, restore...).says("still run")
	c.each(c.Machines(), c.Kill)
	admin.run(failed, append(restore[:5:5], "--root-keys", file(t, bytes.Repeat([]byte("ab"), 32)))...).says("does not open the backup", "it lacks the root key")
	admin.run(failed, append(restore[:7:7], "--from", salvage)...).says("MISSING TOO", "shard 1")
	admin.run(ok, append(restore, oldClusterIsOff, "--confirm", admin.token(restore...))...)
	restored := cluster{Cluster: must(local.Launch(dir, must(local.Binary()))), t: t}
	t.Cleanup(func() { _ = restored.Close() })
	check(t, restored.WaitHealthy(patient(t)))
	if slices.ContainsFunc(restored.Machines(), func(name string) bool { return slices.Contains(c.Machines(), name) }) {
		t.Errorf("old identities among %v", restored.Machines())
	}
	for object, v := range before {
		if again := must(restored.client().Lookup(patient(t), object, v.ID)); !bytes.Equal(again.Statement(), v.Statement()) {
			t.Errorf("%v has become %v", v, again)
		}
	}
	admin.profile = restored.Path("admin.toml")
	admin.learnsOfLoss("config", lost)
	restored.admin().run(ok, "audit")
}

// learnsOfLoss is for a shell with proof of the lost version 2 of an object, whose version 1 is "kept".
func (s shell) learnsOfLoss(object string, lost verdict) {
	s.t.Helper()
	s.learnsOfLossAs(object, lost, "accepted the loss of what followed version 1", "proof of version 2")
}

// learnsOfLossAs is learnsOfLoss with the words in which the client is told.
func (s shell) learnsOfLossAs(object string, lost verdict, told ...string) {
	s.t.Helper()
	other := newShell(s.t, s.profile)
	other.holds(object, "kept")
	other.with("lost").run(unknown, "commit", object, "-", "--id", lost.ID).says("too old", "it needs a new ID", "to drop its intent")
	other.run(unknown, "lookup", object, lost.ID).says("too old", "it needs a new ID")
	other.run(unknown, "resolve", object, lost.ID).says("too old", "it needs a new ID")
	other.put(object, "another")

	s.run(failed, "get", object).says(told...)
	s.with("blind").run(failed, "commit", object, "-", "--expect", "3")
	s.run(unknown, "resolve", object, s.newID()).says("ledgerlock reconcile " + object + " --acknowledge-loss")
	s.run(failed, "reconcile", object)
	s.run(ok, "reconcile", object, "--acknowledge-loss").says("acknowledged", "committed", "at version 2")
	s.holds(object, "another")
	if v := s.put(object, "again"); v.Receipt.Version != 3 {
		s.t.Errorf("want version 3: %+v", v)
	}
}

func TestAcceptingTheLossOfAHaltedShard(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	admin, saved := c.admin(), map[string]string{}
	admin.put("config", "kept")
	idle := c.client()
	session := must(idle.Open(patient(t), "other"))
	c.each(c.Machines(), c.Kill)
	c.each(c.Machines(), func(name string) (err error) { saved[name], err = c.SaveData(name); return err })
	c.each(c.Machines(), c.restart)
	admin.run(ok, "keys", "rotate", "--emergency")
	lost := admin.put("config", "lost")
	must(idle.Head(patient(t), "other")) // so that it holds keys which the cluster is about to forget
	c.each(c.Machines(), c.Kill)
	c.each(c.Machines(), func(name string) error { return c.RestoreData(name, saved[name]) })
	check(t, c.HideRestore(patient(t)))
	c.each(c.Machines(), c.restart)
	admin.run(failed, "get", "config").says("rolled back")

	backup := t.TempDir()
	admin.run(failed, "backup", "create", backup, "--timeout", "10s").says("--salvage")
	admin.run(ok, "backup", "create", backup, "--salvage").says("salvaged")
	accept := []string{"accept-loss", "1", "--from", backup}
	if shown := admin.run(failed, append(accept, "--confirm", "yes")...).says("does not confirm", "an earlier one may have more"); shown.said("STILL HAS") {
		t.Errorf("a halted shard has nothing more to salvage: %s", shown)
	}
	accept = append(accept, "--confirm", admin.token(accept...))
	admin.run(ok, accept...).says("Shard 2 serves in place of shard 1, in epoch 1")
	admin.run(ok, accept...)
	admin.run(failed, "accept-loss", "2", "--from", backup).says("knows of no loss")
	admin.learnsOfLoss("config", lost)
	c.admin().run(ok, "audit")

	if v := must(session.Commit(patient(t), session.Head(), nil)); v.Outcome != ledgerlock.Closed || v.Closure.Reason != ledgerlock.Fenced {
		t.Errorf("a session from before the loss: %v", v)
	}
	if v := must(idle.Put(patient(t), "other", nil)); v.Outcome != ledgerlock.Committed {
		t.Errorf("a client from before the loss: %v", v)
	}
}

func TestAcceptingTheLossOfAShardWhoseNodesAreGone(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 5, Shards: 5})
	client, backup := c.client(), t.TempDir()
	status := must(client.Admin().Status(patient(t)))
	nodesOf := func(s admin.ShardStatus) (names []string) {
		for _, r := range s.Replicas {
			names = append(names, r.Node)
		}
		return names
	}
	admin := c.admin()
	var shard uint32
	var gone []string // two of a shard's nodes, of which the control group can spare one
	for _, s := range status.Shards[1:] {
		names := nodesOf(s)
		if i := slices.IndexFunc(names, func(name string) bool { return !slices.Contains(nodesOf(status.Shards[0]), name) }); i >= 0 {
			shard, gone = s.ID, []string{names[i], names[(i+1)%len(names)]}
		}
	}
	object := ""
	for i := 0; object == ""; i++ {
		if name := fmt.Sprint("site/", i); must(client.Put(patient(t), name, []byte("kept"))).Receipt.Shard == shard {
			object = name
		}
	}
	admin.run(ok, "backup", "create", backup, "--shard", fmt.Sprint(shard))
	lost := admin.put(object, "lost")
	c.each(gone, c.Kill)

	accept := []string{"accept-loss", fmt.Sprint(shard), "--from", backup, "--timeout", patience.String()}
	admin.run(ok, append(accept, "--confirm", admin.token(accept...))...)
	admin.learnsOfLoss(object, lost)

	// They come back with the old shard's disks, and a majority of it.
	c.each(gone, c.restart)
	check(t, c.WaitHealthy(patient(t)))
	c.admin().holds(object, "again")
	c.admin().run(ok, "audit") // only now, since another shard had its majority on those nodes too
}

func TestAScrubMendsWhatHasRottedOnEveryNode(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{Shards: 1, ElectionTimeout: 150 * time.Millisecond})
	client, contents := c.client(), incompressible(ledgerlock.MaxContents)
	const versions = 112         // over three segments
	var samples [versions][]byte // of each one's ciphertext
	session := must(client.Open(patient(t), "config"))
	for i := range samples {
		request := must(session.Prepare(patient(t), must(client.Head(patient(t), "config")), contents))
		samples[i] = bytes.Clone(must(request.MarshalBinary())[len(contents)/2:][:32])
		if v := must(client.Submit(patient(t), request)); v.Outcome != ledgerlock.Committed {
			t.Fatal(v)
		}
	}
	// A start reads the newest segment that a store points into, and the log after it. The damage must lie before those.
	written := time.Now()
	must(client.Head(patient(t), "config")) // one more entry, so that one more checkpoint is due
	eventually(t, "every node has made a checkpoint since", func() bool {
		return !slices.ContainsFunc(c.Nodes(), func(name string) bool {
			return !slices.ContainsFunc(must(filepath.Glob(filepath.Join(c.DataDir(name), "store", "shard-1", "*.sst"))), func(path string) bool {
				info, err := os.Stat(path)
				return err == nil && info.ModTime().After(written)
			})
		})
	})
	c.each(c.Nodes(), c.Stop)
	candidates := samples[11:72] // A segment that has too much garbage is emptied, so these lie in more than one.
	for _, name := range c.Nodes() {
		// Another version on each node. A checkpoint copies the contents of a segment that is still sparse, and nothing reads those in the log.
		tables := must(filepath.Glob(filepath.Join(c.DataDir(name), "store", "shard-1", "*.sst")))
		i := slices.IndexFunc(candidates, func(sample []byte) bool {
			return !slices.ContainsFunc(tables, func(path string) bool { return bytes.Contains(read(path), sample) })
		})
		if i < 0 {
			t.Fatalf("the store of %s points to none of these contents", name)
		}
		// A request that was sent twice is in the log twice, so every copy rots.
		sample, copies := candidates[i], 0
		candidates = candidates[i+1:]
		rotten := append([]byte{sample[0] ^ 1}, sample[1:]...)
		for _, path := range must(filepath.Glob(filepath.Join(c.DataDir(name), "log", "*"))) {
			if segment := read(path); bytes.Contains(segment, sample) {
				copies++
				check(t, os.WriteFile(path, bytes.ReplaceAll(segment, sample, rotten), 0o600))
			}
		}
		t.Logf("%s has copied %d of the versions that might have rotted, and has the next in %d segments", name, i, copies)
		if copies == 0 {
			t.Fatalf("the log of %s lacks the contents", name)
		}
	}
	c.each(c.Nodes(), c.restart)
	for _, name := range c.Nodes() {
		eventually(t, name+" has mended its copy", func() bool { return strings.Contains(c.Log(name), "mended_from_peers=1 still_damaged=0") })
	}
	for version := range ledgerlock.Version(versions) {
		if !bytes.Equal(must(client.GetVersion(patient(t), "config", version+1)).Contents, contents) {
			t.Errorf("version %d has changed", version+1)
		}
	}
}
