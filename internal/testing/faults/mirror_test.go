package faults

import (
	"errors"
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock"
)

func TestAMirrorCatchesFalsifiedBatches(t *testing.T) {
	t.Parallel()
	type (
		gaps    = []ledgerlock.Gap
		changes = []ledgerlock.Change
	)
	kept := ledgerlock.Change{Object: "a", Version: 1, Hash: ledgerlock.Hash{1}, Index: 5}
	lost := ledgerlock.Change{Object: "a", Version: 2, Hash: ledgerlock.Hash{2}, Previous: kept.Hash, Index: 6}
	later := ledgerlock.Change{Object: "a", Version: 2, Hash: ledgerlock.Hash{3}, Previous: kept.Hash, Index: 7}
	loss := ledgerlock.Gap{Cause: ledgerlock.GapLoss, First: 6, LastHash: math.MaxUint64}
	rewind := ledgerlock.Gap{Cause: ledgerlock.GapRewind, First: 6, LastHash: math.MaxUint64}
	for name, batch := range map[string]ledgerlock.Batch{
		"true":        {Gaps: gaps{loss, rewind}, Changes: changes{later}},
		"no rewind":   {Gaps: gaps{loss}, Changes: changes{later}},
		"no loss":     {Gaps: gaps{rewind}, Changes: changes{later}},
		"cut short":   {Gaps: gaps{loss, rewind}},
		"repeated":    {Gaps: gaps{loss, rewind}, Changes: changes{kept, later}},
		"invented":    {Gaps: gaps{loss, rewind}, Changes: changes{later, {Object: "b", Version: 1}}},
		"with a hole": {Gaps: gaps{loss, rewind, {Cause: ledgerlock.GapHole}}, Changes: changes{later}},
	} {
		m := mirror{chains: map[string]changes{"a": {kept, lost}}}
		if err := errors.Join(m.add(batch), m.require(map[string]ledgerlock.Head{"a": later.Head()})); (err == nil) != (name == "true") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
