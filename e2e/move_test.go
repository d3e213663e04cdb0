package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
)

// newAddresses writes a topology that gives each of the machines a free port.
func (c cluster) newAddresses(machines ...string) (path string, addresses map[string]string) {
	ports := must(topology.ReservePorts(len(machines)))
	c.t.Cleanup(ports.Release)
	text, addresses := "", map[string]string{}
	for i, name := range machines {
		table, _, _ := strings.Cut(name, "-")
		addresses[name] = ports.Addresses[i]
		text += fmt.Sprintf("[[%s]]\nname = %q\naddress = %q\n", table, name, addresses[name])
	}
	return file(c.t, []byte(text)), addresses
}

// move follows the documented steps for the whole cluster.
func (c cluster) move() (addresses map[string]string) {
	c.t.Helper()
	to, addresses := c.newAddresses(c.Machines()...)
	c.each(slices.Concat(c.Nodes(), c.Anchors()), c.Stop)
	newShell(c.t, "").run(ok, "move", c.Path(""), "--topology", to).says("will listen on "+addresses["anchor-1"], "admin.toml leads to")
	*c.AdminProfile() = *must(ledgerlock.LoadProfile(c.Path("admin.toml")))
	c.each(c.Machines(), c.restart)
	c.isAt(addresses)
	return addresses
}

// isAt waits until the map has these addresses, and every machine is well.
func (c cluster) isAt(addresses map[string]string) {
	c.t.Helper()
	client := c.client()
	eventually(c.t, fmt.Sprint("the cluster is well at ", addresses), func() bool {
		status, found := must(client.Admin().Status(patient(c.t))), map[string]string{}
		for _, n := range status.Nodes {
			found[n.Name] = n.Address
		}
		for _, a := range status.Anchors {
			found[a.Name] = a.Address
		}
		for name, address := range addresses {
			if found[name] != address {
				return false
			}
		}
		// These tests have no idle client, and so need not wait for one to check in.
		return !slices.ContainsFunc(status.Problems(), func(p string) bool { return !strings.Contains(p, "it serves, but idle clients") })
	})
}

func TestAWholeClusterMovesToNewAddressesForGood(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	c.commitAll(map[string]string{"a": "before"})
	check(t, c.Stop("node-1"))
	beforeTheMoves := must(c.SaveData("node-1"))
	check(t, c.Restart("node-1"))

	c.move()
	c.resize(ok, "shard", "split", "--to", "2")
	c.addNode()
	c.balanced()
	c.resize(ok, "backup", "create", t.TempDir())
	c.commitAll(map[string]string{"b": "between"})

	addresses := c.move()
	check(t, c.Kill("anchor-2"))
	check(t, os.RemoveAll(c.Path("anchor-2")))
	_, replaced := c.newAddresses("anchor-2")
	c.resize(ok, "anchor", "replace", "anchor-2", "--dir", c.Path(""), "--address", replaced["anchor-2"])
	check(t, c.Restart("anchor-2"))
	addresses["anchor-2"] = replaced["anchor-2"]
	c.isAt(addresses)

	// A node that has forgotten all of that finds the others, and its file undoes nothing.
	check(t, c.Kill("node-1"))
	check(t, c.RestoreData("node-1", beforeTheMoves))
	check(t, c.Restart("node-1"))
	c.isAt(addresses)
	c.holds(map[string]string{"a": "before", "b": "between"})
}

func TestNodesMoveOneAtATimeAndClientsFollow(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	client := c.client() // Its profile goes on naming the old addresses.
	for i, name := range c.Nodes() {
		check(t, must(client.Put(patient(t), "a", []byte(name))).Err())
		to, addresses := c.newAddresses(name)
		check(t, c.Stop(name))
		newShell(t, "").run(ok, "move", c.Path(name), "--topology", to)
		check(t, c.Restart(name))
		c.AdminProfile().Addresses = slices.Clone(c.AdminProfile().Addresses)
		c.AdminProfile().Addresses[i] = addresses[name]
		c.isAt(addresses)
	}
	if head := must(client.Head(patient(t), "a")); head.Version != 3 {
		t.Errorf("the head is %+v", head)
	}
}

func TestMoveRefusesABadTopologyAndChangesNothing(t *testing.T) {
	t.Parallel()
	dir, sh := t.TempDir(), newShell(t, "")
	sh.run(ok, "init", "--dir", dir, "--base-port", "7400")
	before := textOf(filepath.Join(dir, "anchor-1", "machine.toml"))
	for text, phrase := range map[string]string{
		"": "no [[node]]",
		"[[node]]\nname = 'node-9'\naddress = '127.0.0.1:1'":    `no machine "node-9"`,
		"[[node]]\naddress = '127.0.0.1:1'":                     "give each [[node]] its name",
		"[[node]]\nname = 'node-1'\naddress = ':1'":             "line 3",
		"[[node]]\nname = 'node-1'\naddress = '127.0.0.1:7401'": "can't be the address of both",
	} {
		if text != "" {
			text += "\n[[anchor]]\nname = 'anchor-1'\naddress = '127.0.0.1:2'"
		}
		sh.run(failed, "move", dir, "--topology", file(t, []byte(text))).says(phrase)
	}
	if textOf(filepath.Join(dir, "anchor-1", "machine.toml")) != before || textOf(filepath.Join(dir, "node-1", "addresses.json")) != "" {
		t.Error("a refused move has changed a folder")
	}
}

func TestAnAnchorThatMovesAloneIsFound(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	for _, stop := range []func(string) error{c.Stop, c.PowerOff} {
		c.flawless()
		path, addresses := c.newAddresses("anchor-2")
		check(t, stop("anchor-2"))
		c.admin().run(ok, "move", c.Path("anchor-2"), "--topology", path)
		check(t, c.Restart("anchor-2"))
		c.admin().run(ok, "status", "--strict", "--wait", patience.String()).says(addresses["anchor-2"])
	}
}
