package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

var (
	firstActsSeed = flag.Uint64("acts-first", 1, "the first seed of the random acts on access")
	actsSeeds     = flag.Uint64("acts-seeds", 4, "how many seeds of them to run")
)

// An admin and its appliances do their routine acts in a random order. After each, every appliance that is on must be served
// with all the rights that it has had, unless it has been revoked, and the admin's listings must agree with a model.
func TestNoSequenceOfRoutineActsShutsOutARightfulAppliance(t *testing.T) {
	t.Parallel()
	seeds, steps := *actsSeeds, 80
	if testing.Short() {
		seeds, steps = 1, 30
	}
	for i := range seeds {
		t.Run(fmt.Sprint(*firstActsSeed+i), func(t *testing.T) {
			t.Parallel()
			f := &actingFleet{cluster: start(t, local.Options{Nodes: 1, Shards: 1}), random: rand.New(rand.NewPCG(*firstActsSeed+i, 0)), copies: t.TempDir()}
			f.first = f.admin()
			f.first.run(ok, "issuer", "allow", "enrolled-*")
			f.token = f.first.makesToken("--uses", "99")
			for range 3 {
				f.add()
			}
			f.backUp()
			for range steps {
				f.step()
				f.checkAll()
			}
			for _, a := range f.appliances {
				a.off = false
			}
			f.checkAll()
		})
	}
}

// actingFleet is a cluster, and the model of its access.
type actingFleet struct {
	cluster
	random     *rand.Rand
	first      shell
	token      joinToken
	copies     string // This directory has the admin's copies of the profiles.
	backup     string
	backupCA   int
	appliances []*actingAppliance
	// ca counts the replacements of the CA. Rotating says that the last has yet to be retired.
	ca       int
	rotating bool
	// days is the term of the admin's last renewal. It rises, so that each one moves the expiry.
	days int
}

type actingAppliance struct {
	shell
	name string
	// token is nil if it was enrolled. JoinedUnder is the CA of that token.
	token       *joinToken
	joinedUnder int
	// spare is a token that replaces it, and has been neither used nor ended.
	spare *joinToken
	// given is how many further prefixes its name has.
	given        int
	off, revoked bool
	actingDisk
	snapshot *actingDisk
}

// actingDisk is what an appliance's profile has.
type actingDisk struct {
	ca, prefixes int
	text         []byte // Only a snapshot has this.
}

func (a *actingAppliance) prefix(i int) string {
	if i == 0 {
		return "fleet/" + a.name + "/"
	}
	return fmt.Sprintf("more/%d/%s/", i, a.name)
}

func (f *actingFleet) step() {
	a := f.appliances[f.random.IntN(len(f.appliances))]
	runs, awaited := !a.off && !a.revoked, len(f.awaited()) > 0
	type act struct {
		name     string
		possible bool
		do       func()
	}
	acts := slices.DeleteFunc([]act{
		{"add", len(f.appliances) < 6, f.add},
		{"switch off or on", true, func() { a.off = !a.off }},
		{"widen", !a.revoked, func() { a.given++; f.enroll(a, "wider-"+a.name) }},
		{"renew itself", runs, func() { f.renewSelf(a) }},
		{"lose a renewal", runs && a.ca == f.ca, func() { saved := a.save(); f.renewSelf(a); a.goBack(saved) }},
		{"take a snapshot", true, func() { a.snapshot = a.save() }},
		{"go back to it", a.snapshot != nil && (a.snapshot.ca == f.ca || f.rotating && a.snapshot.ca == f.ca-1 && !a.off), func() { a.goBack(a.snapshot) }},
		{"repeat the join", runs && a.token != nil && a.joinedUnder == f.ca, func() {
			a.token.repeats(a.shell, a.name, "--address", f.AdminProfile().Addresses[0]).exits(ok)
		}},
		{"renew the copies", len(must(os.ReadDir(f.copies))) > 0, func() { f.renew(f.copies) }},
		{"renew in place", runs && a.token == nil, func() { f.renew(a.profile); a.ca = f.ca }},
		{"revoke", !a.revoked && f.random.IntN(2) == 0, func() { f.revoke(a) }},
		{"post a spare", a.spare == nil, func() { a.spare = new(f.first.makesReplacingToken(a.name)) }},
		{"replace", a.spare != nil, func() { f.replace(a) }},
		{"revoke during its replacement", a.spare != nil, func() { f.revokeDuringReplacement(a) }},
		{"readmit", a.revoked && strings.HasPrefix(a.name, "enrolled-"), func() { f.readmit(a) }},
		{"replace the issuer", true, func() { f.first.run(ok, "issuer", "replace") }},
		{"rotate", !f.rotating, f.rotate},
		{"retire too early", f.rotating && awaited, func() { f.first.failsWith("unconfirmed", "keys", "ca", "retire") }},
		{"retire", f.rotating && !awaited, f.retire},
		{"back up", f.random.IntN(2) == 0, f.backUp},
		{"restore", !f.rotating, f.restore},
	}, func(act act) bool { return !act.possible })
	chosen := acts[f.random.IntN(len(acts))]
	f.t.Logf("%s (%s)", chosen.name, a.name)
	chosen.do()
}

