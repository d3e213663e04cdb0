package topology

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func sample(t *testing.T) string {
	t.Helper()
	text, err := os.ReadFile("testdata/topology.toml")
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func load(t *testing.T, text string) (*Topology, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "topology.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestTopologyAsPeopleSaveIt(t *testing.T) {
	want, err := load(t, sample(t))
	if err != nil {
		t.Fatal(err)
	}
	if want.RotateEvery.Duration != 5*time.Minute || want.Replicas != 3 || *want.AnchorBudget != 1 ||
		want.Nodes[0].Listen != ":7400" || want.Nodes[1].Listen != "n2.example:7400" || want.Anchors[2].Name != "anchor-3" {
		t.Fatalf("read as %+v", want)
	}
	for name, text := range map[string]string{
		"Windows line ends": strings.ReplaceAll(sample(t), "\n", "\r\n"),
		"byte order mark":   "\ufeff" + sample(t),
		"blank lines":       strings.ReplaceAll(sample(t), "\n", " \n\n\t"),
	} {
		if got, err := load(t, text); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestBrokenTopology(t *testing.T) {
	for _, c := range []struct{ old, broken, want string }{
		{`shards = 8`, `shard = 8`, `line 2: unknown field "shard"`},
		{`shards = 8`, `shards = "8"`, `line 2: `},
		{`shards = 8`, `shards = -1`, `line 2: shards: a cluster has 1 to 4096, not -1`},
		{`shards = 8`, `replicas = 1`, `line 2: replicas: a shard has 3 or 5, not 1`},
		{`shards = 8`, `replicas = 5`, `line 2: replicas: 5 replicas need as many nodes, and there are 3`},
		{`shards = 8`, `anchor_budget = 2`, `line 2: anchor_budget: it is 2`},
		{`shards = 8`, `anchor_budget = 0`, `line 2: anchor_budget: it is 0`},
		{`shards = 8`, `addresses = ["lb"]`, `line 2: addresses: "lb" is not host:port`},
		{`"5m"`, `"5 minutes"`, `line 3: rotate_every: "5 minutes" is not a duration`},
		{`"5m"`, `300`, `line 3: rotate_every: "300" is not a duration`},
		{`"5m"`, `"-5m"`, `line 3: rotate_every: -5m0s is under the least`},
		{`"n2.example:7400"`, `"n2.example"`, `line 11: address of node 2: "n2.example" is not host:port`},
		{`"n2.example:7400"`, `"0.0.0.0:7400"`, `line 11: address of node 2: "0.0.0.0:7400" names no host`},
		{`"n2.example:7400"`, `" n2.example:7400"`, `line 11: address of node 2: " n2.example" is not a host name`},
		{`"n2.example:7400"`, `"N1.example:7400"`, `line 11: address of node 2: N1.example:7400 can't be the address of both node-1 and node-2`},
		{`address = "n2.example:7400"`, ``, `line 10: address of node 2: it is missing`},
		{`zone = "b"`, `zone = "a "`, `line 12: zone of node 2: "a " would count as another zone than "a"`},
		{`zone = "b"`, `zone = "A"`, `line 12: zone of node 2: "A" would count as another zone than "a"`},
		{`zone = "b"`, `replicas = 3`, `line 12: unknown field "node.replicas" (a field of the whole file must come before`},
		{`zone = "b"`, `name = "../b"`, `line 12: name of node 2: "../b" is not`},
		{`zone = "b"`, `name = "Node-1"`, `line 12: name of node 2: "Node-1" is taken`},
		{`zone = "b"`, `anchor_set = "west"`, `line 12: anchor_set of node 2: no anchor is in the set "west"`},
		{`"a2.example:7401"`, `"A1.example.:7402"`, `line 22: address of anchor 2: anchor-2 shares the host a1.example with anchor-1`},
		{"[[anchor]]\naddress = \"a3.example:7401\"", ``, `a set has 3, 5, 6 or 9 anchors, and this one has 2: anchor-1, anchor-2`},
		{sample(t), ``, `it has no [[node]]`},
	} {
		_, err := load(t, strings.Replace(sample(t), c.old, c.broken, 1))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s\n got: %v\nwant: %s", c.broken, err, c.want)
		}
	}
}

func TestLoopbackIsOneHost(t *testing.T) {
	topology := Loopback([]string{"127.0.0.1:1", "127.0.0.2:2", "127.0.0.3:3", "[::1]:4", "127.0.0.5:5", "localhost:6"}, 3)
	if err := topology.Complete(); err != nil {
		t.Fatal(err)
	}
	topology.Development = false
	if err := topology.Complete(); err == nil || !strings.Contains(err.Error(), "anchor-2 shares the host localhost") {
		t.Fatalf("outside development mode: %v", err)
	}
}

func TestNodesSpreadOverAnchorSets(t *testing.T) {
	topology := Loopback(PortsFrom(7400, 12), 4)
	for i := range topology.Anchors {
		topology.Anchors[i].AnchorSet = "aaabbbbb"[i : i+1]
	}
	topology.Nodes[3].AnchorSet = "a"
	if err := topology.Complete(); err != nil {
		t.Fatal(err)
	}
	var got string
	for _, n := range topology.Nodes {
		got += n.AnchorSet
	}
	if got != "abaa" {
		t.Fatalf("the nodes use the sets %s", got)
	}
}

func TestWhichNodesOfATopologyAreNew(t *testing.T) {
	m := &pb.ClusterMap{
		Nodes:       []*pb.NodeInfo{{Name: "node-2", Address: "b:1"}, {Name: "node-4", Address: "d:1"}, {Name: "oslo-k3fa7q", Address: "o:1"}},
		FormerNodes: []*pb.NodeInfo{{Name: "node-1", Address: "a:1"}, {Name: "node-3"}, {Name: "oslo"}},
	}
	for nodes, want := range map[string]string{
		"a:1 b:1 d:1 e:1":      "missing [@e:1], removed [@a:1]",
		"e:1 B:1 f:1":          "missing [@e:1 @f:1], removed []", // in the places of node-1 and node-3
		"d:1 b:1 o:1":          "missing [], removed []",
		"oslo@o:1 node-2@b:1":  "missing [], removed []",
		"oslo@p:1 bonn@a:1":    "missing [bonn@a:1], removed [oslo@p:1]",
		"node-2@x:1 other@b:1": "missing [node-2@x:1 other@b:1], removed []", // which AddNode refuses
	} {
		topology := new(Topology)
		for node := range strings.FieldsSeq(nodes) {
			at := strings.Index(node, "@")
			topology.Nodes = append(topology.Nodes, Machine{Name: node[:max(at, 0)], Address: node[at+1:]})
		}
		if err := topology.completeMachines(); err != nil {
			t.Fatal(err)
		}
		list := func(machines []Machine) (all []string) {
			for _, n := range machines {
				all = append(all, n.Name+"@"+n.Address)
			}
			return all
		}
		missing, removed := topology.NodesNotIn(m)
		if got := fmt.Sprintf("missing %v, removed %v", list(missing), list(removed)); got != want {
			t.Errorf("%s: %s, want %s", nodes, got, want)
		}
	}
}
