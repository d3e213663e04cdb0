package store

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Each place in a row is a link, a length and a body.
func TestAUnionOfRowsHasEveryRecordInItsPlace(t *testing.T) {
	const first, second, fourth, dropped = "\x07\x01a", "\x08\x01b", "\x09\x01d", "\x00\x00"
	one, other := []byte(first+dropped), []byte(dropped+second+dropped+fourth)
	must.Equal(t, string(unionOfRecords(one, other)), first+second+dropped+fourth)
	must.Equal(t, string(unionOfRecords(other, one)), first+second+dropped+fourth)
}
