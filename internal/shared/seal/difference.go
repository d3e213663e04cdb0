package seal

import (
	"errors"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/compression"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Base is a version whose contents a reader has.
type Base struct {
	Head     proof.Head
	Contents []byte
}

// SealDifference returns the encrypted difference that makes a receipt's contents from the base.
// The key is the object's, in the receipt's generation.
func (b *Base) SealDifference(receipt *proof.Statement, contents []byte, under ObjectKey) []byte {
	return encrypt(newNonce(), under, compression.Diff(nil, b.Contents, contents), b.label(receipt))
}

// OpenDifference returns the contents that a difference makes from the base, if they have the receipt's digest.
func (b *Base) OpenDifference(receipt *proof.Statement, sealed []byte, under ObjectKey, secret ObjectSecret) ([]byte, error) {
	difference, err := decrypt(nil, under, sealed, b.label(receipt))
	if err != nil {
		return nil, errors.New("the difference is not between these versions")
	}
	contents, err := compression.Patch(b.Contents, difference, proof.MaxContents)
	if err != nil {
		return nil, err
	}
	if secret.Salt(receipt.Object, receipt.ID).Digest(contents) != receipt.Digest {
		return nil, errors.New("the patched contents do not have the receipt's digest")
	}
	return contents, nil
}

// label ties a difference to the hashes of its two versions.
func (b *Base) label(receipt *proof.Statement) []byte {
	return slices.Concat([]byte("ledgerlock/1/difference\x00"), b.Head.Hash[:], receipt.Head.Hash[:])
}
