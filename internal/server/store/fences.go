package store

import "github.com/ledgerlock/ledgerlock/internal/shared/proof"

// From feature level 2 on, every change of an object leaves a record: an Open that moves the fence leaves one of the kind State.
// Earlier levels moved fences without one, and a salvage's holes or a restore's cut may have taken some. Such a shard restates its objects,
// by name and in steps: each gets a State record of how it stands.
//
// A store is complete once that has ended, or if it was never needed. Its heads are then a cache of its records (remake.go).

// restatedName names the value that says how far the restating has come. A store without it has yet to begin.
const restatedName = "restated"

// These start that value.
const (
	restatedThrough = 0 // The name of the last object that has been restated follows.
	restatedAll     = 1
)

// RestateStep is the most objects that one entry restates. The entry's other requests must leave that many of its MaxRecords.
const RestateStep = MaxRecords / 4

// SetFence moves an object's fence without a record, as feature level 1 does.
func (s *objectSet) SetFence(name string, fence proof.Writer) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, err := s.change(name)
	if err == nil {
		o.Fence = fence
	}
	return err
}

// RecordState records the head and fence of a State. The record has no nonce, and has the digest of a deletion if the head is one.
func (s *Store) RecordState(st proof.Statement, deleted bool) error {
	if st.ID = (proof.ID{}); deleted {
		st.Digest = proof.DeletionDigest
	}
	return s.Record(&st, Request{})
}

// Complete reports whether the records tell every head and fence, as of the last entry applied.
func (s *valueSet) Complete() bool { return s.complete.Load() }

// CompleteIn is Complete for the values of a copy.
func CompleteIn(values map[string][]byte) bool { return isComplete(values[restatedName]) }

func isComplete(restated []byte) bool { return len(restated) == 1 && restated[0] == restatedAll }

// MarkComplete notes, as a change of the current entry, that no object is left to restate.
func (s *valueSet) MarkComplete() {
	s.SetValue(restatedName, []byte{restatedAll})
	s.complete.Store(true)
}

// MarkIncomplete notes, as a change of the current entry, that the restating begins again.
func (s *valueSet) MarkIncomplete() {
	s.SetValue(restatedName, []byte{restatedThrough})
	s.complete.Store(false)
}

// Restate takes the next step, unless the current entry has taken one. State returns the statement of an object as it stands.
// Only the objects in a range of hashes count, since replicas differ in which others they still have after a split.
// The openers follow the objects, unless they are left out, as they are below feature level 5.
func (s *Store) Restate(first, last uint64, withOpeners bool, state func(*Named) proof.Statement) error {
	progress, err := s.Value(restatedName)
	if err != nil || isComplete(progress) || s.setByThisEntry(restatedName) {
		return err
	}
	var after string
	if len(progress) > 0 {
		after = string(progress[1:])
	}
	end := endOfObjects("")
	if withOpeners {
		end = endOfOpeners
	}
	for restated := 0; ; {
		objects, err := s.list("", after, end, RestateStep)
		if err != nil {
			return err
		}
		for i := range objects {
			o := &objects[i]
			if after = o.Name; o.locator < first || o.locator > last {
				continue
			}
			if err := s.RecordState(state(o), o.Deleted); err != nil {
				return err
			}
			if restated++; restated == RestateStep {
				s.SetValue(restatedName, append([]byte{restatedThrough}, after...))
				return nil
			}
		}
		if len(objects) < RestateStep {
			s.MarkComplete()
			return nil
		}
	}
}

func (s *valueSet) setByThisEntry(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.active.values[name].modified == s.next.index()
}
