package shard

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// commitCount counts a shard's commits since feature level 4 began there, or since the split that made it.
// It is one of the store's values, so every replica has the same count at the same entry, whoever led and whatever restarted.
type commitCount struct {
	pending uint64 // The current entry has made so many. This belongs to the replica's goroutine.
	total   atomic.Uint64
}

// openCommitCount starts from the store's last checkpoint.
func openCommitCount(s *store.Store) (*commitCount, error) {
	data, err := s.Value(store.CommitsName)
	total, _ := binary.Uvarint(data)
	c := new(commitCount)
	c.total.Store(total)
	return c, err
}

// add counts a commit that was made at a level.
func (c *commitCount) add(level uint32) {
	if level >= pb.Level4 {
		c.pending++
	}
}

// save follows an entry's last request.
func (c *commitCount) save(s *store.Store) {
	if c.pending > 0 {
		s.SetValue(store.CommitsName, binary.AppendUvarint(nil, c.total.Add(c.pending)))
		c.pending = 0
	}
}
