package faults

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Scenario is one way to break a cluster.
type Scenario struct {
	Name, About string
	// Size is the full size.
	Size
	script      func(*run)
	rotateEvery time.Duration // 0 is the product's default
	timeout     time.Duration // of one call
	victims     float64       // the share of the clients that a storm hits
	mixed       bool          // every kind of call
	replays     bool          // of old requests
	proxied     bool          // the links between machines can fail
	zoned       bool          // the machines are in three sites
	watching    bool          // each appliance watches its object
	tlsOnly     bool          // its subject is connections
	traced      bool          // it needs strace
}

const (
	fleetSize = 60000
	peakRate  = 20000
	// usualTimeout is long enough that a call outlasts a failover.
	usualTimeout = 10 * time.Second
)

// Scenarios lists them all.
var Scenarios = []Scenario{
	{
		Name: "mixed", About: "every fault and every call, at random, within the fault model",
		Size:   Size{Clients: 100, Rate: 1500, Duration: time.Minute},
		script: func(r *run) { r.chaos(false) }, rotateEvery: 2 * time.Second, timeout: time.Second, mixed: true, proxied: true,
	},
	{
		Name: "reckless", About: "the same with any number of nodes' disks lost at once: it may refuse, but not lie",
		Size:   Size{Clients: 100, Rate: 1500, Duration: time.Minute},
		script: func(r *run) { r.chaos(true) }, rotateEvery: 2 * time.Second, timeout: time.Second, mixed: true, proxied: true,
	},
	{
		Name: "failover", About: "a node is killed, paused and restarted, and an anchor is lost",
		Size: Size{Clients: 256, Rate: peakRate, Duration: 20 * time.Second}, script: failover, timeout: usualTimeout,
	},
	{
		Name: "cut-node", About: "a node is cut off from the other machines",
		Size: Size{Clients: 256, Rate: peakRate, Duration: 5 * time.Second}, script: cutNode, timeout: usualTimeout, proxied: true,
	},
	{
		Name: "slow-disk", About: "an anchor's fsyncs are slow, and then a node's",
		Size: Size{Clients: 256, Rate: peakRate, Duration: 15 * time.Second}, script: slowDisk, timeout: usualTimeout, traced: true,
	},
	{
		Name: "slow-network", About: "a node's links to the other machines are slow, and then another's are lossy",
		Size: Size{Clients: 256, Rate: peakRate, Duration: 15 * time.Second}, script: slowNetwork, timeout: usualTimeout, proxied: true,
	},
	{
		Name: "starved-node", About: "a node runs for only a fifth of the time",
		Size: Size{Clients: 256, Rate: peakRate, Duration: 10 * time.Second}, script: starvedNode, timeout: usualTimeout,
	},
	{
		Name: "all-slow", About: "every node's fsyncs are slow, and one is killed",
		Size: Size{Clients: 256, Rate: peakRate, Duration: 20 * time.Second}, script: allSlow, timeout: time.Minute, traced: true,
	},
	{
		Name: "crowd", About: "a node gets more connections than it may open files",
		Size: Size{Clients: 100, Rate: peakRate, Duration: 15 * time.Second}, script: crowd, timeout: usualTimeout,
	},
	{
		Name: "restore-node", About: "a node's disk is restored, and another's wiped",
		Size: Size{Clients: 2000, Rate: peakRate, Duration: 15 * time.Second}, script: restoreNode, timeout: usualTimeout,
	},
	{
		Name: "restore-nodes", About: "every node is restored: the cluster must refuse, until good disks return",
		Size: Size{Clients: 1000, Rate: 2000, Duration: 6 * time.Second}, script: restoreNodes, timeout: time.Second,
	},
	{
		Name: "restore-all", About: "the anchors are restored too: they and resume must refuse, and after a false word, clients' proofs must stop the shards",
		Size: Size{Clients: 1000, Rate: 2000, Duration: 6 * time.Second}, script: restoreAll, timeout: time.Second,
	},
	{
		Name: "reboots", About: "the anchors' hosts reboot in turn, and then together: only that needs resume",
		Size: Size{Clients: 1000, Rate: 2000, Duration: 12 * time.Second}, script: reboots, timeout: time.Second,
	},
	{
		Name: "site-loss", About: "the leaders' site is lost, and then an anchor reboots and a node restarts: nine anchors need no admin",
		Size: Size{Clients: 2000, Rate: 2000, Duration: 30 * time.Second, Anchors: 9}, script: siteLoss, timeout: usualTimeout, proxied: true, zoned: true,
	},
	{
		Name: "resize", About: "nodes are added and removed, shards are split, and an anchor is replaced",
		Size: Size{Clients: 256, Rate: peakRate, Duration: 35 * time.Second}, script: resize, timeout: usualTimeout,
	},
	{
		Name: "background", About: "a repair, a split and a backup run together, and then again through a power cut",
		Size: Size{Clients: 2000, Rate: peakRate, Duration: 200 * time.Second, Nodes: 5}, script: background, timeout: usualTimeout, replays: true,
	},
	{
		Name: "overload", About: "the load doubles until it is far more than the cluster can take, and then falls back",
		Size: Size{Clients: 30000, Rate: peakRate / 4, Duration: 24 * time.Second}, script: overload, timeout: usualTimeout,
	},
	{
		Name: "overload-under-fire", About: "the faults of mixed, while the load is far more than the cluster can take",
		Size:   Size{Clients: 30000, Rate: peakRate / 4, Duration: 24 * time.Second},
		script: overloadUnderFire, rotateEvery: 4 * time.Second, timeout: time.Second,
	},
	{
		Name: "reverts", About: "rollouts go out in waves to real agents, and are reverted, amid faults",
		Size:   Size{Clients: 100, Rate: 1500, Duration: 30 * time.Second},
		script: reverts, rotateEvery: 2 * time.Second, timeout: time.Second, mixed: true,
	},
	{
		Name: "resize-under-fire", About: "the changes of resize with every kind of call, while nodes are killed, restored and wiped",
		Size:   Size{Clients: 100, Rate: 1500, Duration: 12 * time.Second},
		script: resizeUnderFire, rotateEvery: 2 * time.Second, timeout: time.Second, mixed: true,
	},
	{
		Name: "cursor", About: "an admin follows the records from a cursor, while nodes fail and shards are split",
		Size: Size{Clients: 256, Rate: peakRate / 4, Duration: 10 * time.Second}, script: followRecords, timeout: usualTimeout,
	},
	{
		Name: "identity", About: "clients are enrolled and revoked, certificates renewed and the root key changed, amid faults",
		Size:   Size{Clients: 100, Rate: 1500, Duration: 40 * time.Second},
		script: identity, rotateEvery: 2 * time.Second, timeout: time.Second, mixed: true,
	},
	{
		Name: "disaster", About: "a backup is taken, a repair seeded, an anchor replaced and a shard's loss accepted, amid faults",
		Size:   Size{Clients: 100, Rate: 1500, Duration: 30 * time.Second, Nodes: 5},
		script: disaster, rotateEvery: 2 * time.Second, timeout: time.Second, mixed: true,
	},
	{
		Name: "restore-archive", About: "an archive is kept in a failing bucket, every machine is destroyed, and the cluster is restored from there",
		Size:   Size{Clients: 2000, Rate: peakRate, Duration: 40 * time.Second},
		script: restoreArchive, rotateEvery: 10 * time.Second, timeout: usualTimeout, replays: true,
	},
	{
		Name: "restore-archive-mixed", About: "the same with every kind of call",
		Size:   Size{Clients: 100, Rate: 1500, Duration: 20 * time.Second},
		script: restoreArchive, rotateEvery: 2 * time.Second, timeout: time.Second, mixed: true,
	},
	{
		Name: "restore-cluster", About: "every machine is lost for good, and the cluster is restored from a backup, amid faults",
		Size:   Size{Clients: 100, Rate: 1500, Duration: 24 * time.Second},
		script: restoreCluster, rotateEvery: 2 * time.Second, timeout: time.Second, mixed: true,
	},
	{
		Name: "partition-storm", About: "a fifth of the clients are cut off in doubt, and reconcile at once",
		Size:   Size{Clients: fleetSize, Rate: peakRate, Duration: 2 * time.Minute},
		script: partitionStorm, victims: 0.2, timeout: usualTimeout,
	},
	{
		Name: "fleet-return", About: "after an outage every appliance starts at once, while one of three sites is still down",
		Size:   Size{Clients: 90000, Rate: 2000, Duration: 16 * time.Second},
		script: fleetReturn, victims: 0.2, timeout: usualTimeout, zoned: true,
	},
	{
		Name: "dead-connections", About: "the fleet returns to nodes with few open files, which still hold its dead connections",
		Size: Size{Clients: 1500, Rate: 500, Duration: 30 * time.Second, Nodes: 4}, script: deadConnections, timeout: usualTimeout, tlsOnly: true,
	},
	{
		Name: "watchers-return", About: "a fleet that watches returns at once, to nodes that are nine tenths full of its dead connections",
		Size:   Size{Clients: 48000, Rate: 2000, Duration: 20 * time.Second, Nodes: 4},
		script: watchersReturn, victims: 0.2, timeout: usualTimeout, watching: true,
	},
	{
		Name: "collection", About: "old requests are replayed while a retention drops history, and then four fifths of the clients reconcile at once",
		Size:   Size{Clients: 15000, Rate: peakRate, Duration: time.Hour},
		script: collection, victims: 0.8, timeout: usualTimeout, replays: true,
	},
	{
		Name: "collection-under-fire", About: "the faults and calls of mixed, while a retention drops history",
		Size:   Size{Clients: 100, Rate: 1500, Duration: time.Minute},
		script: collectionUnderFire, rotateEvery: 2 * time.Second, timeout: time.Second, mixed: true,
	},
	{
		Name: "rotation-storm", About: "scheduled and emergency rotations at full load",
		Size:   Size{Clients: fleetSize, Rate: peakRate, Duration: 24 * time.Second},
		script: rotationStorm, rotateEvery: 4 * time.Second, timeout: usualTimeout,
	},
	{
		Name: "intent-storm", About: "2% of the clients lose their intent, with requests in flight",
		Size:   Size{Clients: fleetSize, Rate: peakRate, Duration: 10 * time.Second},
		script: intentStorm, victims: 0.02, timeout: usualTimeout,
	},
}

