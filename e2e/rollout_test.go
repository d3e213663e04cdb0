package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// rolloutCounts is the JSON that scripts rely on.
type rolloutCounts struct {
	Outcome                                                      string
	Objects, Committed, Closed, Reused, Unknown, Earlier, Unsent int
}

func (c *command) counts() (n rolloutCounts) {
	c.t.Helper()
	check(c.t, json.Unmarshal([]byte(c.stdout.String()), &n))
	if n.Committed+n.Closed+n.Reused+n.Unknown != n.Objects {
		c.t.Fatalf("the counts don't add up: %s", c)
	}
	return n
}

func (c *command) counted(want rolloutCounts) *command {
	c.t.Helper()
	if got := c.counts(); got != want {
		c.t.Fatalf("got %+v, want %+v: %s", got, want, c)
	}
	return c
}

func site(i int) string { return fmt.Sprintf("site/%04d", i) }

// populate creates sites that hold "one", from a list as Notepad saves it.
func (c cluster) populate(sites int) {
	c.t.Helper()
	list := []byte("\ufeff")
	for i := range sites {
		list = append(list, site(i)+" \r\n\r\n"...)
	}
	sh := c.admin()
	sh.limit = bulkPatience
	sh.with("one").run(ok, "rollout", "-", "--prefix", "site/", "--id", sh.newID(), "--objects", file(c.t, append(list, site(0)...)), "--create", "--json").
		counted(rolloutCounts{Outcome: "committed", Objects: sites, Committed: sites})
}

// sitesAt counts the sites whose head is this version.
func (c cluster) sitesAt(client *ledgerlock.Client, version ledgerlock.Version) (n int) {
	for entry, err := range client.List(patient(c.t), "site/") {
		if check(c.t, err); entry.Head.Version == version {
			n++
		}
	}
	return n
}

func TestRolloutThatIsKilledFinishesFromAnyStateAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	const sites = 400
	c := start(t, local.Options{Shards: 4})
	c.populate(sites)
	sh, client := c.admin(), c.client()
	sh.with("other").run(ok, "commit", "sites", "-")
	rollout := []string{"rollout", file(t, []byte("two")), "--prefix", "site/", "--id", sh.newID(), "--json"}

	sh.run(ok, append(rollout, "--dry-run")...).counted(rolloutCounts{Outcome: "unknown", Objects: sites, Unknown: sites, Unsent: sites})
	if n := c.sitesAt(client, 1); n != sites {
		t.Fatalf("a dry run left %d sites alone", n)
	}

	done := 0
	for _, sh := range []shell{sh, sh, c.admin()} {
		running := sh.spawn(append(rollout, "--rate", "20")...)
		eventually(t, "more sites have changed", func() bool { return c.sitesAt(client, 2) > done+2 })
		check(t, running.Kill())
		done = c.sitesAt(client, 2)
	}
	sh.run(ok, "keys", "rotate")
	saved := filepath.Join(t.TempDir(), "verdicts")
	if n := c.admin().run(ok, append(rollout, "--verdicts", saved)...).counts(); n.Committed != sites || n.Earlier < done || n.Earlier == sites {
		t.Fatalf("%+v after %d were done", n, done)
	}
	seen := map[string]bool{}
	for line := range strings.Lines(string(must(os.ReadFile(saved)))) {
		if v := must(ledgerlock.Verify([]byte(line), must(os.ReadFile(c.Path("ca.pem"))))); v.Matches([]byte("two")) {
			seen[v.Object] = true
		}
	}
	if n := c.sitesAt(client, 2); n != sites || len(seen) != sites {
		t.Fatalf("%d sites are at version 2, and %d have a receipt", n, len(seen))
	}

	// A revert is a new change, and the old rollout does not undo it.
	earlier := sh.run(ok, "get", site(0), "--version", "1").stdout.String()
	sh.with(earlier).run(ok, "rollout", "-", "--prefix", "site/", "--id", sh.newID()).says("400 committed (0 earlier)")
	sh.run(ok, rollout...).counted(rolloutCounts{Outcome: "committed", Objects: sites, Committed: sites, Earlier: sites})
	if n, head := c.sitesAt(client, 3), must(client.Get(patient(t), site(7))); n != sites || string(head.Contents) != "one" {
		t.Fatalf("%d sites are at version 3, with %q", n, head.Contents)
	}
	if head := must(client.Head(patient(t), "sites")); head.Version != 1 {
		t.Fatal("an object outside the prefix has changed")
	}
}

