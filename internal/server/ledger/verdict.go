package ledger

import (
	"bytes"
	"cmp"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// decision is one request on one object, at one position of the log.
type decision struct {
	ledger *Ledger
	shard  *state
	object string
	at     Position
	*Result
}

// commit is the verdict table. One ID has one verdict, for ever, so the order matters: the ID's record
// comes first, because "fenced", "key retired" and "head moved" are all true of a request that has committed.
func (d decision) commit(request *pb.Request, encoded []byte) (err error) {
	t, author := request.GetCommit(), recordedAuthor(request)
	id, digest, change := proof.ID(t.Id), proof.HashOf(t.Digest), proof.HashOf(t.Change)
	var record store.Found
	if d.Object.MayHave(id) {
		if record, err = d.ledger.store.ByID(d.object, id); err != nil {
			return err
		}
	}
	recorded := record.Kind != 0
	switch {
	case d.mayBeGivenUp(&record):
		return nil
	case record.IsVerdict(), recorded && !record.Concerns(digest, change):
		d.Statement = record.Statement // This is the ID's verdict, or the proof that the ID is reused.
		return nil
	case d.tooOld(id):
		return nil
	case d.shard.bans(d.object, t.Id):
		return d.resolve(id)
	case recorded && t.Attempt <= record.Attempt:
		d.Statement = record.Statement // The request is refused again, with the highest attempt that was refused.
		return nil
	}
	if overtaken, err := d.overtaken(request); overtaken || err != nil {
		return err // Nothing is decided. The client judges that Open.
	}

	active := d.shard.generation()
	keyRetired := retired(t, active)
	if !keyRetired && len(seal.WrapFor(t, active).GetDataKey()) == 0 {
		d.Readmit = true // Nobody has checked the wrap for the generation that is active here.
		return nil
	}
	if request.WouldReseal && d.ledger.RetiredInTurn(t) {
		d.Readmit = true // Its keys were retired after it was admitted. The next admission turns it back.
		return nil
	}

	d.ledger.store.Supersede(&record)
	s := d.state(proof.Closure, id)
	s.Attempt, s.Binding, s.Digest, s.Change = t.Attempt, proof.HashOf(t.Binding), digest, change
	switch {
	case !d.mayWrite(t):
		s.Reason = proof.Fenced
	case keyRetired:
		s.Reason = proof.KeyRetired
	case !expects(proof.HeadOf(t.Expected), d.Object.Head):
		s.Reason = proof.HeadMoved
	default:
		s.Kind, s.Fence, s.Previous = proof.Receipt, proof.WriterOf(t.Writer), d.Object.Head.Hash
		s.Head.Version++
		s.Head.Hash = s.Link()
		s.Author, d.Object.Deleted = author, s.Deletes()
		d.Object.Head, d.Object.Fence, d.Committed = s.Head, s.Fence, true
		return d.ledger.store.Record(s, store.Request{Data: encoded, Place: d.at.Place, Checksum: d.at.Checksum, Saved: uint32(seal.Saved(t))})
	}
	if t.Attempt > 0 {
		s.Kind = proof.Refusal
	}
	// The tombstone. Without it, a request that was ahead of the head or the fence would commit later.
	return d.ledger.store.Record(s, store.Request{})
}

// mayWrite reports whether the fence is the transaction's own, or the one that its Open replaces.
func (d decision) mayWrite(t *pb.Transaction) bool {
	fence := d.Object.Fence
	return fence == proof.WriterOf(t.Writer) || t.Replaces != nil && fence == proof.WriterOf(t.Replaces)
}

// retired reports whether all of a transaction's key generations are.
func retired(t *pb.Transaction, active proof.KeyGeneration) bool {
	return proof.KeyGeneration(t.Wraps[len(t.Wraps)-1].Generation) < active
}

func expects(expected, head proof.Head) bool {
	return expected.Version == head.Version && (expected.Hash.IsZero() || expected.Hash == head.Hash)
}

// resolve returns an ID's verdict, and closes the ID in the same step if it has none.
func (d decision) resolve(id proof.ID) error {
	record, err := d.lookup(id)
	if err != nil || d.Statement.IsVerdict() || d.Status != pb.Reply_OK {
		return err
	}
	d.ledger.store.Supersede(&record)
	s := d.state(proof.Closure, id)
	s.Reason = proof.Resolved
	return d.ledger.store.Record(s, store.Request{})
}

// lookup returns an ID's verdict if it has one. "Not found" is never a verdict.
func (d decision) lookup(id proof.ID) (store.Found, error) {
	record, err := d.ledger.store.ByID(d.object, id)
	switch {
	case d.mayBeGivenUp(&record):
	case record.IsVerdict():
		d.Statement = record.Statement
	default:
		d.tooOld(id)
	}
	return record, err
}

// mayBeGivenUp answers for an ID whose record a restore has put in doubt. Its caller may have been told that it can never commit.
func (d decision) mayBeGivenUp(record *store.Found) bool {
	if !d.ledger.doubts.CoverRecord(record) {
		return false
	}
	d.Status, d.Detail = pb.Reply_TOO_OLD, "a loss may have given up the ID's verdict"
	return true
}

// tooOld answers for an ID below the floor, whose record may have been dropped.
func (d decision) tooOld(id proof.ID) bool {
	if bytes.Compare(id[:], d.shard.Floor) >= 0 {
		return false
	}
	d.Status, d.Detail = pb.Reply_TOO_OLD, "the ID is older than the history that the shard keeps"
	return true
}

// open is a compare-and-swap on the fence, so a dead session's late Open can't fence its successor,
// and repeating one changes nothing.
func (d decision) open(request *pb.Request) (err error) {
	o := request.GetOpen()
	moves := d.Object.Fence == proof.WriterOf(o.Replaces)
	if moves {
		d.Object.Fence = proof.WriterOf(o.Writer)
	}
	switch s := d.state(proof.State, proof.ID(o.Nonce)); {
	case !moves:
	case d.shard.Level < pb.Level2:
		err = d.ledger.store.SetFence(d.object, d.Object.Fence)
	default:
		err = cmp.Or(d.ledger.store.RecordState(*s, d.Object.Deleted), d.keepOpen(request))
	}
	if err == nil {
		d.LastOpen, err = d.lastOpen(request)
	}
	return err
}

// state starts the result's statement, with the object as it stands.
func (d decision) state(kind proof.Kind, id proof.ID) *proof.Statement {
	d.Statement = proof.Statement{
		Kind: kind, Object: d.object, ID: id, Head: d.Object.Head, Fence: d.Object.Fence,
		KeyGeneration: d.shard.generation(), Shard: d.ledger.shard, Epoch: d.shard.Epoch,
		Index: d.at.Index, TimeMillis: d.at.TimeMillis,
	}
	return &d.Statement
}
