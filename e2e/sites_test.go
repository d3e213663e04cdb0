package e2e

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
)

// hasRow requires a line of a table, whatever the widths of its columns.
func (c *command) hasRow(cells ...string) *command {
	c.t.Helper()
	if !regexp.MustCompile("(?m)^" + strings.Join(cells, " +") + "$").MatchString(c.stdout.String()) {
		c.t.Errorf("the output lacks the row %q: %s", cells, c)
	}
	return c
}

func (c cluster) awaitLeadersOn(nodes ...string) {
	c.t.Helper()
	client := c.client()
	eventually(c.t, fmt.Sprint("the leaders are on ", nodes), func() bool {
		var leaders []string
		for _, s := range must(client.Admin().Status(patient(c.t))).Shards {
			leaders = append(leaders, s.Leader)
		}
		slices.Sort(leaders)
		return slices.Equal(slices.Compact(leaders), nodes)
	})
}

func TestInitSaysWhatTheLossOfEachZoneWouldLeave(t *testing.T) {
	t.Parallel()
	run := func(code int, flags ...string) *command {
		return newShell(t, "").run(code, append([]string{"init", "--dir", t.TempDir()}, flags...)...)
	}
	run(ok, "--zones", "3", "--anchors", "9").hasRow("zone-3", "2 of 3", "6 of 9", "serves", "pauses", "serves", "serves")
	run(ok, "--zones", "3", "--anchors", "6").hasRow("zone-1", "2 of 3", "4 of 6", "serves", "pauses", "pauses", "needs admin").says("resume --without")
	run(ok, "--zones", "2").hasRow("zone-1", "0 of 3", "1 of 3", "stops", "stops", "stops", "stops")
	run(ok, "--zones", "3", "--json").says(`"then_anchor_reboot":"needs_admin"`)
	const machines = "development = true\n[[node]]\naddress = 'localhost:1'\nzone = 'a'\n[[anchor]]\naddress = 'localhost:2'\n"
	run(failed, "--topology", file(t, []byte("leader_zone = 'b'\n"+machines))).says(`line 1: leader_zone: no node is in the zone "b"`)
}

func TestARunningClusterGetsZonesAndALeaderZone(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 3})
	c.resize(failed, "zone", "prefer", "a").says(`no node is in the zone "a"`)
	c.resize(failed, "zone", "set", "a", "node-1", "node-9").says(`no node or anchor "node-9"`)
	c.resize(failed, "zone", "set", "", "node-1").says("letters, digits")
	c.resize(usage, "zone", "prefer", "a", "--none")
	c.resize(ok, "zone", "set", "a", "node-1", "anchor-1")
	c.resize(ok, "zone", "set", "b", "node-2", "anchor-2")
	status := func() *command { return c.admin().run(ok, "status", "--strict", "--wait", patience.String()) }
	status().hasRow("a", "-", "-", "unknown", "unknown", "unknown", "unknown")
	c.resize(ok, "zone", "set", "c", "node-3", "anchor-3")
	c.resize(ok, "zone", "prefer", "c")
	status().hasRow("a", "2 of 3", "2 of 3", "serves", "pauses", "pauses", "needs admin").says("Leaders are kept in the zone c")
	c.awaitLeadersOn("node-3")
	c.resize(ok, "zone", "prefer", "--none")
	c.awaitLeadersOn("node-1", "node-2", "node-3")
	c.resize(ok, "anchor", "add", "second", "--zones", "a,b,c")
	c.admin().run(ok, "status", "--wait", patience.String()).hasRow("anchor-5", `\S+`, "PROBLEM", "b")
}

func TestALostSiteIsReplacedByTheCommandsThatStatusPrints(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{Anchors: 9, Zones: 3, LeaderZone: "zone-1"})
	site, l := c.InZone("zone-1"), c.startLoad()
	ports := must(topology.ReservePorts(len(site)))
	t.Cleanup(ports.Release)
	c.each(site, c.PowerOff)

	var advice string
	eventually(t, "status says how to replace the site", func() (found bool) {
		_, advice, found = strings.Cut(c.admin().run(failed, "status").stdout.String(), "Silent: "+strings.Join(site, ", ")+".")
		return found
	})
	advice, _, _ = strings.Cut(advice, "\n\n")
	addresses := ports.Addresses
	for line := range strings.Lines(advice) {
		if strings.HasPrefix(line, "Start each") {
			if status := c.admin().run(failed, "status"); status.said("node add") || status.said("remove node-4") {
				t.Errorf("status overlooks the node that has yet to start: %s", status)
			}
			c.each(site[:3], c.restart)
			check(t, c.Adopt())
		}
		if words := strings.Fields(line); words[0] == "ledgerlock" {
			if i := slices.Index(words, "HOST:PORT"); i >= 0 {
				words[i], addresses = addresses[0], addresses[1:]
			}
			c.admin().run(ok, words[1:]...)
		}
	}
	_, last, _ := strings.Cut(c.admin().run(ok, "status", "--wait", patience.String()).stdout.String(), "and run: ledgerlock ")
	last, _, _ = strings.Cut(last, "\n")
	c.admin().run(ok, strings.Fields(last)...)
	c.admin().run(ok, "status", "--strict", "--wait", patience.String()).hasRow("zone-2", "2 of 3", "6 of 9", "serves", "pauses", "serves", "serves")
	c.awaitLeadersOn("node-4")
	eventually(t, "node-4 is no longer new", func() bool { return !strings.Contains(c.admin().run(ok, "status", "--json").stdout.String(), `"new"`) })

	c.each(c.InZone("zone-2"), c.PowerOff) // Now the new site is needed.
	l.progress()
	l.finish(0)
}
