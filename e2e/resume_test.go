package e2e

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// reboot cuts the power of some machines together, and starts them again.
func (c cluster) reboot(names ...string) {
	c.t.Helper()
	c.each(names, c.PowerOff)
	c.each(names, c.restart)
}

// allAnswer waits until resume hears from every machine.
func (c cluster) allAnswer() { must(c.AwaitAnchors(patient(c.t), new(pb.Resume))) }

// word waits until resume offers a token, and returns it.
func (s shell) word(flags ...string) string {
	s.t.Helper()
	var shown struct{ Confirm string }
	eventually(s.t, "resume offers a token", func() bool {
		resume := s.spawn(append([]string{"resume", "--json"}, flags...)...)
		return resume.code() == failed && json.Unmarshal([]byte(resume.stdout.String()), &shown) == nil && shown.Confirm != ""
	})
	return shown.Confirm
}

// resume gives the word.
func (s shell) resume(flags ...string) {
	s.t.Helper()
	s.run(ok, append([]string{"resume", "--confirm", s.word(flags...)}, flags...)...).says("have your word")
}

// snapshot stops the machines, and starts them on copies of their data. It returns the way to swap those with the originals,
// while the machines are down. No check of the files can tell that from a snapshot of their block devices.
func (c cluster) snapshot(names ...string) (swap func()) {
	c.t.Helper()
	c.each(names, c.Kill)
	swap = func() {
		c.each(names, func(name string) error {
			data := c.DataDir(name)
			return errors.Join(os.Rename(data, data+".swap"), os.Rename(data+".other", data), os.Rename(data+".swap", data+".other"))
		})
	}
	c.each(names, func(name string) error { return local.CopyDir(c.DataDir(name), c.DataDir(name)+".other") })
	swap()
	c.each(names, c.restart)
	c.flawless()
	return swap
}

// answersNothing requires that a client with no state gets no verdict on an ID, and no read.
func (c cluster) answersNothing(object, id string) {
	c.t.Helper()
	resolve, get := c.admin().spawn("resolve", object, id, "--timeout", "3s"), c.admin().spawn("get", object, "--timeout", "3s")
	resolve.exits(unknown)
	get.exits(failed).says("timed out")
}

func TestAfterSnapshotsOfEveryDiskAClientsProofVetoesResume(t *testing.T) {
	t.Parallel()
	for kind, decide := range map[string]func(sh shell, id string) (again int){
		"receipt": func(sh shell, id string) int { sh.with("v2").run(ok, "commit", "object", "-", "--id", id); return ok },
		"closure": func(sh shell, id string) int { sh.run(closed, "resolve", "object", id); return closed },
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Options{Production: true, Shards: 1})
			c.admin().put("object", "v1")
			swap, witness := c.snapshot(c.Machines()...), c.admin()
			id := c.admin().newID()
			verdict := decide(witness, id)
			c.each(c.Machines(), c.PowerOff)
			swap()
			c.each(c.Machines(), c.restart)
			c.statusSays("ledgerlock resume")
			c.answersNothing("object", id)

			// Nothing has exposed the rollback yet, so only the admin's knowledge stands in the way.
			c.allAnswer()
			token := c.admin().word()
			witness.run(failed, "get", "another", "--timeout", "10s")
			c.admin().run(failed, "resume").says("shard 1 has gone back", "has proof of entry", "Put back the newer disks")
			c.admin().run(failed, "resume", "--confirm", token).says("shard 1 has gone back")
			c.answersNothing("object", id)

			c.each(c.Machines(), c.PowerOff)
			swap()
			c.each(c.Machines(), c.restart)
			c.allAnswer()
			witness.resume()
			c.admin().run(verdict, "lookup", "object", id)
		})
	}
}

func TestAfterSnapshotsOfEveryDiskTheRecordVetoesResume(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true, Shards: 1})
	a1 := c.admin().enroll("a1", "--write", "a1/")
	swap := c.snapshot(c.Machines()...)
	c.admin().run(ok, "revoke", "a1")
	cutPowerAndSwap := func() {
		c.each(c.Machines(), c.PowerOff)
		swap()
		c.each(c.Machines(), c.restart)
		c.allAnswer()
	}
	cutPowerAndSwap()
	refusal := c.admin().run(failed, "resume")
	refusal.says("the cluster has gone back: the record", "of access", "Put back the newer disks")
	if refusal.said("The record shows no rollback") {
		t.Error("the evidence contradicts the record's veto")
	}
	cutPowerAndSwap()
	c.admin().run(failed, "resume").says("The record shows no rollback", "UNKNOWN: whether all hosts were put back")
	c.admin().resume()
	a1.isRevoked("a1/x")
}

