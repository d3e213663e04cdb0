package e2e

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// level4Facts are what a fixture knows from release 0.6 on, of what that release added to the cluster and to its clients' disks.
type level4Facts struct {
	Disowned      string    // The CA has disowned this node.
	DisownedProof string    // This is a verdict that the node has signed.
	Opened        string    // The first admin has opened this object, so a store has its opener.
	TicketAt      time.Time // The client "quiet" had a fresh ticket then.
	ArchivePlace  string    // The map names this archive.
}

// disownANode adds a node, and removes it again without saying that its folder is destroyed. It has no port of another's.
func (a *author) disownANode() {
	const name = "node-5"
	admin := a.admin()
	admin.run(ok, "node", "add", "--address", topology.PortsFrom(fixturePort+len(a.Machines())+1, 1)[0])
	added, signer := admin.spawn("serve", a.Path(name)), must(folder.Read(a.Path(name))).Signer
	admin.run(ok, "shard", "list", "--wait", "--timeout", patience.String())
	admin.run(ok, "node", "remove", name, "--timeout", patience.String())
	admin.run(ok, "shard", "list", "--wait", "--timeout", patience.String())
	check(a.t, errors.Join(added.Kill(), os.RemoveAll(a.Path(name))))
	verdict := admin.with("signed").run(ok, "commit", "disowned/config", "-", "--json").stdout.String()
	a.Level4 = &level4Facts{Disowned: name, DisownedProof: signedAgain(verdict, signer), Opened: "site/1/config"}
}

// labelAndReplace leaves labels, a token for a list of names, a name that has been replaced, and a token that has yet to replace one.
func (a *author) labelAndReplace() {
	t, alice := a.t, a.member("alice")
	saveToken := func(name string, flags ...string) {
		made := alice.run(ok, append([]string{"token", "create", "--expires-in", fixtureTerm, "--valid-for", fixtureTerm}, flags...)...)
		check(t, os.WriteFile(a.fleetPath(name), []byte(made.stdout.String()), 0o600))
	}
	sheet := file(t, []byte("serial,site\nc1,ber\nc2,muc\nc3,ber\n"))
	alice.run(ok, "label", "--list", sheet, "--column", "serial", "--new")
	saveToken("listed.token", "--write", "listed/{name}/", "--list", sheet, "--column", "serial", "--label", "batch=7")
	for _, name := range []string{"c1", "c2"} {
		a.member(name).joinsFleet("listed.token").exits(ok)
		saveToken(name+".token", "--name", name, "--replace")
	}
	check(t, os.Rename(a.fleetPath("c1"), a.fleetPath("c1-before")))
	a.member("c1").joinsFleet("c1.token").exits(ok)
	alice.run(ok, "label", "c1", "batch-")
}

// takeATicket comes after all that ends the tickets' keys.
func (a *author) takeATicket() {
	quiet := a.member("quiet")
	a.admin().run(ok, "enroll", "quiet", "--write", "quiet/", "--valid-for", fixtureTerm, "--out", quiet.profile)
	client := newClient(a.t, must(ledgerlock.LoadProfile(quiet.profile)), ledgerlock.WithStateDir(quiet.state))
	eventually(a.t, "the client has saved a ticket that works", func() bool {
		must(client.Put(patient(a.t), "quiet/config", []byte("small")))
		a.Level4.TicketAt = time.Now()
		return quiet.startsByDatagram(a.Level4.TicketAt)
	})
	check(a.t, client.Close())
}

// clockAt is a runtime whose wall clock stands still.
type clockAt struct {
	host.Runtime
	now time.Time
}

func (c clockAt) Now() time.Time { return c.now }

// startsByDatagram reports whether a client with a copy of the saved tickets would, at some time, open a UDP socket before any other.
func (a *appliance) startsByDatagram(at time.Time) bool {
	state, first := a.t.TempDir(), make(chan string, 1)
	for _, path := range must(filepath.Glob(filepath.Join(a.state, "*"))) {
		if name := filepath.Base(path); strings.HasPrefix(name, "ticket-") || strings.HasPrefix(name, "disowned-") {
			check(a.t, os.WriteFile(filepath.Join(state, name), []byte(textOf(path)), 0o600))
		}
	}
	ctx, cancel := context.WithCancel(patient(a.t))
	defer cancel()
	note := func(network string) func(context.Context, string) (net.Conn, error) {
		return func(context.Context, string) (net.Conn, error) {
			select {
			case first <- network:
			default:
			}
			cancel()
			return nil, errors.New("the test has seen enough")
		}
	}
	client := newClient(a.t, must(ledgerlock.LoadProfile(a.profile)), ledgerlock.WithStateDir(state), func(s *setup.Client) {
		s.Runtime, s.Dial, s.DialUDP = clockAt{host.Real, at}, note("tcp"), note("udp")
	})
	_, _ = client.Head(ctx, "quiet/config") // No dial succeeds.
	check(a.t, client.Close())
	return len(first) > 0 && <-first == "udp"
}

// checkFiles reads, in a stopped cluster's directory, what no answer shows.
func (f *level4Facts) checkFiles(t *testing.T, dir string) {
	manifest := must(backup.Open(backup.InDir(host.DirAt(filepath.Join(dir, fixtureBackup))), backup.Manifest))
	if must(manifest.ReadManifest()).Signature == nil {
		t.Error("the backup has no signature")
	}
	check(t, manifest.Close())
	opener := proof.Opener(f.Opened, must(profile.Load(filepath.Join(dir, profile.AdminFile))).Credentials.Identity.Name)
	if !slices.ContainsFunc(must(filepath.Glob(filepath.Join(dir, "*", folder.DataDir, "store", "shard-*"))), func(path string) bool {
		s := must(openStore(path))
		defer s.Close()
		return must(s.Object(opener)).Fence.Number > 0
	}) {
		t.Errorf("no store has the last Open of %s", f.Opened)
	}
}

// check has this build take up the rest.
func (f *level4Facts) check(c cluster) {
	t, admin := c.t, c.admin()
	quiet := c.member("quiet")
	if !quiet.startsByDatagram(f.TicketAt) {
		t.Error("the saved ticket is not taken up")
	}
	quiet.put("quiet/config", "with a ticket, however old")

	admin.with(f.DisownedProof).run(unknown, "verify", "-", "--ca", c.Path(profile.CAFile)).says(f.Disowned)
	if token := must(renewal.ParseToken(textOf(c.fleetPath("c2.token")))); !slices.Equal(token.Disowned, []string{f.Disowned}) || token.Replaces == 0 {
		t.Errorf("the token disowns %v, and replaces by the revocation %d", token.Disowned, token.Replaces)
	}

	c.member("c4").joinsFleet("listed.token").exits(failed).says("not for the name")
	c.member("c3").joinsFleet("listed.token").exits(ok)
	admin.run(ok, "clients", "--select", "site=ber,batch=7").says("c3")
	newShell(t, c.fleetPath("c1-before", "profile.toml")).isRevoked("listed/c1/note")
	c.member("c1").put("listed/c1/note", "replaced")
	c.member("c2").put("listed/c2/note", "before")
	check(t, os.Rename(c.fleetPath("c2"), c.fleetPath("c2-before")))
	c.member("c2").joinsFleet("c2.token").exits(ok)
	c.member("c2").holds("listed/c2/note", "before")
	newShell(t, c.fleetPath("c2-before", "profile.toml")).isRevoked("listed/c2/note")

	admin.run(ok, "backup", "forget", f.ArchivePlace)
	admin.run(ok, "record", "check")
	c.recordRevokes(c.Path(adminrecord.DevelopmentDir), "revoked")
}
