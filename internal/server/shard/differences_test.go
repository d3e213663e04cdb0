package shard

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestCallersTakeTurnsAtDifferences(t *testing.T) {
	var d differences
	for _, name := range "aaaabbc" {
		d.push(&frontend.Call{Request: &pb.Request{Caller: string(name)}})
	}
	var order string
	for len(d.askers) > 0 {
		order += d.pop().Request.Caller
	}
	must.Equal(t, order, "abcabaa")
	must.Equal(t, len(d.calls), 0)
}
