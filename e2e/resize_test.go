package e2e

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// resize runs a command that changes the map, with all the patience of a test.
func (c cluster) resize(code int, args ...string) *command {
	c.t.Helper()
	return c.admin().run(code, append(args, "--timeout", patience.String())...)
}

func (c cluster) addNode() {
	c.t.Helper()
	c.resize(ok, "node", "add", "--dir", c.Path(""))
	check(c.t, c.Adopt())
}

// balanced waits for the moves to end, and returns each group's nodes.
func (c cluster) balanced() (groups [][]string) {
	c.t.Helper()
	var list struct {
		Shards []struct{ Nodes []string }
	}
	check(c.t, json.Unmarshal([]byte(c.resize(ok, "shard", "list", "--wait", "--json").stdout.String()), &list))
	for _, s := range list.Shards {
		groups = append(groups, s.Nodes)
	}
	return groups
}

func (c cluster) flawless() {
	c.t.Helper()
	client := newClient(c.t, must(ledgerlock.LoadProfile(c.Path("admin.toml"))))
	eventually(c.t, "nothing has a problem", func() bool { return len(must(client.Admin().Status(patient(c.t))).Problems()) == 0 })
}

func TestEveryNodeIsReplacedUnderLoad(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{Shards: 3, RotateEvery: 2 * time.Second})
	l := c.startLoad()
	c.resize(failed, "node", "remove", "node-1").says("add a node first")
	c.resize(failed, "node", "remove", "node-9").says(`no node "node-9"`)

	c.resize(failed, "node", "add", "--root-keys", file(t, []byte(strings.Repeat("ab", 32)))).says("which those at hand lack")

	c.addNode()
	if groups := c.balanced(); !slices.Contains(slices.Concat(groups...), "node-4") {
		t.Fatalf("nothing has moved to the new node: %v", groups)
	}
	c.resize(ok, "node", "remove", "node-1", "--folder-destroyed").says("replicas left on node-1", "node-1 is removed")
	eventually(t, "node-1 has no store", func() bool { return len(must(os.ReadDir(c.Path("node-1/data/store")))) == 0 })
	eventually(t, "node-1 takes no connection", func() bool {
		conn, err := net.Dial("tcp", c.AdminProfile().Addresses[0])
		return err != nil || conn.Close() != nil
	})
	check(t, c.Restart("node-1")) // which must do no harm
	l.progress()

	check(t, c.Kill("node-2"))
	c.addNode()
	c.resize(ok, "node", "remove", "node-2", "--folder-destroyed")
	c.resize(ok, "node", "remove", "node-2", "--folder-destroyed") // again
	c.resize(failed, "node", "add", "--name", "node-2").says("never used again")
	l.progress()

	c.addNode()
	reader := c.client() // its profile names only the first three nodes
	must(reader.Head(patient(t), "load/0"))
	c.resize(ok, "node", "remove", "node-3", "--folder-destroyed")
	for _, nodes := range c.balanced() {
		if slices.Sort(nodes); !slices.Equal(nodes, []string{"node-4", "node-5", "node-6"}) {
			t.Fatalf("a group lives on %v", nodes)
		}
	}
	l.progress()
	must(reader.Head(patient(t), "load/0"))

	// A wiped node has only the map of the day that it was added, in which most of its peers are missing.
	check(t, c.Kill("node-4"))
	check(t, c.Wipe("node-4"))
	check(t, c.Restart("node-4"))
	c.flawless()
	*c.AdminProfile() = *must(ledgerlock.LoadProfile(c.Path("admin.toml")))
	if addresses := c.AdminProfile().Addresses; len(addresses) != 3 {
		t.Errorf("admin.toml names %v", addresses)
	}
	l.finish(0)
}

func TestAnAdminsCommandsFindTheClusterByTheSavedListOfNodes(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	sh, narrow := c.admin(), must(ledgerlock.LoadProfile(c.Path("admin.toml")))
	narrow.Addresses = narrow.Addresses[:1]
	sh.profile = file(t, narrow.Marshal())
	state := []string{"--state", t.TempDir(), "--timeout", patience.String()}
	sh.run(ok, append([]string{"shard", "list"}, state...)...)
	check(t, c.Kill("node-1"))
	sh.run(ok, append([]string{"shard", "list"}, state...)...)
}

