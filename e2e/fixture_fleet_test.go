package e2e

import (
	"bytes"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
)

// From release 0.4 on, a fixture has a directory with the files of a small fleet and of its admins.
const fixtureFleet = "fleet"

// fixtureTerm is the life of the tokens and certificates that no admin renews when a fixture is opened.
const fixtureTerm = "29000d"

// fleetFacts are what that fleet knew.
type fleetFacts struct {
	Rollout string            // This ID has stopped at its first wave, where a0 was off and a2 went back. A technician holds the file of a3.
	Renewed map[string][]byte // These are the certificates that clients have renewed into their profiles, by their names.
	Answers []savedAnswer
}

// fixtureAgents have joined with a token, and run an agent. So did a0, which never returns.
var fixtureAgents = []string{"a1", "a2", "a3"}

func (c cluster) fleetPath(names ...string) string {
	return filepath.Join(c.Path(fixtureFleet), filepath.Join(names...))
}

// member returns a machine of the fixture's fleet, whose disk has its profile, its state directory and its agent's file.
func (c cluster) member(name string) *appliance {
	a := c.appliance("store/" + name + "/config")
	a.disk = c.fleetPath(name)
	a.profile, a.state, a.file = c.fleetPath(name, "profile.toml"), c.fleetPath(name, "state"), c.fleetPath(name, "config")
	check(c.t, os.MkdirAll(a.disk, 0o700))
	return a
}

func (a *appliance) joinsFleet(token string, flags ...string) *command {
	return a.spawn(append([]string{"join", filepath.Base(a.disk), "--token-file", a.cluster.fleetPath(token), "--out", a.profile}, flags...)...)
}

func (a *appliance) reportingAgent() *command {
	return a.agent(`! grep -q bad "$LEDGERLOCK_FILE"`, "--report", filepath.Dir(a.object)+"/status")
}

func (f *fleetFacts) rollOut(c cluster, code int, flags ...string) *command {
	c.t.Helper()
	args := []string{"rollout", "--from", c.fleetPath("new"), "--prefix", "store/", "--match", "store/*/config", "--id-file", c.fleetPath("rollout.id")}
	args = append(args, "--overwrite") // Another admin has made the heads.
	return c.member("alice").run(code, append(append(args, "--timeout", patience.String(), "--json"), flags...)...)
}

// fleet leaves every kind of profile and key, tokens, agents in the middle of a rollout, and the files of those who follow or audit.
func (a *author) fleet() {
	a.Fleet = &fleetFacts{Renewed: map[string][]byte{}}
	a.enrollFleet()
	a.renewFleet()
	a.labelAndReplace()
	a.takeATicket()
	a.stopARollout()
	a.followFleet()
	a.Fleet.Answers = a.admin().saveAnswers(a.Path(""), ok,
		"clients", "clients --by site", "revocations", "token list", "issuer status", "quota", "retention", "log --admin",
		"rollouts list", "rollouts show "+a.Fleet.Rollout+" --list", "log store/a2/config", "log store/a2/status",
		"verify $FIXTURE/fleet/verdict.json --ca $FIXTURE/ca.pem", "verify $FIXTURE/fleet/export.jsonl --ca $FIXTURE/ca.pem",
		"verify $FIXTURE/fleet/export-with-contents.jsonl --ca $FIXTURE/ca.pem")
}

func (a *author) enrollFleet() {
	t, admin := a.t, a.admin()
	for name, rights := range map[string][]string{
		"alice": {"--role", "admin"}, "on-call": {"--role", "operator"}, "archiver": {"--role", "archiver"},
		"siem": {"--follow", "feed/", "--no-renewal"}, "enrolled": {"--write", "store/enrolled/"},
	} {
		admin.run(ok, append([]string{"enroll", name, "--valid-for", fixtureTerm, "--out", a.member(name).profile}, rights...)...)
	}
	for _, name := range []string{"factory.token", "revoked.token"} {
		token := admin.makesToken("--write", "store/{name}/", "--uses", "7", "--expires-in", fixtureTerm, "--valid-for", fixtureTerm)
		check(t, os.WriteFile(a.fleetPath(name), []byte(token.Secret+"\n"), 0o600))
		if name == "revoked.token" {
			admin.run(ok, "token", "revoke", token.ID)
		}
	}
	socket := newTPMSocket(t)
	defer socket.start(a.member("chip").disk)()
	for name, flags := range map[string][]string{
		"a0": nil, "a1": nil, "a2": {"--key-type", "p256"}, "a3": {"--key-type", "p256", "--key-file", a.fleetPath("a3", "key.pem")}, "read-only": nil,
		"chip": {"--key-type", "tpm:" + socket.path, "--key-file", a.fleetPath("chip", "key.pem")},
	} {
		a.member(name).joinsFleet("factory.token", flags...).exits(ok)
	}
	alice := a.member("alice")
	alice.run(ok, "quota", "--live", "100MiB", "--growth", "1GiB")
	alice.run(ok, "quota", "a1", "--growth", "unlimited")
	alice.run(ok, "retention", "--contents", fixtureTerm, "--history", fixtureTerm)
}

