package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// checkpoint has a node write a checkpoint of a group, and returns the entry that its store has then reached.
func (c cluster) checkpoint(node string, shard uint32) uint64 {
	p, who := c.AdminProfile(), pki.Identity{Role: pki.Node, Name: node}
	address := p.Addresses[slices.Index(c.Nodes(), node)]
	ask := func(request *pb.TransferRequest) uint64 {
		conn := must(transport.DialMachine(patient(c.t), host.Real, transport.TLS{Credentials: p.Credentials}, address, who, pb.Hello_TRANSFER, patience))
		defer conn.Close()
		request.Promise, request.Applied = &pb.Promise{Shard: shard}, math.MaxUint64
		conn.Send(request)
		must(conn.ReceiveHello())
		var first pb.Transfer
		check(c.t, conn.Receive(&first, transport.MaxFrame))
		return first.Offer.StoreIndex
	}
	ask(&pb.TransferRequest{Unhurried: true}) // This offer may count rows that are still on their way to the disk.
	return ask(&pb.TransferRequest{Pieces: true})
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// liveTables returns the tables in a stopped node's store of shard 1, with the newest rows last. The directory may have others,
// which the store never reads, such as the output of a compaction that a kill cut short.
func (c cluster) liveTables(node string) (paths []string) {
	dir := filepath.Join(c.DataDir(node), "store", "shard-1")
	db := must(pebble.Open(dir, &pebble.Options{ReadOnly: true, DisableTableStats: true, Logger: quietLogger{pebble.DefaultLogger}}))
	tables := slices.Concat(must(db.SSTables())...)
	check(c.t, db.Close())
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.LargestSeqNum, b.LargestSeqNum) })
	for _, table := range tables {
		paths = append(paths, filepath.Join(dir, table.FileNum.String()+".sst"))
	}
	return paths
}

// zeroBlock zeroes the start of the newest table of a stopped node's store that has some bytes, up to the end of those.
// Of several pieces it takes the last that the table has.
func (c cluster) zeroBlock(node string, pieces ...[]byte) {
	for _, path := range slices.Backward(c.liveTables(node)) {
		table := must(os.ReadFile(path))
		for _, piece := range slices.Backward(pieces) {
			if at := bytes.Index(table, piece); at >= 0 {
				clear(table[:at+len(piece)])
				check(c.t, os.WriteFile(path, table, 0o600))
				return
			}
		}
	}
	c.t.Fatal("no table has those bytes")
}

func TestAShardReturnsByItselfWithHeadsAndValuesZeroedInEveryStore(t *testing.T) {
	long(t)
	t.Parallel()
	c, ctx := start(t, local.Options{Shards: 1}), patient(t)
	writer, fenced := c.client(), c.client()
	held := must(must(fenced.Open(ctx, "site/held")).Prepare(ctx, ledgerlock.Head{}, []byte("late"))) // A connection in a proxy would not outlive the nodes.
	must(writer.Open(ctx, "site/held"))
	for _, node := range c.Nodes() {
		eventually(t, "the node has the first entry", func() bool { return c.checkpoint(node, 1) > 0 })
	}
	c.each(c.Nodes(), c.Kill) // The next checkpoints then delete the first segments, from which a node could replay everything.
	segments := func(node string) []string {
		return must(filepath.Glob(filepath.Join(c.DataDir(node), "log", "????????????????-*.log")))
	}
	early := map[string][]string{}
	for _, node := range c.Nodes() {
		early[node] = segments(node)
	}
	c.each(c.Nodes(), c.restart)

	var all []ledgerlock.Verdict
	heads, entries := [][]byte{}, map[uint64]bool{}
	for _, node := range c.Nodes() {
		c.admin().run(ok, "keys", "rotate")
		for i := range 20 {
			all = append(all, must(writer.Put(ctx, fmt.Sprintf("site/%02d", i), []byte(node))))
		}
		c.checkpoint(node, 0)
		last := all[len(all)-1]
		eventually(t, "the store has the last commit", func() bool { return c.checkpoint(node, 1) >= last.Receipt.Index })
		eventually(t, "the first segments are gone", func() bool {
			return !slices.ContainsFunc(segments(node), func(name string) bool { return slices.Contains(early[node], name) })
		})
		heads, entries[c.checkpoint(node, 1)] = append(heads, slices.Concat(last.Receipt.Hash[:], last.ID[:])), true
	}
	if len(entries) != len(c.Nodes()) {
		t.Fatalf("the stores are at the entries %v", entries)
	}
	c.each(c.Nodes(), c.Kill)
	for _, node := range c.Nodes() {
		c.zeroBlock(node, heads...)       // On a slow machine, a node has made a later checkpoint by itself.
		c.zeroBlock(node, []byte("hard")) // The key of the shard's state may share its start with the one before.
	}
	c.each(c.Nodes(), c.restart)

	reader := c.client()
	for _, v := range all {
		again := must(reader.Resolve(ctx, v.Object, v.ID))
		if again.Receipt == nil || again.Receipt.Head() != v.Receipt.Head() || again.Receipt.Index != v.Receipt.Index || !again.Receipt.Time.Equal(v.Receipt.Time) {
			t.Fatalf("%s: got %+v, want %+v", v.Object, again, v.Receipt)
		}
	}
	if !slices.ContainsFunc(c.Nodes(), func(node string) bool { return strings.Contains(c.Log(node), "rebuilt a damaged store") }) {
		t.Fatal("no node has rebuilt its store")
	}
	if v := must(fenced.Submit(ctx, held)); v.Outcome != ledgerlock.Closed || v.Closure.Reason != ledgerlock.Fenced {
		t.Fatalf("the held request is %v %+v", v.Outcome, v.Closure)
	}
}
