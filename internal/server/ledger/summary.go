package ledger

import (
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A follower gets a summary of each receipt, with nothing that could test a guess at the contents:
//   - It has no digest. Those are salted, but with a secret that never rotates, and that a follower may know from a time when it could read.
//   - It has no binding. That covers the random ciphertext, so without it the version's hash says nothing of the digest.
//   - It has no size, and has the ID only for a reader, since a writer may have made that from the contents.

// summarized reports whether a follower hears of a record.
func summarized(r *store.Encoded) bool {
	return (r.Kind == proof.Receipt || r.Kind == store.Missing) && !proof.IsRolloutRecord(r.Object)
}

// summarize replaces a page's records, which are all receipts.
func summarize(page *pb.RecordPage) error {
	storage := make([]struct {
		pb.RecordPage_Version
		hash, previous proof.Hash
		id             proof.ID
	}, len(page.Records))
	page.Versions = make([]*pb.RecordPage_Version, len(storage))
	for i, record := range page.Records {
		s, err := proof.ParseBody(record.Statement)
		if err != nil {
			return fmt.Errorf("%w: %w", store.ErrCorrupt, err)
		}
		v := &storage[i]
		v.hash, v.previous, v.id = s.Head.Hash, s.Previous, s.ID
		v.Object, v.Version, v.Hash, v.Previous, v.Deletes, v.Author = s.Object, uint64(s.Head.Version), v.hash[:], v.previous[:], s.Deletes(), record.Author
		v.Epoch, v.Shard, v.Index, v.TimeMs = s.Epoch, s.Shard, s.Index, s.TimeMillis
		if page.Asked.Summary == pb.ReadRecords_WITH_IDS {
			v.Id = v.id[:]
		}
		page.Versions[i] = &v.RecordPage_Version
	}
	page.Records = nil
	return nil
}
