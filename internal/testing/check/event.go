// Package check reads a record of what clients sent and got back, and says which promises it breaks.
// It shares no logic with the server: it decodes and verifies proofs itself, and knows the
// authority only by its answers. It reads no clock and no randomness, so a history always gives
// the same report.
package check

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
)

// Op is what an event records.
type Op uint8

const (
	// Offer is contents that are about to be sent under an ID. It is recorded before its Write,
	// so that a client that dies in the call leaves it behind. An Update makes one for each attempt.
	Offer Op = iota + 1
	// Write is the end of a Put, Commit, Update or Submit. It has its offers' Client and Start.
	Write
	// Resolve asks for an ID's verdict, and closes the ID if it has none.
	Resolve
	// Lookup asks for an ID's verdict, and changes nothing.
	Lookup
	// Learn is a verdict that came another way: from History, GetVersion or an opening session.
	Learn
	// Read is a fresh read of the head.
	Read
	// Open starts a writer session. It reads the head too.
	Open
	// Audit is a Read after all writes have stopped. Every version up to it has been learned.
	Audit
	// Retired says that by End, every key generation below Key was reported retired.
	Retired
	// Calm says that from Start to End there was no fault.
	Calm
	// Retained says that from Start on there may be a history retention. See [RetainedFrom].
	Retained
	// Accepted says that between Start and End an admin accepted a loss. See [AcceptedLoss].
	Accepted
	// Named says that Request is the enrolled name of the Client.
	Named
	// Acknowledged says that from Start on, the name that Request is may have acknowledged the losses up to Epoch.
	Acknowledged
)

// Outcome is how a call ended.
type Outcome uint8

const (
	// Unknown is a call that got no answer.
	Unknown Outcome = iota
	// Committed comes with a receipt.
	Committed
	// Closed comes with a closure.
	Closed
	// Reused says that the ID belongs to other contents. It may come with their statement.
	Reused
	// NotSent is a Write that returned an error, and so claims to have sent nothing.
	NotSent
	// Absent is a Lookup to which the authority answered that there is no verdict.
	Absent
	// TooOld is an ID below its shard's floor.
	TooOld
	// Answered is a Read, Open or Audit that succeeded.
	Answered
	// Halted is a call that was refused because the shard was shown to be rolled back.
	Halted
	// Dropped is a Learn that history is gone. It comes with a horizon.
	Dropped
	// Lost is a Learn that a version went with an accepted loss. It comes with a statement of that, and its Contents are that version's hash, or 0 for a notice that names none.
	Lost
)

// Kind is the type of a statement. Its values are those of the proof format.
type Kind uint8

// The kinds. An event with no statement has kind 0.
const (
	Receipt Kind = iota + 1
	Closure
	Refusal
	_
	Horizon
	Loss
	BareLoss     // it names no kept version
	PossibleLoss // nor is it sure

	authorship Kind = 11 // It is no event's, since it goes with a receipt.
)

// Reason is why an ID was closed. Its values are those of the proof format.
type Reason uint8

// The reasons.
const (
	Fenced Reason = iota + 1
	KeyRetired
	HeadMoved
	Resolved
)

// Forever is the End of a Calm that lasts to the end of the history.
const Forever = 1 << 62

// Event is one fact that a client observed. Hashes and contents are cut to fingerprints, and 0 is none.
type Event struct {
	Op      Op
	Outcome Outcome
	Client  uint32
	Object  string
	ID      [16]byte
	// Start and End bound the call, in nanoseconds on a clock that all recorders share.
	Start, End int64
	// Request is what an Offer or Write binds to its ID: the contents, or an Update's change.
	// In a Learn it is the version's author, if that was given.
	Request uint64
	// Contents are those offered, or those read with a receipt.
	Contents uint64
	// Change names the application's change behind an Offer. It may take effect once, under any ID. In an Open it may be recordedOpen.
	Change uint64
	// Statement is what the authority stated. A Read or Audit has at least Version and Hash, and
	// an Open has Writer too. An Offer has the Version that it would make, if it expects a head,
	// and its session's Writer, if it has one.
	Statement
	// Flaw says why the answer's proof doesn't prove it. It is empty for a sound answer.
	Flaw string
}

// Statement is the part of a receipt or closure that the rules need.
type Statement struct {
	Kind           Kind
	Reason         Reason
	Shard          uint32
	Index          uint64 // the position in the shard's log
	Epoch          uint64
	Version        uint64
	Hash, Previous uint64
	Key, Writer    uint64 // generations
	Sum            uint64 // the fingerprint of the whole encoded statement
}

// Recorder takes events, in any order.
type Recorder interface {
	Record(Event)
}

// Fingerprint stands for bytes in an event.
func Fingerprint(b []byte) uint64 {
	sum := sha256.Sum256(b)
	return cut(sum[:])
}

// cut is the fingerprint of a hash.
func cut(hash []byte) uint64 { return binary.BigEndian.Uint64(hash) }

// IsVerdict reports whether the event carries a receipt or a closure.
func (e *Event) IsVerdict() bool { return e.Kind == Receipt || e.Kind == Closure }

// readsHead reports whether Version was the head at some moment of the call.
func (e *Event) readsHead() bool { return e.Outcome == Answered }

func (o Op) String() string {
	return name(o, "", "offer", "write", "resolve", "lookup", "learn", "read", "open", "audit", "retired", "calm", "retained", "accepted", "named", "acknowledged")
}

func (o Outcome) String() string {
	return name(o, "unknown", "committed", "closed", "reused", "not sent", "no verdict", "too old", "answered", "halted", "dropped", "lost")
}

func (k Kind) isLoss() bool { return Loss <= k && k <= PossibleLoss }

func (k Kind) String() string {
	return name(k, "", "receipt", "closure", "refusal", "state", "horizon", "loss", "bare loss", "possible loss")
}

func (r Reason) String() string {
	return name(r, "", "fenced", "key retired", "head moved", "resolved")
}

func name[T ~uint8](value T, names ...string) string {
	if int(value) >= len(names) {
		return fmt.Sprint(uint8(value))
	}
	return names[value]
}

func (e Event) String() string {
	var b strings.Builder
	field := func(format string, value uint64) {
		if value != 0 {
			fmt.Fprintf(&b, format, value)
		}
	}
	fmt.Fprintf(&b, "[%.6f, %.6f] client %d %s", float64(e.Start)/1e9, float64(e.End)/1e9, e.Client, e.Op)
	if id := e.ID; id != [16]byte{} {
		fmt.Fprintf(&b, " %x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
	}
	if e.Op != Offer && e.Op < Retired {
		fmt.Fprintf(&b, ": %s", e.Outcome)
	}
	if e.Kind != 0 {
		fmt.Fprintf(&b, ", %s %016x at shard %d index %d", e.Kind, e.Sum, e.Shard, e.Index)
	}
	if e.Reason != 0 {
		fmt.Fprintf(&b, " (%s)", e.Reason)
	}
	field(" epoch=%d", e.Epoch)
	field(" version=%d", e.Version)
	field(" hash=%016x", e.Hash)
	field(" previous=%016x", e.Previous)
	field(" key=%d", e.Key)
	field(" writer=%d", e.Writer)
	field(" request=%016x", e.Request)
	field(" contents=%016x", e.Contents)
	field(" change=%x", e.Change)
	return b.String()
}
