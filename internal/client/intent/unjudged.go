package intent

import (
	"bytes"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A running program may have acted on a head, so another process's record must not take its proof away unseen.
// That would happen if the other has acknowledged a loss, or has written to a log that never had the head.
// The program then keeps the proof in memory, and its requests name that head until the shard has judged it.

// Unjudged is such a proof.
type Unjudged struct {
	Head proof.Head
	// Epoch is the latest that is known to have the head.
	Epoch uint32

	heads *Heads
	proof []byte
}

// Unjudged returns the oldest of them, or nil.
func (h *Heads) Unjudged() *Unjudged {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.unjudged) == 0 {
		return nil
	}
	return h.unjudged[0]
}

// Evidence returns the exported proof.
func (u *Unjudged) Evidence() *pb.Proof { return u.heads.directory.export(u.proof) }

// Drop is for when the shard has found the head in its chain, or the program has been told of its loss.
func (u *Unjudged) Drop() { u.heads.DropUnjudged(u.Head) }

// DropUnjudged is Drop for a head that may not be among them.
func (h *Heads) DropUnjudged(head proof.Head) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unjudged = slices.DeleteFunc(h.unjudged, func(u *Unjudged) bool { return u.Head == head })
}

// keepUnjudged comes before such a record is applied. It passes over an object of which this read has brought the first head.
func (h *Heads) keepUnjudged() {
	if d := h.directory; h.proven.Version > 0 && h.learnedIn != d.log.reads && !d.command && len(h.unjudged) < maxDisplaced {
		h.unjudged = append(h.unjudged, &Unjudged{h.proven, h.epoch, h, bytes.Clone(h.proof)})
	}
}