func TestRolloutCountsClosedReusedAndUnknown(t *testing.T) {
	t.Parallel()
	const sites = 200
	c := start(t, local.Options{})
	c.populate(sites)
	sh, client := c.admin(), c.client()
	id := sh.newID()
	rollout := []string{"rollout", "-", "--prefix", "site/", "--id", id, "--json"}

	sh.with("two").run(ok, append(rollout, "--objects", file(t, []byte(site(sites-1))))...) // a canary
	sh.with("other").run(reused, rollout...).says("another plan").counted(rolloutCounts{Outcome: "reused"})
	sh.with("other").run(reused, append(rollout, "--dry-run")...)
	if n := c.sitesAt(client, 2); n != 1 {
		t.Fatalf("%d sites have changed under an ID that was reused", n)
	}

	sh.run(closed, "resolve", site(150), id)
	// The pause may find the run waiting to learn of any abort, with no commit under way. Its counts must be right either way.
	eventually(t, "a run ends with commits in doubt", func() bool {
		before := c.sitesAt(client, 2)
		running := sh.with("two").spawn(append(rollout, "--rate", "10", "--timeout", "5s")...)
		eventually(t, "more sites have changed", func() bool { return c.sitesAt(client, 2) > before+1 })
		c.each(c.Nodes(), c.Pause)
		n := running.exits(unknown).says("to finish", "--id "+id, "no answer for 5s").counts()
		c.each(c.Nodes(), c.Resume)
		if changed := c.sitesAt(client, 2); n.Closed != 1 || changed < n.Committed || changed > n.Committed+n.Unknown-n.Unsent {
			t.Fatalf("%+v, and %d sites have changed", n, changed)
		}
		return n.Unknown > n.Unsent
	})

	if n := sh.with("two").run(closed, rollout...).says(site(150)).counts(); n.Closed != 1 || n.Committed != sites-1 || c.sitesAt(client, 2) != sites-1 {
		t.Fatalf("%+v", n)
	}
}

func TestRolloutRefusesBadInputAndSendsNothing(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	c.populate(3)
	sh := c.admin()
	rollout := func(flags ...string) []string {
		return append([]string{"rollout", file(t, []byte("two")), "--id", sh.newID(), "--prefix", "site/"}, flags...)
	}
	list := func(text string, flags ...string) []string {
		return rollout(append(flags, "--objects", file(t, []byte(text)))...)
	}
	sh.run(usage, rollout("--prefix", "")...).says("every object")
	sh.run(usage, rollout("--objects", "")...).says("--objects is empty")
	sh.run(usage, rollout("--rate", "0")...).says("--rate")
	sh.run(usage, rollout("--rate", "NaN")...).says("--rate")
	sh.run(usage, rollout("--id", "7")...).says("not a UUID")
	sh.with("").run(failed, "rollout", "-", "--id", sh.newID(), "--prefix", "site/").says("standard input is empty")
	sh.run(failed, rollout("--prefix", "sight/")...).says(`no object starts with "sight/"`)
	sh.run(failed, rollout("--verdicts", t.TempDir())...).says("nothing was sent")
	sh.run(failed, list("site/0000\n\nsite/000\n")...).says("line 3", "does not exist")
	sh.run(failed, list("Name\nsite/0000\n", "--create")...).says("line 1", "does not start with")
	sh.run(failed, list("site/0000\tsite/0001\n", "--create")...).says("line 1", "one name a line")
	sh.run(failed, list("site/caf\xe9")...).says("line 1", "UTF-8")
	sh.run(failed, list("\r\n")...).says("names no object")

	profile := filepath.Join(t.TempDir(), "operator.toml")
	sh.run(ok, "enroll", "operator", "--read", "site/", "--write", site(0), "--rollouts", "--out", profile)
	newShell(t, profile).run(failed, rollout()...).says("nothing was sent", "may not write")
	if n := c.sitesAt(c.client(), 1); n != 3 {
		t.Fatalf("only %d sites are as they were", n)
	}
}