func TestAnchorsThatRememberExposeSnapshotsOfEveryDisk(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true})
	swap := c.snapshot(c.Machines()...)
	v := c.admin().put("object", "v1")
	swapAll := func() {
		c.each(c.Machines(), c.Kill)
		swap()
		c.each(c.Machines(), c.restart)
	}
	swapAll()
	c.statusSays("stale")
	c.answersNothing("object", v.ID)
	c.admin().run(ok, "resume").says("No anchor waits")
	swapAll()
	c.flawless()
	c.admin().run(ok, "resolve", "object", v.ID)
}

func TestNodesVetoResumeForAnchorsThatHaveGoneBack(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true, Shards: 1})
	swap := c.snapshot(c.Anchors()...)
	for range 3 { // A disk learns that an entry is committed with the next one.
		c.admin().put("object", "more")
	}
	c.each(c.Anchors(), c.PowerOff)
	swap()
	c.each(c.Anchors(), c.restart)
	for range 2 { // The nodes know that first from their memory, and then from their disks.
		c.allAnswer()
		c.admin().run(failed, "resume").says("shard 1 has gone back", "is committed")
		c.each(c.Nodes(), c.restart)
	}
}

func TestATokenResumesOnePowerCut(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true})
	load, admin := c.startLoad(), c.admin()
	load.progress()
	c.reboot(c.Machines()...)
	c.allAnswer()
	first := admin.word()
	admin.run(failed, "resume").says("cold", "MADE AT", "you state this of anchor-1, anchor-2, anchor-3", "nothing has been changed", "--confirm "+first)
	admin.run(failed, "status")
	eventually(t, "a caller is told why it waits", func() bool {
		return c.admin().run(failed, "get", "object", "--timeout", "1s").said("wait for an admin to run ledgerlock resume")
	})
	admin.run(ok, "resume", "--confirm", first)
	admin.run(ok, "resume", "--confirm", first).says("No anchor waits")
	load.progress()

	// A node with an emptied disk is what anchors are for, so it is shown, and vetoes nothing.
	c.flawless()
	c.each(c.Machines(), c.PowerOff)
	check(t, c.Wipe("node-2"))
	c.each(c.Machines(), c.restart)
	c.allAnswer()
	admin.run(failed, "resume", "--confirm", first).says("does not confirm", "The disks of node-2 are behind")
	admin.resume()
	load.progress()
	c.flawless()
	load.finish(0)
}

func TestAnchorsRebootInTurnWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	v := c.admin().put("object", "v1")
	check(t, c.Kill("node-3"))
	for _, name := range c.Anchors() {
		check(t, errors.Join(c.PowerOff(name), c.Wipe(name), c.Restart(name)))
		c.awaitWarm()
	}
	c.each(c.Nodes(), c.restart)
	c.flawless()
	c.admin().run(ok, "resolve", "object", v.ID)
}

// The new set is cold, as it is in a production cluster, and has nothing to forget.
func TestANodeIsAddedOnANewSetWithNoWord(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	c.resize(ok, "anchor", "add", "east")
	for _, name := range []string{"anchor-4", "anchor-5", "anchor-6"} {
		check(t, os.RemoveAll(c.DataDir(name)))
	}
	check(t, c.Adopt())
	c.allAnswer()
	c.resize(ok, "node", "add")
	check(t, c.Adopt())
	c.flawless()
}

// awaitWarm waits until every anchor that runs is warm.
func (c cluster) awaitWarm() {
	c.t.Helper()
	eventually(c.t, "the anchors are warm", func() bool {
		for _, a := range must(deploy.Resume(patient(c.t), c.AdminProfile(), nil, new(pb.Resume))).Anchors {
			if c.Running(a.Name) && a.State != "warm" {
				return false
			}
		}
		return true
	})
}

func TestSixAnchorsSurviveASiteAndThenARestart(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true, Anchors: 6})
	c.each([]string{"anchor-5", "anchor-6", "node-3"}, c.PowerOff)
	c.admin().put("object", "v1")
	c.each([]string{"anchor-1", "node-1"}, c.Kill)
	c.each([]string{"anchor-1", "node-1"}, c.restart)
	c.admin().put("object", "v2")

	c.reboot("anchor-1")
	c.statusSays("Not warm: anchor-1")
	c.admin().resume("--without", "anchor-5,anchor-6")
	c.admin().put("object", "v3")
}

