package shard

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestCallersTakeTurnsAtFairWorkers(t *testing.T) {
	var f fairWorkers
	var order string
	for _, name := range "aaaabbc" {
		f.push(asker{name: string(name)}, func() { order += string(name) })
	}
	for len(f.askers) > 0 {
		f.pop()()
	}
	must.Equal(t, order, "abcabaa")
	must.Equal(t, len(f.jobs), 0)
}
