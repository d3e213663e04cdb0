package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

func startWithAutoResume(t *testing.T) cluster {
	return start(t, local.Options{Production: true, AutoResume: true, Shards: 1, ElectionTimeout: 150 * time.Millisecond})
}

// restartsAndRefuses starts machines that are down, and waits until a node says why it gives no word in advance.
func (c cluster) restartsAndRefuses(machines []string, reason string) {
	c.t.Helper()
	before := len(c.Log("node-1"))
	c.each(machines, c.restart)
	eventually(c.t, "a node decides whether to resume", func() bool { return strings.Contains(c.Log("node-1")[before:], "without an admin") })
	if log := c.Log("node-1")[before:]; !strings.Contains(log, reason) {
		c.t.Fatalf("node-1 does not say %q:\n%s", reason, log)
	}
}

func TestAutoResumeGoesOnRefusingOnceTheEvidenceHasGone(t *testing.T) {
	long(t)
	t.Parallel()
	c := startWithAutoResume(t)
	swap, witness := c.snapshot(c.Machines()...), c.admin()
	v := witness.put("object", "v1")
	c.each(c.Machines(), c.PowerOff)
	swap()
	calling := witness.spawn("get", "object", "--timeout", patience.String())
	c.restartsAndRefuses(c.Machines(), "shard 1 has gone back")
	check(t, calling.Kill())
	c.each(c.Machines(), c.PowerOff)
	c.restartsAndRefuses(c.Machines(), "shard 1 has gone back")
	c.answersNothing("object", v.ID)
	c.admin().run(failed, "resume").says("shard 1 has gone back")
}

func TestARestoredClusterKeepsTheOldOneFromResumingByItself(t *testing.T) {
	long(t)
	t.Parallel()
	c, backup := startWithAutoResume(t), t.TempDir()
	v := c.admin().put("object", "v1")
	c.admin().run(ok, "backup", "create", backup)
	c.each(c.Machines(), c.PowerOff)
	c.admin().restored("--from", backup, oldClusterIsOff, "--root-keys", c.Path("node-1/root-keys"))
	c.each(c.Anchors(), c.restart)
	eventually(t, "the new cluster finds an old anchor", func() bool { return strings.Contains(c.Log("anchor-1"), "has replaced this cluster") })
	c.restartsAndRefuses(c.Nodes(), "has replaced this cluster")
	c.answersNothing("object", v.ID)
}

func TestAReplacedClusterDoesNotResumeWhileItsSuccessorIsOutOfReach(t *testing.T) {
	long(t)
	t.Parallel()
	c, backup := startWithAutoResume(t), t.TempDir()
	c.admin().put("object", "v1")
	c.admin().run(ok, "backup", "create", backup)
	c.each(c.Machines(), c.PowerOff)
	successor := c.admin().restored("--from", backup, oldClusterIsOff, "--root-keys", c.Path("node-1/root-keys"))
	successor.each(successor.Machines(), successor.PowerOff)
	c.each(c.Machines(), c.restart)
	logged := func(text string) bool {
		return slices.ContainsFunc(c.Nodes(), func(node string) bool { return strings.Contains(c.Log(node), text) })
	}
	eventually(t, "a node decides whether to resume", func() bool { return logged("resuming without an admin") || logged("has replaced this cluster") })
	known.Issue(t, "replaced-cluster-resumes-out-of-reach", brokenIf(logged("resuming without an admin"), "the old cluster resumes"))
}

func TestNewAnchorsHaveAutoResumeIfTheOthersDo(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{AutoResume: true})
	has := func(name string, want bool) {
		t.Helper()
		if got := must(folder.Read(c.Path(name))).AutoResume; got != want {
			t.Errorf("the auto_resume of %s is %v", name, got)
		}
	}
	c.flawless()
	ports := must(topology.ReservePorts(6))
	defer ports.Release()
	c.resize(ok, append([]string{"anchor", "add", "second"}, ports.Addresses[:3]...)...).says("auto_resume")
	has("anchor-4", true)
	c.resize(ok, append([]string{"anchor", "add", "third", "--auto-resume=false"}, ports.Addresses[3:]...)...)
	has("anchor-7", false)
	check(t, c.PowerOff("anchor-2"))
	check(t, os.RemoveAll(c.Path("anchor-2")))
	c.statusSays("anchor-2: for")
	c.resize(ok, "anchor", "replace", "anchor-2").says("auto_resume")
	has("anchor-2", true)
}
