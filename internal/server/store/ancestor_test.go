package store_test

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The rig's contents are not requests with the bindings of their receipts, so only their positions and checksums fit.
func TestAnAncestorsRowMustBeTheRequestOfItsReceipt(t *testing.T) {
	r, other := storedThrough(t, 12), storedThrough(t, 12)
	r.rot(must.Get(r.logDir.List())...)
	chunk := r.scrub()[0]
	must.Equal(t, must.Get(r.MendFromAncestor(chunk, must.Get(other.Contents(chunk)))), 0)
	mended, _, err := r.Mend(chunk, must.Get(other.Contents(chunk)))
	must.Equal(t, mended > 0 && err == nil, true)
}
