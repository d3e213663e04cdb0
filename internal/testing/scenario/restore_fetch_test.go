package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/operator/fetch"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/hosting"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

var commanderID = pki.Identity{Role: pki.Admin, Name: "restore-tag"}

// fetchers are the nodes of a restore that fetch their own shards, with the desk that commands them.
type fetchers struct {
	*chronicle
	vault    *vault
	desk     *desk
	machines *pb.ClusterMap
	servers  []*server
	// saved has the map in each node's folder, and reads counts how often each has opened each object.
	saved map[*server]*pb.ClusterMap
	reads map[*server]map[string]int
	// mirrors has what a node gets in place of some objects. It finds none where that is nil.
	mirrors map[*server]map[string][]byte
	// keepsHistory is as in rescue.Archive, and the new cluster then has no retention.
	keepsHistory bool
}

// fetchPlan is what a command has made of the source.
type fetchPlan struct {
	*pb.FetchStart
	fetched *fetch.Fetched
	// run is that of the command which has fetched.
	run string
}

func (c *chronicle) newFetchers(v *vault, count int) *fetchers {
	f := &fetchers{
		chronicle: c, vault: v, desk: c.newDesk(), machines: &pb.ClusterMap{Settings: c.layout.Settings.CloneVT()},
		saved: map[*server]*pb.ClusterMap{}, reads: map[*server]map[string]int{}, mirrors: map[*server]map[string][]byte{},
	}
	f.machines.Settings.Replicas = 3
	anchors := []string{"anchor-1-tag", "anchor-2-tag", "anchor-3-tag"}
	for _, name := range anchors {
		f.machines.Anchors = append(f.machines.Anchors, &pb.AnchorInfo{Name: name, Address: name})
	}
	for i := range count {
		info := &pb.NodeInfo{Name: fmt.Sprint("node-", i, "-tag"), Address: string(rune('a' + i)), Anchors: anchors}
		s := c.newServer(pki.Identity{Role: pki.Node, Name: info.Name}, f.serve)
		s.Name, f.reads[s], f.mirrors[s] = info.Address, map[string]int{}, map[string][]byte{}
		must.Do(s.store.MkdirAll("store", 0o700))
		f.machines.Nodes, f.servers = append(f.machines.Nodes, info), append(f.servers, s)
	}
	each(c.servers(), (*server).kill)
	each(f.servers, (*server).start)
	return f
}

// serve is `ledgerlock serve` on a folder that may have no map yet.
func (f *fetchers) serve(s *server, p *machine.Process) error {
	if f.saved[s] == nil {
		must.Do(s.store.MkdirAll("store", 0o700))
		top := must.Get(s.store.OpenDir(""))
		must.Do(errors.Join(top.Sync(), top.Close()))
		n := &fetch.Node{
			Runtime: p, Listener: p.Listen(s.Name), Logger: quiet, Commander: commanderID.Name, LogDir: p.Dir(s.disk),
			Stores: store.Config{FS: s.store, Dir: "store", Tune: s.tuneStore},
			Links: func([]byte) (fetch.LinkReader, error) {
				return linksTo{objects.Unreliable(p, f.vault.store, &objects.Conditions{Delay: 20 * time.Millisecond}), f.reads[s], f.mirrors[s]}, nil
			},
			RootKeys: func() []string { return nil },
			SaveMap:  func(m *pb.ClusterMap) error { f.saved[s] = m; return nil },
		}
		if started, err := n.Run(p.Context()); !started {
			return err
		}
	}
	return f.nodeMain(f.saved[s], f.saved[s].NodeNamed(s.identity.Name))(s, p)
}

// linksTo takes an object's name for its link.
type linksTo struct {
	store  backup.Store
	reads  map[string]int
	mirror map[string][]byte
}

