package rescue

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A filler finds, in other parts or in logs, the contents that a part has placeholders for. A request counts only if it is from
// the right entry and has the binding of the receipt, so a part from another history can give nothing wrong.
type filler struct {
	cluster pki.ClusterID
	wanted  map[uint64][]store.Gap // These are by the index of their entry.
	found   map[string][]byte      // These are by the key of their row.
}

func newFiller(part *pb.Part, gaps []store.Gap) filler {
	f := filler{pki.ClusterID(part.Cluster), map[uint64][]store.Gap{}, map[string][]byte{}}
	for _, gap := range gaps {
		f.wanted[gap.Index] = append(f.wanted[gap.Index], gap)
	}
	return f
}

// fillFromLogs gives a saved part the contents that no store had, as far as logs, or the copies of earlier shards, have them. A replica that does not run
// can't put its entries in its store, and only the part's receipts tell which of an entry's requests is wanted.
func (c *copier) fillFromLogs(ctx context.Context, now view, saved *pb.Part) (*pb.Part, error) {
	census, err := verify(c.dir, saved, func() { c.Progress(fmt.Sprintf("shard %d: listing its damaged contents", saved.Shard.Id)) })
	shard := now.Map.Shard(saved.LogOf().Id)
	if err != nil || len(census.Gaps) == 0 || shard == nil {
		return saved, nil // A part that fails its check is still kept, and the caller's own check reports it.
	}
	f, copies := newFiller(saved, census.Gaps), c.withAsides(ctx, now, shard, c.offers(ctx, now.Map, shard))
	unread := c.searchLogs(ctx, shard.Id, copies, census.Gaps, f)
	for _, ancestor := range now.Map.Shards {
		gaveRange := ancestor.Last < shard.First && shard.First <= ancestor.AsMade().Last || shard.Unborn && ancestor.Id == shard.Parent
		if gaveRange && len(f.found) < len(census.Gaps) {
			unread = append(unread, c.searchAncestor(ctx, now, ancestor, census.Gaps, f)...)
		}
	}
	if c.lacks = len(f.found) < len(census.Gaps); c.lacks {
		saved.Unread = slices.Compact(slices.Sorted(slices.Values(append(saved.Unread, unread...))))
	}
	if len(f.found) == 0 {
		return saved, nil
	}
	filled, err := copyPart(c.dir, saved, c.dir, c.name, f.found)
	if err != nil {
		return nil, err
	}
	saved.Sha256, saved.Bytes = filled.Sha256, filled.Bytes
	return saved, nil
}

// searchAncestor asks the stores and the logs of a shard that once held a part's range, since a split ends without a replica that is down.
// It names those that it can't read.
func (c *copier) searchAncestor(ctx context.Context, now view, ancestor *pb.ShardInfo, gaps []store.Gap, f filler) (unread []string) {
	m := mender{Admin: c.Admin, shard: ancestor.Id, failed: map[offer]bool{}}
	copies := c.withAsides(ctx, now, ancestor, c.offers(ctx, now.Map, ancestor))
	for _, o := range copies {
		for _, gap := range gaps {
			if o.Unreadable != "" || f.found[gap.Key] != nil {
				continue
			}
			rows, gone := m.borrow(ctx, o, gap.Chunk)
			if f.offerRows(rows); gone {
				break
			}
		}
		m.hangUp()
	}
	if unread = append(c.unopened(now, ancestor, copies), m.silent...); len(f.found) < len(gaps) {
		unread = append(unread, c.searchLogs(ctx, ancestor.Id, copies, gaps, f)...)
	}
	for i, line := range unread {
		unread[i] = fmt.Sprintf("shard %d: %s", ancestor.Id, line)
	}
	return unread
}

// searchLogs offers a filler a shard's entries from the first gap on, and names the replicas that fail to send them.
func (c *copier) searchLogs(ctx context.Context, shard uint32, copies []offer, gaps []store.Gap, f filler) (unread []string) {
	return c.readLogs(ctx, shard, copies, gaps[0].Index-1, func(frame *pb.Transfer) { f.offerEntries(frame.Pieces) })
}

// findLost returns what some backups have of the contents that a part lacks, by the keys of their rows.
func findLost(from loaded, part *pb.Part, shard *pb.ShardInfo, backups ...loaded) (map[string][]byte, error) {
	census, err := Verify(from.dir, part)
	if err != nil || census.Lost == 0 {
		return nil, err
	}
	f := newFiller(part, census.Gaps)
	for _, b := range backups {
		for _, other := range b.Parts {
			if log := other.LogOf(); other == part || log.AsMade().Last < shard.First || shard.Last < log.First {
				continue
			}
			if err := f.search(b, other); err != nil && !errors.Is(err, backup.ErrDamaged) { // What came before the damage is sound.
				return nil, err
			}
		}
	}
	return f.found, nil
}

func (f filler) search(b loaded, part *pb.Part) error {
	r, _, err := backup.OpenPart(b.dir, backup.PartName(part.Shard.Id))
	if err != nil {
		return err
	}
	defer r.Close()
	for frame := new(pb.Transfer); !frame.End; {
		frame.Reset()
		if err := r.Read(frame); err != nil {
			return err
		}
		f.offerRows(frame.Rows)
		f.offerEntries(frame.Entries)
	}
	return nil
}

func (f filler) offerRows(rows []*pb.Transfer_Row) {
	for _, row := range rows {
		if index, ok := store.EntryOfContents(row); ok {
			f.offer(index, row.Value)
		}
	}
}

func (f filler) offerEntries(entries []*pb.Transfer_Entry) {
	for _, e := range entries {
		requests, _ := replica.RequestsIn(e) // An entry that does not decode has committed none.
		for _, request := range requests {
			f.offer(e.Index, request.Data)
		}
	}
}

func (f filler) offer(index uint64, request []byte) {
	for _, gap := range f.wanted[index] {
		if f.found[gap.Key] == nil && isRequestOf(f.cluster, gap.Object, gap.Binding, request) {
			f.found[gap.Key] = bytes.Clone(request)
		}
	}
}

// isRequestOf reports whether an encoded request is the commit that a receipt's binding stands for.
func isRequestOf(cluster pki.ClusterID, object string, binding proof.Hash, encoded []byte) bool {
	request := new(pb.Request)
	return request.UnmarshalVTUnsafe(encoded) == nil && request.GetCommit() != nil && proof.Binding(cluster, object, request.GetCommit()) == binding
}

// filling passes on a part's frames, with contents in place of their placeholders. Such a row ends its frame, which could outgrow its limit otherwise.
func filling(read func(*pb.Transfer) error, contents map[string][]byte) func(*pb.Transfer) error {
	var rest *pb.Transfer
	return func(frame *pb.Transfer) error {
		if rest == nil {
			rest = new(pb.Transfer)
			if err := read(rest); err != nil {
				return err
			}
		}
		for i, row := range rest.Rows {
			if found := contents[string(row.Key)]; found != nil {
				row.Value = found
				frame.Rows, rest.Rows = rest.Rows[:i+1], rest.Rows[i+1:]
				return nil
			}
		}
		proto.Merge(frame, rest)
		rest = nil
		return nil
	}
}
