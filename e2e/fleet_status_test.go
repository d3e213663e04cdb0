package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// smallFleet is appliances with a heartbeat of a second. Each one's hook notes the versions that it is run for.
type smallFleet struct {
	cluster
	dir    string
	agents map[int]*command
	// older has the program of each appliance that runs another release.
	older map[int]string
}

func startSmallFleet(t *testing.T, appliances int, older map[int]string) smallFleet {
	f := smallFleet{start(t, local.Options{}), t.TempDir(), map[int]*command{}, older}
	f.configure(besideTheConfiguration, appliances)
	for n := 1; n <= appliances; n++ {
		name := fmt.Sprint("a", n)
		f.admin().run(ok, "enroll", name, "--read", "fleet/"+name+"/", "--write", "fleet/"+name+"/status", "--open-prefix", "--out", filepath.Join(f.dir, name))
		f.agents[n] = f.boot(n, "status")
	}
	f.awaitCounts(fmt.Sprintf("%d current, 0 behind, 0 failed; %[1]d online", appliances))
	return f
}

func (f smallFleet) boot(n int, report string) *command {
	name := fmt.Sprint("a", n)
	sh := newShell(f.t, filepath.Join(f.dir, name)).using(cmp.Or(f.older[n], must(local.Binary())))
	return sh.spawn("agent", "fleet/"+name+"/config", "--file", filepath.Join(f.t.TempDir(), "file"),
		"--report", "fleet/"+name+"/"+report, "--heartbeat", "1s", "--exec", fmt.Sprintf("echo $LEDGERLOCK_VERSION >>'%s/%s.hooks'", f.dir, name))
}

func (f smallFleet) awaitCounts(counts string) {
	f.t.Helper()
	eventually(f.t, counts, func() bool { return f.admin().run(ok, "fleet", "status", "--counts").said(counts) })
}

func (f smallFleet) only(label string) (a ledgerlock.Appliance) {
	f.t.Helper()
	lines := strings.Split(strings.TrimSpace(f.admin().run(ok, "fleet", "status", "fleet/", "--only", label, "--json").stdout.String()), "\n")
	if len(lines) != 2 || json.Unmarshal([]byte(lines[0]), &a) != nil {
		f.t.Fatalf("want one appliance that is %s, and the counts: %q", label, lines)
	}
	return a
}

func TestWavesTellAppliancesThatWereOffFromThoseThatWentSilent(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it waits for heartbeats to be overdue")
	}
	previous, _ := buildPreviousRelease(t)
	f := startSmallFleet(t, 4, map[int]string{2: previous})
	f.agents[2].terminate()
	f.awaitCounts("3 online, 1 off")
	id := f.admin().newID()
	rollout := []string{"rollout", file(t, []byte("new")), "--prefix", "fleet/", "--id", id, "--waves", "3,100%", "--timeout", "5s"}
	running := f.admin().spawn(append(rollout, "--watch", "8s")...)
	f.awaitCounts("3 current, 1 behind") // This also holds just after the wave's first commit.
	eventually(t, "two appliances have applied it", func() bool {
		var counts struct{ Applied int }
		check(t, json.Unmarshal([]byte(f.admin().run(ok, "rollouts", "show", id, "--json").stdout.String()), &counts))
		return counts.Applied == 2
	})
	check(t, f.agents[3].Signal(syscall.SIGSTOP))
	running.exits(stopped).says("1 applied, 0 failed, 1 silent, 1 off", `silent: "fleet/a3/config" (it applied the change, and then lost contact)`, `off: "fleet/a2/config"`)
	f.admin().run(ok, "rollouts", "show", id, "--json").reports(map[string]any{"applied": 1, "silent": 1, "off": 1, "pending": 1, "watch_seconds": 8})

	check(t, f.agents[3].Signal(syscall.SIGCONT))
	f.awaitCounts("3 online, 1 off")
	f.admin().run(ok, append(rollout, "--watch", "1s")...).says("wave 2 of 2: 3 applied, 0 failed, 0 silent, 1 off")

	f.admin().with("newer").run(ok, "rollout", "-", "--prefix", "fleet/", "--id", f.admin().newID())
	f.boot(2, "status")
	f.awaitCounts("4 current")
	if hooks := string(must(os.ReadFile(filepath.Join(f.dir, "a2.hooks")))); hooks != "1\n3\n" {
		t.Errorf("the appliance that was off has had the versions %q, want only the first and the head", hooks)
	}
}

func TestFleetStatusShowsVersionsContactsAndClones(t *testing.T) {
	t.Parallel()
	f := startSmallFleet(t, 3, nil)
	f.agents[1].terminate()
	left := time.Now()
	f.commitAll(map[string]string{"fleet/a1/config": "new", "fleet/\x1b[2Jnotes": "no agent"})
	f.boot(2, "status")
	f.boot(3, "status-2")
	f.awaitCounts("5 appliances: 3 current, 1 behind, 0 failed, 1 unreported; 3 online, 1 off, 1 contact unknown, 1 cloned")
	if a := f.only("off"); a.Name != "a1" || a.Wanted != 2 || a.Applied != 1 || a.LastContact.After(left.Add(time.Second)) || a.LastContact.Before(left.Add(-patience)) {
		t.Errorf("the appliance that stopped at %s is shown as %+v", left, a)
	}
	if a := f.only("cloned"); a.Name != "a2" || len(a.Clones) != 2 || a.Clones[0].Address == a.Clones[1].Address {
		t.Errorf("the clone is shown as %+v", a)
	}
	f.admin().run(ok, "fleet", "status").says("LAST CONTACT", "fleet/a1/config (a1)", "cloned: at 127.", `\033[2Jnotes`)
	f.admin().run(ok, "fleet", "status", "--match", "*/a3/*", "--counts", "--json").reports(map[string]any{"appliances": 2, "online": 2, "cloned": 0})

	own := newShell(t, filepath.Join(f.dir, "a1"))
	own.run(ok, "fleet", "status").says("1 appliance: 0 current, 1 behind")
	own.run(failed, "fleet", "status", "fleet/a2/").says("may read nothing")
	own.run(usage, "fleet", "status", "--only", "asleep").says("cloned")
	f.admin().run(failed, "fleet", "status", "flete/").says("no object")
}