func (l linksTo) Open(ctx context.Context, link func() (string, error)) (io.ReadCloser, error) {
	name, err := link()
	if err != nil {
		return nil, err
	}
	l.reads[name]++
	if data, differs := l.mirror[name]; data != nil {
		return io.NopCloser(bytes.NewReader(data)), nil
	} else if differs {
		return nil, fs.ErrNotExist
	}
	return l.store.Open(ctx, name)
}

func (f *fetchers) command(p *machine.Process) fetch.Command {
	return fetch.Command{
		Runtime: p, Network: p, Progress: func(string) {}, Source: f.vault.store, Run: fmt.Sprint(f.Rand.Uint64()),
		Link: func(_ context.Context, name string) (string, error) { return name, nil },
	}
}

// plan reads only the manifest and the access log, of an archive up to a segment if one is named.
func (f *fetchers) plan(upTo string, retention time.Duration) *fetchPlan {
	plan := &fetchPlan{FetchStart: new(pb.FetchStart)}
	must.Equal(f.t, true, f.desk.Do(commanderID, patience, func(p *machine.Process) {
		source := rescue.BackupIn(backup.InStore(p.Context(), f.vault.store, ""))
		if upTo != "" {
			a := &rescue.Archive{Base: must.Get(archive.OpenAt(p.Context(), p, f.vault.store, f.issuer.CA, upTo))}
			a.KeepsHistory = f.keepsHistory
			must.Do(a.ReadAccess(p.Context(), func(string) {}))
			source = a
		}
		b := must.Get(source.Load())
		access := must.Get(rescue.MergeAccess(b.CloneVT(), must.Get(rescue.AccessLogOf(source, b)), nil, register.NewTable()))
		access.Proven, plan.Map = true, must.Get(rescue.Restored(b, f.machines, p.Now()))
		if f.keepsHistory {
			plan.Map.Settings.HistoryRetentionMs = 0
		}
		plan.AccessLog = access.Restore(plan.Map, b.RootKey, adminID.Name, p.Now(), false)
		plan.Orders = rescue.Orders(p.Context(), source, b, plan.Map, retention.Milliseconds())
	}))
	return plan
}

// despite repeats a command until it ends by itself. First it strikes so many times, each a random number of steps after the last.
func (f *fetchers) despite(faults, steps int, command func(*machine.Process) error) (err error) {
	ended := false
	start := func() *machine.Process {
		return f.desk.Start(commanderID, func(p *machine.Process) { err, ended = command(p), true })
	}
	running := start()
	for ; faults > 0 && !ended; faults-- {
		until := f.Steps() + f.Rand.IntN(steps)
		f.RunUntil(patience, func() bool { return ended || f.Steps() >= until })
		switch s := f.servers[f.Rand.IntN(len(f.servers))]; f.Rand.IntN(5) {
		case 0:
			s.restart()
		case 1, 2:
			s.losePower()
		case 3:
			f.Sever(s.Machine)
		case 4:
			if running.Kill(); !ended {
				running = start()
			}
		}
	}
	must.Equal(f.t, f.RunUntil(10*time.Minute, func() bool { return ended }), true)
	return err
}

func (f *fetchers) fetch(plan *fetchPlan, faults int) error {
	return f.despite(faults, 600, func(p *machine.Process) (err error) {
		command := f.command(p)
		plan.run = command.Run
		plan.fetched, err = command.Fetch(p.Context(), plan.Map, plan.Orders)
		return err
	})
}

// begin gives the nodes their map, and starts the anchors.
func (f *fetchers) begin(plan *fetchPlan, faults int) {
	for i, shard := range plan.fetched.Shards {
		plan.Map.Shards[i+1].Loss.Seed = shard.Seed
	}
	must.Do(f.despite(faults, 40, func(p *machine.Process) error { return f.command(p).Start(p.Context(), plan.FetchStart) }))
	f.layout, f.nodes, f.anchors = plan.Map, f.servers, nil
	f.a, f.b, f.c = f.nodes[0], f.nodes[1], f.nodes[2]
	for _, info := range plan.Map.Anchors {
		anchor := f.newServer(pki.Identity{Role: pki.Anchor, Name: info.Name}, serveAnchor)
		anchor.register(plan.Map)
		anchor.start()
		f.anchors = append(f.anchors, anchor)
	}
}

