package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
)

// serveAll starts the folders in a directory whose names have a prefix. They have no credentials for any bucket.
func serveAll(t *testing.T, dir, prefix string) (all []*command) {
	for _, folder := range must(filepath.Glob(filepath.Join(dir, prefix+"*"))) {
		all = append(all, serve(t, folder))
	}
	return all
}

func serve(t *testing.T, folder string) *command {
	machine := newShell(t, "")
	machine.env = []string{"AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "LEDGERLOCK_MEMORY_DIR=" + filepath.Join(filepath.Dir(folder), "memory")}
	return machine.spawn("serve", folder)
}

// The new nodes have the old ones' addresses. The command is killed before the old cluster's end, and after it.
func TestNodesFetchFromABucketAndOnlyThenIsTheOldClusterEnded(t *testing.T) {
	t.Parallel()
	s3, c, dir := objects.S3For(t), start(t, local.Options{Production: true}), t.TempDir()
	const dest = objects.Bucket + "/archive"
	admin, archiver := c.admin(), c.archiver()
	admin.env, archiver.env = s3.Env(), s3.Env()
	follower := archiver.archiveTo(dest)
	segments := func() []string { return must(filepath.Glob(s3.Dir + "/archive/epoch-*/*/*/[0-9]*")) }
	kept := admin.put("config", "kept")
	follower.catchesUp()
	before := len(segments())
	admin.put("other", "first")
	follower.catchesUp()
	segment := segments()[before]
	admin.enroll("stolen", "--write", "config")
	admin.run(ok, "revoke", "stolen")
	follower.catchesUp()
	admin.put("other", "last")
	follower.catchesUp()
	check(t, follower.Kill())
	c.each(c.Nodes(), c.Kill)

	ports := must(topology.ReservePorts(3))
	defer ports.Release()
	layout := "development = true\n"
	for i, address := range c.AdminProfile().Addresses {
		layout += fmt.Sprintf("[[node]]\naddress = %q\n[[anchor]]\naddress = %q\n", address, ports.Addresses[i])
	}
	restore := []string{"restore", "--fetch", "--from", dest, "--dir", dir, "--root-keys", c.Path("node-1/root-keys"), "--topology", file(t, []byte(layout))}
	admin.run(failed, restore...).says("1 revocation", "No part has been read yet")
	restore = append(restore, "--confirm", admin.token(restore...))
	first := admin.spawn(restore...).willSay("the nodes' folders are ready").willSay("Waiting for node-1-")
	check(t, first.Kill())
	nodes := serveAll(t, dir, "node-")
	retired := func() bool { return strings.Contains(c.Log("anchor-1"), "retired") }

	// Only the nodes read this body, unless a change of the map has happened to go into it.
	sound := read(segment)
	check(t, os.WriteFile(segment, append(slices.Clone(sound[:len(sound)-1]), ^sound[len(sound)-1]), 0o600))
	admin.run(failed, restore...).says(filepath.Base(segment) + ": it has been altered")
	check(t, os.WriteFile(segment, sound, 0o600))
	for i, node := range nodes { // The others may still be at work on what was altered.
		if check(t, node.Kill()); i < 2 {
			nodes[i] = serve(t, node.cmd.Args[2])
		}
	}
	var struck atomic.Int64
	s3.Inject(func(r *http.Request) objects.Fault {
		if !r.URL.Query().Has("X-Amz-Expires") {
			return objects.None
		}
		return []objects.Fault{objects.Busy, objects.CutReply, objects.ErrorAsSuccess, objects.Page, objects.None, objects.None, objects.None, objects.None}[min(struck.Add(1)-1, 7)]
	})
	second := admin.spawn(restore...).willSay("2 of 3 nodes have verified")
	if retired() {
		t.Fatal("the old cluster was ended before every node had verified its shards")
	}
	// The second node is gone by the time that the map is due, so the command stops just there.
	check(t, nodes[1].Kill())
	serve(t, nodes[2].cmd.Args[2])
	check(t, second.willSay("giving the nodes their map").Kill())
	eventually(t, "the old cluster has been ended", retired)
	serve(t, nodes[1].cmd.Args[2])
	var made struct{ Profile string }
	check(t, json.Unmarshal([]byte(admin.run(ok, append(restore, "--json")...).stdout.String()), &made))
	serveAll(t, dir, "anchor-")

	restored := newShell(t, made.Profile)
	restored.run(ok, "status", "--wait", patience.String())
	restored.holds("config", "kept")
	restored.holds("other", "last")
	if again := restored.run(ok, "lookup", "config", kept.ID, "--json").verdict("committed"); again.Receipt.Hash != kept.Receipt.Hash {
		t.Errorf("the receipt was %+v, and is now %+v", kept, again)
	}
	restored.run(ok, "revocations").says("stolen")
	restored.put("config", "later")
	restored.run(ok, "audit")
	if hidden := must(filepath.Glob(filepath.Join(dir, ".[a-z]*"))); len(hidden) > 0 {
		t.Errorf("the restore has left %q", hidden)
	}
}

func TestARehearsalsNodesFetchABackupOnceItIsSound(t *testing.T) {
	t.Parallel()
	c, saved, salvage, dir := start(t, local.Options{Nodes: 1, Shards: 1}), t.TempDir(), t.TempDir(), t.TempDir()
	admin := c.admin()
	admin.put("config", "kept")
	admin.run(ok, "backup", "create", saved)
	ports := must(topology.ReservePorts(2))
	defer ports.Release()
	layout := fmt.Sprintf("development = true\n[[node]]\naddress = %q\n[[anchor]]\naddress = %q\n", ports.Addresses[0], ports.Addresses[1])
	rehearse := []string{"restore", "--fetch", "--rehearsal", "--dir", dir, "--root-keys", c.Path("node-1/root-keys"), "--topology", file(t, []byte(layout))}
	c.each(c.Anchors(), c.Kill)
	admin.run(ok, "backup", "create", salvage, "--salvage")
	admin.run(failed, append(rehearse, "--from", salvage)...).says("it is a salvage", "restore without --fetch")

	rehearse = append(rehearse, "--from", saved)
	rehearse = append(rehearse, "--confirm", admin.token(rehearse...))
	part := filepath.Join(saved, "shard-1")
	sound := read(part)
	check(t, os.WriteFile(part, sound[:len(sound)-1], 0o600))
	first := admin.spawn(rehearse...).willSay("the nodes' folders are ready")
	serveAll(t, dir, "node-")
	first.exits(failed).says("shard-1", "damaged or cut short")
	check(t, os.WriteFile(part, sound, 0o600))
	admin.run(ok, rehearse...).says("wait for these anchors")
	serveAll(t, dir, "anchor-")
	drill := newShell(t, filepath.Join(dir, "admin.toml"))
	drill.run(ok, "status", "--wait", patience.String())
	drill.holds("config", "kept")
}

// The command is made to fail at its last rename, which the test then does. That is what a kill just after it would leave.
func TestARestoreThatIsKilledOnceItsClusterIsWholeIsFinishedByARepeat(t *testing.T) {
	t.Parallel()
	c, saved, dir := start(t, local.Options{Nodes: 1, Shards: 1}), t.TempDir(), t.TempDir()
	admin := c.admin()
	admin.put("config", "kept")
	admin.run(ok, "backup", "create", saved)
	c.each(c.Nodes(), c.Kill)
	ports := must(topology.ReservePorts(2))
	defer ports.Release()
	layout := fmt.Sprintf("development = true\n[[node]]\naddress = %q\n[[anchor]]\naddress = %q\n", ports.Addresses[0], ports.Addresses[1])
	restore := []string{"restore", "--fetch", "--from", saved, "--dir", dir, "--root-keys", c.Path("node-1/root-keys"), "--topology", file(t, []byte(layout))}
	restore = append(restore, "--confirm", admin.token(restore...))

	made := filepath.Join(dir, profile.AdminFile)
	newRegister := must(must(host.OpenDir(filepath.Join(dir, profile.RegisterDir))).Lock())
	first := admin.spawn(restore...).willSay("the nodes' folders are ready")
	serveAll(t, dir, "node-")
	eventually(t, "it has begun to write", func() bool { return must(filepath.Glob(filepath.Join(dir, ".unfinished", "*"))) != nil })
	check(t, os.Mkdir(made, 0o700))
	check(t, newRegister.Close())
	first.exits(failed).says("rename")
	admin.run(failed, restore...).says("admin.toml exists already") // That is not the restore's own.
	check(t, os.Remove(made))
	check(t, os.Rename(filepath.Join(dir, ".unfinished", profile.AdminFile), made))

	admin.run(ok, restore...).says("wait for these anchors")
	if hidden := must(filepath.Glob(filepath.Join(dir, ".[a-z]*"))); len(hidden) > 0 {
		t.Errorf("the restore has left %q", hidden)
	}
	serveAll(t, dir, "anchor-")
	restored := newShell(t, made)
	restored.run(ok, "status", "--wait", patience.String())
	restored.holds("config", "kept")
}
