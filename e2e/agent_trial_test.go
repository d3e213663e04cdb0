package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

const failsOnBad = `! grep bad "$LEDGERLOCK_FILE"`

// router returns an appliance whose hook applies its file to its uplink, and a way to start its agent.
func (w walled) router() (a *appliance, start func(more string) *command) {
	a = w.appliance("config")
	a.profile = a.enroll("router", "--read", "config", "--write", "status").profile
	settings := filepath.Join(a.disk, "uplink")
	a.profile = file(w.t, []byte(strings.ReplaceAll(textOf(a.profile), w.AdminProfile().Addresses[0], w.uplink(settings, 0))))
	return a, func(more string) *command {
		return a.agent(fmt.Sprintf(`cp "$LEDGERLOCK_FILE" '%s'; %s`, settings, more), "--confirm-within", "10s", "--report", "status")
	}
}

func TestAgentGoesBackAfterThreeFailuresAndTriesAgainOnlyWhenTold(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.commit("one")
	agent := a.agent(failsOnBad, "--report", "status")
	a.reported("1 applied")
	a.commit("bad")
	if r := a.reported("2 failed hook back to 1, 1 applied"); !strings.HasSuffix(r.Error, "exit status 1: bad") {
		t.Errorf("the report's error is %q", r.Error)
	}
	a.ran("1=one 2=bad 2=bad 2=bad 1=one")
	check(t, agent.Kill())

	check(t, os.WriteFile(a.file, []byte("edited"), 0o600))
	a.agent("", "--report", "status")
	a.ran("1=one 2=bad 2=bad 2=bad 1=one 1=one")
	a.run(ok, "local", "retry", a.file)
	a.reported("2 applied, 1 applied")
	a.ran("1=one 2=bad 2=bad 2=bad 1=one 1=one 2=bad")
}

func TestAgentGoesBackFromAChangeThatCutsItOff(t *testing.T) {
	long(t)
	t.Parallel()
	for _, change := range []string{"down", "closed"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			a, start := startWalled(t, local.Options{Nodes: 1}).router()
			a.commit("up")
			agent := start("")
			a.reported("1 applied")
			a.commit(change)
			a.reported("2 confirming, 1 applied")
			if a.ran("1=up 2=" + change); change == "down" {
				a.record()
				check(t, agent.Kill())
				start("")
			}
			a.reported("2 failed confirm back to 1, 1 applied")
			a.commit("up")
			a.reported("3 applied, 2 failed confirm back to 1, 1 applied")
			a.ran("1=up 2=" + change + " 1=up 3=up")
		})
	}
}

func TestAFreezeOfTheApplianceFailsNoTestOfItsLink(t *testing.T) {
	long(t)
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.commit("one")
	agent := a.agent("", "--confirm-within", "15s", "--report", "status")
	a.record()
	check(t, agent.Signal(syscall.SIGSTOP))
	time.Sleep(16 * time.Second) // The first test's time is over.
	check(t, agent.Signal(syscall.SIGCONT))
	a.reported("1 applied")
	a.ran("1=one")
}

func TestAgentInstallsNothingWhileOnlyItsOldConnectionWorks(t *testing.T) {
	long(t)
	t.Parallel()
	a, start := startWalled(t, local.Options{Nodes: 1}).router()
	a.commit("one")
	agent := start("")
	a.reported("1 applied")
	check(t, os.WriteFile(filepath.Join(a.disk, "uplink"), []byte("closed"), 0o600))
	a.commit("two")
	eventually(t, "it has dealt with the version", func() bool { return agent.said("a new connection does not reach") || textOf(a.file) != "one" })
	agent.says("version 2 was not installed")
	check(t, os.Remove(filepath.Join(a.disk, "uplink")))
	a.reported("2 applied, 1 applied")
}

func TestAgentRefusesToConfirmWithAStateDirectoryThatARebootEmpties(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	state := must(local.NewMemoryBase())
	t.Cleanup(func() { _ = os.RemoveAll(state) })
	if !host.InMemory(state) || host.InMemory(a.disk) {
		t.Skip("this needs a tmpfs, and a temporary directory on a disk")
	}
	a.agent("", "--confirm-within", "10s", "--state", state).exits(failed).says("a reboot would empty")
}

