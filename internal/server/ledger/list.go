package ledger

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A page of a listing looks at up to this many objects, and ends early once its names have this many bytes for each.
// A client holds two pages of every shard, so the pages of many shards are shorter, and look at about allListed together.
const (
	minListed, maxListed, allListed = 256, 4096, 64 << 10
	listedNameBytes                 = 64
)

// List returns a page of what this replica has applied, or nil if the shard doesn't own the first hash. The cluster has so many shards.
func (l *Ledger) List(list *pb.List, shards int) (*pb.Listing, error) {
	limit := min(max(allListed/max(shards, 1), minListed), maxListed)
	objects, err := l.store.List(string(list.Prefix), list.After, limit)
	// The range is read last, since a shard that splits meanwhile may drop what it no longer owns.
	first, last := l.Range()
	if err != nil || list.First < first || list.First > last {
		return nil, err
	}
	listing, size := &pb.Listing{Last: min(last, list.Last), NoLoss: l.Epoch() == 0}, 0
	for i := range objects {
		o := &objects[i]
		doubtful := l.doubts.Cover(o.Name, &o.Object)
		listed := o.Head.Version > 0 && (list.Deleted || !o.Deleted || doubtful) && (list.RolloutRecords || !proof.IsRolloutRecord(o.Name))
		if at := proof.Locate(o.Name); listed && list.First <= at && at <= listing.Last {
			listing.Entries = append(listing.Entries, &pb.Listing_Entry{
				Object: o.Name, Version: uint64(o.Head.Version), Hash: o.Head.Hash[:], Writer: o.Fence.Number, Deleted: o.Deleted,
				Damaged: doubtful,
			})
			size += len(o.Name)
		}
		if i == limit-1 || size >= limit*listedNameBytes {
			listing.Next = o.Name
			break
		}
	}
	return listing, nil
}

// IsHead reports whether the shard owns an object, and its head is a given one as of the last entry applied.
func (l *Ledger) IsHead(object string, head proof.Head) (bool, error) {
	o, err := l.store.Object(object)
	return err == nil && l.state.Load().owns(object) && expects(head, o.Head), err
}
