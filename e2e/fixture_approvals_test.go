package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// From release 0.6 on, a fixture has a second fleet, whose appliances keep a directory and install only what has been approved.
const fixtureApprovals = "approvals"

// approvalFacts are what that fleet knew. Each change is named after the contents of its file "main".
//
// Both appliances have applied "first", and then "final". The rollout of "third" has gone in waves by labels, and was killed:
// b1 was in the middle of its hook, and b2 is in the next wave. The change "fourth" has its signatures, but has not been packed.
// A third appliance, b3, has no roots, and waits for its window.
type approvalFacts struct {
	Rollout string
	Answers []savedAnswer
}

func (c cluster) approvalsPath(names ...string) string {
	return filepath.Join(c.Path(fixtureApprovals), filepath.Join(names...))
}

// trusting returns a shell whose commands know the fixture's roots.
func (c cluster) trusting(s shell) shell {
	s.env = []string{"LEDGERLOCK_TRUST=" + c.approvalsPath("trust")}
	return s
}

// site returns an appliance of that fleet.
func (c cluster) site(name string) *appliance {
	a := c.member(name)
	a.object, a.file = "site-of/"+name+"/app", c.fleetPath(name, "app")
	return a
}

// waitingSite returns b3, which keeps a single file.
func (c cluster) waitingSite() *appliance {
	a := c.member("b3")
	a.object, a.profile = "site-of/b3/config", c.member("ci").profile
	return a
}

// trustingAgent starts one whose hook logs the file "main", and then does more.
func (a *appliance) trustingAgent(more string, flags ...string) *command {
	hook := fmt.Sprintf(`cat "$LEDGERLOCK_FILE/main" >>'%s'; echo >>'%[1]s'; %s`, a.log, more)
	return a.spawn(append([]string{
		"agent", a.object, "--dir", a.file, "--trust", a.cluster.approvalsPath("trust"), "--exec", hook, "--heartbeat", "1s",
		"--report", filepath.Dir(a.object) + "/status",
	}, flags...)...)
}

func (a *appliance) willReport(phrase string) {
	a.t.Helper()
	eventually(a.t, "the agent reports "+phrase, func() bool {
		report, _ := a.operator.Get(patient(a.t), filepath.Dir(a.object)+"/status")
		newest, _, _ := strings.Cut(string(report.Contents), `"earlier"`)
		return strings.Contains(newest, phrase)
	})
}

func (c cluster) rollOutApproved(change string, flags ...string) *command {
	args := []string{"rollout", "--from", c.approvalsPath(change + ".packed"), "--prefix", "site-of/", "--match", "site-of/*/app"}
	return c.member("ci").spawn(append(append(args, "--timeout", patience.String(), "--json"), flags...)...)
}

func (a *author) sshKeygen(args ...string) {
	if out, err := exec.Command("ssh-keygen", append([]string{"-q"}, args...)...).CombinedOutput(); err != nil {
		a.t.Fatalf("ssh-keygen %v: %v: %s", args, err, out)
	}
}

// makePolicy returns a function that has a change signed. Only the public keys stay in the fixture.
func (a *author) makePolicy() (approve func(change string, flags ...string)) {
	t, admin, keys := a.t, a.trusting(a.admin()), a.t.TempDir()
	public := func(text string, names ...string) []byte {
		for _, name := range names {
			text += textOf(filepath.Join(keys, name+".pub"))
		}
		return []byte(text)
	}
	for name, kind := range map[string]string{"root": "ed25519", "spare": "ed25519", "ann": "ed25519", "bob": "ecdsa", "cy": "rsa"} {
		a.sshKeygen("-t", kind, "-N", "", "-C", name, "-f", filepath.Join(keys, name))
	}
	check(t, os.MkdirAll(a.approvalsPath(), 0o700))
	check(t, os.WriteFile(a.approvalsPath("trust"), public("need 1\n", "root", "spare"), 0o600))
	admin.run(ok, "approve", "policy", file(t, public("prefix site-of/\nneed 3\n", "ann", "bob", "cy")), "--number", "2", "--out", a.approvalsPath("policy"))
	a.sshKeygen("-Y", "sign", "-n", "ledgerlock-policy", "-f", filepath.Join(keys, "root"), a.approvalsPath("policy", "policy"))

	return func(change string, flags ...string) {
		files, dir := map[string]string{}, a.approvalsPath(change)
		for _, name := range []string{"b1", "b2"} {
			app := "site-of/" + name + "/app/"
			files[app+"main"], files[app+"tls/own.key"], files[app+".ledgerlock-modes"] = change, name, "secret tls/*.key\n"
		}
		admin.run(ok, append([]string{
			"approve", "new", "--from", newTree(t, files).dir, "--all", "--prefix", "site-of/", "--match", "site-of/*/app",
			"--policy", a.approvalsPath("policy"), "--message", "the change " + change, "--out", dir,
		}, flags...)...)
		for _, name := range []string{"ann", "bob", "cy"} {
			a.sshKeygen("-Y", "sign", "-n", "ledgerlock-approval", "-f", filepath.Join(keys, name), filepath.Join(dir, "statement"))
			check(t, os.Rename(filepath.Join(dir, "statement.sig"), filepath.Join(dir, name+".sig")))
		}
	}
}

