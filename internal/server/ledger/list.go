package ledger

import (
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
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

// SearchRollout is List for a call that asks whether a rollout has begun. It reads every name, since a record may lie
// under any prefix, and returns none of them. It stops between two pages once goOn returns false.
// Only a call with an empty prefix, whose caller may read every name, learns where it stopped and can go on from there.
func (l *Ledger) SearchRollout(list *pb.List, goOn func() bool) (*pb.Listing, error) {
	id, err := proof.IDOf(list.SearchRollout)
	if err != nil {
		return &pb.Listing{Last: list.Last}, nil
	}
	paged, after := len(list.Prefix) == 0, ""
	if paged {
		after = list.After
	}
	for {
		objects, err := l.store.List("", after, maxListed)
		found := false
		if err == nil {
			found, err = l.showsRollout(objects, id, list.SearchBeforeMs)
		}
		first, last := l.Range() // As in List, the range is read last.
		if err != nil || list.First < first || list.First > last {
			return nil, err
		}
		listing := &pb.Listing{Last: min(last, list.Last)}
		if found || len(objects) < maxListed {
			listing.RolloutFound, listing.RolloutAbsent = found, !found
			return listing, nil
		}
		if after = objects[len(objects)-1].Name; !goOn() {
			if paged {
				listing.RolloutAbsent, listing.Next = true, after
			}
			return listing, nil
		}
	}
}

// showsRollout reports whether any of some objects holds a rollout's record, or a commit of its ID.
// A run of the first release leaves only the commits. If beforeMillis is set, only what is older counts.
func (l *Ledger) showsRollout(objects []store.Named, id proof.ID, beforeMillis int64) (bool, error) {
	mark := proof.RolloutSegmentMark(id)
	for i := range objects {
		var record store.Found
		var err error
		o := &objects[i]
		switch isSegment := strings.Contains(o.Name, mark); {
		case o.Head.Version == 0:
		case isSegment && beforeMillis == 0:
			return true, nil
		case isSegment && l.state.Load().owns(o.Name):
			record, err = l.store.ByVersion(o.Name, 1)
		case o.MayHave(id) && l.state.Load().owns(o.Name):
			record, err = l.store.ByID(o.Name, id)
		}
		if err != nil && l.state.Load().owns(o.Name) { // The shard may have split meanwhile, and dropped the object's records.
			return false, err
		}
		if err == nil && record.Kind == proof.Receipt && (beforeMillis == 0 || record.TimeMillis < beforeMillis) {
			return true, nil
		}
	}
	return false, nil
}

// IsHead reports whether the shard owns an object, and its head is a given one as of the last entry applied.
func (l *Ledger) IsHead(object string, head proof.Head) (bool, error) {
	o, err := l.store.Object(object)
	return err == nil && l.state.Load().owns(object) && expects(head, o.Head), err
}
