package ledgerlock

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Outcome is what is known of a change.
type Outcome int

const (
	// Unknown means that there is no proof yet. The change may have committed, or may still.
	Unknown Outcome = iota
	// Committed is proven.
	Committed
	// Closed means that the ID is proven never to commit.
	Closed
	// Reused means that the ID belongs to other contents, so these can never commit under it.
	Reused
)

var outcomeNames = []string{"unknown", "committed", "closed", "reused"}

func (o Outcome) String() string {
	if o < 0 || int(o) >= len(outcomeNames) {
		return "outcome " + strconv.Itoa(int(o))
	}
	return outcomeNames[o]
}

// MarshalText writes the outcome's name.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText reads an outcome's name.
func (o *Outcome) UnmarshalText(text []byte) error {
	i := slices.Index(outcomeNames, string(text))
	if i < 0 {
		return fmt.Errorf("%q is not an outcome", text)
	}
	*o = Outcome(i)
	return nil
}

// Reason is why an ID was closed.
type Reason string

// The reasons.
const (
	// Fenced means that another writer held the object's fence.
	Fenced Reason = "fenced"
	// KeyRetired means that the request's key generations had all been retired.
	KeyRetired Reason = "key_retired"
	// HeadMoved means that the head was not the expected one.
	HeadMoved Reason = "head_moved"
	// Resolved means that Resolve came before any request could commit.
	Resolved Reason = "resolved"
)

// Verdict is the answer for one ID. Any but Unknown has been verified. In JSON it includes its proof; see [Verify].
type Verdict struct {
	Outcome Outcome `json:"outcome"`
	Object  string  `json:"object"`
	ID      ID      `json:"id,omitzero"` // ID is zero only in an Unknown verdict of a call that has none.
	// Receipt is set if the outcome is Committed, and Closure if it is Closed. If it is Reused, they are
	// the verdict of the other contents, and both are nil while those have only been attempted.
	Receipt *Receipt `json:"receipt,omitempty"`
	Closure *Closure `json:"closure,omitempty"`
	// Rehearsal is the tag of the rehearsed restore that gave the verdict. It is empty for a real cluster.
	Rehearsal string `json:"rehearsal,omitempty"`
	// Author is the enrolled name that committed the version, as the cluster attests it. It comes only on request: see
	// [Client.HistoryWithAuthors] and [WithAuthors]. A version that the first release committed has none.
	Author string `json:"author,omitempty"`
	// Cause is why the outcome is Unknown, or the error for which an Update was closed.
	Cause error `json:"-"`
	// Earlier reports that a write's verdict was made for another request with its ID: one that was sealed
	// in another call, perhaps on another expected head.
	Earlier bool `json:"-"`

	fact     *fact
	rejected *contents // This is set if the outcome is Reused.
}

// Receipt says that an ID committed.
type Receipt struct {
	Version  Version `json:"version"`
	Hash     Hash    `json:"hash"`
	Previous Hash    `json:"previous"` // Previous is the hash of the version before.
	// Deleted is set if the version deletes its object, and so has no contents.
	Deleted bool `json:"deleted,omitempty"`
	Decision
}

// Head is the head that the commit made. That of a nil receipt is version 0.
func (r *Receipt) Head() Head {
	if r == nil {
		return Head{}
	}
	return Head{Version: r.Version, Hash: r.Hash}
}

// Closure says that an ID can never commit.
type Closure struct {
	Reason Reason `json:"reason"`
	Head   Head   `json:"head"` // Head was the object's head when the ID was closed.
	Decision
}

// Decision is what was decided, under which generations, and where in the shard's log.
type Decision struct {
	KeyGeneration    KeyGeneration    `json:"key_generation"`
	WriterGeneration WriterGeneration `json:"writer_generation"` // WriterGeneration is the object's fence.
	Attempt          uint32           `json:"attempt"`
	// Binding is the hash of the whole request, and Digest the salted hash of its contents.
	// Both are zero in a closure by Resolve.
	Binding Hash      `json:"binding,omitzero"`
	Digest  Hash      `json:"digest,omitzero"`
	Shard   uint32    `json:"shard"`
	Epoch   uint32    `json:"epoch"`
	Index   uint64    `json:"index"`
	Time    time.Time `json:"time"` // Time was read from the leader's clock.
}