func TestASplitKeepsReceiptsClosuresFencesAndWatches(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1, RotateEvery: time.Second})
	l, client, admin := c.startLoad(), c.client(), c.admin()
	type object struct {
		name, committed, closed string
		receipt, closure        verdict
		fenced                  *ledgerlock.Session
	}
	objects := make([]object, 8)
	for i := range objects {
		o := &objects[i]
		o.name, o.committed, o.closed = fmt.Sprint("split/", i), admin.newID(), admin.newID()
		o.fenced = must(client.Open(patient(t), o.name))
		o.receipt = admin.with("first").run(ok, "commit", o.name, "-", "--id", o.committed, "--json").verdict("committed")
		o.closure = admin.run(closed, "resolve", o.name, o.closed, "--json").verdict("closed")
	}
	var watchers []*command
	for _, o := range objects {
		watcher := admin.spawn("watch", o.name, "--json")
		eventually(t, "the watcher has begun", func() bool { return watcher.said(o.committed) })
		watchers = append(watchers, watcher)
	}

	c.resize(usage, "shard", "split")
	c.resize(failed, "shard", "split", "7").says("there is no shard 7")
	c.resize(ok, "shard", "split", "1").says("50.00%")
	check(t, c.Kill("node-3")) // it misses the next two
	c.resize(ok, "shard", "split", "--to", "4").says("25.00%")
	check(t, c.Restart("node-3"))
	c.flawless()
	check(t, c.Kill("node-1"))
	l.progress()

	shards := map[uint32]bool{}
	for i, o := range objects {
		stranger := c.admin()
		again := stranger.with("first").run(ok, "commit", o.name, "-", "--id", o.committed, "--json").verdict("committed")
		late := stranger.with("late").run(closed, "commit", o.name, "-", "--id", o.closed, "--json").verdict("closed")
		if statementOf(again) != statementOf(o.receipt) || statementOf(late) != statementOf(o.closure) {
			t.Errorf("%s has other verdicts after the split", o.name)
		}
		if v, _ := o.fenced.Commit(patient(t), ledgerlock.Head{Version: 1}, []byte("fenced")); v.Outcome != ledgerlock.Closed {
			t.Errorf("%s let a fenced writer get %v", o.name, v)
		}
		v := must(client.Put(patient(t), o.name, []byte("second")))
		shards[v.Receipt.Shard] = true
		eventually(t, "the watcher has followed", func() bool { return watchers[i].said(v.ID.String()) })
	}
	if len(shards) < 2 {
		t.Errorf("the objects are all in %v", shards)
	}
	admin.run(ok, "audit")
	l.finish(0)
}

func statementOf(v verdict) string {
	p := new(pb.Proof)
	if err := p.UnmarshalVT(must(base64.StdEncoding.DecodeString(v.Proof.(string)))); err != nil || len(p.Statement) == 0 {
		panic(err)
	}
	return string(p.Statement)
}

func TestAnchorsAreReplacedAndAdded(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	l := c.startLoad()
	ports := must(topology.ReservePorts(2))
	defer ports.Release()
	c.resize(failed, "anchor", "replace", "anchor-1").says("stop anchor-1 first")
	for i, name := range c.Anchors() {
		check(t, c.PowerOff(name))
		args := []string{"anchor", "replace", name}
		if i == 0 {
			client := c.client()
			eventually(t, "the anchor is missed", func() bool { return len(must(client.Admin().Status(patient(t))).Problems()) > 0 })
			c.resize(failed, "anchor", "replace", "anchor-2").says("mend those first")
		} else {
			args = append(args, "--address", ports.Addresses[i-1])
		}
		c.resize(ok, args...)
		check(t, c.Restart(name))
		c.flawless()
		l.progress()
	}

	// This node now knows one anchor's address, and must hear of the others.
	check(t, c.Kill("node-2"))
	check(t, c.Wipe("node-2"))
	check(t, c.Restart("node-2"))
	c.flawless()

	c.resize(failed, "anchor", "add", "b", "127.0.0.1:1", "127.0.0.1:2").says("3, 5, 6 or 9 anchors")
	c.resize(ok, "anchor", "add", "b").says("anchor-6")
	check(t, c.Adopt())
	eventually(t, "a node is added", func() bool { return c.admin().spawn("node", "add").code() == ok })
	check(t, c.Adopt())
	c.balanced()
	c.flawless() // which needs a node that uses the new anchors
	l.finish(0)
}