// quiet runs the load with no fault, for figures to compare with.
func (r *run) quiet(d time.Duration) {
	from := now()
	r.wait(d)
	r.latency("with no fault", from, now(), everyone)
}

// outage does something to a machine, and later undoes it. Each takes half of d.
func (r *run) outage(d time.Duration, name, machine string, do, undo func(string) error) {
	at := r.inject(name, machine)
	if !r.must(do(machine)) {
		return
	}
	r.wait(d / 2)
	back := now()
	r.must(undo(machine))
	r.say("healthy %v after its return", r.recovery().Round(time.Millisecond))
	r.wait(d / 2)
	r.latency(name, at, back, everyone)
	r.latency(name+", and back", back, now(), everyone)
}

func failover(r *run) {
	c, d := r.cluster, r.Duration/5
	r.quiet(d)
	r.outage(d, "node killed", c.Nodes()[0], c.Kill, c.start)
	r.outage(d, "node paused", c.Nodes()[1], c.Pause, c.Resume)
	r.outage(d, "node stopped", c.Nodes()[2], c.Stop, c.start)
	r.outage(d, "anchor killed", c.Anchors()[0], c.Kill, c.start)
}

func cutNode(r *run) {
	r.quiet(r.Duration / 5)
	var heal func(bool)
	r.outage(r.Duration*4/5, "node cut off", r.cluster.Nodes()[0],
		func(name string) error { heal = r.cluster.isolate(name); return nil },
		func(string) error { heal(false); return nil })
}

