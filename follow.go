package ledgerlock

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/records"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Cursor is how far the versions under one prefix of one cluster have been followed. It holds across restarts, splits and restores.
// The zero value is the start. A cursor never changes. To store it, use its MarshalText and UnmarshalText, which refuses damaged text.
type Cursor = records.Cursor

// FollowQuery says what [Client.Follow] yields.
type FollowQuery struct {
	// Prefix starts the names of the objects. The empty one covers all.
	Prefix string
	// After is the cursor of the last batch that the caller has dealt with.
	After Cursor
	// Once ends the loop when it has had all that was committed before it began.
	Once bool
	// OnTrouble, unless it is nil, is called between batches: with the cause when some shard has not answered for 5 s, and with nil once all do.
	OnTrouble func(cause error)
	// GiveUpAfter ends the loop with an error once some shard has not answered for so long. With 0 it never gives up.
	GiveUpAfter time.Duration
}

// Batch is the next versions from one shard. It may be empty, and still have a later cursor.
type Batch struct {
	// Gaps say what the batch may lack. They come before its changes.
	Gaps    []Gap
	Changes []Change
	// Cursor follows this batch, and all before it. Store it once you have dealt with them.
	Cursor Cursor
}

// Change is a committed version, without its contents.
type Change struct {
	Object   string  `json:"object"`
	Version  Version `json:"version"`
	Hash     Hash    `json:"hash"`
	Previous Hash    `json:"previous"` // Previous is the hash of the version before.
	Deleted  bool    `json:"deleted,omitempty"`
	Author   string  `json:"author,omitempty"`
	// ID is zero unless the profile may read all the objects under the prefix.
	ID ID `json:"id,omitzero"`
	// Time, Epoch, Shard and Index say when and where it was decided.
	Time  time.Time `json:"time"`
	Epoch uint32    `json:"epoch"`
	Shard uint32    `json:"shard"`
	Index uint64    `json:"index"`
}

// Head returns the version with its hash.
func (c *Change) Head() Head { return Head{Version: c.Version, Hash: c.Hash} }

// Follow yields every version of the objects under a prefix, after a cursor, in batches that a node has signed.
// Each object's versions come once and in order. It needs the right to follow or to read the whole prefix.
//
// It skips nothing in silence: a batch has a [Gap] for whatever a retention or a loss may have taken.
// It outlasts any outage, and a caller may take as long over a batch as it likes. It ends with the context's error, or one that trying
// again won't mend: ErrDenied, ErrInvalid for the cursor of another prefix or cluster, or ErrRolledBack until an admin has accepted the loss.
func (c *Client) Follow(ctx context.Context, q FollowQuery) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		query := records.Query{After: q.After, Call: c.followCall(ctx, q.Prefix), Follow: !q.Once, Bounded: q.Once, OnTrouble: q.OnTrouble, GiveUpAfter: q.GiveUpAfter}
		err := records.Read(ctx, c.records(), query, batchOf, func(batch Batch, cursor Cursor) bool {
			batch.Cursor = cursor
			return yield(batch, nil)
		})
		if errors.Is(err, records.ErrBadPage) {
			err = fmt.Errorf("%w: %w", ErrBadProof, err)
		}
		if err != nil {
			yield(Batch{}, err)
		}
	}
}

// CursorFromNow returns one that has passed all that was committed under a prefix before the call, and nothing that is committed after it has returned.
func (c *Client) CursorFromNow(ctx context.Context, prefix string) (Cursor, error) {
	return c.records().End(ctx, c.followCall(ctx, prefix))
}

func (c *Client) records() records.Source {
	return records.Source{Runtime: c.rt, Cluster: c.cluster, Pool: c.pool}
}

func (c *Client) followCall(ctx context.Context, prefix string) *pb.ReadRecords {
	c.seekRights(ctx, pki.Identity.CanFollow, prefix)
	if c.rightsFor(pki.Identity.CanRead, prefix).CanRead(prefix) {
		return &pb.ReadRecords{Prefix: []byte(prefix), Summary: pb.ReadRecords_WITH_IDS}
	}
	return &pb.ReadRecords{Prefix: []byte(prefix), Summary: pb.ReadRecords_WITHOUT_IDS}
}

