package adminrecord

import (
	"cmp"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A restore claims the record before its cluster starts, and the admin may restore again instead of starting it.
// Such a restore may raise a floor or add a revocation, and decides nothing else. So the state keeps what it was before that claim.

// Served is what the record knows of the clusters that may have served.
type Served struct {
	// Last is the last of those, or nil if the record was begun by a restore that has not started.
	Last *Cluster
	// Log and AskedRootKey are as in State. The log goes on with what a restore's source had beyond it.
	Log          [][]byte
	AskedRootKey string
	// Found has the changes of access that a restore which never started has found elsewhere. It may have the only copy of a revocation.
	Found [][]byte
	// Testimony is what the old anchors have shown such a restore.
	Testimony []*pb.Recovery_Testimony
}

// Served leaves out the choices of the restores that have followed the last cluster which may have served.
func (s *State) Served() Served {
	if !s.lastNeverStarted() {
		return Served{Last: FindCluster(s.clusters, s.Serving), Log: s.Log, AskedRootKey: s.AskedRootKey}
	}
	served := s.beforeRestore
	served.AskedRootKey = cmp.Or(s.AskedRootKey, served.AskedRootKey) // Old files may have been applied since.
	return served
}

func (s *State) lastNeverStarted() bool {
	last := FindCluster(s.clusters, s.Serving)
	return last != nil && !last.MayHaveServed
}

// applyRestoredLog is applyLog for a restore's entry. It comes before all else of that entry is applied.
func (s *State) applyRestoredLog(e *pb.RecordEntry, restore *pb.Recovery_Restore) error {
	served := s.Served()
	served.Log = slices.Clone(served.Log)
	if s.lastNeverStarted() { // What this entry takes the place of goes to Outside, but not the last restore's own changes.
		kept := int(e.Access.GetNumber()) - len(e.AccessChanges)
		s.Log = s.Log[:min(len(s.Log), max(kept, s.foundUntil))]
	}
	if err := s.applyLog(e.AccessChanges, e.Access); err != nil {
		return err
	}
	s.foundUntil = max(len(s.Log)-1-int(restore.EndingChanges), 0)
	inherited := s.Log[:max(s.foundUntil-int(restore.AddedChanges), 0)]
	if shared(served.Log, inherited) == len(served.Log) {
		served.Log = slices.Clone(inherited)
	}
	found := s.Log[:s.foundUntil]
	served.Found, served.Testimony = slices.Clone(found[shared(served.Log, found):]), restore.Testimony
	served.AskedRootKey = cmp.Or(restore.AskedRootKey, served.AskedRootKey)
	s.beforeRestore = served
	return nil
}
