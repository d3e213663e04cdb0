package intent

import (
	"encoding/binary"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// cursors say how far an object's versions have been reported. A program and the ledgerlock command may share
// a directory, and what the command prints never reaches the program, so each moves only its own.
type cursors struct {
	program proof.Head
	// stored is what the log gets as the program's cursor. It stays one commit behind until the directory
	// is closed, because the program may be killed before it has acted on its newest receipt.
	// Invariant: stored.Version <= program.Version.
	stored  proof.Head
	command proof.Head
}

// Mark is the cursor as it once stood. It is void once a loss has been acknowledged.
type Mark struct {
	proof.Head
	losses uint32
}

// Mark returns the cursor as it stands.
func (h *Heads) Mark() Mark {
	h.mu.Lock()
	defer h.mu.Unlock()
	return Mark{h.cursor(), h.losses}
}

// cursor is the head up to which this process need report nothing. The command leaves out what the program has seen.
func (h *Heads) cursor() proof.Head {
	if h.directory.command {
		return later(h.cursors.program, h.cursors.command)
	}
	return h.cursors.program
}

func later(a, b proof.Head) proof.Head {
	if b.Version > a.Version {
		return b
	}
	return a
}

// Reported notes that the caller is about to get the receipt that leads from one head to another.
// The cursor moves only if that leaves no gap.
func (h *Heads) Reported(after, upTo proof.Head) {
	h.change(func() bool { return h.report(after, upTo, h.cursors.program) })
}

// ReportedSince notes that the caller has dealt with the versions after a mark. It does nothing if that is void.
func (h *Heads) ReportedSince(m Mark, upTo proof.Head) (valid bool) {
	h.change(func() bool {
		valid = m.losses == h.losses
		return valid && h.report(m.Head, upTo, upTo)
	})
	return valid
}

func (h *Heads) report(after, upTo, stored proof.Head) (moved bool) {
	switch at := h.cursor(); {
	case after.Version > at.Version || at.Version >= upTo.Version:
		return false
	case h.directory.command:
		h.cursors.command = upTo
	default:
		h.cursors.program, h.cursors.stored = upTo, stored
	}
	return true
}

// catchUpCursors has the log count every receipt as seen. The directory's lock is held.
func (d *Directory) catchUpCursors() {
	for _, h := range d.state.dirty {
		h.catchUp()
	}
	for _, h := range d.state.all {
		if h.catchUp() {
			d.state.dirty = append(d.state.dirty, dirtyHeads{h, d.rt.Elapsed()})
		}
	}
}

func (h *Heads) catchUp() (newlyDirty bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	newlyDirty = !h.dirty && h.cursors.stored != h.cursors.program
	h.cursors.stored, h.dirty = h.cursors.program, h.dirty || newlyDirty
	return newlyDirty
}

// appendCommandCursor appends the record of the command's cursor, if that says more than the program's.
func (h *Heads) appendCommandCursor(b []byte) []byte {
	if h.cursors.command.Version <= h.cursors.stored.Version {
		return b
	}
	return appendRecord(b, kindCommandCursor, h.object, binary.BigEndian.AppendUint32(appendHead(nil, h.cursors.command), h.losses))
}

func (h *Heads) applyCommandCursor(fields []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if binary.BigEndian.Uint32(fields[headSize:]) == h.losses {
		h.cursors.command = later(h.cursors.command, parseHead(fields))
	}
}
