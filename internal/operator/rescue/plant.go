package rescue

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A node of a restored cluster may read its own parts from the source, straight into their stores. Package fetch has the calls for that.
//
// The entries that follow a store go into a seed, which says that it has no rows. A replica takes that as it takes any seed.
// If the store is not there, those entries don't reach from its end to the promise, and the replica turns to its peers.

// Orders returns each node's, by name, for the first map that a plan gives. Retention is as in Pass.
func Orders(ctx context.Context, from Source, b *pb.Backup, m *pb.ClusterMap, retentionMillis int64) map[string]*pb.FetchOrder {
	var pinned *pb.FetchOrder_Archive
	swept := make([]uint64, len(b.Parts))
	if a, ok := from.(*Archive); ok {
		pinned = a.Pin()
		pinned.KeepsHistory = a.KeepsHistory
		if retentionMillis > 0 {
			swept, pinned.ThinUntilMs = a.Swept(ctx), b.TakenMs-retentionMillis
		}
	}
	orders := map[string]*pb.FetchOrder{}
	for _, node := range m.Nodes {
		order := &pb.FetchOrder{Archive: pinned}
		for i, shard := range m.Shards[1:] {
			if shard.MemberOn(node.Id) != nil {
				order.Shards = append(order.Shards, &pb.FetchOrder_Shard{Id: shard.Id, Part: b.Parts[i], Swept: swept[i]})
			}
		}
		orders[node.Name] = order
	}
	return orders
}

// CheckFetchable refuses a source whose manifest does not say enough for a plan, or that has to be read more than once.
func (p *RestorePlan) CheckFetchable(source *pb.Backup) error {
	salvaged := func(part *pb.Part) bool {
		return !part.Current || part.NeedsNewEpoch() || part.LacksRecords() || part.Inferred > 0 || part.Log.Bequest
	}
	var reason string
	switch {
	case slices.ContainsFunc(source.Parts, salvaged):
		reason = "it is a salvage, or lacks records, and only a reading shows what is missing"
	case source.RootKey == "":
		reason = "it does not name its root key"
	case len(slices.Concat(p.passed...)) > 0:
		reason = "it goes on beyond what a loss or another restore has kept"
	case p.mayDoubt:
		reason = "a loss or another restore may have given up some of it"
	default:
		return nil
	}
	return fmt.Errorf("the nodes can't fetch this source, since %s: restore without --fetch", reason)
}

// UnreadCensuses have only the root key that the manifest names. So a file that lacks it is refused before the nodes' work, and not after.
func UnreadCensuses(source *pb.Backup) []Census {
	var each Census
	if source.RootKey != "" {
		each.reportedRootKeys = []string{source.RootKey}
	}
	return slices.Repeat([]Census{each}, len(source.Parts))
}

// CensusOf returns as much of a part's census as Decide and the new map need, from a node's result.
func CensusOf(r *pb.FetchResult_Shard) Census {
	return Census{Census: store.Census{LastVerdict: r.LastVerdict, Lost: int(r.DamagedVersions)}, Seed: r.Seed, reportedRootKeys: r.RootKeys}
}

// Planting is one node's work on an order.
type Planting struct {
	Runtime host.Runtime
	Order   *pb.FetchOrder
	From    backup.Store
	// Store returns where a shard's store goes. None may be there.
	Store func(shard uint32) store.Config
	Seeds host.Dir
	// Count is told how many of the source's bytes have been dealt with, by one goroutine at a time.
	Count func(done, total int64)
}

// All the stores of a Planting share plantingMemory for their rows, within these bounds for each.
const plantingMemory, leastPlotMemory, mostPlotMemory = 192 << 20, 2 << 20, 32 << 20

