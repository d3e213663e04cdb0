package store

import (
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARecordKeepsItsAuthorInFewBytes(t *testing.T) {
	long := strings.Repeat("x", 400)
	for _, test := range []struct {
		object, author string
		extra          int
	}{
		{"fleet/appliance-17/config", "", 0},
		{"fleet/appliance-17/config", "appliance-17", 3},
		{"fleet/appliance-17/config", "alice", 7},
		{"alice", "alice", 2},
		{long + "/alice", "alice", 4},
		{long, long[:300], 303},
	} {
		receipt := proof.Statement{Kind: proof.Receipt, Object: test.object, Author: test.author}
		receipt.Head.Hash = receipt.Link()
		body := appendRecord(nil, &receipt)
		must.Equal(t, len(body)-len(receipt.AppendBody(nil)), test.extra)
		must.Equal(t, must.Get(ParseRecord(body)), receipt)
	}
}

func TestAnObjectsRowSaysWhetherItIsDeleted(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		o := Object{Head: proof.Head{Version: 3}, Deleted: deleted}
		must.Equal(t, must.Get(parseObject("a", o.appendTo(nil))).Deleted, deleted)
	}
}