// crowd is about a node's own files: connections must leave room for them.
func crowd(r *run) {
	const limit = 512
	node := r.cluster.Nodes()[0]
	r.must(r.cluster.Restart(node, "sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, limit), "sh"))
	r.recovery()
	at := r.inject("node crowded", node)
	var idle []net.Conn
	for range limit + limit/4 {
		// A node may turn these away.
		if c, err := net.DialTimeout("tcp", r.cluster.listen[node], 10*time.Millisecond); err == nil {
			idle = append(idle, c)
		}
	}
	r.wait(r.Duration)
	r.latency("with a node crowded", at, now(), everyone)
	for _, c := range idle {
		_ = c.Close()
	}
	r.recovery()
}

func restoreNode(r *run) {
	nodes := r.cluster.Nodes()
	r.wait(r.Duration / 10)
	saved, err := r.cluster.save(nodes[:1])
	r.must(err)
	r.quiet(r.Duration / 3)
	for i, name := range []string{"node restored", "node wiped"} {
		at := r.inject(name, nodes[i])
		if !r.must(r.cluster.restore(nodes[i:i+1], saved)) {
			return
		}
		took := r.recovery()
		size := sizeOf(r.cluster.DataDir(nodes[i]))
		r.say("rejoined %v after its start, with %d MB on its disk", took.Round(time.Millisecond), size/1e6)
		r.wait(r.Duration / 4)
		r.latency(name, at, now(), everyone)
	}
}

// rollBack saves the disks of some machines, lets the load go on, and then restores them all at
// once. It returns the disks that it took out.
func (r *run) rollBack(name string, machines []string) (good map[string]string) {
	c := r.cluster
	shutDown := func() map[string]string {
		r.must(each(machines, c.Kill))
		saved, err := c.save(machines)
		r.must(err)
		return saved
	}
	r.wait(r.Duration / 3)
	r.inject("machines killed together", machines)
	old := shutDown()
	r.must(each(machines, c.start))
	r.recovery()
	r.tell(order{Do: commit}) // so that every object, and every shard, has something to lose
	r.wait(r.Duration / 3)
	r.inject(name, machines)
	good = shutDown()
	r.must(c.restore(machines, old))
	return good
}

// probe reads an object as a client with no memory, and returns the error.
func (r *run) probe(object string) error {
	ctx, cancel := context.WithTimeout(r.ctx, r.Duration/3)
	defer cancel()
	_, err := r.admin.Head(ctx, object)
	return err
}

func restoreNodes(r *run) {
	nodes := r.cluster.Nodes()
	good := r.rollBack("all nodes restored", nodes)
	if r.probe(applianceObject("", 0)) == nil {
		r.fail(errors.New("a shard served although every one of its disks was restored"))
	}
	r.inject("good disks returned", nodes[1:])
	if r.must(r.cluster.restore(nodes[1:], good)) {
		r.say("healthy after %v", r.recovery().Round(time.Millisecond))
	}
}

func restoreAll(r *run) {
	r.safetyOnly = true
	r.rollBack("all machines restored", r.cluster.Machines())
	if err := r.probe(applianceObject("", 0)); err == nil || errors.Is(err, ledgerlock.ErrRolledBack) {
		r.fail(errors.New("a shard answered although every machine runs on a copy of its data"))
	}
	r.awaitVeto(new(pb.Resume), "is a copy")
	r.awaitVeto(&pb.Resume{Moved: true}, "has proof of entry")
	r.inject("a false word is given", r.cluster.Anchors())
	r.must(r.cluster.hideRestore(r.ctx))
	began := time.Now()
	r.awaitHalt()
	r.say("every shard with an object has stopped, after %v", time.Since(began).Round(time.Millisecond))
	// The alarm must not depend on the witnesses, or on the nodes' memory.
	r.tell(order{Do: abandon})
	r.fleets = nil
	r.inject("machines killed together", r.cluster.Nodes())
	r.must(each(r.cluster.Nodes(), r.cluster.start))
	r.awaitHalt()
}

// hideRestore has restored anchors serve, as a false word would that no evidence has refused.
func (c *cluster) hideRestore(ctx context.Context) error {
	return errors.Join(c.HideRestore(ctx), each(c.Anchors(), c.start))
}

// awaitHalt waits until appliances' objects are refused because their shards were rolled back.
func (r *run) awaitHalt() {
	ctx, cancel := context.WithTimeout(r.ctx, r.Bound)
	defer cancel()
	for number := range uint32(min(r.Clients, 200)) {
		object := applianceObject("", number)
		for {
			// This read is not recorded: until a proof arrives, a client with none is told the old head.
			_, err := r.admin.library.Head(ctx, object)
			if errors.Is(err, ledgerlock.ErrRolledBack) {
				break
			}
			if !sleep(ctx, 20*time.Millisecond) {
				r.fail(errors.Join(fmt.Errorf("the rolled-back shard of %q was not stopped within %v", object, r.Bound), err))
				return
			}
		}
	}
}

func partitionStorm(r *run) {
	window := min(r.Duration/4, 8*time.Second)
	r.quiet(window)
	r.inject("clients cut off", r.victims)
	r.tell(order{Do: doubt})
	r.setRate(r.Rate / 10) // a long cut at the full rate would only fill the disk
	r.wait(r.Duration / 2)
	r.rotate(false)
	r.wait(r.Duration/2 - window)
	r.setRate(r.Rate)
	r.wait(window)
	cost := r.measureCost()
	healed := r.inject("clients reconnected", r.victims)
	r.tell(order{Do: reconnect})
	r.admin.calm(healed)
	r.wait(window)
	r.doubts("after the heal", healed, r.victim)
	r.latency("everyone else, from the heal", healed, now(), r.bystander)
	r.slowestSecond("everyone else, in their worst second", healed, now(), r.bystander)
	cost("the storm", r.victims)
}

func rotationName(emergency bool) string {
	if emergency {
		return "emergency rotation"
	}
	return "rotation"
}

func (r *run) rotate(emergency bool) {
	r.inject(rotationName(emergency), "all shards")
	began := time.Now()
	ctx, cancel := context.WithTimeout(r.ctx, r.Bound)
	defer cancel()
	if generation, err := r.admin.RotateKeys(ctx, emergency); r.must(err) {
		r.say("generation %d is active everywhere after %v", generation, time.Since(began).Round(time.Millisecond))
	}
}

func rotationStorm(r *run) {
	cost, from := r.measureCost(), now()
	r.admin.calm(from)
	r.wait(r.Duration / 2)
	r.rotate(false)
	r.wait(r.Duration / 8)
	r.latency("scheduled rotations", from, now(), everyone)
	r.slowestSecond("scheduled rotations, in the worst second", from, now(), everyone)
	for range 3 {
		from = now()
		r.rotate(true)
		r.wait(r.Duration / 8)
		r.latency("an emergency rotation", from, now(), everyone)
	}
	r.fences("everyone", everyone)
	cost("the run", r.Clients)
}

func intentStorm(r *run) {
	r.quiet(r.Duration / 2)
	r.tell(order{Do: doubt})
	r.wait(doubtTime)
	lost := r.inject("clients lost their intent", r.victims)
	r.tell(order{Do: loseIntent})
	r.admin.calm(lost)
	r.wait(r.Duration / 2)
	r.learning(lost, now(), r.victim)
	r.fences("those who lost their intent", r.victim)
	r.latency("everyone else", lost, now(), r.bystander)
	r.fences("everyone else", r.bystander)
}

// Find returns the scenario with a name.
func Find(name string) (Scenario, error) {
	i := slices.IndexFunc(Scenarios, func(s Scenario) bool { return s.Name == name })
	if i < 0 {
		return Scenario{}, fmt.Errorf("there is no scenario %q", name)
	}
	return Scenarios[i], nil
}
