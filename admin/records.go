package admin

import (
	"context"
	"iter"

	"github.com/ledgerlock/ledgerlock/internal/client/records"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Cursor is how far a cluster's records under a prefix have been read. It holds across restarts, splits and accepted losses.
// The zero value is the start. A cursor never changes. To store it, use its MarshalText and UnmarshalText.
type Cursor = records.Cursor

// RecordQuery says which records to read.
type RecordQuery struct {
	// After is the cursor of the last page that the caller has dealt with. It must be from a query with the same prefix.
	After Cursor
	// Prefix leaves out the objects whose names do not start with it.
	Prefix string
	// VersionsOnly leaves out all records but receipts.
	VersionsOnly bool
	// Requests adds to each receipt the request that it committed.
	Requests bool
	// Follow waits for new records, in place of ending when there are no more.
	Follow bool
}

// Records yields the cluster's records after a cursor, in pages that a node has signed. Those of one object come in the order in which
// they were decided. It ends once it has yielded all that was decided before the call, or with an error.
//
// Nothing is skipped in silence: a page has a [Gap] for whatever a retention, a salvage's hole or an accepted loss may have taken from it.
// A rollback that no admin has accepted ends it with ledgerlock.ErrRolledBack.
func (c *Client) Records(ctx context.Context, q RecordQuery) iter.Seq2[RecordPage, error] {
	return func(yield func(RecordPage, error) bool) {
		query := records.Query{After: q.After, Follow: q.Follow, Call: &pb.ReadRecords{Prefix: []byte(q.Prefix), VersionsOnly: q.VersionsOnly, Requests: q.Requests}}
		err := records.Read(ctx, c.source(), query, pageOf, func(page RecordPage, cursor Cursor) bool {
			page.Cursor = cursor
			return yield(page, nil)
		})
		if err != nil {
			yield(RecordPage{}, err)
		}
	}
}

// EndOfRecords returns a cursor, for the empty prefix, that follows all that was decided before the call, and nothing that is decided after it has returned.
func (c *Client) EndOfRecords(ctx context.Context) (Cursor, error) {
	return c.source().End(ctx, new(pb.ReadRecords))
}

func (c *Client) source() records.Source {
	return records.Source{Runtime: c.rt, Cluster: c.cluster, Pool: c.pool}
}