// The three that remain can't tell this from a partition, with a copy of anchor-1 on their side.
func TestHalfOfSixAnchorsFillNone(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true, Anchors: 6})
	c.each([]string{"anchor-5", "anchor-6", "node-3"}, c.PowerOff)
	v := c.admin().put("object", "v1")
	c.reboot("anchor-1", "node-1")
	c.answersNothing("object", v.ID)
	c.admin().resume("--without", "anchor-5,anchor-6")
	c.admin().put("object", "v2")
}

func TestNineAnchorsServeThroughASiteAndAReboot(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true, Anchors: 9})
	c.each([]string{"anchor-7", "anchor-8", "anchor-9", "node-3", "anchor-1"}, c.PowerOff)
	check(t, c.Restart("node-1"))
	c.admin().put("object", "v1")
}

// The old anchor-1 has its memory, anchor-2 and the node are put back, and only anchor-3 knows better.
func TestAReplacedAnchorThatReturnsLetsNoNodeJoinOnAnOldRecord(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	ports, oldMemory := must(topology.ReservePorts(1)), ownMemory(t)
	defer ports.Release()
	swap, ca := c.snapshot("node-1", "anchor-2"), c.AdminProfile().Credentials.CA
	check(t, c.Kill("anchor-1"))
	check(t, os.Rename(folder.MemoryPath(folder.MemoryBase(), ca, "anchor-1"), folder.MemoryPath(oldMemory, ca, "anchor-1")))
	c.resize(ok, "anchor", "replace", "anchor-1", "--address", ports.Addresses[0])
	check(t, c.Restart("anchor-1"))
	c.flawless()
	v := c.admin().put("object", "v1")

	c.each([]string{"node-1", "anchor-2"}, c.PowerOff)
	c.each([]string{"anchor-1", "anchor-3"}, c.Kill)
	swap()
	old := c.admin()
	old.wrapper = []string{"env", folder.MemoryVariable + "=" + oldMemory}
	old.spawn("serve", must(filepath.Glob(c.Path("replaced/anchor-1-*")))[0])
	c.each([]string{"node-1", "anchor-2"}, c.restart)
	c.answersNothing("object", v.ID)
	c.each([]string{"anchor-1", "anchor-3"}, c.restart)
	c.statusSays("stale")
	c.answersNothing("object", v.ID)
}

// ownMemory returns a place for anchors' memory that no other test uses.
func ownMemory(t *testing.T) string {
	dir := must(local.NewMemoryBase())
	t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
	return dir
}

func TestResumeGoesOnWithoutADeadAnchorOnlyIfToldTo(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin := c.admin()
	admin.put("object", "v1")
	c.each(c.Machines(), c.PowerOff)
	check(t, os.RemoveAll(c.Path("anchor-3")))
	c.each(append(c.Nodes(), "anchor-1", "anchor-2"), c.restart)
	c.statusSays("Start anchor-3", "Not warm: anchor-1, anchor-2", "ledgerlock resume")
	admin.run(failed, "resume").says("start anchor-3", "--without anchor-3")
	admin.run(failed, "resume", "--without", "anchor-4").says(`no anchor "anchor-4"`)
	admin.run(failed, "resume", "--without", "anchor-2,anchor-3").says("needs 2 of its 3 anchors")
	admin.run(failed, "resume", "--without", "anchor-3").says("none was put back")
	admin.resume("--without", "anchor-3")
	admin.holds("object", "v1")
	c.resize(ok, "anchor", "replace", "anchor-3")
	check(t, c.Restart("anchor-3"))
	c.flawless()
}

func TestANamedAdminMayResumeUntilRevoked(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true})
	enroll := func(name, role string) shell {
		path := filepath.Join(t.TempDir(), "profile.toml")
		c.admin().run(ok, "enroll", name, "--role", role, "--out", path)
		return newShell(t, path)
	}
	ada, mallory, operator := enroll("ada", "admin"), enroll("mallory", "admin"), enroll("olga", "operator")
	c.admin().run(ok, "revoke", "mallory")
	c.reboot(c.Machines()...)
	c.allAnswer()
	token := ada.word()
	mallory.run(failed, "resume", "--confirm", token).says("revoked")
	operator.run(failed, "resume", "--confirm", token).says("may not")
	ada.run(failed, "resume", "--record", t.TempDir()).says("check yourself that no restore has replaced it")
	ada.run(ok, "resume", "--confirm", token)
	c.flawless()
}

// initOnLoopback writes a cluster's folders, and starts nothing.
func initOnLoopback(t *testing.T, development bool) (dir string) {
	ports := must(topology.ReservePorts(6))
	t.Cleanup(ports.Release)
	layout := topology.Loopback(ports.Addresses, 3)
	layout.Development, layout.SharesHosts, dir = development, true, t.TempDir()
	layout.Record = t.TempDir()
	must(deploy.Init(dir, layout))
	return dir
}