// renewFleet has the clients renew under a second key of the issuer. The one with a TPM stays with the first.
func (a *author) renewFleet() {
	t, admin := a.t, a.admin()
	admin.run(ok, "issuer", "allow", "enrolled")
	admin.run(ok, "issuer", "grace", "365d")
	admin.run(ok, "issuer", "replace")
	for _, name := range append([]string{"enrolled"}, fixtureAgents...) {
		member := a.member(name)
		member.run(ok, "renew", "--self")
		a.Fleet.Renewed[name] = member.ownCredentials().Certificate.Raw
	}
	client, _ := a.member("read-only").fromMemory()
	must(client.Renew(patient(t)))
	check(t, client.Close())
}

// fromMemory returns a client that can't write its profile, and so keeps a renewed certificate in its state directory.
func (a *appliance) fromMemory() (*ledgerlock.Client, *ledgerlock.Profile) {
	p := must(ledgerlock.ParseProfile(read(a.profile)))
	return newClient(a.t, p, ledgerlock.WithStateDir(a.state)), p
}

func (a *author) stopARollout() {
	t, agents := a.t, map[string]*command{}
	for name, contents := range map[string]string{"a0": "unseen", "a1": "good", "a2": "bad", "a3": "fine"} {
		site := a.member(name)
		site.commit("old")
		agents[name] = site.reportingAgent()
		eventually(t, "the agent has reported", func() bool { return must(a.writer.Head(patient(t), "store/"+name+"/status")).Version > 0 })
		check(t, os.MkdirAll(a.fleetPath("new", filepath.Dir(site.object)), 0o700))
		check(t, os.WriteFile(a.fleetPath("new", site.object), []byte(contents), 0o600))
	}
	agents["a0"].terminate()
	eventually(t, "a0 is off", func() bool { return a.admin().run(ok, "fleet", "status", "store/", "--counts").said("1 off") })
	a.admin().run(ok, "local", "hold", a.member("a3").file)
	eventually(t, "the hold is reported", func() bool { return a.admin().run(ok, "get", "store/a3/status").said("held") })
	a.Fleet.rollOut(a.cluster, stopped, "--waves", "3,100%", "--message", "a new MTU")
	eventually(t, "a2 has gone back", func() bool { return a.admin().run(ok, "get", "store/a2/status").said("back_to") })
	for _, name := range fixtureAgents {
		agents[name].terminate()
	}
	a.Fleet.Rollout = string(bytes.TrimSpace(read(a.fleetPath("rollout.id"))))
}

func (c cluster) readFeed() *command {
	return c.member("siem").throughFile().run(ok, "watch", "--prefix", "feed/", "--cursor", c.fleetPath("siem", "cursor"), "--once")
}

func (a *author) followFleet() {
	admin := a.admin()
	saved := admin.with("seen").run(ok, "commit", "feed/seen", "-", "--json").stdout.String()
	check(a.t, os.WriteFile(a.fleetPath("verdict.json"), []byte(saved), 0o600))
	a.readFeed().says("feed/seen")
	admin.put("feed/next", "next")
	admin.run(ok, "audit", "command/deleted", "--export", a.fleetPath("export.jsonl"))
	admin.run(ok, "audit", "site/1/config", "--export", a.fleetPath("export-with-contents.jsonl"), "--with-contents")
	a.fleetGateway(a.fleetPath("gateway.pem")).terminate()
}

func (c cluster) fleetGateway(certificate string) gateway {
	return c.member("enrolled").gateway("127.0.0.1:0", "--token-file", c.fleetPath("gateway.token"), "--cert-file", certificate)
}