// takenEverywhere fails unless every replica has begun from its own node's store, and none has had to copy a peer.
func (f *fetchers) takenEverywhere(plan *fetchPlan) {
	for _, s := range f.servers {
		for _, shard := range plan.Orders[s.identity.Name].Shards {
			dir := fmt.Sprint("store/shard-", shard.Id)
			copied := must.Get(store.Open(store.Config{FS: s.save().store, Dir: dir, Logger: quiet, Elapsed: f.Now, Tune: s.tuneStore}))
			must.Equal(f.t, copied.Stored().Index, shard.Part.Log.StoreIndex)
			must.Do(copied.Close())
		}
	}
}

// busyChronicle commits, splits and changes its register while an archiver follows.
func busyChronicle(t *testing.T) (*chronicle, *vault) {
	c := newChronicle(t, withShards(4))
	for range 3 {
		c.put(c.Rand.Perm(len(c.verdicts))...)
	}
	v := c.newVault()
	a := v.follow(smallPages)
	for round := range 4 {
		if c.put(c.Rand.Perm(len(c.verdicts))[:10]...); round == 1 {
			c.change(&pb.MapChange{Split: 1 + c.Rand.Uint32N(4)})
		}
		c.retainContents(time.Duration(1000+round) * time.Hour)
		c.RunFor(c.Between(0, 3*time.Second))
	}
	c.RunFor(patience)
	a.Kill()
	return c, v
}

// backedUpChronicle has a store in which some shards have all their commits in their logs, and others have checkpoints.
func backedUpChronicle(t *testing.T) (*chronicle, *vault) {
	c, _ := busyChronicle(t)
	c.sizes.Checkpoint = 40 << 10
	each(c.nodes, (*server).restart)
	c.put(c.Rand.Perm(len(c.verdicts))...)
	c.RunFor(patience)
	c.put(c.Rand.Perm(len(c.verdicts))[:8]...)
	v := c.newVault()
	must.Do(c.newDesk().run(func(ctx context.Context, _ *machine.Process, admin *rescue.Admin) error {
		_, err := admin.Backup(ctx, backup.InStore(ctx, v.store, ""), rescue.Scope{})
		return err
	}))
	return c, v
}

// Each object of a source is altered or deleted in turn, while nodes and the command are killed. Only the mended source may be verified.
func TestNodesFetchTheirShardsThroughKillsAndNameWhatIsAltered(t *testing.T) {
	for name, count := range map[string]int{"an archive, 3 nodes": 3, "an archive, 5 nodes": 5, "a backup, 3 nodes": 3, "a backup, 5 nodes": 5} {
		t.Run(name, func(t *testing.T) {
			setUp, upTo := backedUpChronicle, ""
			if strings.Contains(name, "archive") {
				setUp = busyChronicle
			}
			c, v := setUp(t)
			if strings.Contains(name, "archive") {
				upTo = v.read().Name
			}
			f := c.newFetchers(v, count)
			plan := f.plan(upTo, 0)
			names := slices.DeleteFunc(v.names(), func(name string) bool { return name == backup.Manifest || name == rescue.AccessFile })
			c.Rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
			for _, name := range names[:min(len(names), 12)] {
				sound := v.object(name)
				v.replace(name, damaged(c, sound))
				failure := f.fetch(plan, 3)
				if failure == nil || !strings.Contains(failure.Error(), name) || errors.As(failure, new(*archive.DamagedError)) != (upTo != "") {
					t.Fatalf("%s is damaged, and the command got: %v", name, failure)
				}
				v.replace(name, sound)
				each(f.servers, func(s *server) { s.restore(c.empty()) }) // One that had no need of it may have finished.
			}
			must.Do(f.fetch(plan, 40))
			f.begin(plan, 10)
			f.takenEverywhere(plan)
			c.lacksExactly(nil)
			c.put(c.Rand.Perm(len(c.verdicts))...)
		})
	}
}

