//go:build linux

package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// signers has real SSH keys for three roots and three approvers, and a first policy.
type signers struct {
	shell
	dir, trust, policy string
	made               int
}

func newSigners(sh shell) *signers {
	if _, err := exec.LookPath("ssh-keygen"); err != nil {
		sh.t.Skip("ssh-keygen is not installed")
	}
	s := &signers{shell: sh, dir: sh.t.TempDir()}
	for _, name := range []string{"r1", "r2", "r3", "ann", "bob", "cy"} {
		check(s.t, exec.Command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-C", name, "-f", filepath.Join(s.dir, name)).Run())
	}
	s.trust = s.keysFile("need 2\n", "r1", "r2", "r3")
	s.newPolicy(1, "ann", "bob", "cy")
	return s
}

func (s *signers) keysFile(text string, names ...string) string {
	for _, name := range names {
		text += textOf(filepath.Join(s.dir, name+".pub"))
	}
	return file(s.t, []byte(text))
}

func (s *signers) fresh() string {
	s.made++
	return filepath.Join(s.dir, fmt.Sprint(s.made))
}

func (s *signers) approve(code int, args ...string) *command {
	s.t.Helper()
	return s.run(code, append(append([]string{"approve"}, args...), "--trust", s.trust)...)
}

func (s *signers) newPolicy(number int, approvers ...string) {
	s.policy = s.fresh()
	s.approve(ok, "policy", s.keysFile("prefix s/\nneed 2\n", approvers...), "--number", fmt.Sprint(number), "--out", s.policy)
	s.sign(s.policy, "r1")
	check(s.t, exec.Command("ssh-keygen", "-q", "-Y", "sign", "-n", "ledgerlock-policy", "-f", filepath.Join(s.dir, "r3"), s.policy+"/policy").Run())
}

// sign returns the review.
func (s *signers) sign(dir, name string, flags ...string) *command {
	s.t.Helper()
	key := filepath.Join(s.dir, name)
	review := s.approve(failed, append([]string{"sign", dir, "--key", key}, flags...)...).says("--confirm")
	s.approve(ok, "sign", dir, "--key", key, "--confirm", regexp.MustCompile(`--confirm (\w+)`).FindStringSubmatch(review.String())[1])
	return review
}

func (s *signers) propose(args ...string) (dir string) {
	s.t.Helper()
	dir = s.fresh()
	s.approve(ok, append([]string{"new", "--prefix", "s/", "--policy", s.policy, "--out", dir}, args...)...)
	return dir
}

func (s *signers) pack(dir string) (path string) {
	s.t.Helper()
	path = s.fresh()
	s.approve(ok, "pack", dir, "--out", path)
	return path
}

// approved returns a file with some contents, for every object.
func (s *signers) approved(contents, first, second string, flags ...string) string {
	s.t.Helper()
	dir := s.propose(append(flags, file(s.t, []byte(contents)))...)
	s.sign(dir, first, "--offline", "--accept-unseen")
	s.sign(dir, second, "--offline", "--accept-unseen")
	return s.pack(dir)
}

func TestAnAgentWithRootsInstallsOnlyWhatIsApproved(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("s/1")
	s := newSigners(a.shell)
	flags := []string{"--trust", s.trust, "--report", "status", "--check", fmt.Sprintf(`! grep evil "$1" >>'%s'`, a.log)}
	agent := a.agent("", flags...)
	commit := func(contents, status string) {
		t.Helper()
		version := a.commit(contents).Receipt.Version
		eventually(t, "the agent reports "+status, func() bool {
			report, _ := a.operator.Get(patient(t), "status")
			newest, _, _ := strings.Cut(string(report.Contents), "earlier")
			return strings.Contains(newest, fmt.Sprintf(`"version":%d,`, version)) && strings.Contains(newest, status)
		})
	}
	const applied = `"status":"applied"`
	one, two, three := textOf(s.approved("one", "ann", "bob")), textOf(s.approved("two", "ann", "cy")), textOf(s.approved("three", "ann", "bob"))
	byCy := textOf(s.approved("evil by cy", "cy", "bob"))
	commit("evil", "it has no approval")
	commit(one, applied)
	commit(strings.TrimSuffix(one, "one")+"evil", "for other contents")
	commit(textOf(s.approved("evil", "ann", "bob", "--match", "s/2")), "for another object")
	commit(two, applied)
	commit(two, applied)
	commit(three, applied)
	agent.terminate()
	a.agent("", flags...)
	commit(one, "approve these contents again")
	commit(two, applied)

	s.newPolicy(4, "ann", "bob")
	commit(textOf(s.approved("two", "ann", "bob")), applied)
	commit(byCy, "approvers of policy 4")
	four := textOf(s.approved("four", "ann", "bob"))
	commit(four, applied)
	commit(textOf(s.approved("five", "ann", "bob", "--final")), applied)
	commit(four, "approve these contents again")
	a.ran("2=one 5=two 7=three 9=two 12=four 13=five")

	plain := filepath.Join(a.disk, "plain")
	a.spawn("agent", a.object, "--file", plain).willSay("holds version").terminate()
	if textOf(plain) != "four" {
		t.Errorf("an agent without roots wrote %q", textOf(plain))
	}
}

func TestTheRevertOfAFinalChangeNamesAnApplianceThatIsOff(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("s/1")
	s, id := newSigners(a.shell), a.newID()
	a.commit(textOf(s.approved("one", "ann", "bob")))
	agent := a.agent("", "--trust", s.trust, "--report", "status")
	eventually(t, "the agent reports", func() bool { return a.run(ok, "fleet", "status").said("1 current") })
	a.run(ok, "rollout", s.approved("two", "ann", "bob", "--final"), "--prefix", "s/", "--id", id, "--waves", "100%")
	agent.terminate()
	a.run(closed, "rollouts", "revert", id, "--id", a.newID()).says("approved as final")
}

func TestApproversSeeTheRealChange(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	s := newSigners(c.admin())
	out := newTree(t, map[string]string{"s/1/main": "a\n", "s/2/main": "a\n", "s/2/key": "hush\n", "s/2/.ledgerlock-modes": "secret key"})
	from, key := []string{"--from", out.dir, "--match", "s/*"}, filepath.Join(s.dir, "ann")
	rollOut := func(dir string, flags ...string) *command {
		return s.run(ok, append([]string{"rollout", "--from", s.pack(dir), "--prefix", "s/", "--create", "--id", s.newID()}, flags...)...)
	}
	first := s.propose(from...)
	if review := s.approve(failed, "sign", first, "--key", key).says("could hold anything"); review.said("--confirm ") || review.said("hush") {
		t.Errorf("the review gives too much: %s", review)
	}
	s.sign(first, "ann", "--show-secrets").says("+hush", "shown whole for 2 objects")
	s.sign(first, "ann", "--accept-unseen")
	s.approve(failed, "pack", first, "--out", s.fresh()).says("1 of the 2 signatures")
	s.sign(first, "bob", "--accept-unseen")
	rollOut(first).says("2 committed")
	s.approve(3, append([]string{"new", "--prefix", "s/", "--policy", s.policy, "--out", s.fresh()}, from...)...).says("2 unchanged")

	out.write("s/2/main", "a\nb\n")
	second := s.propose(from...)
	s.sign(second, "ann").says("1 object under", "file main: changed\n@@ -1,1 +1,2 @@\n a\n+b\n")
	s.sign(second, "cy")
	rollOut(second, "--dry-run", "--diff", "--trust", s.trust).says("change s/2 (approved by ann, cy under policy 1")
	rollOut(second).says("1 committed")
	s.run(ok, "get", "s/2", "--files", "--trust", s.trust).says("version 2: approved by ann, cy", "0600       5 key")
	s.run(ok, "get", "s/2", "--files").says("unchecked without --trust")
	s.run(ok, "log", "s/2", "--files", "--trust", s.trust).says("approved by ann, bob", "has key", "approved by ann, cy", "changed main")
	page := s.spawn("page", "--trust", s.trust).willSay("http://")
	response := must(http.Get(regexp.MustCompile(`http://\S+`).FindString(page.String()) + "?files=s/2"))
	defer response.Body.Close()
	if html := string(must(io.ReadAll(response.Body))); !strings.Contains(html, "</i>approved by ann, cy") || !strings.Contains(html, "0600") || strings.Contains(html, "hush") {
		t.Errorf("the page has: %s", html)
	}

	// A head that nobody has approved hides no line, and contents that have been exchanged get no token.
	out.write("s/1/main", "a\nevil\n")
	s.run(ok, "commit", "s/1", out.dir+"/s/1")
	s.run(failed, "get", "s/1", "--unpack", s.fresh(), "--trust", s.trust).says("not approved")
	third := s.propose(from...)
	s.sign(third, "ann").says("+evil")
	check(t, os.WriteFile(third+"/contents", []byte(strings.Replace(textOf(third+"/contents"), "evil", "good", 1)), 0o600))
	s.approve(failed, "sign", third, "--key", key).says("not those that the statement names")
	s.approve(failed, "sign", third, "--key", key, "--confirm", strings.Repeat("0", 40)).says("review it again")

	unpacked := s.fresh()
	s.run(ok, "get", "s/2", "--unpack", unpacked, "--trust", s.trust)
	s.sign(s.propose(unpacked, "--match", "s/2"), "bob").says("the contents stay the same", "made later")

	// A final change can't bar a head that is newer than itself on an appliance that has skipped that head.
	stale := s.propose(append(from, "--final")...)
	fourth := s.propose(from...)
	s.sign(fourth, "ann")
	s.sign(fourth, "bob")
	rollOut(fourth)
	s.approve(failed, "sign", stale, "--key", key).says("final, but older than a head")

	// What many objects have in common is shown once, so it does not bury what only one of them gets.
	out.write("s/1/common", "for all\n")
	out.write("s/2/common", "for all\n")
	out.write("s/2/main", "a\nb\nodd\n")
	s.sign(s.propose(from...), "ann").says("+for all\nchange s/2\nfile common: added, with mode 0644, as in s/1\nfile main: changed", "+odd")

	out.write("nothing", "")
	s.sign(s.propose(out.dir+"/nothing", "--allow-empty", "--match", "s/3"), "bob").says("create s/3\nthe file is empty")
}

func TestAnApprovedEditOfABundleCostsLittleEvenAfterARestart(t *testing.T) {
	t.Parallel()
	var link byteCounter
	c, direct := link.start(t)
	a, s := c.appliance("s/1"), newSigners(c.admin())
	a.operator = c.client(ledgerlock.WithCompression(), direct)
	contents := incompressible(200_000)
	out := newTree(t, map[string]string{"s/1/large": string(contents)})
	var versions []string
	for i := range 7 {
		out.write("s/1/main", fmt.Sprint("mtu = ", i))
		out.write(fmt.Sprintf("s/x%d/main", i), "another object")
		dir := s.propose("--from", out.dir, "--match", "s/*", "--all")
		for _, name := range []string{"ann", "bob"} {
			s.sign(dir, name, "--offline", "--accept-unseen")
		}
		versions = append(versions, textOf(s.pack(dir)+"/s/1"))
	}
	flags := []string{"agent", a.object, "--dir", a.file, "--trust", s.trust, "--report", "status", "--compress"}
	agent := a.spawn(flags...)
	var costs []int64
	for i, version := range versions {
		if i == len(versions)-1 {
			agent.terminate()
			a.spawn(flags...)
		}
		applied := fmt.Sprintf(`"status":"applied","version":%d,`, a.commit(version).Receipt.Version)
		eventually(t, "the agent reports the edit", func() bool {
			report, _ := a.operator.Get(patient(t), "status")
			return strings.Contains(string(report.Contents), applied)
		})
		costs = append(costs, link.Swap(0))
	}
	// A busy machine adds pings and repeats to some, and a start has several handshakes.
	if t.Log("the versions cost", costs); costs[0] < 200_000 || slices.Min(costs[1:]) > 4000 || slices.Max(costs[1:]) > 100_000 {
		t.Fail()
	}
}

func TestTheTrustVariableBindsTheAgent(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("s/1")
	a.wrapper = []string{"env", "LEDGERLOCK_TRUST=" + newSigners(a.shell).trust}
	a.commit("evil")
	a.agent("").willSay("it has no approval")
}

func TestApproveRefusesASecondPolicyWithTheSameNumber(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("s/1")
	s, source := newSigners(a.shell), t.TempDir()
	a.commit(textOf(s.approved("one", "ann", "bob")))
	s.newPolicy(1, "bob", "cy")
	check(t, os.Mkdir(filepath.Join(source, "s"), 0o755))
	check(t, os.WriteFile(filepath.Join(source, "s", "1"), []byte("two"), 0o644))
	s.approve(failed, "new", "--from", source, "--prefix", "s/", "--policy", s.policy, "--out", s.fresh()).says("with a higher --number")
}
