package admin

import (
	"fmt"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/records"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// RecordPage is a stretch of one shard's log. It may be empty.
type RecordPage struct {
	// FirstHash and LastHash are the range of objects that the page and its gaps are about. See [RecordPage.Covers].
	FirstHash, LastHash uint64
	// Gaps say what the page may lack. Deal with a [Rewind] before the records.
	Gaps    []Gap
	Records []Record
	// Cursor follows this page, and every one that was yielded before it.
	Cursor Cursor
}

// Covers reports whether an object is in the page's range.
func (p *RecordPage) Covers(object string) bool {
	at := proof.Locate(object)
	return p.FirstHash <= at && at <= p.LastHash
}

// RecordKind is what a record says.
type RecordKind string

// The kinds of record.
const (
	Receipt RecordKind = "receipt" // An ID has committed a version.
	Closure RecordKind = "closure" // An ID can never commit.
	Refusal RecordKind = "refusal" // An attempt of an ID can never commit. The record may be absent once the ID has a later one.
	Fence   RecordKind = "fence"   // A session has taken the object's fence, or the shard has restated it.
)

var recordKinds = map[proof.Kind]RecordKind{proof.Receipt: Receipt, proof.Closure: Closure, proof.Refusal: Refusal, proof.State: Fence}

// Record is one thing that a shard has decided about an object.
type Record struct {
	Kind   RecordKind
	Object string
	ID     proof.ID // ID is zero for a Fence.
	// Head and Writer are the object's head and writer generation, as the decision left them.
	Head   proof.Head
	Writer uint64
	// Previous, Deletes and Author are set for a Receipt: the hash of the version before, whether it is a deletion, and who committed it.
	Previous      proof.Hash
	Deletes       bool
	Author        string
	Reason        string // Reason is why a Closure or a Refusal was made, such as "fenced".
	KeyGeneration KeyGeneration
	// Epoch, Shard, Index and Time say where and when it was decided.
	Epoch, Shard uint32
	Index        uint64
	Time         time.Time
	// Request is a Receipt's logged request, if the query asks for it. Its contents are sealed, and no key comes with it.
	// It is nil if a retention has dropped it, or if it is damaged on every replica. One of the flags then says so.
	Request                        []byte
	RequestDropped, RequestDamaged bool
}

// GapCause is why records may be absent.
type GapCause = records.GapCause

// The causes of a gap.
const (
	// Dropped means that the history retention may have dropped records of the entries First to Last. Those that it keeps are in the page.
	Dropped = records.Dropped
	// Hole means that a salvage could not read some records of the entries First to Last.
	Hole = records.Hole
	// Missing means that a hole has taken the receipts of the Object's versions First to Last.
	Missing = records.Missing
	// Loss means that an accepted loss or a restore took whatever an earlier epoch had decided from the entry First on.
	Loss = records.Loss
	// Rewind means that what the caller has read of the page's range from the entry First on may have gone with such a loss.
	// Forget those records. Reading starts again at that entry, so any that have come through are yielded again.
	Rewind = records.Rewind
	// Unchecked means that the cursor is too old for the shard to check that its history, up to the entry Last, is the one that the caller has read.
	// No loss is known, so forget nothing.
	Unchecked = records.Unchecked
)

// Gap stands for records that a page may lack.
type Gap struct {
	Cause       GapCause
	First, Last uint64
	Object      string
}

func pageOf(sent records.Page) (RecordPage, error) {
	page := RecordPage{FirstHash: sent.Next.First, LastHash: sent.Next.Last, Records: make([]Record, len(sent.Records))}
	for _, gap := range sent.Gaps {
		page.Gaps = append(page.Gaps, Gap{records.CauseOf(gap), gap.First, gap.Last, strings.Clone(gap.Object)})
	}
	for i, r := range sent.Records {
		s, err := proof.ParseBody(r.Statement)
		if err != nil {
			return RecordPage{}, fmt.Errorf("%w: %w", records.ErrBadPage, err)
		}
		page.Records[i] = Record{
			Kind: recordKinds[s.Kind], Object: s.Object, ID: s.ID, Head: s.Head, Writer: s.Fence.Number,
			Previous: s.Previous, Deletes: s.Deletes(), Author: strings.Clone(r.Author), Reason: s.Reason.String(), KeyGeneration: s.KeyGeneration,
			Epoch: s.Epoch, Shard: s.Shard, Index: s.Index, Time: time.UnixMilli(s.TimeMillis).UTC(),
			Request: r.Request, RequestDropped: r.Contents == pb.RecordPage_Record_DROPPED, RequestDamaged: r.Contents == pb.RecordPage_Record_DAMAGED,
		}
	}
	return page, nil
}
