package link

import (
	"crypto/sha256"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// kept names the ciphertext that a connection's node has kept from a refused attempt. One later commit may leave that out.
// If the node no longer has it, the call is told to try again, and then sends it whole.
type kept struct {
	tag  uint64 // This is 0 if there is none.
	size int
	hash [sha256.Size]byte
}

func (k *kept) note(tag uint64, commit []byte) {
	if t := new(pb.Transaction); t.UnmarshalVTUnsafe(commit) == nil {
		k.tag, k.size, k.hash = tag, len(t.Ciphertext), sha256.Sum256(t.Ciphertext)
	}
}

// shorten returns an encoded transaction as it is to be sent. If that lacks its ciphertext, the tag stands for it.
func (k *kept) shorten(commit []byte) (_ []byte, tag uint64) {
	if k.tag == 0 || len(commit) < k.size {
		return commit, 0
	}
	t := new(pb.Transaction)
	if t.UnmarshalVTUnsafe(commit) != nil || len(t.Ciphertext) != k.size || sha256.Sum256(t.Ciphertext) != k.hash {
		return commit, 0
	}
	t.Ciphertext, tag, k.tag = nil, k.tag, 0
	commit, _ = t.MarshalVT() // It has no field that can fail.
	return commit, tag
}
