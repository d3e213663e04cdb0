package faults

import (
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
)

func TestARecordReaderCatchesFalsifiedPages(t *testing.T) {
	t.Parallel()
	first := admin.Record{Kind: admin.Receipt, Object: "a", Head: ledgerlock.Head{Version: 1, Hash: ledgerlock.Hash{1}}}
	fence := admin.Record{Kind: admin.Fence, Object: "a", Head: first.Head, Writer: 1}
	second := admin.Record{Kind: admin.Receipt, Object: "a", Head: ledgerlock.Head{Version: 2, Hash: ledgerlock.Hash{2}}, Previous: first.Head.Hash, Writer: 1}
	fenced, forked := second, second
	fenced.Writer, forked.Head.Hash = 0, ledgerlock.Hash{3}
	for name, page := range map[string]admin.RecordPage{
		"true":           {Records: []admin.Record{first, fence, second}},
		"skipped":        {Records: []admin.Record{second}},
		"repeated":       {Records: []admin.Record{first, fence, second, second}},
		"cut short":      {Records: []admin.Record{first, fence}},
		"past the fence": {Records: []admin.Record{first, fence, fenced}},
		"forked":         {Records: []admin.Record{first, fence, forked}},
		"with a gap":     {Records: []admin.Record{first, fence, second}, Gaps: []admin.Gap{{Cause: admin.Hole}}},
	} {
		reader := newRecordReader()
		if err := errors.Join(reader.add(page), reader.require(map[string]ledgerlock.Head{"a": second.Head})); (err == nil) != (name == "true") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
