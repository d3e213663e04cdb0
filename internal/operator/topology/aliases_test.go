package topology_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// resolveOnly replaces name resolution for one test, which must not be parallel.
func resolveOnly(t *testing.T, hosts map[string][]string) {
	t.Cleanup(func() { *topology.LookupHost = net.DefaultResolver.LookupHost })
	*topology.LookupHost = func(_ context.Context, host string) ([]string, error) {
		if ips, ok := hosts[host]; ok {
			return ips, nil
		}
		return nil, errors.New("no such host")
	}
}

// onHosts returns three nodes, and then anchors.
func onHosts(tb testing.TB, hosts string) *topology.Topology {
	var addresses []string
	for i, host := range strings.Fields(hosts) {
		addresses = append(addresses, fmt.Sprintf("%s:%d", host, 7400+i))
	}
	t := topology.Loopback(addresses, 3)
	t.Development, t.Record = false, tb.TempDir()
	return t
}

var twoNames = map[string][]string{
	"n1": {"192.0.2.1"}, "n1.example": {"2001:db8::1", "192.0.2.1"}, "n2": {"192.0.2.2"},
	"a1": {"192.0.2.11"}, "a1.example": {"192.0.2.11"}, "here": {"127.0.1.1"},
}

func TestInitSeesTwoNamesForOneHost(t *testing.T) {
	resolveOnly(t, twoNames)
	for hosts, want := range map[string]string{
		"n1 n2 n3 a1 a2 n1.example":   "anchor-3 shares the host 192.0.2.1 with node-1",
		"n1 n2 n3 a1 192.0.2.2 a3":    "192.0.2.2:7404 and n2:7401 lead there. Spell the host alike",
		"n1 n2 n3 a1 a2 a1.example":   "anchor-3 shares the host 192.0.2.11 with anchor-1",
		"n1 n2 here a1 a2 127.0.0.1":  "anchor-3 shares the host localhost with node-3",
		"n1 n2 n3 n1 N2 n3.":          "",
		"n1 n2 n3 n1 n2 n1":           "anchor-3 shares the host n1 with anchor-1",
		"n1 n1.example n3 a1 a2 here": "", // nodes may share a host, and names need not resolve yet
	} {
		_, err := deploy.Init(t.TempDir(), onHosts(t, hosts))
		if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %q", hosts, err, want)
		}
	}
	development := onHosts(t, "n1 n2 n3 a1 a2 n1.example")
	development.Development = true
	if _, err := deploy.Init(t.TempDir(), development); err != nil {
		t.Error(err)
	}
}

func TestOnlyANewMachineIsRefusedForAnotherNameOfItsHost(t *testing.T) {
	resolveOnly(t, twoNames)
	running := onHosts(t, "n1 n2 n3 a1 a2 n1.example")
	if err := running.Complete(); err != nil {
		t.Fatal(err)
	}
	if _, err := topology.CompleteNode(running.ClusterMap(), &topology.Machine{Address: "n4:7400"}); err != nil {
		t.Errorf("machines that already share a host stop a change: %v", err)
	}
	if _, err := topology.CompleteNode(running.ClusterMap(), &topology.Machine{Address: "a1.example:7400"}); err == nil || !strings.Contains(err.Error(), "shares the host") {
		t.Errorf("a node on an anchor's host: %v", err)
	}
}

func TestANodeAndAnAnchorMayShareAHostInOneZone(t *testing.T) {
	resolveOnly(t, twoNames)
	layout := onHosts(t, "n1 n2 n3 n2 n1 a3")
	layout.DealZones(3)
	_, err := deploy.Init(t.TempDir(), layout)
	must.Fail(t, err, `anchor-1 is in the zone "zone-1" and node-2 in "zone-2"`)

	layout = onHosts(t, "n1 n2 n3 n1 n2 a3")
	layout.DealZones(3)
	must.Get(deploy.Init(t.TempDir(), layout))
	_, err = topology.CompleteNode(layout.ClusterMap(), &topology.Machine{Address: "a3:7400", Zone: "zone-1"})
	must.Fail(t, err, "put them in one zone")
	must.Get(topology.CompleteNode(layout.ClusterMap(), &topology.Machine{Address: "a3:7400", Zone: "zone-3"}))
}
