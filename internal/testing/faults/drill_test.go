package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// playDrill plays every machine's part on loopback, on a cluster with one shard. The report must pass, and have the wanted texts.
func playDrill(t *testing.T, steps string, wanted ...string) (*Drill, []string) {
	if testing.Short() {
		t.Skip("a drill takes too long for -short")
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	binary, err := local.Binary()
	must(err)
	ports, err := topology.ReservePorts(6)
	must(err)
	defer ports.Release()
	dir, topology := t.TempDir(), topology.Loopback(ports.Addresses, 3)
	topology.Shards = 1
	_, err = deploy.Init(dir, topology)
	must(err)
	d := &Drill{Start: time.Now(), Appliances: 20, Rate: 100, Entries: 2, Bound: time.Minute}
	d.Steps, err = ParseSteps(steps)
	must(err)
	d.Watching = count(d.Steps, actPowerOn) > 0

	serving, stop := context.WithCancel(t.Context())
	defer stop()
	var servers, clients errgroup.Group
	for _, m := range append(topology.Nodes, topology.Anchors...) {
		servers.Go(func() error { return d.Serve(serving, binary, filepath.Join(dir, m.Name), io.Discard) })
	}
	profile, work := filepath.Join(dir, profile.AdminFile), t.TempDir()
	digests := []string{filepath.Join(work, "admin"), filepath.Join(work, "1"), filepath.Join(work, "2")}
	clients.Go(func() error { return d.Admin(t.Context(), profile, digests[0]+recordSuffix, digests[0], t.Output()) })
	for part := 1; part <= 2; part++ {
		config := FleetConfig{Profile: profile, Record: digests[part] + recordSuffix, StateDir: work, Timeout: usualTimeout, Patience: patience}
		clients.Go(func() error { return d.Fleet(t.Context(), part, 2, config, digests[part]) })
	}
	err = clients.Wait()
	stop()
	must(errors.Join(err, servers.Wait()))

	var out strings.Builder
	err = d.Report(digests, 0, &out)
	t.Log("\n", &out)
	must(err)
	for _, want := range append(wanted, fmt.Sprint(d.Appliances, " objects")) {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the report lacks %q", want)
		}
	}
	if !regexp.MustCompile(`whole timetable: [0-9.]+% of [1-9][0-9]* answers came by datagram`).MatchString(out.String()) {
		t.Error("the report has counted no answers")
	}
	return d, digests
}

func TestDrill(t *testing.T) {
	t.Parallel()
	const all = "node-1,node-2,node-3"
	d, digests := playDrill(t, `15s:save:anchor-1,`+all+` 15.5s:save-appliances 16s:cut 16.5s:rotate 17s:heal 18s:emergency
		19s:lose-intent 20s:restore-appliances 21s:clone-appliances 22s:restore:anchor-1
		26s:restore-shard:`+all+` 30s:return:`+all+` 33s:end`, "no verdict")
	for _, some := range [][]string{digests[1:], digests[:2], append(digests[:2:2], digests[1]), append(digests[:3:3], digests[0]+recordSuffix)} {
		if d.Report(some, 0, io.Discard) == nil {
			t.Errorf("the report passes with the digests %v", some)
		}
	}
	var err error
	if d.Steps, err = ParseSteps("1s:save:node-1 10s:restore-shard:node-1 26s:end"); err != nil {
		t.Fatal(err)
	}
	if d.Report(digests, 0, io.Discard) == nil {
		t.Error("the report passes although the shard served where it had to refuse")
	}
}

func TestDrillResumesRebootedAnchors(t *testing.T) {
	t.Parallel()
	d, digests := playDrill(t, "15s:reboot:anchor-1,anchor-2 19s:resume 22s:end", "no verdict, 20 in doubt")
	d.Steps[0].At = 5 * time.Second
	if err := d.Report(digests, 0, io.Discard); err == nil || !strings.Contains(err.Error(), "had to wait") {
		t.Errorf("the shard served where it had to wait, and the report says: %v", err)
	}
}

func TestDrillOfAFleetsReturn(t *testing.T) {
	t.Parallel()
	_, digests := playDrill(t, "15s:power-off 16s:stop:node-1,node-2,node-3,anchor-1 17s:start:node-2,node-3 20s:power-on 22s:start:node-1,anchor-1 25s:end",
		"of 20 within 20s", "of 20 within 3m0s", "connections of a node")
	var back comeback
	for _, path := range digests {
		g, err := readDigest(path)
		if err != nil {
			t.Fatal(err)
		}
		back.add(g.Comeback, g.First)
	}
	if n := back.phase(func(a arrival) int64 { return a.Head }).within(time.Minute); n != 20 {
		t.Errorf("only %d of 20 had a head and every verdict within a minute", n)
	}
}