// verdict is the fact as the verdict of its own contents. A refusal is none.
func (f *fact) verdict() Verdict {
	v := Verdict{Object: f.Object, ID: f.ID, Rehearsal: f.verifier.CA().Rehearsal(), fact: f}
	d := Decision{
		KeyGeneration: f.KeyGeneration, WriterGeneration: WriterGeneration(f.Fence.Number), Attempt: f.Attempt,
		Binding: f.Binding, Digest: f.Digest, Shard: f.Shard, Epoch: f.Epoch, Index: f.Index, Time: time.UnixMilli(f.TimeMillis).UTC(),
	}
	switch f.Kind {
	case proof.Receipt:
		v.Outcome, v.Author, v.Receipt = Committed, f.Author, &Receipt{f.Head.Version, f.Head.Hash, f.Previous, f.Deletes(), d}
	case proof.Closure:
		v.Outcome, v.Closure = Closed, &Closure{Reason(f.Reason.String()), f.Head, d}
	}
	return v
}

// verdictOn is what the fact means for a request with its ID and these contents.
func (f *fact) verdictOn(mine contents) Verdict {
	v := f.verdict()
	if !f.Concerns(mine.digest, mine.change) {
		v.Outcome, v.rejected = Reused, &contents{mine.digest, mine.change}
		if mine.digest == f.Digest && !mine.change.IsZero() { // Only the change was turned away. These contents are the ID's own.
			v.rejected.digest = Hash{}
		}
	}
	return v
}

func (f *fact) salt() []byte {
	if f.secret == (seal.ObjectSecret{}) {
		return f.proof.Salt
	}
	salt := f.secret.Salt(f.Object, f.ID)
	return salt[:]
}

// Proof returns the proof in the form that stands alone: a Proof message of client.proto, with its signer's
// certificate and the salt of its digest. It is nil if the outcome is Unknown.
func (v Verdict) Proof() []byte {
	if v.fact == nil {
		return nil
	}
	exported, _ := v.fact.verifier.Export(v.fact.proof, v.fact.salt()).MarshalVT() // The message has no field that can fail to encode.
	return exported
}

// Statement returns the signed bytes within the proof. They are the same whenever and wherever a verdict is asked for.
func (v Verdict) Statement() []byte {
	if v.fact == nil {
		return nil
	}
	return slices.Clone(v.fact.proof.Statement)
}

// Matches reports whether the proof is about these contents. That of a Reused verdict is about the other contents.
// An operator's verdict lacks the salt, so it matches nothing.
func (v Verdict) Matches(contents []byte) bool {
	if v.fact == nil {
		return false
	}
	salt := v.fact.salt()
	return len(salt) == seal.KeySize && seal.Salt(salt).Digest(contents) == v.fact.Digest
}

// verdictJSON is a verdict with the fields that only its JSON has.
type verdictJSON struct {
	verdictFields
	Cause       string        `json:"cause,omitempty"`
	Rejected    *rejectedJSON `json:"rejected,omitempty"`
	Proof       []byte        `json:"proof,omitempty"`
	AuthorProof []byte        `json:"author_proof,omitempty"`
}

type verdictFields Verdict

// rejectedJSON identifies the contents that a Reused verdict turns away.
type rejectedJSON struct {
	Digest Hash `json:"digest,omitzero"`
	Change Hash `json:"change,omitzero"`
}

// MarshalJSON writes the verdict with its proof, or with its cause if it has none.
func (v Verdict) MarshalJSON() ([]byte, error) {
	out := verdictJSON{verdictFields: verdictFields(v), Proof: v.Proof(), AuthorProof: v.fact.exportAuthorship()}
	if v.Outcome == Unknown && v.Cause != nil {
		out.Cause = v.Cause.Error()
	}
	if v.rejected != nil {
		out.Rejected = &rejectedJSON{v.rejected.digest, v.rejected.change}
	}
	return json.Marshal(out)
}

// exportAuthorship returns the proof of a fact's author in the form that stands alone, or nil. The fact may be nil.
func (f *fact) exportAuthorship() []byte {
	if f == nil || f.authorship == nil {
		return nil
	}
	exported, _ := f.verifier.Export(f.authorship, nil).MarshalVT() // It has no field that can fail.
	return exported
}

func (v Verdict) String() string {
	text := fmt.Sprintf("%s: %q", v.Outcome, v.Object)
	if v.ID != (ID{}) {
		text += ", ID " + v.ID.String()
	}
	if v.Rehearsal != "" {
		text = fmt.Sprintf("REHEARSAL %s: %s", v.Rehearsal, text)
	}
	if v.Outcome == Reused {
		text += ", which belongs to other contents"
	}
	switch {
	case v.Receipt != nil && v.Receipt.Deleted:
		return fmt.Sprintf("%s, version %d, a deletion", text, v.Receipt.Version)
	case v.Receipt != nil:
		return fmt.Sprintf("%s, version %d", text, v.Receipt.Version)
	case v.Closure != nil:
		return fmt.Sprintf("%s, %s at version %d", text, v.Closure.Reason, v.Closure.Head.Version)
	case v.Cause != nil:
		return fmt.Sprintf("%s: %v", text, v.Cause)
	}
	return text
}
