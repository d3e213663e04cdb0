package proof

import "crypto/sha256"

// DeletionDigest stands in the place of the contents' digest in a transaction that deletes its object. No contents
// have it. So the receipt itself proves the deletion, and an ID can't serve for both a deletion and contents.
var DeletionDigest = Hash(sha256.Sum256([]byte("ledgerlock/1/deletion\x00")))

// Deletes reports whether the statement is the receipt of a deletion.
func (s *Statement) Deletes() bool { return s.Kind == Receipt && s.Digest == DeletionDigest }
