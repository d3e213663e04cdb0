package intent

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A higher head may replace a lower only if the shard has found the lower in its chain, as it does when a request names that.
// When two processes' heads meet, neither may have named the other's, and a rollback may lie between them.
// The higher is then named as usual, and the lower is kept as displaced until the shard has been asked about it.

// maxDisplaced bounds an object's displaced proofs. The next call on the object clears them, so there is rarely more than one.
const maxDisplaced = 16

type displaced struct {
	head   proof.Head
	proof  []byte // This is nil once the shard has found the head, until the log says so.
	logged bool
}

// Displaced returns a head that the shard has yet to be asked about, if there is one.
func (h *Heads) Displaced() (head proof.Head, found bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, d := range h.displaced {
		if d.proof != nil {
			return d.head, true
		}
	}
	return head, false
}

// Clear drops a displaced head that the shard has found in its chain.
func (h *Heads) Clear(head proof.Head) {
	h.change(func() bool {
		at := h.indexOf(head)
		if at >= 0 {
			h.displaced[at].proof = nil
		}
		return at >= 0
	})
}

// Reinstate makes a displaced head that the shard lacks the proven one, so that it is the evidence.
// It stays displaced too, since the log still has the higher head, until a loss is acknowledged.
func (h *Heads) Reinstate(head proof.Head) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if at := h.indexOf(head); at >= 0 && h.displaced[at].proof != nil {
		h.proven, h.epoch, h.carried, h.proof = head, 0, 0, bytes.Clone(h.displaced[at].proof)
		h.inLog, h.foreign = shortHash(head), false
	}
}

func (h *Heads) indexOf(head proof.Head) int {
	return slices.IndexFunc(h.displaced, func(d displaced) bool { return d.head == head })
}

// displace keeps a proof that gives way to a statement of another head, unless that links to it.
func (h *Heads) displace(head proof.Head, itsProof []byte, by *proof.Statement) {
	if head.Version > 0 && head.Hash != by.Previous && h.statementOf(itsProof).Epoch == by.Epoch {
		h.keep(displaced{head: head, proof: bytes.Clone(itsProof)})
	}
}

func (h *Heads) keep(d displaced) {
	if h.indexOf(d.head) < 0 {
		h.displaced = append(h.displaced[max(len(h.displaced)+1-maxDisplaced, 0):], d)
	}
}

// meet takes a head of the log before it is merged. If the log lacks this process's own, nobody has compared the two.
// Of the log's heads only the last counts, since whoever wrote that has dealt with the one before.
func (h *Heads) meet(logged proof.Head, itsProof []byte) {
	before := h.inLog
	if h.inLog = shortHash(logged); h.inLog == before || logged == h.proven || h.foreign || shortHash(h.proven) == before {
		return
	}
	h.displaced = slices.DeleteFunc(h.displaced, func(d displaced) bool { return !d.logged && shortHash(d.head) == before })
	if logged.Version > h.proven.Version {
		h.displace(h.proven, h.proof, h.statementOf(itsProof))
	} else {
		h.displace(logged, itsProof, h.statementOf(h.proof))
	}
}

func shortHash(head proof.Head) uint64 { return binary.BigEndian.Uint64(head.Hash[:]) }

// statementOf parses a stored proof. One that can't be read counts as of the oldest epoch.
func (h *Heads) statementOf(stored []byte) *proof.Statement {
	var p pb.Proof
	_ = p.UnmarshalVTUnsafe(stored)
	s, _ := proof.Parse(p.Statement, h.directory.cluster)
	return &s
}

// appendDisplaced appends a record for each displaced head, and for each that has been cleared.
func (h *Heads) appendDisplaced(b []byte) []byte {
	for i := range h.displaced {
		d := &h.displaced[i]
		b = appendRecord(b, kindDisplaced, h.object, binary.BigEndian.AppendUint32(appendHead(nil, d.head), h.losses), d.proof)
		d.logged = true
	}
	h.displaced = slices.DeleteFunc(h.displaced, func(d displaced) bool { return d.proof == nil })
	return b
}

func (h *Heads) applyDisplaced(fields []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch head, itsProof := parseHead(fields), fields[headSize+4:]; {
	case binary.BigEndian.Uint32(fields[headSize:]) != h.losses:
	case len(itsProof) > 0:
		h.keep(displaced{head, bytes.Clone(itsProof), true})
	default:
		h.displaced = slices.DeleteFunc(h.displaced, func(d displaced) bool { return d.head == head })
	}
}
