package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A fixture is all that a small cluster and one client of some release had on their disks, with what they knew.
// Every later release must open it whole. So a released fixture is never replaced, and this file only gains checks.
// Its keys protect nothing, and its certificates expired when it was made.
const fixtures = "testdata/fixtures"

// What a fixture holds, beside the machines' folders.
const (
	fixtureFacts   = "facts.json"
	fixtureProfile = "appliance.toml"
	fixtureRevoked = "revoked.toml"
	fixtureBackup  = "backup"
	fixtureState   = "appliance-state"
)

// facts are what a fixture's cluster had answered.
type facts struct {
	Objects       map[string][]change // each object's history
	Closed        []change
	KeyGeneration ledgerlock.KeyGeneration
	// The appliance's state directory has an intent for each of these.
	ReplyLost, NeverArrived change
	Missed                  change // another writer's, which the appliance has not heard of
	Outbox                  []byte // a prepared request that was never submitted
	Unfinished              *unfinished
	Fleet                   *fleetFacts
	// From release 0.5 on, a store has a client's growth, and the archiver has marked its directory.
	HasGrowth, ArchiveMarked bool
	// From then on too, every shard has banned this ID under the prefix "banned/".
	Banned string
	// These are set from release 0.6 on.
	Level4    *level4Facts
	Approvals *approvalFacts
}

type change struct {
	Object   string
	ID       ledgerlock.ID
	Contents []byte
	Verdict  json.RawMessage `json:",omitempty"` // with its proof
}

func TestFixtures(t *testing.T) {
	t.Parallel()
	eachFixture(t, fixtures, openFixture)
}

func eachFixture(t *testing.T, dir string, open func(t *testing.T, archive string)) {
	archives := must(filepath.Glob(filepath.Join(dir, "*.tar.gz")))
	if len(archives) == 0 {
		t.Fatalf("%s holds no fixture", dir)
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			must(os.Stat(archive)) // This tells go test that its cached result depends on the archive.
			inOwnNetwork(t, func() { open(t, archive) })
		})
	}
}

// fixturePort is the first of the ports that every fixture's machines have. It is below those that other tests draw.
const fixturePort = 7461

