package store

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A child's range serves nobody during the last round of its copy. So that this round need not read all heads to find the few
// that have changed, a store that a child copies remembers which heads its latest checkpoints have written.

// rememberedCheckpoints is how many those are. The store forgets them once it has made as many with no cut for a child.
const rememberedCheckpoints = 8

// changedHeads may be used by any goroutine.
type changedHeads struct {
	mu        sync.Mutex
	wantedFor int       // This many more checkpoints are noted.
	runs      []headRun // Invariant: these are of consecutive checkpoints, which end with the latest.
}

// headRun names the objects that a checkpoint has changed, which took the entries after an index.
type headRun struct {
	after uint64
	names []string
}

// note takes a frozen memtable, before any snapshot can have its rows.
func (c *changedHeads) note(t *memtable) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wantedFor == 0 {
		c.runs = nil
		return
	}
	c.wantedFor--
	run := headRun{after: t.after}
	for i := range t.states {
		run.names = append(run.names, t.names.of(&t.states[i]))
	}
	c.runs = append(c.runs[max(len(c.runs)+1-rememberedCheckpoints, 0):], run)
}

// forget is for when heads change in any other way than by a checkpoint.
func (c *changedHeads) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.runs = nil
}

// since returns sorted names, among which are all the objects that checkpoints have changed after an index, unless it can't tell.
// Either way the next checkpoints are noted.
func (c *changedHeads) since(index uint64) (names []string, known bool) {
	c.mu.Lock()
	c.wantedFor = rememberedCheckpoints
	for _, run := range slices.Backward(c.runs) {
		names = append(names, run.names...)
		if known = run.after <= index; known {
			break
		}
	}
	c.mu.Unlock()
	if !known {
		return nil, false
	}
	slices.Sort(names)
	return slices.Compact(names), true
}

// skipUnchangedHeads makes a new snapshot read only the heads that may have changed, if the store knows which those are.
func (s *Snapshot) skipUnchangedHeads() {
	if names, known := s.store.changedHeads.since(s.since); known && !s.Done() {
		s.heads, s.spans = names, s.spans[1:]
	}
}

// nextHeads reads some of those.
func (s *Snapshot) nextHeads(f *frame) error {
	rows, err := s.snapshot.NewIter(&pebble.IterOptions{LowerBound: []byte{objectRow}, UpperBound: []byte{objectRow + 1}})
	if err != nil {
		return err
	}
	for len(s.heads) > 0 && f.room > 0 {
		key := namedKey(objectRow, s.heads[0])
		var row []byte
		if rows.SeekGE(key) && bytes.Equal(rows.Key(), key) { // Otherwise the object is newer than the snapshot.
			row, err = rows.ValueAndErr()
		}
		if err != nil || rows.Error() != nil {
			break
		}
		if modifiedIn(row) > s.since {
			f.add(key, bytes.Clone(row))
		}
		s.heads = s.heads[1:]
	}
	return errors.Join(err, rows.Close())
}