// One node in turn lacks each object, or sees it cut short or altered. The archive is sound, so nothing may call it damaged.
func TestOneNodesViewOfAnArchiveIsNeverTakenForItsDamage(t *testing.T) {
	c, v := busyChronicle(t)
	f := c.newFetchers(v, 3)
	plan := f.plan(v.read().Name, 0)
	for i, name := range v.names() {
		s := f.servers[i%len(f.servers)]
		f.mirrors[s][name] = damaged(c, v.object(name))
		err := f.fetch(plan, 0)
		failure, reported := errors.AsType[*fetch.NodeError](err)
		if !reported || failure.Node != s.identity.Name || errors.As(err, new(*archive.DamagedError)) {
			t.Fatalf("only %s can't read %s, and the command got: %v", s.Name, name, err)
		}
		must.Fail(t, err, "is sound when this command reads it")
		clear(f.mirrors[s])
		each(f.servers, func(s *server) { s.restore(c.empty()) })
	}
	must.Do(f.fetch(plan, 0))
	f.begin(plan, 0)
	c.lacksExactly(nil)
}

// Two commands have copies of one directory, and different sources. They take their four steps in every order, while nodes lose power.
// One must give every node its map and its stores. It must be the last to renew its claim, since the admins' record goes by the last run.
func TestOfTwoCommandsInAnyOrderOneStartsEveryNode(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	v.follow(smallPages)
	early := v.read().Name
	c.put(c.Rand.Perm(len(c.verdicts))...)
	c.RunFor(patience)
	f := c.newFetchers(v, 3)
	sources := []string{early, v.read().Name}
	for order := range uint(1 << 8) {
		if bits.OnesCount(order) != 4 || order&1 != 0 { // The others only swap the commands.
			continue
		}
		clear(f.saved)
		each(f.servers, func(s *server) { s.restore(c.empty()) })
		plans := []*fetchPlan{f.plan(sources[0], 0), f.plan(sources[1], 0)}
		var steps [2]int
		var failures [2]error
		var renewed *fetchPlan
		for turn := range 8 {
			who := order >> turn & 1
			if failures[who] == nil {
				failures[who] = f.takeStep(plans[who], steps[who])
			}
			if steps[who] == 1 && failures[who] == nil {
				renewed = plans[who]
			}
			steps[who]++
			if c.Rand.IntN(2) == 0 && len(f.saved) == 0 {
				f.servers[c.Rand.IntN(len(f.servers))].losePower()
			}
		}
		winner := slices.Index(failures[:], nil)
		if winner < 0 || !errors.Is(failures[1-winner], fetch.ErrTaken) || renewed != plans[winner] {
			t.Fatalf("in the order %08b, the commands got %q", order, failures)
		}
		c.RunFor(time.Second)
		for _, s := range f.servers {
			must.Equal(t, f.saved[s].EqualVT(plans[winner].Map), true)
		}
		f.takenEverywhere(plans[winner])
	}
}

// takeStep takes one of a command's steps with the nodes.
func (f *fetchers) takeStep(plan *fetchPlan, step int) error {
	if step == 0 {
		return f.fetch(plan, 0)
	}
	for i, shard := range plan.fetched.Shards {
		plan.Map.Shards[i+1].Loss.Seed = shard.Seed
	}
	return f.despite(0, 0, func(p *machine.Process) error {
		command := f.command(p)
		command.Run, plan.UnboundRun = plan.run, plan.run
		switch step {
		case 1:
			return command.Renew(p.Context(), plan.Map, plan.Orders)
		case 2:
			return command.Bind(p.Context(), plan.FetchStart)
		}
		return command.Start(p.Context(), plan.FetchStart)
	})
}

