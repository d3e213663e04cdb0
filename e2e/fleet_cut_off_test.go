package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

var fleetSize = flag.Int("agents", 9, "the `number` of agents in TestAFleetComesBackFromAChangeThatCutsAThirdOfItOff")

// Every third site has no route through the new gateway. Nothing but the cluster touches an appliance once its agent runs.
func TestAFleetComesBackFromAChangeThatCutsAThirdOfItOff(t *testing.T) {
	long(t)
	t.Parallel()
	w := startWalled(t, local.Options{})
	admin, all, cut, began := w.admin(), *fleetSize, *fleetSize/3, time.Now()
	confirmWithin := 15*time.Second + time.Duration(all)*30*time.Millisecond // The agents share one machine.
	passed := func(what string) {
		t.Logf("%6.1f s: %s", time.Since(began).Seconds(), strings.TrimSpace(what))
		began = time.Now()
	}
	fleetShows := func(want map[string]int) {
		t.Helper()
		eventually(t, fmt.Sprint("the fleet has ", want), func() bool {
			var got map[string]any
			check(t, json.Unmarshal([]byte(admin.run(ok, "fleet", "status", "--counts", "--json").stdout.String()), &got))
			for label, count := range want {
				if got[label] != float64(count) {
					return false
				}
			}
			return true
		})
		passed(admin.run(ok, "fleet", "status", "--counts").stdout.String())
	}

	token := admin.run(ok, "token", "create", "--read", "fleet/{name}/", "--write", "fleet/{name}/status", "--uses", fmt.Sprint(all)).stdout.String()
	names, disks, agents := make([]string, all), make([]string, all), make([]*command, all)
	for i := range all {
		name, disk := fmt.Sprintf("a%04d", i), t.TempDir()
		sh, uplink := newShell(t, filepath.Join(disk, "profile.toml")), filepath.Join(disk, "uplink")
		sh.run(ok, "join", name, "--token", strings.TrimSpace(token), "--address", w.uplink(uplink, i/3), "--out", sh.profile)
		hook := fmt.Sprintf(`cd '%s'; cat config >>log`, disk)
		if i%3 == 2 {
			hook += `; sed s/new/down/ config >uplink`
		}
		names[i], disks[i], agents[i] = name, disk, sh.spawn("agent", "fleet/"+name+"/config", "--file", filepath.Join(disk, "config"),
			"--exec", hook, "--confirm-within", confirmWithin.String(), "--report", "fleet/"+name+"/status")
	}
	passed(fmt.Sprint(all, " appliances have joined"))
	admin.with("old ").run(ok, "rollout", "-", "--prefix", "fleet/", "--id", admin.newID(), "--create",
		"--list", file(t, []byte(strings.Join(names, "\n"))), "--template", "fleet/{name}/config")
	fleetShows(map[string]int{"current": all, "online": all})

	// This rollout allows any number of failures, so it waits for each report.
	id := admin.newID()
	outcome := fmt.Sprintf("%d applied, %d failed, 0 silent (%[2]d of the failed rolled back)", all-cut, cut)
	passed(admin.with("new ").run(ok, "rollout", "-", "--prefix", "fleet/", "--id", id, "--waves", "100%", "--max-failed", fmt.Sprint(all),
		"--timeout", "2m").says(outcome, "no new connection reached the cluster").stdout.String())
	admin.run(ok, "rollouts", "show", id).says(outcome)
	fleetShows(map[string]int{"current": all - cut, "rolled_back": cut, "online": all, "cloned": 0})

	admin.run(ok, "rollouts", "revert", id, "--id", admin.newID())
	fleetShows(map[string]int{"current": all, "online": all})
	for i, disk := range disks {
		want := "old new old "
		if i%3 == 2 {
			want += "old "
		}
		if got := textOf(filepath.Join(disk, "log")); got != want || !agents[i].Running() {
			t.Fatalf("the hook of %s ran on %q, and not on %q: %s", names[i], got, want, agents[i])
		}
	}
}
