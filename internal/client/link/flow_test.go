package link

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestRepliesWhosePartsAreInterleavedAreBothWhole(t *testing.T) {
	var replies assemblies
	var got string
	for i, piece := range []string{"a", "x", "b", "y"} {
		message, _ := replies.add(&datagram.Part{Tag: uint64(i % 2), Copy: datagram.Copy{byte(i % 2)}, Index: i / 2, Count: 2, Piece: []byte(piece)})
		got += string(message)
	}
	must.Equal(t, got, "abxy")
	must.Equal(t, len(replies), 0)
}