// Each would otherwise make the nodes begin again, for ever.
func TestOfTwoCommandsThatFetchAtOnceTheEarlierStops(t *testing.T) {
	c, v := busyChronicle(t)
	f := c.newFetchers(v, 3)
	ends := map[int]error{}
	for i, plan := range []*fetchPlan{f.plan(v.read().Name, 0), f.plan(v.read().Name, time.Hour)} {
		c.newDesk().Start(commanderID, func(p *machine.Process) {
			_, err := f.command(p).Fetch(p.Context(), plan.Map, plan.Orders)
			ends[i] = err
		})
		c.RunFor(50 * time.Millisecond)
	}
	must.Equal(t, c.RunUntil(time.Minute, func() bool { return len(ends) == 2 }), true)
	must.Equal(t, errors.Is(ends[0], fetch.ErrTaken), true)
	must.Do(ends[1])
}

// One object has nearly all the bytes. The follower is replaced on the way, and the shard splits.
func TestAnArchiveKnowsTheSizeOfEachPartWithoutReadingIt(t *testing.T) {
	c := newChronicle(t, withShards(4))
	v := c.newVault()
	for round := range 3 {
		follower := v.follow(smallPages)
		for range 40 {
			c.put(0)
		}
		if round == 1 {
			for shard := range uint32(4) {
				c.change(&pb.MapChange{Split: 1 + shard})
			}
		}
		c.RunFor(patience)
		follower.Kill()
	}
	must.Equal(t, true, c.newDesk().Do(adminID, patience, func(p *machine.Process) {
		a := &rescue.Archive{Base: must.Get(archive.Open(p.Context(), p, v.store, c.issuer.CA))}
		var planned, read []int64
		must.Get(a.Verify(p.Context(), rescue.Pass{Runtime: p, Parts: a.Backup.Parts}))
		for i, part := range a.Backup.Parts {
			planned, read = append(planned, a.BytesOf([]int{i})), append(read, part.Bytes)
		}
		hot := slices.Index(read, slices.Max(read))
		if planned[hot] < read[hot]*3/4 || planned[hot] > 2*read[hot] || slices.Min(planned) > planned[hot]/3 {
			t.Errorf("the parts were to have %d bytes, and have %d", planned, read)
		}
	}))
}

// damaged returns an object with one bit changed, or cut short, or nil.
func damaged(c *chronicle, sound []byte) []byte {
	switch data, at := slices.Clone(sound), len(sound)-1-c.Rand.IntN(min(len(sound), 200)); c.Rand.IntN(3) {
	case 0:
		data[at] ^= 1 << c.Rand.IntN(8)
		return data
	case 1:
		return data[:at]
	}
	return nil
}

func TestANodeReadsOnlyItsOwnAnnexesAndEachOfThemOnce(t *testing.T) {
	c := newChronicle(t, withShards(7))
	for range 12 {
		c.put(c.Rand.Perm(len(c.verdicts))...)
	}
	v := c.newVault()
	v.follow(smallPages)
	c.RunFor(patience)
	f := c.newFetchers(v, 6)
	plan := f.plan(v.read().Name, 0)
	must.Do(f.fetch(plan, 0))
	annexes, read := v.annexes("base-"), 0
	for _, s := range f.servers {
		for _, name := range annexes {
			if read += f.reads[s][name]; f.reads[s][name] > 2 { // Opening the archive reads the one that has the map.
				t.Errorf("%s has read %s %d times", s.Name, name, f.reads[s][name])
			}
		}
	}
	if len(annexes) < 30 || read > len(annexes)*4 { // Each shard is on three of the six.
		t.Errorf("six nodes have read %d annexes %d times", len(annexes), read)
	}
	f.begin(plan, 0)
	c.lacksExactly(nil)
}