func (f *actingFleet) add() {
	a := &actingAppliance{name: fmt.Sprint("joined-", len(f.appliances)), joinedUnder: f.ca, actingDisk: actingDisk{ca: f.ca}}
	if len(f.appliances)%2 == 0 {
		a.shell, a.token = f.token.joins(a.name, "--address", f.AdminProfile().Addresses[0]), new(f.token)
	} else {
		a.name = fmt.Sprint("enrolled-", len(f.appliances))
		a.shell = newShell(f.t, file(f.t, read(f.enroll(a, a.name))))
	}
	a.run(ok, "acknowledge")
	f.appliances = append(f.appliances, a)
}

func (f *actingFleet) revoke(a *actingAppliance) {
	f.first.run(ok, "revoke", a.name)
	a.revoked = true
	f.checkSpareHasEnded(a)
}

func (f *actingFleet) checkSpareHasEnded(a *actingAppliance) {
	if a.spare != nil {
		_, join := a.spare.tries(a.name, "--address", f.AdminProfile().Addresses[0])
		join.exits(failed).says("revoked")
		a.spare = nil
	}
}

// replace gives a name a new appliance, which has all the name's rights, however old its token is.
func (f *actingFleet) replace(a *actingAppliance) {
	old := a.shell
	f.install(a, a.spare.joins(a.name, "--address", f.AdminProfile().Addresses[0]), a.spare)
	a.spare = nil
	old.with("x").run(failed, "commit", a.prefix(0)+"x", "-")
}

// revokeDuringReplacement leaves the name with no key, whichever of the two comes first.
func (f *actingFleet) revokeDuringReplacement(a *actingAppliance) {
	spare, join := a.spare.tries(a.name, "--address", f.AdminProfile().Addresses[0])
	f.first.run(ok, "revoke", a.name)
	if join.code() == ok {
		a.shell = spare
	}
	a.revoked = true
	f.checkSpareHasEnded(a)
}

// readmit lets a name back in with its first prefixes alone.
func (f *actingFleet) readmit(a *actingAppliance) {
	a.given, a.token = 0, nil
	f.install(a, newShell(f.t, file(f.t, read(f.enroll(a, a.name, "--readmit")))), nil)
	f.checkSpareHasEnded(a)
}

// install puts a new appliance in the place of a name's old one. Its token is nil if it was enrolled.
func (f *actingFleet) install(a *actingAppliance, fresh shell, token *joinToken) {
	a.shell, a.token, a.joinedUnder = fresh, token, f.ca
	a.actingDisk, a.snapshot = actingDisk{ca: f.ca, prefixes: a.given}, nil
	a.off, a.revoked = false, false
	a.run(ok, "acknowledge")
	// The admin's copies of the old profiles are of no more use.
	check(f.t, os.RemoveAll(filepath.Join(f.copies, "wider-"+a.name+".toml")))
	if token != nil {
		check(f.t, os.RemoveAll(filepath.Join(f.copies, a.name+".toml")))
	}
}

// enroll writes a profile with all of a name's prefixes among the admin's copies, and returns its path.
func (f *actingFleet) enroll(a *actingAppliance, file string, flags ...string) string {
	path := filepath.Join(f.copies, file+".toml")
	line := []string{"enroll", a.name, "--out", path, "--read", "fleet/shared/", "--valid-for", "90d", fmt.Sprint("--joined=", a.token != nil)}
	for i := range a.given + 1 {
		line = append(line, "--write", a.prefix(i))
	}
	f.first.run(ok, append(line, flags...)...)
	return path
}

func (f *actingFleet) renew(path string) {
	f.days++
	f.first.run(ok, "renew", path, "--valid-for", fmt.Sprint(100+f.days, "d"))
}