// approvals leaves a policy, approved bundles, a plan with selectors, and agents with roots, one of which was killed during a trial.
func (a *author) approvals() {
	t, admin, approve := a.t, a.trusting(a.admin()), a.makePolicy()
	admin.run(ok, "enroll", "ci", "--write", "site-of/", "--rollouts", "--valid-for", fixtureTerm, "--out", a.member("ci").profile)
	sites, agents := map[string]*appliance{}, map[string]*command{}
	for name, ring := range map[string]string{"b1": "canary", "b2": "late"} {
		sites[name] = a.site(name)
		admin.run(ok, "enroll", name, "--write", "site-of/"+name+"/", "--valid-for", fixtureTerm, "--out", sites[name].profile)
		admin.run(ok, "label", name, "ring="+ring, "kind=gateway")
		// The hook of "third" lasts for as long as its agent.
		agents[name] = sites[name].trustingAgent(`while grep -q third "$LEDGERLOCK_FILE/main" && kill -0 $PPID; do sleep 0.1; done`, "--exec-timeout", "1h")
	}
	for _, change := range []string{"first", "final", "third", "fourth"} {
		approve(change, "--final="+fmt.Sprint(change == "final"))
		if change != "fourth" {
			admin.run(ok, "approve", "pack", a.approvalsPath(change), "--out", a.approvalsPath(change+".packed"))
		}
	}
	for version, change := range []string{"first", "final"} {
		a.rollOutApproved(change, "--id", admin.newID(), "--create").exits(ok)
		for _, site := range sites {
			site.willReport(fmt.Sprintf(`"version":%d,`, version+1))
			site.willReport(`"status":"applied"`)
		}
	}

	a.Approvals = &approvalFacts{Rollout: admin.newID()}
	rollout := a.rollOutApproved("third", "--id", a.Approvals.Rollout, "--select", "kind=gateway", "--waves", "ring=canary;100%", "--max-silent", "0")
	sites["b1"].ran("first final third")
	check(t, rollout.Kill())
	check(t, agents["b1"].Kill())
	agents["b2"].terminate()
	for _, site := range sites {
		if record := textOf(must(filepath.Glob(filepath.Join(site.state, "agent", "*", "record.json")))[0]); !strings.Contains(record, `"format":3`) {
			t.Errorf("an agent with roots has the record %s", record)
		}
	}
	waiting := a.waitingSite()
	waiting.commit("by night")
	window := waiting.agent("", "--when", "false", "--report", "site-of/b3/status")
	waiting.willReport("scheduled")
	window.terminate()
	a.Approvals.Answers = admin.saveAnswers(a.Path(""), ok, "get site-of/b1/app --files", "log site-of/b1/app --files", "rollouts show "+a.Approvals.Rollout+" --list")
}

// check has this build's agents take up their records, and its commands the plan and the changes.
func (f *approvalFacts) check(c cluster) {
	admin, b1, b2 := c.trusting(c.admin()), c.site("b1"), c.site("b2")
	admin.givesAnswers(c.Path(""), f.Answers)
	b1.renameRecord()
	b2.renameRecord()
	waiting := c.waitingSite()
	admin.run(ok, "fleet", "status", "site-of/b3/").says("scheduled")
	waiting.renameRecord()
	defer waiting.agent("", "--when", "true", "--report", "site-of/b3/status").terminate()
	waiting.ran("1=by night")
	admin.run(ok, "label", "b2", "ring=canary") // The plan keeps what its selectors matched.

	// Only its record tells b1 that "third" is on trial, and what to go back to.
	defer b1.trustingAgent(`! grep -q third "$LEDGERLOCK_FILE/main"`).terminate()
	b1.willReport("back_to")
	if got := textOf(filepath.Join(b1.file, "main")); got != "final" {
		c.t.Errorf("b1 has gone back to %q", got)
	}
	defer b2.trustingAgent("").terminate()
	c.rollOutApproved("third", "--id", f.Rollout, "--select", "kind=gateway").exits(stopped).reports(map[string]any{"committed": 1, "earlier": 1})

	// Only its record tells b2 that "first" is older than a final change.
	b2.commit(textOf(c.approvalsPath("first.packed", b2.object)))
	b2.willReport("approve these contents again")

	admin.run(ok, "approve", "pack", c.approvalsPath("fourth"), "--out", c.approvalsPath("fourth.packed"))
	c.rollOutApproved("fourth", "--id", admin.newID(), "--overwrite").exits(ok)
	b2.ran("fourth")
	eventually(c.t, "b1 has the last change", func() bool { return textOf(filepath.Join(b1.file, "main")) == "fourth" })
	if key := filepath.Join(b2.file, "tls", "own.key"); textOf(key) != "b2" || must(os.Stat(key)).Mode() != 0o600 {
		c.t.Errorf("the bundle's secret has %q, with mode %v", textOf(key), must(os.Stat(key)).Mode())
	}
}
