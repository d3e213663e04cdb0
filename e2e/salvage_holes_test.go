package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// zeroInStore overwrites some bytes in the first table of a stopped node's store that has them.
func (c cluster) zeroInStore(node string, piece []byte) {
	for _, path := range c.liveTables(node) {
		table := must(os.ReadFile(path))
		if at := bytes.Index(table, piece); at >= 0 {
			clear(table[at : at+len(piece)])
			check(c.t, os.WriteFile(path, table, 0o600))
			return
		}
	}
	c.t.Fatal("no table has those bytes")
}

// awaitStored waits until a node's store of shard 1 has an entry. A backup asks for a checkpoint too, but does not wait long for a slow disk.
func (c cluster) awaitStored(node string, index uint64) {
	eventually(c.t, "the store has the last commit", func() bool { return c.checkpoint(node, 1) >= index })
}

func TestASalvageOfALastStoreGoesPastItsFirstBlockOfRecordsAndADamagedValue(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{Nodes: 1, Shards: 1})
	admin, writer, keys, left := c.admin(), c.client(), c.Path("node-1/root-keys"), t.TempDir()
	var all []ledgerlock.Verdict
	for i := range 60 {
		all = append(all, must(writer.Put(patient(t), fmt.Sprintf("site/%02d", i), fmt.Append(nil, "contents ", i))))
	}
	c.awaitStored("node-1", all[len(all)-1].Receipt.Index)
	c.each(c.Machines(), c.Kill)
	c.each(must(filepath.Glob(filepath.Join(c.DataDir("node-1"), "log", "*.log"))), os.Remove)
	c.zeroInStore("node-1", slices.Concat(all[0].Receipt.Binding[:], all[0].Receipt.Digest[:]))
	c.zeroInStore("node-1", bytes.Fields(read(keys))[2]) // Only the values have the root key's ID.
	check(t, c.Restart("node-1"))

	admin.run(ok, "backup", "create", left, "--salvage").says("HOLE: no copy of shard 1", `NO RECEIPT: version 1 of "site/00"`, "is incomplete")
	var report struct {
		Parts []struct {
			Objects int
			Missing []struct{ Object string }
		}
	}
	check(t, json.Unmarshal([]byte(admin.run(ok, "backup", "verify", left, "--json").stdout.String()), &report))
	missing := len(report.Parts[0].Missing)
	if report.Parts[0].Objects != len(all) || missing == 0 || missing > 35 { // A block has about 30.
		t.Fatalf("%+v, want every head, and all receipts but one block's", report)
	}

	restored := admin.restored("--from", left, "--root-keys", keys, "--rehearsal")
	reader, rescuer := restored.client(), restored.admin()
	for i, v := range all {
		again := must(reader.Resolve(patient(t), v.Object, v.ID))
		if i < missing && !errors.Is(again.Cause, ledgerlock.ErrTooOld) || i >= missing && again.Receipt.Head() != v.Receipt.Head() {
			t.Errorf("%s: %v (%v)", v.Object, again.Outcome, again.Cause)
		}
	}
	rescuer.run(failed, "get", "site/00").says("damaged in every copy")
	rescuer.run(failed, "audit", "site/00").says("damaged in every copy")

	out := filepath.Join(t.TempDir(), "contents")
	rescuer.run(failed, "backup", "extract", left, "site/00", "--root-keys", keys, "--out", keys).says("exists")
	rescuer.run(ok, "backup", "extract", left, "site/00", "--root-keys", keys, "--out", out).says("version 1")
	rescuer.run(ok, "commit", "site/00", out, "--expect", "1")
	rescuer.holds("site/00", "contents 0")
	rescuer.run(ok, "log", "site/00").says("version 2", "damaged in every copy")
	rescuer.run(failed, "backup", "extract", left, "site/00", "--root-keys", keys, "--version", "2").says("ends at version 1")
	other := start(t, local.Options{Nodes: 1, Shards: 1})
	rescuer.run(failed, "backup", "extract", left, "site/00", "--root-keys", other.Path("node-1/root-keys")).says("root key")
}

// Nobody but its agent commits a report, so nobody else would end the doubt about it.
func TestAnAgentReportsAgainAfterASalvageHasLostEveryTraceOfItsReport(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{Nodes: 1, Shards: 1})
	a, left := c.appliance("config"), t.TempDir()
	a.commit("one")
	agent := a.agent("", "--report", "status")
	a.reported("1 applied")
	agent.terminate()
	report := must(a.operator.Get(patient(t), "status")).Verdict
	var last ledgerlock.Verdict
	for i := range 100 {
		last = must(a.operator.Put(patient(t), fmt.Sprintf("filler/%02d", i), nil))
	}
	c.awaitStored("node-1", last.Receipt.Index)
	c.each(c.Machines(), c.Kill)
	c.each(must(filepath.Glob(filepath.Join(c.DataDir("node-1"), "log", "*.log"))), os.Remove)
	for _, path := range c.liveTables("node-1") { // The head, the record and the request all have the ID.
		check(t, os.WriteFile(path, bytes.ReplaceAll(read(path), report.ID[:], make([]byte, len(report.ID))), 0o600))
	}
	check(t, c.Restart("node-1"))
	c.admin().run(ok, "backup", "create", left, "--salvage").says("NO HEAD")

	a = c.admin().restored("--from", left, "--root-keys", c.Path("node-1/root-keys"), "--rehearsal").appliance("config")
	a.run(failed, "get", "status").says("can't vouch for the head")
	version := a.commit("two").Receipt.Version
	a.agent("", "--report", "status")
	a.reported(fmt.Sprint(version, " applied"))
}
