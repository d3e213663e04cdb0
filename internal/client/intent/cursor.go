package intent

import (
	"encoding/binary"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// An object's cursor is the head up to which the ledgerlock command has printed every version, so that reconcile lists only
// the rest. It says nothing of what anybody has applied. The library never reads or moves it.

// Mark is the cursor as it once stood. It is void once a loss has been acknowledged.
type Mark struct {
	proof.Head
	losses uint32
}

// Mark returns the cursor as it stands.
func (h *Heads) Mark() Mark {
	h.mu.Lock()
	defer h.mu.Unlock()
	return Mark{h.cursor, h.losses}
}

// Printed notes that the versions after a mark have been printed, up to a head. It does nothing if the mark is void.
func (h *Heads) Printed(m Mark, upTo proof.Head) {
	h.change(func() bool {
		moves := m.losses == h.losses && upTo.Version > h.cursor.Version
		if moves {
			h.cursor = upTo
		}
		return moves
	})
}

// Rewind clears a cursor whose version has been lost, unless the mark is void. It counts as a loss, so no record brings that cursor back.
func (h *Heads) Rewind(m Mark) {
	h.change(func() bool {
		if m.losses == h.losses {
			h.cursor, h.losses = proof.Head{}, h.losses+1
		}
		return true
	})
}

func later(a, b proof.Head) proof.Head {
	if b.Version > a.Version {
		return b
	}
	return a
}

func (h *Heads) appendCursor(b []byte) []byte {
	if h.cursor.Version == 0 {
		return b
	}
	return appendRecord(b, kindCursor, h.object, binary.BigEndian.AppendUint32(appendHead(nil, h.cursor), h.losses))
}

func (h *Heads) applyCursor(fields []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if binary.BigEndian.Uint32(fields[headSize:]) == h.losses {
		h.cursor = later(h.cursor, parseHead(fields))
	}
}