func TestAgentGoesBackOnlyToAVersionThatHasComeThroughALoss(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		t.Run(fmt.Sprint("lost: ", lost), func(t *testing.T) {
			t.Parallel()
			a := start(t, local.Options{Shards: 1}).appliance("config")
			a.commit("kept")
			a.loseShardOf("other", func() {
				if lost {
					a.commit("lost")
				}
				agent := a.agent("")
				a.record()
				agent.terminate()
			})
			a.commit("skipped", "skipped", "bad")
			if agent := a.agent(failsOnBad); !lost {
				a.ran("1=kept 4=bad 4=bad 4=bad 1=kept")
			} else {
				a.ran("2=lost 4=bad 4=bad 4=bad 4=bad")
				agent.says("may have lost version 2")
			}
		})
	}
}

func TestAgentTakesDifferencesAfterGoingBack(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	rest := string(incompressible(100_000))
	start := func() *command {
		return a.spawn("agent", a.object, "--file", a.file, "--exec", `[ "$(head -c 3 "$LEDGERLOCK_FILE")" != bad ]`, "--report", "status")
	}
	a.commit("one" + rest)
	agent := start()
	a.reported("1 applied")
	a.commit("bad" + rest)
	a.reported("2 failed hook back to 1, 1 applied")
	a.commit("bad again" + rest) // Its base is the rejected version, which the file does not hold.
	a.reported("3 failed hook back to 1, 2 failed hook back to 1, 1 applied")
	agent.terminate()
	a.commit("four" + rest) // Its base is the file.
	start()
	eventually(t, "the file holds the head", func() bool { return textOf(a.file) == "four"+rest })
}

func TestAgentGoesBackToAVersionThatThePreviousReleaseApplied(t *testing.T) {
	long(t)
	t.Parallel()
	previous, _ := buildPreviousRelease(t)
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	old := *a
	old.shell = a.using(previous)
	a.commit("one")
	agent := old.agent(failsOnBad)
	a.record()
	agent.terminate()
	a.commit("bad")
	agent = a.agent(failsOnBad, "--report", "status")
	a.reported("2 failed hook back to 1, 1 applied")
	a.commit("three")
	a.reported("3 applied, 2 failed hook back to 1, 1 applied")
	agent.terminate()

	a.commit("four")
	old.agent(failsOnBad).willSay("was last given version 3")
	a.ran("1=one 2=bad 2=bad 2=bad 1=one 3=three 4=four")
}

func TestATechnicianHoldsTheFileAndReleasesIt(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	technician := newShell(t, "")
	technician.run(failed, "local", "hold", a.file).says("no agent keeps that file")
	technician.run(ok, "local", "hold", file(t, nil)).says("no running agent")
	a.commit("one")
	agent := a.agent("", "--report", "status")
	a.reported("1 applied")
	technician.run(ok, "local", "hold", a.file, "--json").says(fmt.Sprint(`"agent_seen":`, runtime.GOOS == "linux"))
	check(t, os.WriteFile(a.file, []byte("mended"), 0o600))
	a.reported("1 held")
	agent.terminate()
	a.commit("two")
	a.agent("", "--report", "status")
	a.reported("2 held, 1 held")
	a.fileHolds("mended")
	technician.run(ok, "local", "release", a.file).says("is released")
	a.reported("2 applied, 1 held")
	a.ran("1=one 2=two")
	technician.run(ok, "local", "release", a.file).says("was not held")
}

func TestAgentConfirmsWithACertificateThatItsProfileCannotTake(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("fleet/a1/config")
	a.run(ok, "issuer", "grace", "1h")
	joined := a.makesToken("--valid-for", "4s").joins("a1")
	outlive(joined.ownCredentials().Identity.Expires)
	a.profile, a.stdin = "/dev/stdin", strings.NewReader(textOf(joined.profile))
	a.commit("one")
	a.agent("", "--confirm-within", "1m")
	a.ran("1=one")
}
