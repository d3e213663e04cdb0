package store

import "errors"

// Upkeep gives back space that a store holds for nothing, merges its small tables, and removes what a root key has left. Unlike collection it changes
// no answer, and nothing but the disk waits for it. So it is no part of a checkpoint, and gets only the background's share.

// UpkeepStep does one bounded piece of it. It returns the chunks with contents that it could not read, and whether it has got anywhere.
// It must not run while a checkpoint is being written, or the store collects.
type UpkeepStep func() (damaged []Chunk, advanced bool, err error)

// NextUpkeep returns the step that is due, or nil. That writes about room bytes at most. It reads nothing from the disk,
// and is for whoever writes the next checkpoint.
func (s *Store) NextUpkeep(room int64) UpkeepStep {
	step := s.dueUpkeep(room)
	if step == nil {
		return nil
	}
	return func() ([]Chunk, bool, error) {
		s.db.dropMu.Lock()
		defer s.db.dropMu.Unlock()
		damaged, err := step()
		if errors.Is(err, errNotYet) {
			return nil, false, nil
		}
		return damaged, err == nil, err
	}
}

func (s *Store) dueUpkeep(room int64) func() ([]Chunk, error) {
	switch {
	case s.config.Uncompacted, s.Stored().Index == 0: // Each step would add tables to one that can't be compacted.
		return nil
	case s.db.hasSnapshots(): // They keep every row that they have seen, and every segment. Only merging drops neither.
		return s.dueMerge(room)
	case len(s.released) > 0:
		return only(func() error { s.unpinReleased(); return nil })
	case s.weighingDue():
		return only(s.weigh)
	case s.splitOffDue():
		return only(func() error { return s.dropSplitOff(room) })
	}
	// A sweep that is behind will soon leave the oldest segments, and copy far less.
	if stretches := s.evacuees(room); len(stretches) > 0 && !s.Collecting() {
		return func() ([]Chunk, error) {
			defer s.config.Logger.Debug("left some segments", "count", len(stretches))
			return s.leave(stretches)
		}
	}
	if !s.Purged(s.purging.wanted.Load()) {
		return only(s.purge)
	}
	return s.dueMerge(room)
}

// only makes a step of a function that reads no contents.
func only(step func() error) func() ([]Chunk, error) {
	return func() ([]Chunk, error) { return nil, step() }
}
