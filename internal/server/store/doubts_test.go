package store

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A lender may send a placeholder, and fall silent before it has sent the receipt.
func TestAPlaceholderInAHoleLeavesTheUnreadHeadsInDoubt(t *testing.T) {
	heads, holes := []HeadRange{{HeadKey("b"), HeadKey("d")}}, Holes{{From: 32, To: 64}}
	doubtWith := func(at position) *pb.Transfer_Row {
		return DoubtRow(9, heads, holes, UnreadRequests(nil, []*pb.Transfer_Row{{Key: at.key(contentsRow), Value: placeholderOf(&Found{position: at})}}))
	}
	must.Equal(t, doubtWith(31) == nil && doubtWith(64) == nil, true)
	must.Equal(t, doubtWith(32) != nil && doubtWith(63) != nil, true)

	values := map[string][]byte{}
	NoteValue(values, doubtWith(40))
	doubts := DoubtsIn(values)
	for name, want := range map[string]bool{"a": false, "b": true, "c~": true, "d": false} {
		must.Equal(t, doubts.Cover(name, &Object{headAt: 63}), want)
		must.Equal(t, doubts.Cover(name, &Object{headAt: 64}), false)
	}
}