func batchOf(page records.Page) (Batch, error) {
	batch := Batch{Changes: make([]Change, len(page.Versions))}
	for _, gap := range page.Gaps {
		batch.Gaps = append(batch.Gaps, gapOf(gap, page.Next))
	}
	for i, v := range page.Versions {
		batch.Changes[i] = Change{
			Object: strings.Clone(v.Object), Version: Version(v.Version), Hash: proof.HashOf(v.Hash), Previous: proof.HashOf(v.Previous),
			Deleted: v.Deletes, Author: strings.Clone(v.Author), Time: time.UnixMilli(v.TimeMs).UTC(), Epoch: v.Epoch, Shard: v.Shard, Index: v.Index,
		}
		copy(batch.Changes[i].ID[:], v.Id)
	}
	return batch, nil
}

// GapCause is why a follower may lack versions.
type GapCause = records.GapCause

// The causes of a gap. An entry is a place in a shard's log, as in [Change.Index].
const (
	// GapDropped means that the history retention may have dropped versions of the entries First to Last. Those that it keeps are yielded.
	GapDropped = records.Dropped
	// GapHole means that a salvage could not read some versions of the entries First to Last.
	GapHole = records.Hole
	// GapMissing means that such a hole has taken the Object's versions First to Last.
	GapMissing = records.Missing
	// GapLoss means that an accepted loss or a restore took whatever had been committed from the entry First on.
	GapLoss = records.Loss
	// GapRewind means that versions which the follower has had, from the entry First on, may have gone with such a loss.
	// Forget those. Any that have come through are yielded again, and the numbers of the others are used again.
	GapRewind = records.Rewind
	// GapUnchecked means that the cursor is too old for the shard to check that its history, up to the entry Last, is the one that the follower has had.
	// No loss is known, so forget nothing. Compare the heads with a listing, as after GapDropped.
	GapUnchecked = records.Unchecked
)

// Gap stands for versions that a follower may lack.
type Gap struct {
	Cause  GapCause `json:"gap"`
	Shard  uint32   `json:"shard"`
	First  uint64   `json:"first"`
	Last   uint64   `json:"last,omitempty"`
	Object string   `json:"object,omitempty"`
	// FirstHash and LastHash bound the objects that it is about, by the first 8 bytes of the SHA-256 of their names. See [Gap.Covers].
	FirstHash uint64 `json:"first_hash,string"`
	LastHash  uint64 `json:"last_hash,string"`
}

func gapOf(gap *pb.RecordPage_Gap, at *pb.RecordsPosition) Gap {
	return Gap{records.CauseOf(gap), at.Shard, gap.First, gap.Last, strings.Clone(gap.Object), at.First, at.Last}
}

// Covers reports whether the gap may concern an object.
func (g Gap) Covers(object string) bool {
	at := proof.Locate(object)
	return g.FirstHash <= at && at <= g.LastHash && (g.Object == "" || g.Object == object)
}

func (g Gap) String() string {
	switch g.Cause {
	case GapDropped:
		return fmt.Sprintf("the history retention may have dropped versions from entries %d to %d of shard %d", g.First, g.Last, g.Shard)
	case GapHole:
		return fmt.Sprintf("a salvage could not read all versions in entries %d to %d of shard %d", g.First, g.Last, g.Shard)
	case GapMissing:
		return fmt.Sprintf("versions %d to %d of %q were lost in a salvage", g.First, g.Last, g.Object)
	case GapLoss:
		return fmt.Sprintf("an accepted loss or a restore took any versions of the objects now in shard %d from entry %d on", g.Shard, g.First)
	case GapUnchecked:
		return fmt.Sprintf("the cursor is too old to check that shard %d still has the history that was shown up to entry %d. No loss is known", g.Shard, g.Last)
	case GapRewind:
		return fmt.Sprintf("of the objects now in shard %d, versions already shown from entry %d on may have been lost. Those that remain are shown again", g.Shard, g.First)
	}
	return fmt.Sprintf("shard %d may lack versions, for a reason that only a later release can show", g.Shard)
}