// holdFixturePorts takes turns with other runs of the tests on this machine, by a UDP socket that serves as a lock.
// Its port is the one before theirs, since a node takes datagrams on its own.
func holdFixturePorts(t *testing.T) {
	for t.Context().Err() == nil {
		if hold, err := net.ListenPacket("udp", topology.PortsFrom(fixturePort-1, 1)[0]); err == nil {
			t.Cleanup(func() { _ = hold.Close() })
			return
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func launch(t *testing.T, dir string) cluster {
	t.Helper()
	c := launchWaiting(t, dir)
	check(t, c.WaitHealthy(patient(t)))
	return c
}

// launchWaiting is launch for a cluster that may wait for an admin.
func launchWaiting(t *testing.T, dir string) cluster {
	t.Helper()
	return adopt(t, must(local.Launch(dir, must(local.Binary()))))
}

func adopt(t *testing.T, launched *local.Cluster) cluster {
	c := cluster{Cluster: launched, t: t}
	t.Cleanup(func() {
		for _, name := range c.Nodes() {
			if t.Failed() {
				t.Logf("--- %s\n%s", name, c.Log(name))
			}
		}
		check(t, c.Close())
	})
	return c
}

// keys asks until a status names a generation. One that the control group was late for names none.
func (c cluster) keys() (keys admin.KeyStatus) {
	client := c.client()
	eventually(c.t, "the control group answers", func() bool {
		keys = must(client.Admin().Status(patient(c.t))).Keys
		return keys.Active != 0
	})
	return keys
}

// checkKeys requires the fixture's key generation, or the next if the cluster has rotated since it was launched.
// That rotation is overdue in a fixture that has been kept for a while, and must not happen in one that was just made.
func (f *facts) checkKeys(c cluster, launched, made time.Time) {
	keys, want := c.keys(), f.KeyGeneration
	if keys.RotatedAt.After(launched) && !keys.RotatedAt.After(time.Now()) {
		want++
		if age := launched.Sub(made); age.Abs() < keys.RotateEvery/4 {
			c.t.Errorf("the keys were rotated in a fixture that is only %v old", age)
		}
	}
	if keys.Active != want {
		c.t.Errorf("the keys are %+v, and generation %d was active when the fixture was made", keys, f.KeyGeneration)
	}
}

func tar(t *testing.T, args ...string) {
	t.Helper()
	if out, err := exec.Command("tar", args...).CombinedOutput(); err != nil {
		t.Fatalf("tar %v: %v: %s", args, err, out)
	}
}

func unpackFixture(t *testing.T, archive string, known any) (dir string) {
	holdFixturePorts(t)
	dir = t.TempDir()
	tar(t, "-xzf", archive, "-C", dir)
	check(t, json.Unmarshal(read(filepath.Join(dir, fixtureFacts)), known))
	return dir
}

func startFixture(t *testing.T, archive string) (c cluster, known facts, launched time.Time) {
	dir := unpackFixture(t, archive, &known)
	// As the operator of a cluster that has stood still for years would.
	newShell(t, filepath.Join(dir, profile.AdminFile)).run(ok, "renew", dir, "--valid-for", "1d")
	newShell(t, filepath.Join(dir, profile.AdminFile)).run(ok, "backup", "verify", filepath.Join(dir, fixtureBackup))
	check(t, readStores(dir))
	if known.HasGrowth {
		checkStoredGrowth(t, dir)
	}
	if known.Level4 != nil {
		known.Level4.checkFiles(t, dir)
	}
	if known.Fleet != nil { // Only the old files can know this now.
		checkOldFiles(t, dir)
	}
	launched = time.Now()
	c = adopt(t, must(local.LaunchApart(dir, must(local.Binary()), ownMemory(t))))
	c.allAnswer()
	check(t, c.GiveWord(patient(t), &pb.Resume{Moved: true})) // Unpacking is a move.
	c.servesAdmins()
	return c, known, launched
}

// servesAdmins waits until a cluster is healthy, but for a feature level that keeps it from serving clients.
func (c cluster) servesAdmins() {
	c.t.Helper()
	client := c.client()
	eventually(c.t, "at most the level is wrong", func() bool {
		status, err := client.Admin().Status(patient(c.t))
		if err != nil || status.Level < pb.AdminsLevel {
			return false
		}
		status.Level = max(status.Level, pb.PreviousLevel)
		return status.Healthy()
	})
}

func TestAnUpgradedClusterIsRestoredFromItsArchive(t *testing.T) {
	t.Parallel()
	long(t)
	inOwnNetwork(t, func() {
		c, known, _ := startFixture(t, filepath.Join(fixtures, "third-release.tar.gz"))
		dest := t.TempDir()
		c.finishUpgrade()
		follower := c.archiver().archiveTo(dest)
		follower.catchesUp()
		check(t, follower.Kill())
		survivor, keys := c.offSite()
		c.each(c.Machines(), c.Kill)
		restored := survivor.restored("--from", dest, "--root-keys", keys)
		known.checkAll(restored)
		newShell(t, c.Path(fixtureRevoked)).at(restored).run(failed, "get", known.Missed.Object).says("has been revoked")
	})
}

// A cluster may stay at the previous release's level for long, so that release's files must work there too.
func TestThePreviousReleasesFixtureWorksBeforeItsUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	inOwnNetwork(t, func() { checkFixture(t, filepath.Join(fixtures, "sixth-release.tar.gz"), func(cluster, *facts) {}) })
}

// finishUpgrade also restarts every machine, which must then read what the migrations have written.
func (c cluster) finishUpgrade() {
	c.t.Helper()
	c.admin().run(ok, "finish-upgrade", "--timeout", patience.String())
	for _, name := range c.Anchors() { // One at a time, they need no admin even if they have no memory.
		check(c.t, c.Stop(name))
		check(c.t, c.Restart(name))
		check(c.t, c.WaitHealthy(patient(c.t)))
	}
	c.each(c.Nodes(), c.Kill)
	c.each(c.Nodes(), c.restart)
	check(c.t, c.WaitHealthy(patient(c.t)))
	c.admin().run(ok, "status", "--json").reports(map[string]any{"level": pb.Level})
}

func openFixture(t *testing.T, archive string) {
	checkFixture(t, archive, func(c cluster, known *facts) {
		known.checkHistories(c)
		c.finishUpgrade()
	})
}

func checkFixture(t *testing.T, archive string, upgrade func(cluster, *facts)) {
	c, known, launched := startFixture(t, archive)
	defer func() { // as a failure, so that the machines' logs are shown
		if cause := recover(); cause != nil {
			t.Errorf("%v\n%s", cause, debug.Stack())
		}
	}()

	// A node that could not read its disk would copy its peers', and hide it.
	c.neverLogged("adopted a log|" + signsOfDamage)
	made := must(os.Stat(c.Path(fixtureFacts))).ModTime()
	known.checkKeys(c, launched, made)
	upgrade(c, &known)
	for _, down := range c.Nodes() { // so that more than one replica of each shard answers
		check(t, c.Stop(down))
		known.checkAll(c)
		check(t, c.Restart(down))
		check(t, c.WaitHealthy(patient(t)))
	}
	known.checkAppliance(c)
	if known.Banned != "" {
		c.admin().with("new").run(closed, "commit", "banned/config", "-", "--id", known.Banned, "--json").says("resolved")
		c.admin().with("new").run(ok, "commit", "allowed/config", "-", "--id", known.Banned)
	}
	if known.Fleet != nil {
		known.Fleet.check(c)
		if known.Level4 != nil {
			known.Level4.check(c)
			known.Approvals.check(c)
		}
		if known.ArchiveMarked {
			c.checkArchiveMark()
		}
		c.extendArchive()
	}
	if known.Unfinished != nil {
		known.Unfinished.finish(c)
	}
	newShell(t, c.Path(fixtureRevoked)).run(failed, "get", known.Missed.Object).says("has been revoked")
	known.checkKeys(c, launched, made)

	c.admin().run(ok, "keys", "rotate")
	for object := range known.Objects {
		head := must(c.client().Head(patient(t), object))
		if v := must(c.client().Commit(patient(t), object, head, []byte("new"))); v.Receipt == nil || v.Receipt.Previous != head.Hash {
			t.Errorf("%q does not go on: %s", object, v)
		}
	}
	c.neverLogged(signsOfDamage) // Much of a disk is read only now. A follower that restarted may have adopted a log.
	check(t, c.Close())
	if known.Fleet != nil {
		known.checkArchive(c)
	}
	known.checkBackup(c)
}

const signsOfDamage = "damaged|wiped|behind its anchored promise|level=ERROR"

func (c cluster) neverLogged(pattern string) {
	for _, name := range c.Machines() {
		if line := regexp.MustCompile(".*(" + pattern + ").*").FindString(c.Log(name)); line != "" {
			c.t.Errorf("%s could not read all of its own disk: %s", name, line)
		}
	}
}

// readStores reads every row of every store of a stopped cluster, and all contents. A running node would
// mend what it can't read, and leaves much unread for longer than a test lasts.
func readStores(dir string) error {
	stores := must(filepath.Glob(filepath.Join(dir, "*", folder.DataDir, "store", "shard-*")))
	if len(stores) == 0 {
		return fmt.Errorf("%s holds no store", dir)
	}
	for _, path := range stores {
		if err := readStore(path); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func openStore(path string) (*store.Store, error) {
	log, _, err := wal.Open(host.DirAt(filepath.Join(path, "..", "..", "log")), replica.DefaultSizes.Segment)
	if err != nil {
		return nil, err
	}
	return store.OpenReadOnly(store.Config{FS: vfs.Default, Dir: path, Logger: slog.New(slog.DiscardHandler), Log: log.Pins(0)})
}

func readStore(path string) error {
	s, err := openStore(path)
	if err != nil {
		return err
	}
	defer s.Close()
	for range 2 { // The first pass starts where the fixture's own scrub stood.
		step, err := s.Scrub(math.MaxInt)
		if err != nil {
			return err
		}
		if len(step.Damaged) > 0 {
			return fmt.Errorf("the contents of entry %d are damaged", step.Damaged[0].Index())
		}
	}
	return nil
}

func TestAFixtureWithADamagedStoreFails(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	tar(t, "-xzf", filepath.Join(fixtures, "first-release.tar.gz"), "-C", dir)
	check(t, readStores(dir))
	for _, path := range must(filepath.Glob(filepath.Join(dir, "node-2", folder.DataDir, "store", "shard-*"))) {
		table := slices.MaxFunc(must(filepath.Glob(filepath.Join(path, "*.sst"))), func(a, b string) int { return len(read(a)) - len(read(b)) })
		flipByte(t, table, 10)
		if err := readStores(dir); !errors.Is(err, store.ErrCorrupt) {
			t.Errorf("with %s damaged, the check gives %v", table, err)
		}
		flipByte(t, table, 10)
	}
}

func flipByte(t *testing.T, path string, offset int64) {
	t.Helper()
	f, b := must(os.OpenFile(path, os.O_RDWR, 0)), make([]byte, 1)
	must(f.ReadAt(b, offset))
	must(f.WriteAt([]byte{^b[0]}, offset))
	check(t, f.Close())
}

// same requires the verdict that the fixture's release gave, whose proof must still verify.
func (want change) same(c cluster, what string, got ledgerlock.Verdict) {
	c.t.Helper()
	old := must(ledgerlock.Verify(want.Verdict, read(c.Path(profile.CAFile))))
	if got.Outcome != old.Outcome || got.ID != old.ID || !reflect.DeepEqual(got.Receipt, old.Receipt) || !reflect.DeepEqual(got.Closure, old.Closure) {
		c.t.Errorf("%s gives %s, and it was %s", what, must(json.Marshal(got)), want.Verdict)
	}
}

// checkHistories reads every version, which an admin can at any feature level.
func (f *facts) checkHistories(c cluster) {
	client, ctx := c.client(), patient(c.t)
	for object, history := range f.Objects {
		versions := 0
		for v, err := range client.History(ctx, object, 1) {
			if check(c.t, err); versions == len(history) {
				c.t.Fatalf("%q has gained a version: %s", object, v)
			}
			history[versions].same(c, "the history", v)
			if value := must(client.GetVersion(ctx, object, v.Receipt.Version)); !bytes.Equal(value.Contents, history[versions].Contents) {
				c.t.Errorf("version %d of %q has other contents", v.Receipt.Version, object)
			}
			versions++
		}
		if versions != len(history) {
			c.t.Errorf("%q has %d of its %d versions", object, versions, len(history))
		}
	}
}

// checkAll asks for every version and every verdict, and repeats every change.
func (f *facts) checkAll(c cluster) {
	f.checkHistories(c)
	client, ctx, all := c.client(), patient(c.t), slices.Clone(f.Closed)
	for _, history := range f.Objects {
		all = append(all, history...)
	}
	for _, want := range all {
		want.same(c, "a look-up", must(client.Lookup(ctx, want.Object, want.ID)))
		want.same(c, "a retry", must(client.Put(ctx, want.Object, want.Contents, ledgerlock.WithID(want.ID))))
		if must(ledgerlock.Verify(want.Verdict, read(c.Path(profile.CAFile)))).Receipt == nil {
			continue
		}
		if v := must(client.Put(ctx, want.Object, []byte("other contents"), ledgerlock.WithID(want.ID))); v.Outcome != ledgerlock.Reused {
			c.t.Errorf("other contents under an old ID gave %s", v)
		}
	}
}

// checkAppliance has the old state directory find out what became of its intents, and what it missed.
func (f *facts) checkAppliance(c cluster) {
	t, ctx := c.t, patient(c.t)
	appliance := newClient(t, must(ledgerlock.LoadProfile(c.Path(fixtureProfile))), ledgerlock.WithStateDir(c.Path(fixtureState)))
	for outcome, intent := range map[ledgerlock.Outcome]change{ledgerlock.Committed: f.ReplyLost, ledgerlock.Closed: f.NeverArrived} {
		if settled := must(appliance.Open(ctx, intent.Object)).Settled(); len(settled) != 1 || settled[0].ID != intent.ID || settled[0].Outcome != outcome {
			t.Errorf("the intent %s should be %s, and the session settled %v", intent.ID, outcome, settled)
		}
	}
	reconciler := shell{t: t, profile: c.Path(fixtureProfile), state: c.Path(fixtureState)}
	if missed := reconciler.run(ok, "reconcile", f.Missed.Object, "--json").verdicts(); len(missed) == 0 || missed[len(missed)-1].ID != f.Missed.ID.String() {
		t.Errorf("the appliance missed %s, and was told of %v", f.Missed.ID, missed)
	}
	request := new(ledgerlock.Request)
	check(t, request.UnmarshalBinary(f.Outbox))
	if v := must(appliance.Submit(ctx, request)); v.Outcome != ledgerlock.Committed {
		t.Errorf("the saved request, whose fence and keys still hold, gave %s", v)
	}
}

// checkBackup makes a new cluster from the backup, which must give the same answers.
func (f *facts) checkBackup(old cluster) {
	t, dir := old.t, old.t.TempDir()
	restore := []string{"restore", "--from", old.Path(fixtureBackup), oldClusterIsOff, "--dir", dir, "--root-keys", filepath.Join(old.Path("node-1"), "root-keys")}
	token := regexp.MustCompile(`--confirm[ =]\S+`).FindString(old.admin().run(failed, restore...).stderr.String())
	old.admin().run(ok, append(restore, strings.Fields(token)...)...)
	f.checkAll(launch(t, dir))
}
