package ledgerlock

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// A node keeps the ciphertext of a refused attempt that was slow to upload. If the next attempt has the same contents and keys,
// it takes that ciphertext over, which the connection then leaves out (link/kept.go). So it arrives within its turn, however slow the link is.
// The intent is whole all the same, and so is any copy that is sent after the first try.

// reuse is what a write knows of that.
type reuse struct {
	kept bool      // The node has kept the ciphertext of the request that was sent.
	keys seal.Keys // This call sealed its last attempt with these.
}

// reuseSeal gives a transaction the sealed contents of the last attempt, if it can, and reports whether it has.
func (w *write) reuseSeal(t *pb.Transaction, keys *seal.Keys) bool {
	can := w.reuse.kept && w.kind != kindUpdate && w.reuse.keys == *keys
	if w.reuse = (reuse{keys: *keys}); !can {
		return false
	}
	last := w.sent.parse()
	t.Digest, t.Wraps, t.Ciphertext = last.Digest, last.Wraps, last.Ciphertext
	t.PlainSize, t.PlainHash = last.PlainSize, last.PlainHash
	return true
}