func TestAnAnchorIsReplacedWhileTheClusterWaitsForIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	l := c.startLoad()
	check(t, c.PowerOff("anchor-1"))
	check(t, os.RemoveAll(c.Path("anchor-1")))
	c.reboot("anchor-2")
	c.statusSays("Start anchor-1", "Not warm: anchor-2")
	c.resize(failed, "anchor", "replace", "anchor-1").says("mend those first")
	c.admin().resume("--without", "anchor-1")
	l.progress()
	c.resize(ok, "anchor", "replace", "anchor-1")
	check(t, c.Restart("anchor-1"))
	c.flawless()
	l.progress()
	l.finish(0)
}

// startZoned starts three anchors and three nodes, each node in a zone of its own, at the first six addresses.
func startZoned(t *testing.T, addresses []string) cluster {
	dir := t.TempDir()
	newShell(t, filepath.Join(dir, "admin.toml")).run(ok, "init", "--dir", dir, "--topology", zoned(t, addresses[:6]))
	c := cluster{Cluster: must(local.Launch(dir, must(local.Binary()))), t: t}
	t.Cleanup(func() { check(t, errors.Join(c.Close(), c.Panics())) })
	c.flawless()
	return c
}

// zoned writes a topology of three anchors, and nodes that take turns among three zones.
func zoned(t *testing.T, addresses []string) string {
	text := "development = true\n"
	for i, address := range addresses {
		if i < 3 {
			text += fmt.Sprintf("[[anchor]]\naddress = %q\n", address)
		} else {
			text += fmt.Sprintf("[[node]]\naddress = %q\nzone = \"zone-%d\"\n", address, i%3)
		}
	}
	return file(t, []byte(text))
}

func TestNodesAreAddedWithTheirAddressesZonesAndAnchorSets(t *testing.T) {
	t.Parallel()
	ports := must(topology.ReservePorts(11))
	defer ports.Release()
	c, spare := startZoned(t, ports.Addresses), ports.Addresses[6:]
	l := c.startLoad()
	c.resize(ok, append([]string{"anchor", "add", "b"}, spare[:3]...)...)

	// This node is reached through a forwarded port.
	front, forwarder := must(net.Listen("tcp", "127.0.0.1:0")), new(local.Trap)
	defer front.Close()
	go forwarder.Serve(front, spare[3])
	behind := []string{"node", "add", "--name", "behind", "--address", front.Addr().String(), "--listen", spare[3], "--zone", "zone-0", "--anchor-set", "b"}
	c.resize(failed, behind...).says("0 of the node's 3 anchors answer")
	check(t, c.Adopt())
	c.resize(failed, append(behind, "--anchor-set", "c")...).says(`no anchor is in the set "c"`)
	c.resize(failed, append(behind, "--listen", "7400")...).says(`listen: "7400" is not host:port`)
	c.resize(failed, append(behind, "--address", ports.Addresses[3])...).says("the address of both node-1 and behind")
	c.resize(failed, "node", "add", "--zone", "zone-0", "--listen", spare[3]).says("give --address")
	eventually(t, "the new anchors answer", func() bool { return c.admin().spawn(behind...).code() == ok })
	c.resize(ok, "node", "add", "--name", "beside", "--address", spare[4], "--zone", "zone-0", "--anchor-set", "b")
	check(t, c.Adopt())

	// The three nodes of one zone share its third of the replicas, however much more the other two then hold.
	groups := c.balanced()
	for _, nodes := range groups {
		if len(nodes) != 3 || !slices.Contains(nodes, "node-2") || !slices.Contains(nodes, "node-3") {
			t.Errorf("a group lives on %v", nodes)
		}
	}
	if all := slices.Concat(groups...); !slices.Contains(all, "behind") || !slices.Contains(all, "beside") {
		t.Errorf("a new node holds nothing: %v", groups)
	}
	c.flawless()
	if addresses := must(ledgerlock.LoadProfile(c.Path("admin.toml"))).Addresses; !slices.Contains(addresses, front.Addr().String()) || slices.Contains(addresses, spare[3]) {
		t.Errorf("admin.toml names %v", addresses)
	}

	// Only the new nodes depend on the second set, and it exposes the loss of their disks.
	c.each([]string{"anchor-4", "anchor-5"}, c.Kill)
	client := c.client()
	eventually(t, "the new nodes alone wait for their anchors", func() bool {
		return !slices.ContainsFunc(must(client.Admin().Status(patient(t))).Nodes, func(n admin.NodeStatus) bool {
			return strings.Contains(n.Problem, "waiting for its anchors") == strings.HasPrefix(n.Name, "node-")
		})
	})
	l.progress()
	c.each([]string{"anchor-4", "anchor-5"}, c.restart)
	check(t, errors.Join(c.Kill("behind"), c.Wipe("behind"), c.Restart("behind")))
	c.flawless()
	check(t, c.Kill("node-2")) // so that the new nodes are needed
	l.progress()
	l.finish(0)

	c.resize(ok, "node", "add", "--zone", "zone0").says("no other node is in the zone zone0")
}

