package ledger

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A page of a listing looks at this many objects, and ends early once its names have this many bytes.
const (
	maxListed      = 4096
	maxListedBytes = 256 << 10
)

// List returns a page of what this replica has applied, or nil if the shard doesn't own the first hash.
func (l *Ledger) List(list *pb.List) (*pb.Listing, error) {
	objects, err := l.store.List(string(list.Prefix), list.After, maxListed)
	// The range is read last, since a shard that splits meanwhile may drop what it no longer owns.
	first, last := l.Range()
	if err != nil || list.First < first || list.First > last {
		return nil, err
	}
	listing, size := &pb.Listing{Last: min(last, list.Last)}, 0
	for i := range objects {
		o := &objects[i]
		listed := o.Head.Version > 0 && (list.Deleted || !o.Deleted) && (list.RolloutRecords || !proof.IsRolloutRecord(o.Name))
		if at := proof.Locate(o.Name); listed && list.First <= at && at <= listing.Last {
			listing.Entries = append(listing.Entries, &pb.Listing_Entry{
				Object: o.Name, Version: uint64(o.Head.Version), Hash: o.Head.Hash[:], Writer: o.Fence.Number, Deleted: o.Deleted,
			})
			size += len(o.Name)
		}
		if i == maxListed-1 || size >= maxListedBytes {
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