func TestAReturnFailsWithoutStatusOrOverTheMemoryBudget(t *testing.T) {
	d, back := &Drill{Appliances: 1}, comeback{Arrivals: []arrival{{Head: 1000}}}
	for want, s := range map[string]sighting{
		"no answer":     {Failed: true},
		"memory budget": {Nodes: map[string]nodeSighting{"node-1": {Memory: 2 << 30}}},
	} {
		if err := d.describeReturn(back, nil, sightings{s}, 0, func(_, _ string) {}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAReturnFailsUnlessEveryWatchIsBackInTime(t *testing.T) {
	bound := int64(watchBound) / endUnit
	for watch, passes := range map[int64]bool{1: true, bound: true, bound + 1: false, 0: false} {
		d, back := &Drill{Appliances: 2, Watching: true}, comeback{Arrivals: []arrival{{Head: 1, Watch: 1}, {Head: 1, Watch: watch}}}
		if err := d.describeReturn(back, nil, nil, 0, func(_, _ string) {}); (err == nil) != passes {
			t.Errorf("a watch that is back after %d ms: %v", watch, err)
		}
	}
}

func TestDrillWithRetention(t *testing.T) {
	t.Parallel()
	_, digests := playDrill(t, "15s:retain:2s 22s:cut 22.5s:heal 25s:end", "replays that got their receipt")
	g, err := readDigest(digests[1])
	if err != nil {
		t.Fatal(err)
	}
	if kept := g.Tally[audited]; kept == 0 || kept >= g.Part.Versions || g.Tally["replays with neither answer"] > 0 {
		t.Errorf("some of %d versions must have been dropped, and every replay answered: %v", g.Part.Versions, g.Tally)
	}
}

func TestBadStepsAreRefused(t *testing.T) {
	for steps, want := range map[string]string{
		"":                              "the last step",
		"1s:end 2s:end":                 "the last step",
		"1s:dance 2s:end":               "is not TIME:ACT",
		"soon:end":                      "is not TIME:ACT",
		"2s:rotate 1s:end":              "not after",
		"1s:save 2s:end":                "names no machine",
		"1s:cut:node-1 2s:end":          "not about machines",
		"1s:retain 2s:end":              "no retention",
		"1s:power-off 2s:end":           "once each",
		"1s:heal 2s:end":                `earlier "cut"`,
		"1s:save:a 2s:restore:b 3s:end": `earlier "save"`,
	} {
		if _, err := ParseSteps(steps); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", steps, err, want)
		}
	}
}

func TestASlowMachineMustBeNamed(t *testing.T) {
	steps, err := ParseSteps("1s:slow-disk:node-1,node-10 2s:slow-ends:node-1,node-10 3s:end")
	if err != nil {
		t.Fatal(err)
	}
	a := new(drillAdmin)
	if err := a.expectSlow(steps[0]); err != nil {
		t.Fatal(err)
	}
	a.note(&admin.Status{Nodes: []admin.NodeStatus{{Name: "node-1"}, {Name: "node-10", Slow: &admin.Slowness{Detail: "its disk is slow"}}}})
	if err := a.expectSlow(steps[1]); err == nil || !strings.Contains(err.Error(), "named node-1 as") {
		t.Errorf("only node-10 was named, and the next step says: %v", err)
	}
	if err := a.expectSlow(steps[2]); err != nil {
		t.Errorf("the step after that says: %v", err)
	}
}

func TestTheTimeToRecoverCountsFromTheReplacement(t *testing.T) {
	ports, err := topology.ReservePorts(6)
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Release()
	dir := t.TempDir()
	if _, err = deploy.Init(dir, topology.Loopback(ports.Addresses, 3)); err != nil {
		t.Fatal(err)
	}
	p, err := profile.Load(filepath.Join(dir, profile.AdminFile))
	if err != nil {
		t.Fatal(err)
	}
	library, err := ledgerlock.New(p)
	if err != nil {
		t.Fatal(err)
	}
	defer library.Close()
	record, err := check.Create(filepath.Join(dir, "admin"+recordSuffix))
	if err != nil {
		t.Fatal(err)
	}
	defer record.Close()
	a := &drillAdmin{Drill: &Drill{Bound: time.Hour, Recovery: time.Millisecond}, client: newWitness(record, p).Client(auditorNumber, library), out: io.Discard}
	if a.step(t.Context(), Step{Act: actReplace}) == nil {
		t.Error("a replacement passes although no machine runs")
	}
}