func TestAFirstStartTakesTheWordOnce(t *testing.T) {
	t.Parallel()
	dir, kept := initOnLoopback(t, false), t.TempDir()
	check(t, local.CopyDir(dir, kept))
	for _, data := range must(filepath.Glob(filepath.Join(dir, "*", folder.DataDir))) { // as on volumes that the hosts provide
		check(t, os.RemoveAll(data))
	}
	c := launchWaiting(t, dir)
	admin := c.admin()
	c.statusSays("ledgerlock resume")
	c.allAnswer()
	admin.run(failed, "resume", "--record", t.TempDir()).says("nothing has been changed, because the record", "is not there")
	admin.run(failed, "resume").says("first start", "--confirm first-start-")
	admin.resume()
	v := admin.put("object", "v1")

	for name, install := range map[string]func(string) error{
		"the first folders": func(name string) error { return c.RestoreData(name, filepath.Join(kept, name, folder.DataDir)) },
		"empty volumes":     c.Wipe,
	} {
		t.Log("starting again from", name)
		c.each(c.Machines(), c.PowerOff)
		c.each(c.Machines(), install)
		c.each(c.Machines(), c.restart)
		c.allAnswer()
		c.admin().run(failed, "resume").says("has been started before")
		c.answersNothing("object", v.ID)
	}

	// The admin's own proof shows it too.
	admin.profile = filepath.Join(kept, "admin.toml")
	admin.run(failed, "resume").says("has gone back")
}

func TestAnEmptiedDevelopmentClusterIsNeverNew(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	v := c.admin().put("object", "v1")
	c.each(c.Machines(), c.PowerOff)
	c.each(c.Machines(), c.Wipe)
	c.each(c.Machines(), c.restart)
	c.allAnswer()
	c.admin().run(failed, "resume").says("is empty")
	c.answersNothing("object", v.ID)
}

func TestUpAsksForTheWordAfterAReboot(t *testing.T) {
	t.Parallel()
	dir, memory := initOnLoopback(t, true), ownMemory(t)
	sh := newShell(t, filepath.Join(dir, "admin.toml"))
	sh.wrapper = []string{"env", folder.MemoryVariable + "=" + memory}
	up := func(stdin io.Reader) *command {
		sh := sh
		sh.stdin = stdin
		return sh.spawn("up", "--dir", dir)
	}
	for range 2 { // Only a reboot ends the anchors' memory.
		running := up(nil).willSay("The cluster is ready")
		sh.put("object", "v1")
		if running.terminate(); running.said("lost their memory") {
			t.Fatalf("it asks with no reboot: %s", running)
		}
	}

	check(t, os.RemoveAll(memory))
	running := up(strings.NewReader("no\n")).willSay("type yes, or run")
	sh.run(failed, "status")
	sh.run(ok, strings.Fields(regexp.MustCompile(`resume --profile .*`).FindString(running.stderr.String()))...)
	running.willSay("The cluster is ready").terminate()

	check(t, os.RemoveAll(memory))
	running = up(strings.NewReader("yes\n")).willSay("The cluster is ready")
	sh.holds("object", "v1")
	running.terminate()
}

func TestACopyOfANewDevelopmentClusterDoesNotStartByItself(t *testing.T) {
	t.Parallel()
	dir, kept := initOnLoopback(t, true), t.TempDir()
	check(t, local.CopyDir(dir, kept))
	c := launch(t, dir)
	v := c.admin().put("object", "v1")
	c.each(c.Machines(), c.PowerOff)
	c.each(c.Machines(), func(name string) error { return c.RestoreData(name, filepath.Join(kept, name, folder.DataDir)) })
	c.each(c.Machines(), c.restart)
	c.allAnswer()
	c.answersNothing("object", v.ID)

	c.each(c.Machines(), c.PowerOff)
	whole := launchWaiting(t, kept)
	whole.allAnswer()
	whole.answersNothing("object", v.ID)
	whole.admin().run(failed, "resume").says("--confirm first-start-")
}

func TestResumeWithoutTheRecordNeedsAConfirmationOfThat(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true})
	admin := c.admin()
	c.reboot(c.Machines()...)
	c.allAnswer()
	token := admin.word()
	c.loseRecord()
	admin.run(failed, "resume", "--confirm", token).says("NOT READ: the record", "no restore has replaced it", "--confirm "+token+"-without-record")
	admin.resume()
	admin.put("object", "v1")
}
