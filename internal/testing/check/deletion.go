package check

import (
	"bytes"

	"github.com/ledgerlock/ledgerlock"
)

// Deletion stands for a deletion wherever contents do, so every rule about contents holds for deletions too.
// A Put or a Commit of a Change with these Contents deletes its object.
var Deletion = []byte("\x00a deletion\x00")

var deletionDigest = hashOf([]byte("ledgerlock/1/deletion\x00"))

func (c *Change) deletes() bool { return bytes.Equal(c.Contents, Deletion) }

// contentsOf returns what a version was read with.
func contentsOf(v ledgerlock.Value) []byte {
	if v.Verdict.Receipt != nil && v.Verdict.Receipt.Deleted && v.Contents == nil {
		return Deletion
	}
	return v.Contents
}
