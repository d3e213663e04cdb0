// Command keyyears times a change of the root key, on a cluster whose shards have years of key generations.
//
// Living through those rotations would take hours. So one ledger applies them in memory, its keys are put into every shard of a backup,
// and the cluster is restored from that.
package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/storetest"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var (
	rotations = flag.Int("rotations", 263000, "the `number` of generations")
	every     = flag.Int("commit-every", 1, "a commit is logged in one of so many `generations`")
	level     = flag.Uint("level", 2, "the feature `level` during those years")
	shards    = flag.Int("shards", 3, "the `number` of shards")
	whole     = flag.Int("whole", 3, "only so many `shards` get the pages themselves, which a change does not read; all get the pages' keys")
	port      = flag.Int("base-port", 7400, "the restored cluster's first `port`")
	binary    = flag.String("binary", "", "the ledgerlock `command` (default: build it)")
)

func main() {
	flag.Parse()
	if *binary == "" {
		*binary = must.Get(local.Binary())
	}
	dir := must.Get(os.MkdirTemp("", "keyyears-"))
	defer func() { must.Do(os.RemoveAll(dir)) }()
	first, taken, restored := filepath.Join(dir, "first"), filepath.Join(dir, "backup"), filepath.Join(dir, "restored")
	c := must.Get(local.Start(context.Background(), local.Options{Binary: *binary, Shards: *shards, Dir: first}))
	took := run(first, "backup", "create", taken)
	must.Do(c.Close())
	fmt.Printf("a backup of %d empty shards: %.1f s\n", *shards, took.Seconds())

	keys := filepath.Join(first, "node-1", "root-keys")
	old := must.Get(os.ReadFile(keys))
	b := addToBackup(backup.InDir(host.DirAt(taken)), liveYears(must.Get(folder.ParseRootKeys(old))))
	run(first, "restore", "--from", taken, "--dir", restored, "--root-keys", keys, "--rehearsal", "--base-port", fmt.Sprint(*port),
		"--confirm", "after-"+time.UnixMilli(b.TakenMs).UTC().Format("20060102T150405Z"))
	roots := seal.RootKeys{seal.NewRootKey(), seal.NewRootKey(), seal.NewRootKey()}
	for _, path := range must.Get(filepath.Glob(filepath.Join(restored, "node-*", "root-keys"))) {
		must.Do(os.WriteFile(path, slices.Concat(old, must.Get(folder.MarshalRootKeys(roots))), 0o600))
	}
	c = must.Get(local.Launch(restored, *binary))
	defer c.Close()
	run(restored, "status", "--strict", "--wait", "5m")
	for _, root := range roots {
		fmt.Printf("keys root use: %.1f s\n", run(restored, "keys", "root", "use", root.ID()).Seconds())
	}
}

// run times a command of a cluster's admin.
func run(cluster string, args ...string) time.Duration {
	began := time.Now()
	cmd := exec.Command(*binary, append(args, "--profile", filepath.Join(cluster, "admin.toml"), "--state", filepath.Join(cluster, "state"))...)
	if out, err := cmd.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%s: %v: %s", args, err, out))
	}
	return time.Since(began)
}

// liveYears returns a shard's state and keys after the rotations.
func liveYears(roots seal.RootKeys) map[string][]byte {
	s := must.Get(store.Open(storetest.Config(vfs.NewMem())))
	defer s.Close()
	l, at := must.Get(ledger.Open(&pb.ShardInfo{Id: 1, Last: math.MaxUint64}, s, roots)), ledger.Position{TimeMillis: time.Now().UnixMilli()}
	apply := func(request *pb.Request) {
		at.Index += 1000
		s.Begin(store.Point{Index: at.Index, Term: 1})
		must.Do(l.Apply(request, must.Get(request.MarshalVT()), at, new(ledger.Result)))
	}
	var keyring *pb.Keyring
	for n := 1; n <= *rotations; n++ {
		keyring = control.Rotation(keyring, roots, false).Rotate.To
		keyring.Level = uint32(*level)
		apply(&pb.Request{Call: &pb.Request_InstallKeys{InstallKeys: keyring}})
		if id := proof.NewID(time.UnixMilli(at.TimeMillis + int64(n))); n%*every == 0 {
			wrap := &pb.Wrap{Generation: keyring.Active, DataKey: []byte{1}}
			apply(&pb.Request{Object: "config", Call: &pb.Request_Commit{Commit: &pb.Transaction{Id: id[:], Wraps: []*pb.Wrap{wrap}}}})
		}
	}
	must.Do(s.Checkpoint()())
	cut, values, size := must.Get(s.Cut(0, nil)), map[string][]byte{}, 0
	defer cut.Close()
	for !cut.Done() {
		for _, row := range slices.DeleteFunc(must.Get(cut.Next(1<<20)), store.IsOfObject) {
			store.NoteValue(values, row)
			size += len(row.Key) + len(row.Value)
		}
	}
	fmt.Printf("%d rotations leave a shard with %d values, of %d bytes\n", *rotations, len(values), size)
	return values
}

// addToBackup gives each part the keys among some values, and returns the new manifest.
func addToBackup(place backup.Place, values map[string][]byte) *pb.Backup {
	b := must.Get(rescue.Load(place))
	for i, part := range b.Parts {
		state, at := ledger.StateIn(values), store.Point{Index: part.Log.StoreIndex}
		state.First, state.Last = part.Shard.First, part.Shard.Last
		rows := []*pb.Transfer_Row{store.ValueRow(at, "shard", must.Get(state.MarshalVT()))}
		for _, name := range slices.Sorted(maps.Keys(values)) {
			if ledger.IsRetiredKeys(name) && (i < *whole || !strings.HasPrefix(name, "keypage/")) {
				rows = append(rows, store.ValueRow(at, name, values[name]))
			}
		}
		file, header, err := backup.OpenPart(place, backup.PartName(part.Shard.Id))
		must.Do(err)
		copied := false
		saved := must.Get(backup.SavePart(place, backup.PartName(part.Shard.Id), header, func(frame *pb.Transfer) (err error) {
			if copied {
				n := min(len(rows), 64)
				frame.Rows, rows, frame.End = rows[:n], rows[n:], n == len(rows)
			} else {
				err = file.Read(frame)
				copied, frame.End = frame.End, false
			}
			return err
		}))
		must.Do(file.Close())
		part.Sha256, part.Bytes = saved.Sha256, saved.Bytes
	}
	b.KeyGeneration = uint64(*rotations)
	must.Do(backup.SaveManifest(place, b, nil))
	return b
}