// As when a cluster moves to another site.
func TestASetOfAnchorsIsGivenUp(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1, Shards: 1})
	l, old := c.startLoad(), c.Anchors()
	remove := append([]string{"anchor", "remove"}, old...)
	c.resize(ok, "anchor", "add", "b")
	check(t, c.Adopt())
	eventually(t, "a node is added", func() bool { return c.admin().spawn("node", "add").code() == ok })
	check(t, c.Adopt())
	c.resize(failed, remove...).says("node-1 uses anchor-1")
	c.resize(ok, "node", "remove", "node-1", "--folder-destroyed")
	c.each(append(old, "node-1"), c.Kill)

	c.resize(usage, "anchor", "remove")
	c.resize(failed, "anchor", "remove", "anchor-1", "anchor-2").says("a set goes as a whole", "anchor-3")
	c.resize(failed, "anchor", "remove", "anchor-9").says("no anchor", "anchor-9")
	c.resize(failed, "anchor", "remove", "b").says("is a set", "anchor-4 anchor-5 anchor-6")
	c.resize(usage, "anchor", "add", "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3").says("a name for the set")
	c.resize(ok, remove...)
	c.addNode() // which would have picked the set with no node
	c.flawless()
	l.progress()
	*c.AdminProfile() = *must(ledgerlock.LoadProfile(c.Path("admin.toml")))
	l.finish(0)
}

func TestATopologyGrowsAcrossZones(t *testing.T) {
	t.Parallel()
	ports := must(topology.ReservePorts(9))
	defer ports.Release()
	c := startZoned(t, ports.Addresses)
	l := c.startLoad()

	c.resize(failed, "node", "add").says("give --zone")
	c.resize(ok, "node", "add", "--topology", zoned(t, ports.Addresses)).says("node-4", "node-6")
	check(t, c.Adopt())
	groups, leaders := c.balanced(), map[string]bool{}
	for _, nodes := range groups[1:] {
		zones := map[byte]bool{}
		for _, name := range nodes {
			zones[strings.TrimPrefix(name, "node-")[0]%3] = true
		}
		if leaders[nodes[0]] = true; len(zones) != 3 {
			t.Errorf("a shard lives on %v", nodes)
		}
	}
	if len(leaders) != 6 {
		t.Errorf("six nodes have the groups %v", groups)
	}
	eventually(t, "every node leads", func() bool {
		clear(leaders)
		for _, shard := range must(c.client().Admin().Status(patient(t))).Shards[1:] {
			leaders[shard.Leader] = shard.Serving
		}
		return len(leaders) == 6
	})
	l.finish(0)
}