// The admin first restores up to an earlier segment. One node's disk then goes back to that, after it has verified the later one.
func TestANodeStartsWithNoStoresButThoseOfItsMap(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	v.follow(smallPages)
	early := v.read().Name
	c.put(c.Rand.Perm(len(c.verdicts))...)
	c.RunFor(patience)
	f := c.newFetchers(v, 3)
	late, first := f.plan(early, 0), f.plan(v.read().Name, 0)
	must.Do(f.fetch(first, 0))
	stale := f.servers[0].save()
	must.Do(f.fetch(late, 0))
	f.servers[0].restore(stale)
	f.begin(late, 0)
	must.Equal(t, len(must.Get(f.servers[0].store.List("store"))), 0)
	must.Equal(t, f.RunUntil(patience, func() bool { return f.servers[0].hasJoined(late.Map.Shards[1].Id) }), true)
	f.b.kill()
	k := c.newClient()
	must.Equal(t, get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(0)) }).Version, 1)
}

// As above, but two disks go back once their nodes have the map, which is not on those disks. Their stores reach further than the map says.
func TestANodeWithItsMapDeletesStoresThatWereFetchedBeforeThat(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	v.follow(smallPages)
	early := v.read().Name
	c.put(c.Rand.Perm(len(c.verdicts))...)
	c.RunFor(patience)
	f := c.newFetchers(v, 3)
	late, first := f.plan(early, 0), f.plan(v.read().Name, 0)
	must.Do(f.fetch(first, 0))
	goBack := saveAll(f.servers[:2])
	must.Do(f.fetch(late, 0))
	f.begin(late, 0)
	goBack()
	c.RunFor(3 * patience)
	f.c.kill()
	k := c.newClient()
	for i := range c.verdicts {
		must.Equal(t, get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(i)) }).Version, 1)
	}
	for _, name := range must.Get(f.servers[0].store.List("store")) {
		must.Equal(t, strings.HasPrefix(name, hosting.FetchedPrefix), false)
	}
}

func TestAReplicaWhoseFetchedStoreIsGoneCopiesItsPeers(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	v.follow(keepAll)
	f := c.newFetchers(v, 3)
	plan := f.plan(v.read().Name, 0)
	must.Do(f.fetch(plan, 0))
	first := f.servers[0]
	first.kill()
	must.Do(first.store.RemoveAll("store"))
	first.start()
	f.begin(plan, 0)
	must.Equal(t, f.RunUntil(patience, func() bool { return first.hasJoined(plan.Map.Shards[1].Id) }), true)
	c.RunFor(patience) // The lead goes to that node.
	c.lacksExactly(nil)
}

func TestOnlyItsOwnRestoreCommandsANodeThatFetches(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	v.follow(keepAll)
	f := c.newFetchers(v, 3)
	plan := f.plan(v.read().Name, 0)
	for _, stranger := range []pki.Identity{adminID, {Role: pki.Admin, Name: commanderID.Name, Named: true}} {
		var step string
		ended := f.desk.Do(stranger, patience, func(p *machine.Process) {
			command := f.command(p)
			command.Progress = func(text string) { step = text }
			_ = command.Start(p.Context(), plan.FetchStart)
		})
		must.Equal(t, !ended && strings.Contains(step, "waits for its restore") && len(f.saved) == 0, true)
	}
}

func TestAClientWaitsForANodeThatFetches(t *testing.T) {
	c := newChronicle(t)
	f := c.newFetchers(c.newVault(), 1)
	var err error
	f.desk.Do(applianceID, patience, func(p *machine.Process) {
		pool := link.New(p, p, []string{"a"}, proof.NewVerifier(c.issuer.CA))
		defer pool.Close()
		ctx, cancel := p.WithTimeout(patience / 2)
		defer cancel()
		_, err = pool.Call(ctx, pingRequest())
	})
	must.Equal(t, errors.Is(err, context.DeadlineExceeded), true)
}

// fetchThinly is restoreThinly, by the nodes themselves.
func (c *chronicle) fetchThinly(v *vault, u unpacked, retention time.Duration) {
	f := c.newFetchers(v, 3)
	plan := f.plan(u.Name, retention)
	must.Do(f.fetch(plan, 0))
	f.begin(plan, 0)
}
