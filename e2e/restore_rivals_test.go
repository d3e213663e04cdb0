package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func TestOfTwoRestoresThatOverlapOneFails(t *testing.T) {
	t.Parallel()
	const byAnchors, byRecord = "has made another cluster meanwhile", "has changed meanwhile"
	for scene, refusal := range map[string]string{"one directory": byAnchors, "no anchors": byRecord, "two directories": byAnchors, "two records": byAnchors} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Options{})
			restore, rival, dir := c.restoreArgs(), c.admin(), t.TempDir()
			c.each(c.Nodes(), c.Kill)
			confirmed := append(restore, "--confirm", rival.token(restore...))
			slower, options := c.AdminProfile(), deploy.RestoreOptions{Dir: dir}
			switch scene {
			case "no anchors":
				c.each(c.Anchors(), c.PowerOff)
				confirmed = append(confirmed, oldClusterIsOff)
			case "two directories":
				slower = must(profile.Load(c.safeCopy()))
			case "two records":
				options.Record, options.RecordIsLost = t.TempDir(), true
			}
			ports := must(topology.ReservePorts(6))
			defer ports.Release()
			options.Topology = topology.Loopback(ports.Addresses, 3)
			options.OldClusterIsOff = true // The word covers no cluster that is made after it.
			r := c.planRestore(slower, restore[2], options)
			defer r.Close()

			rival.run(ok, confirmed...)
			if err := r.Execute(patient(t)); err == nil || !strings.Contains(err.Error(), refusal) {
				t.Fatalf("the slower restore gives %v", err)
			}
			if _, err := os.Stat(filepath.Join(dir, profile.AdminFile)); err == nil {
				t.Error("it has left a cluster")
			}
		})
	}
}

func TestARestoreThatWasKilledOnceItHadRetiredTheAnchorsKeepsTheirProof(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore := c.restoreArgs()
	c.each(c.Nodes(), c.Kill)
	confirmed := append(restore, "--confirm", c.admin().token(restore...))
	rescuer := must(deploy.Rescuer(c.AdminProfile(), patience, func(string) {}))
	defer rescuer.Close()
	check(t, rescuer.Retire(patient(t), rescuer.FindOld(patient(t), must(folder.Read(c.Path("node-1"))).Map)))
	if done := c.admin().run(ok, confirmed...); done.said("not proven") || done.said("UNKNOWN") {
		t.Errorf("the repeat has doubts: %s", done)
	}
}

func TestAnchorsThatWerePutBackDoNotProveThatThereIsNoOtherSet(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true})
	restore := c.restoreArgs()
	swap := c.snapshot(c.Anchors()...)
	c.each(c.Machines(), c.PowerOff)
	swap()
	c.each(c.Anchors(), c.restart)
	confirmed := append(restore, "--confirm", c.admin().token(restore...))
	eventually(t, "the anchors answer", func() bool { return c.admin().run(failed, confirmed...).said("may have forgotten") })
	c.admin().run(ok, append(confirmed, oldClusterIsOff)...)
}

func TestARestoreNoticesAnotherThoughTheOldAnchorsAreGone(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore, safe := c.restoreArgs(), newShell(t, c.safeCopy())
	c.each(c.Machines(), c.PowerOff)
	confirmed := append(restore, "--confirm", c.admin().token(restore...), oldClusterIsOff)
	c.admin().run(ok, confirmed...)
	second := t.TempDir()
	safe.run(failed, append(confirmed, "--dir", second)...).says("does not confirm", "ANY EARLIER RESTORE")

	// Once it has been shown the first cluster, it ends that too, although that has yet to be started.
	first := restore[len(restore)-1]
	restore = append(restore, "--dir", second, oldClusterIsOff)
	safe.run(ok, append(restore, "--confirm", safe.token(restore...))...)
	v := launch(t, second).admin().put("new", "other")
	replaced := launchWaiting(t, first)
	replaced.answersNothing("new", v.ID)
	replaced.allAnswer()
	replaced.admin().run(failed, "resume").says("a restore replaced this cluster")
}

// failAtLastStep has a restore wait for the lock of its new register, and puts a directory where its last rename will go.
func (c cluster) failAtLastStep(dir string, confirmed []string) {
	lock := must(must(host.OpenDir(filepath.Join(dir, profile.RegisterDir))).Lock())
	first := c.admin().spawn(confirmed...)
	eventually(c.t, "it has begun to write", func() bool { return must(filepath.Glob(filepath.Join(dir, ".*", "node-*"))) != nil })
	check(c.t, os.Mkdir(filepath.Join(dir, profile.AdminFile), 0o700))
	check(c.t, lock.Close())
	first.exits(failed).says("rename")
	check(c.t, os.Remove(filepath.Join(dir, profile.AdminFile)))
}

func TestARestoreThatFailsAtItsLastStepCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore := c.restoreArgs()
	c.each(c.Nodes(), c.Kill)
	dir, confirmed := restore[len(restore)-1], append(restore, "--confirm", c.admin().token(restore...))
	c.failAtLastStep(dir, confirmed)
	c.admin().run(failed, append(confirmed, "--history-retention", "0")...).says("was interrupted", "--confirm=")
	c.admin().run(ok, confirmed...)
	launch(t, dir).admin().put("new", "one")
}

// The first restore has claimed its number, and the old anchors name it, but its folders are gone.
func TestARestoreThatNeverStartedNeedsNoEndingAndGivesUpNothing(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true, Shards: 1})
	admin, monday := c.admin(), c.restoreArgs()
	admin.put("config", "tuesday")
	tuesday, ports := c.restoreArgs(), must(topology.ReservePorts(6))
	defer ports.Release()
	c.each(c.Nodes(), c.Kill)
	confirmed := append(tuesday, "--confirm", admin.token(tuesday...))
	layout, mistaken := topology.Loopback(ports.Addresses, 3), t.TempDir()
	layout.Development, layout.SharesHosts = false, true
	r := c.planRestore(c.AdminProfile(), monday[2], deploy.RestoreOptions{Dir: mistaken, Topology: layout})
	check(t, r.Execute(patient(t)))
	r.Close()

	if done := admin.run(ok, confirmed...); done.said("not proven") {
		t.Errorf("the old anchors prove nothing: %s", done)
	}
	launch(t, tuesday[len(tuesday)-1]).admin().holds("config", "tuesday")
	replaced := launchWaiting(t, mistaken)
	replaced.allAnswer()
	replaced.admin().run(failed, "resume").says("a restore replaced this cluster")
}

func TestARestoreRefusesWhileAStartIsUnderWay(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, restore := c.admin(), append(c.restoreArgs(), oldClusterIsOff)
	record := must(adminrecord.Open(c.Path(adminrecord.DevelopmentDir), c.AdminProfile().Credentials, patience))
	interruptedResume := func() { must(record.BeginStart(patient(t), must(record.Read(patient(t))), new(pb.ResumePlan))) }
	interruptedResume()
	c.each(c.Machines(), c.PowerOff)
	admin.run(failed, restore...).says("began to start the cluster", "resume --withdraw")

	c.each(c.Machines(), c.restart)
	c.allAnswer()
	admin.resume()
	c.each(c.Machines(), c.PowerOff)
	admin.run(failed, restore...).says("add --confirm")

	interruptedResume()
	admin.run(ok, "resume", "--withdraw", "--record", record.Place()).says("Withdrew 1 start")
	admin.run(ok, append(restore, "--confirm", admin.token(restore...))...)
}

func TestTheWordThatTheOldClusterIsOffCoversNoRestoreThatThePlanDidNotShow(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore, safe := append(c.restoreArgs(), oldClusterIsOff), newShell(t, c.safeCopy())
	c.each(c.Nodes(), c.Kill)
	token := safe.token(restore...)
	c.admin().run(ok, append(restore, "--confirm", token)...)
	restore = append(restore, "--dir", t.TempDir())
	c.admin().run(failed, append(restore, "--confirm", token)...).says("does not confirm", "ANY EARLIER RESTORE")
	safe.run(failed, append(restore, "--confirm", token)...).says("does not confirm", "ANY EARLIER RESTORE")
	safe.run(ok, append(restore, "--confirm", safe.token(restore...))...)
}

// The restore is killed while it waits to write the new register, when it has yet to write its machines' folders.
func TestARestoreThatIsKilledBeforeItsFoldersCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore := c.restoreArgs()
	c.each(c.Nodes(), c.Kill)
	dir, confirmed := restore[len(restore)-1], append(restore, "--confirm", c.admin().token(restore...))
	newRegister := must(must(host.OpenDir(filepath.Join(dir, profile.RegisterDir))).Lock())
	first := c.admin().spawn(confirmed...)
	eventually(t, "it has ended the old cluster", func() bool {
		return must(filepath.Glob(filepath.Join(dir, ".*", "node-*", "data", "log", "*access*"))) != nil
	})
	check(t, first.Kill())
	first.code()
	check(t, newRegister.Close())
	c.admin().run(ok, confirmed...)
}

func TestTheRepeatOfARestoreNoticesOneThatHasReplacedIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore, safe := c.restoreArgs(), newShell(t, c.safeCopy())
	c.each(c.Nodes(), c.Kill)
	confirmed := slices.Concat(restore, []string{"--confirm", c.admin().token(restore...)})
	c.failAtLastStep(restore[len(restore)-1], confirmed)
	rival := slices.Concat(restore, []string{"--dir", t.TempDir(), oldClusterIsOff})
	safe.run(ok, append(rival, "--confirm", safe.token(rival...))...)
	c.admin().run(failed, confirmed...).says("has made another cluster meanwhile")
	c.each(c.Anchors(), c.Kill)
	c.admin().run(failed, confirmed...).says("has made another cluster meanwhile")
}