// check has this build take up each of the fleet's files.
func (f *fleetFacts) check(c cluster) {
	t := c.t
	// The nodes have restarted, so none can vouch that a0 has stayed off.
	inDoubt := strings.NewReplacer(`"report":"off"`, `"report":"silent","silence":"maybe_off"`,
		`"silent":0,"off":1`, `"silent":1,"off":0`, `"off":1`, `"off":0`, `"silent":0,"t`, `"silent":1,"t`) // The last two are for the sums.
	for i := range f.Answers {
		f.Answers[i].Output = inDoubt.Replace(f.Answers[i].Output)
	}
	c.admin().givesAnswers(c.Path(""), f.Answers)
	f.checkProfiles(c)
	f.finishRollout(c)
	if feed := c.readFeed().says("feed/next"); feed.said("feed/seen") || feed.said("gap") {
		t.Errorf("the cursor has not kept its place: %s", feed)
	}
	token := "Authorization: Bearer " + string(bytes.TrimSpace(read(c.fleetPath("gateway.token"))))
	g := c.fleetGateway(filepath.Join(t.TempDir(), "unused.pem"))
	g.CertFile = c.fleetPath("gateway.pem") // Callers have pinned this one.
	g.curl("/v1/objects?prefix=store/enrolled/", "-H", token).is(200, "store/enrolled/note")
}

func (f *fleetFacts) checkProfiles(c cluster) {
	t := c.t
	for name, certificate := range f.Renewed {
		member := c.member(name)
		if !bytes.Equal(member.ownCredentials().Certificate.Raw, certificate) {
			t.Errorf("the profile of %s does not give its renewed certificate", name)
		}
		member.put("store/"+name+"/note", "opened")
	}
	readOnly := c.member("read-only")
	client, p := readOnly.fromMemory()
	if p.Credentials.Current().Certificate.Equal(must(profile.Load(readOnly.profile)).Credentials.Certificate) {
		t.Error("the renewed certificate in the state directory was not taken up")
	}
	must(client.Head(patient(t), "store/read-only/note"))
	c.member("on-call").run(ok, "shard", "list")

	c.member("late").joinsFleet("revoked.token").exits(failed).says("revoked")
	c.member("late").joinsFleet("factory.token").exits(ok)
	c.member("late").put("store/late/note", "joined")
	c.member("too-late").joinsFleet("factory.token").exits(failed).says("use")

	t.Run("TPM", func(t *testing.T) {
		socket, path := newTPMSocket(t), c.fleetPath("chip", "key.pem")
		socket.start(c.fleetPath("chip"))
		key, _ := pem.Decode(read(path))
		key.Headers["Device"] = socket.path
		check(t, os.WriteFile(path, pem.EncodeToMemory(key), 0o600))
		newShell(t, c.fleetPath("chip", "profile.toml")).put("store/chip/note", "opened")
	})
}

// finishRollout restarts the agents, which must repeat no hook, and takes the rollout through its last wave.
func (f *fleetFacts) finishRollout(c cluster) {
	sites := map[string]*appliance{}
	for _, name := range fixtureAgents {
		sites[name] = c.member(name)
		sites[name].renameRecord()
		defer sites[name].reportingAgent().terminate()
	}
	eventually(c.t, "the agents are online", func() bool { return c.admin().run(ok, "fleet", "status", "store/", "--counts").said("3 online") })
	f.rollOut(c, stopped).reports(map[string]any{"committed": 3, "earlier": 3})
	c.admin().run(ok, "get", "store/a3/status").says("held")
	c.admin().run(ok, "local", "release", sites["a3"].file)
	eventually(c.t, "the hold has ended", func() bool { return !c.admin().run(ok, "get", "store/a3/status").said("held") })
	c.admin().run(ok, "delete", "store/a0/config") // It never returns, and would count as silent.
	f.rollOut(c, ok, "--waves", "3,100%", "--max-failed", "1").reports(map[string]any{"committed": 4, "earlier": 3})
	sites["a3"].ran("1=old 2=fine") // A release runs the hook.
	sites["a2"].fileHolds("old")
	for _, name := range []string{"a1", "a2"} {
		sites[name].commit("last")
		sites[name].ran("3=last")
	}
}