func (f *actingFleet) renewSelf(a *actingAppliance) {
	if a.run(ok, "renew", "--self"); a.token != nil || a.ca == f.ca {
		a.ca, a.prefixes = f.ca, a.given
	}
}

func (a *actingAppliance) save() *actingDisk { return &actingDisk{a.ca, a.prefixes, read(a.profile)} }

func (a *actingAppliance) goBack(to *actingDisk) {
	check(a.t, os.WriteFile(a.profile, to.text, 0o600))
	a.actingDisk = *to
}

func (f *actingFleet) rotate() {
	f.first.run(ok, "keys", "ca", "rotate")
	f.ca, f.rotating, f.token = f.ca+1, true, f.first.makesToken("--uses", "99")
	for _, a := range f.appliances {
		a.spare = nil // Tokens end with their CA.
	}
	if len(must(os.ReadDir(f.copies))) > 0 {
		f.renew(f.copies)
	}
}

// retire first brings the enrolled appliances new profiles, as the manual asks.
func (f *actingFleet) retire() {
	for _, a := range f.appliances {
		if a.token == nil && !a.revoked {
			f.renew(a.profile)
			a.ca = f.ca
		}
	}
	eventually(f.t, "the last commands' connections have closed", func() bool {
		return !f.first.run(ok, "keys", "ca", "status", "--json").said(`"examples"`)
	})
	f.checkAll()
	if slices.ContainsFunc(f.appliances, func(a *actingAppliance) bool { return a.off && a.token == nil && !a.revoked }) {
		f.first.run(ok, "keys", "ca", "retire", "--force") // The cluster can't know that one which is off has its new profile.
	} else {
		f.first.awaitArrivals()
		f.first.run(ok, "keys", "ca", "retire")
	}
	f.rotating = false
}

func (f *actingFleet) backUp() {
	f.backup, f.backupCA = f.t.TempDir(), f.ca
	f.first.run(ok, "backup", "create", f.backup)
}

// restore loses the renewals since the admin's last look at the register.
func (f *actingFleet) restore() {
	if f.backupCA != f.ca {
		f.backUp()
	}
	for _, a := range f.appliances {
		if !a.off && !a.revoked {
			f.renewSelf(a)
		}
		if a.spare != nil { // Otherwise the restore would end the key in use.
			f.first.run(ok, "token", "revoke", a.spare.ID)
			f.checkSpareHasEnded(a)
		}
	}
	f.first.run(ok, "clients") // This records the last joins.
	f.each(f.Machines(), f.Kill)
	f.cluster = f.first.restored("--from", f.backup, "--root-keys", f.Path(f.Nodes()[0]+"/root-keys"), "--nodes", "1")
	f.first = f.admin()
	f.first.run(ok, "acknowledge", "--all")
	for _, a := range f.appliances {
		a.shell, a.snapshot = a.at(f.cluster), nil
	}
}

// awaited returns the joined appliances that lack the new CA, in order.
func (f *actingFleet) awaited() []string {
	names := []string{}
	for _, a := range f.appliances {
		if a.token != nil && !a.revoked && a.ca != f.ca {
			names = append(names, a.name)
		}
	}
	slices.Sort(names)
	return names
}

func (f *actingFleet) checkAll() {
	for _, a := range f.appliances {
		switch {
		case a.off:
		case a.revoked:
			a.with("x").run(failed, "commit", a.prefix(0)+"x", "-")
		default:
			if a.commits(a.prefix(a.prefixes) + "x"); a.token != nil && a.ca != f.ca {
				f.renewSelf(a) // The command has done that too, unless it ran out of time.
			}
		}
	}
	listed := map[string]admin.Holder{}
	for line := range strings.Lines(f.first.run(ok, "clients", "--json").stdout.String()) {
		var h admin.Holder
		check(f.t, json.Unmarshal([]byte(line), &h))
		listed[h.Name] = h
	}
	for _, a := range f.appliances {
		h := listed[a.name]
		if h.Revoked != a.revoked || h.Lapses || len(h.Write) != a.given+1 || a.token != nil && !a.revoked && (h.Token != a.token.ID || !h.Renews) {
			f.t.Fatalf("clients says %+v of %s", h, a.name)
		}
	}
	f.first.run(ok, "keys", "ca", "status", "--json").says(`"joined_with_old_ca":` + string(must(json.Marshal(f.awaited()))))
}