// Plant returns once every store and seed is verified and durable. If it fails, none of them may be used.
func (p Planting) Plant(ctx context.Context) (results []*pb.FetchResult_Shard, _ error) {
	if len(p.Order.Shards) == 0 {
		return nil, nil
	}
	source, parts, err := p.open(ctx)
	if err != nil {
		return nil, err
	}
	plots := make([]plot, len(parts))
	defer host.Each(p.Runtime, partsAtOnce, len(plots), func(i int) { plots[i].close() })
	each := func(job func(i int) error) error {
		return inParallel(ctx, p.Runtime, partsAtOnce, len(plots), func(_ context.Context, i int) error { return job(i) })
	}
	if err := each(func(i int) error { return plots[i].open(p, p.Order.Shards[i]) }); err != nil {
		return nil, err
	}
	pass := Pass{Runtime: p.Runtime, Parts: parts, count: p.Count, alone: true, readBack: func(i int) (store.Rows, error) { return plots[i].rows.Contents() }}
	for i := range plots {
		pass.visitors = append(pass.visitors, plots[i].visit)
	}
	censuses, err := source.Verify(ctx, pass)
	if err != nil {
		return nil, err
	}
	if err := CheckRanges(&pb.Backup{Parts: parts}, censuses); err != nil {
		return nil, err
	}
	if err := each(func(i int) error { return plots[i].rows.Finish(plots[i].end) }); err != nil {
		return nil, err
	}
	for i, c := range censuses {
		results = append(results, &pb.FetchResult_Shard{
			Digest: c.Seed, Seed: plots[i].digest.Sum(), RootKeys: c.RootKeys(), LastVerdict: max(c.LastVerdict, c.lastOfObject),
			DamagedVersions: int64(c.Lost), MissingRuns: int64(len(c.Missing)),
		})
	}
	return results, p.Seeds.SyncDir()
}

var errOtherArchive = errors.New("the archive is no longer the one that the plan was made from")

// open returns the source, and the parts of its manifest that the order names.
func (p Planting) open(ctx context.Context) (_ Source, parts []*pb.Part, _ error) {
	for _, shard := range p.Order.Shards {
		parts = append(parts, shard.Part)
	}
	pinned := p.Order.Archive
	if pinned == nil {
		return BackupIn(backup.InStore(ctx, p.From, "")), parts, nil
	}
	ca, err := pki.ParseCA(pinned.Ca)
	if err != nil {
		return nil, nil, err
	}
	base, err := archive.OpenAt(ctx, p.Runtime, p.From, ca, pinned.Segment, archive.TrustFormerCA(pinned.TrustFormerCa))
	if err != nil {
		return nil, nil, err
	}
	if !bytes.Equal(base.Pin().Hash, pinned.Hash) {
		return nil, nil, errOtherArchive
	}
	for i, part := range parts {
		at := slices.IndexFunc(base.Backup.Parts, part.EqualVT)
		if at < 0 {
			return nil, nil, errOtherArchive
		}
		parts[i] = base.Backup.Parts[at]
	}
	return &Archive{Base: base, KeepsHistory: pinned.KeepsHistory}, parts, nil
}

// plot is one shard's store and seed.
type plot struct {
	rows *store.Planter
	seed seedWriter
	// These are set by the first frame. The header is the seed's.
	end    store.Point
	header *pb.Part
	digest *backup.SeedDigest
}

func (t *plot) open(p Planting, shard *pb.FetchOrder_Shard) (err error) {
	var thinner *store.Thinner
	if shard.Swept > 0 {
		thinner = store.NewThinner(shard.Swept, p.Order.Archive.GetThinUntilMs())
	}
	t.seed = seedWriter{dir: p.Seeds, name: backup.SeedName(shard.Id)}
	t.rows, err = store.Plant(p.Store(shard.Id), min(max(plantingMemory/len(p.Order.Shards), leastPlotMemory), mostPlotMemory), thinner)
	return err
}

func (t *plot) visit(header *pb.Part, frame *pb.Transfer) error {
	if t.header == nil {
		t.end, t.header = store.Point{Index: header.Log.StoreIndex, Term: header.Log.StoreTerm}, header.CloneVT()
		t.header.Log.StoreIndex, t.header.Log.StoreTerm = 0, 0
		t.digest = backup.NewSeedDigest(t.header)
	}
	if err := t.rows.Add(frame, t.end); err != nil || len(frame.Entries) == 0 && !frame.End {
		return err
	}
	tail := &pb.Transfer{Entries: frame.Entries, End: frame.End}
	t.digest.Add(tail)
	return t.seed.write(t.header, tail)
}

// close has nothing left to write: what counts has been synced.
func (t *plot) close() {
	_ = t.seed.close()
	if t.rows != nil {
		_ = t.rows.Close()
	}
}
