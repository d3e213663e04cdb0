package admin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// RecordQuery says which records to read.
type RecordQuery struct {
	// After is the cursor of the last page that the caller has dealt with. It has passed the records that its query left out, too.
	After Cursor
	// Prefix leaves out the objects whose names do not start with it.
	Prefix string
	// VersionsOnly leaves out all records but receipts.
	VersionsOnly bool
	// Requests adds to each receipt the request that it committed.
	Requests bool
}

// maxPagesAhead bounds the pages that are being fetched, or that wait for the caller. Each has up to about 2 MiB.
const maxPagesAhead = 16

// Records yields the cluster's records after a cursor, in pages that a node has signed. Those of one object come in the order in which
// they were decided. It ends once it has yielded all that was decided before the call, or with an error. To follow the cluster, call it again.
//
// Nothing is skipped in silence: a page has a [Gap] for whatever a retention, a salvage's hole or an accepted loss may have taken from it.
func (c *Client) Records(ctx context.Context, q RecordQuery) iter.Seq2[RecordPage, error] {
	return func(yield func(RecordPage, error) bool) {
		call := &pb.ReadRecords{Prefix: []byte(q.Prefix), VersionsOnly: q.VersionsOnly, Requests: q.Requests}
		if err := c.readPages(ctx, q.After, call, func(page RecordPage) bool { return yield(page, nil) }); err != nil {
			yield(RecordPage{}, err)
		}
	}
}

// EndOfRecords returns a cursor that follows all that was decided before the call, and nothing that is decided after it has returned.
func (c *Client) EndOfRecords(ctx context.Context) (end Cursor, _ error) {
	err := c.readPages(ctx, Cursor{}, &pb.ReadRecords{Skip: true}, func(page RecordPage) bool {
		end = page.Cursor
		return true
	})
	if err != nil {
		return Cursor{}, err
	}
	return end, nil
}

// fetchedPage is passed on before its records are parsed, so that the next call need not wait for that.
type fetchedPage struct {
	sent *pb.RecordPage
	err  error
	// The rest is set once parsed has been notified.
	parsed    host.Signal
	page      RecordPage
	malformed error
}

// readPages reads the ranges side by side. Each has one call under way, which begins before the caller gets the page before it.
func (c *Client) readPages(ctx context.Context, cursor Cursor, query *pb.ReadRecords, yield func(RecordPage) bool) error {
	if len(cursor.positions) == 0 {
		cursor = Cursor{c.cluster, []*pb.RecordsPosition{{Last: math.MaxUint64}}}
	} else if cursor.cluster != c.cluster {
		return fmt.Errorf("%w: the cursor is from cluster %s, not %s", link.ErrInvalid, cursor.cluster, c.cluster)
	}
	ctx, cancel := context.WithCancel(ctx)
	calls, fetched := host.NewGroup(c.rt), host.NewMailbox[*fetchedPage](c.rt)
	defer calls.Wait()
	defer cancel()
	waiting, ahead := slices.Clone(cursor.positions), 0
	fetchMore := func() {
		for ; len(waiting) > 0 && ahead < maxPagesAhead; waiting, ahead = waiting[1:], ahead+1 {
			call := query.CloneVT()
			call.From = waiting[0]
			calls.Go(func() { c.fetchPage(ctx, call, fetched) })
		}
	}
	for fetchMore(); ahead > 0; {
		fetched.Wait(context.Background(), host.Forever) // Each call ends with its context.
		for _, f := range fetched.Take() {
			if ahead--; f.err != nil {
				return f.err
			}
			var rest []*pb.RecordsPosition
			if cursor, rest = cursor.after(f.sent); !f.sent.CaughtUp {
				rest = append(rest, f.sent.Next)
			}
			waiting = append(waiting, rest...)
			fetchMore()
			f.parsed.Wait(context.Background(), host.Forever)
			if f.page.Cursor = cursor; f.malformed != nil || !yield(f.page) {
				return f.malformed
			}
		}
	}
	return nil
}

func (c *Client) fetchPage(ctx context.Context, call *pb.ReadRecords, fetched *host.Mailbox[*fetchedPage]) {
	f := &fetchedPage{parsed: c.rt.NewSignal()}
	defer f.parsed.Notify()
	reply, err := c.pool.Call(ctx, &pb.Request{Call: &pb.Request_ReadRecords{ReadRecords: call}})
	if err == nil {
		err = link.StatusError(reply)
	}
	if err == nil {
		f.sent, err = verifyPage(c.pool.Verify, call, reply)
	}
	f.err = err
	if fetched.Put(f); err == nil {
		f.page, f.malformed = pageOf(f.sent)
	}
}

var errBadPage = errors.New("a page of records fails its check")

// verifyPage returns the page in a reply, if a node has signed it as the answer to a call.
func verifyPage(verify func(*pb.Proof) (proof.Statement, error), call *pb.ReadRecords, reply *pb.Reply) (*pb.RecordPage, error) {
	if len(reply.Proofs) != 1 {
		return nil, errBadPage
	}
	signed, err := verify(reply.Proofs[0])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBadPage, err)
	}
	page := new(pb.RecordPage)
	if signed.Kind != proof.Page || signed.Digest != sha256.Sum256(reply.RecordPage) || page.UnmarshalVTUnsafe(reply.RecordPage) != nil ||
		!page.Asked.EqualVT(call) || page.Next == nil {
		return nil, errBadPage
	}
	return page, nil
}
