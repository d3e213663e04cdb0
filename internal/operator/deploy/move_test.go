package deploy

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// copyRig is one real anchor, and the node that uses it.
type copyRig struct {
	t   *testing.T
	dir string
}

func (r copyRig) shell(script string) {
	r.t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = filepath.Join(r.dir, "anchor-1")
	if out, err := cmd.CombinedOutput(); err != nil {
		r.t.Fatalf("%s: %v: %s", script, err, out)
	}
}

// run starts the anchor with no memory, and reports whether it takes its data for its own.
// If so, it gives the word, and runs the steps while the node has joined it.
func (r copyRig) run(steps ...func()) (own bool) { return r.runAs(false, steps...) }

// runAs is run, but with moved it gives the word for a copy too.
func (r copyRig) runAs(moved bool, steps ...func()) (own bool) {
	r.t.Helper()
	home := filepath.Join(r.dir, "anchor-1")
	a, n := must.Get(folder.Read(home)), must.Get(folder.Read(filepath.Join(r.dir, "node-1")))
	log := slog.New(slog.DiscardHandler)
	listener := must.Get(transport.TLS{Credentials: a.Credentials}.Listen(a.Listen, log))
	records, identify, err := folder.OpenRecords(home)
	must.Do(err)
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	tasks := host.NewGroup(host.Real)
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() {
		must.Do(anchor.Serve(ctx, anchor.Config{Name: "anchor-1", Set: a.Set, Runtime: host.Real, Listener: listener, Dir: records, Identify: identify, Logger: log}))
	})
	network := transport.TLS{Credentials: n.Credentials}
	caller := anchoradmin.Caller{Runtime: host.Real, Network: network, Timeout: time.Minute}
	report := must.Get(caller.Inspect(ctx, n.Map.Anchors[0]))
	if own = report.Life.Disk == pb.DiskEvidence_DISK_OWN; !own && !moved {
		return false
	}
	must.Get(caller.Attest(ctx, n.Map.Anchors[0], &pb.AnchorCall_Attest{Life: report.Id}))
	set := anchor.NewSet(ctx, tasks, anchor.SetConfig{
		Runtime: host.Real, Network: network, Anchors: n.Map.Anchors, Timeout: 10 * time.Second,
		Anchored: func(uint64) {}, Superseded: func(error) {},
	})
	must.Get(set.Join(ctx))
	for _, step := range steps {
		step()
	}
	return own
}

// fileSystems returns the usual temporary directory, a tmpfs, and any directories in $LEDGERLOCK_TEST_MOUNTS.
func fileSystems() []string {
	all := append(filepath.SplitList(os.Getenv("LEDGERLOCK_TEST_MOUNTS")), os.TempDir())
	if _, err := os.Stat("/dev/shm"); err == nil {
		all = append(all, "/dev/shm")
	}
	return all
}

// onEachFileSystem runs one test at a time, since another's shell would hold the anchor's port between its fork and its exec.
func onEachFileSystem(t *testing.T, name string, test func(*testing.T, copyRig)) {
	for _, mount := range fileSystems() {
		t.Run(name+" in "+mount, func(t *testing.T) {
			if _, err := exec.LookPath("rsync"); err != nil && strings.HasPrefix(name, "rsync") {
				t.Skip("rsync is not installed")
			}
			dir, ports := must.Get(os.MkdirTemp(mount, "ledgerlock-")), must.Get(topology.ReservePorts(2))
			defer ports.Release()
			t.Cleanup(func() { must.Do(os.RemoveAll(dir)) })
			must.Get(Init(dir, topology.Loopback(ports.Addresses, 1)))
			test(t, copyRig{t, dir})
		})
	}
}

var waysToRestore = []struct{ name, save, putBack string }{
	{"cp", "cp -a data saved", "rm -r data; cp -a saved data"},
	{"cp into the emptied directory", "cp -a data saved", "find data -mindepth 1 -delete; cp -a saved/. data"},
	{"cp in place", "cp -a data saved", "cp -a saved/. data"},
	{"cp of the records alone", "cp -a data saved", "cp saved/records/promises-* data/records"},
	{"cp without the witness", "cp -a data saved; rm saved/records/witness", "rm -r data; cp -a saved data"},
	{"rename", "cp -a data saved", "mv data newer; mv saved data"},
	{"tar", "tar -cf saved.tar data", "rm -r data; tar -xf saved.tar"},
	{"tar over the files", "tar -cf saved.tar data", "tar -xf saved.tar"},
	{"tar in place", "tar -cf saved.tar data", "tar --overwrite -xf saved.tar"},
	{"rsync", "rsync -a data/ saved", "rsync -a --checksum --delete saved/ data"},
	{"rsync in place", "rsync -a data/ saved", "rsync -a --checksum --inplace saved/ data"},
}

func TestAnAnchorNoticesThatItWasPutBack(t *testing.T) {
	for _, way := range waysToRestore {
		onEachFileSystem(t, way.name, func(t *testing.T, r copyRig) {
			must.Equal(t, r.run(), true)
			r.shell(way.save)
			must.Equal(t, r.run(), true)
			r.shell(way.putBack)
			must.Equal(t, r.run(), false)
			must.Equal(t, r.run(), false)
			must.Equal(t, r.runAs(true), false)
			must.Equal(t, r.run(), true)
		})
	}
}

func TestARunningAnchorReplacesItsWitness(t *testing.T) {
	onEachFileSystem(t, "in place", func(t *testing.T, r copyRig) {
		_, identify, err := folder.OpenRecords(filepath.Join(r.dir, "anchor-1"))
		must.Do(err)
		var last string
		must.Equal(t, r.run(func() {
			first := must.Get(identify("witness"))
			for end := time.Now().Add(30 * time.Second); last == "" || last == first; time.Sleep(10 * time.Millisecond) {
				must.Equal(t, time.Now().Before(end), true)
				last = must.Get(identify("witness"))
			}
		}), true)
		must.Equal(t, must.Get(identify("witness")) != last, true) // and again as it stops
	})
}

func TestAnAnchorTakesNothingElseForACopy(t *testing.T) {
	onEachFileSystem(t, "its own files", func(t *testing.T, r copyRig) {
		r.shell("cp -a data new; rm -r data; mv new data") // as a new folder gets to its host
		for _, script := range []string{
			"true", "chown -R $(id -u):$(id -g) .", "[ $(id -u) != 0 ] || chown -R 1234:1234 .", "chmod -R g+r .", "touch data/records/*",
			"mv data aside; mv aside data", "cp -a data backup", "cp -al data links", "mv data elsewhere; ln -s elsewhere data",
		} {
			if r.shell(script); !r.run() {
				t.Fatalf("the anchor takes itself for a copy after: %s", script)
			}
		}
	})
}
