package adminrecord

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/lineage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Machines can't know that they are a second copy of their folders, or that a restore has replaced them while they were off.
// So the record has each cluster that shares the CA, with its starts and its losses.
//
// Invariants:
//   - A cluster's anchors get an admin's word only while a start of that cluster is open, and a start is begun only for the serving cluster.
//   - A restore claims its entry only while no start is open. So a cluster that was off when the restore was planned stays off.
//   - A loss's cut is recorded before its heir serves, and a restore's cuts before its folders appear.

// ErrStartedBefore means that machines which hold no history may not start, since their cluster has been started.
var ErrStartedBefore = errors.New("these machines hold no history, and the record says that the cluster has been started before. " +
	"They were emptied, or installed again from their first folders. If that start never took effect, make the cluster again with init or restore")

// Cluster is one that init or a restore has made.
type Cluster struct {
	// Tag is the restore's, or empty for the cluster that init made.
	Tag string
	// Dir has a development cluster's folders, if that is known.
	Dir string
	// Cuts say what its restore has kept. They are nil if that was not recorded.
	Cuts []*pb.HistoryCut
	// MapRestore is nil, or stands in for those if the record was begun after the restore.
	MapRestore *pb.Recovery_MapRestore
	// UnsureCuts are those beyond which its restore has put verdicts in doubt.
	UnsureCuts []*pb.HistoryCut
	// Losses are the cuts of its accepted losses, and FloorMillis is the highest floor that any cut has left.
	Losses      []*pb.HistoryCut
	FloorMillis int64
	// BeforeRecord says that the cluster is older than the record, which may lack some of its past.
	BeforeRecord bool
	// MayHaveServed is false only if the record shows that it has never started. It has then told no client anything.
	MayHaveServed bool
	// Unstarted holds until an admin first gives the word. FirstLives are then the anchors' lives that got it, by name.
	Unstarted  bool
	FirstLives map[string]uint64
}

// OpenStart is a start that has begun, and whose word may still be on its way.
type OpenStart struct {
	// Number is that of the entry that began it.
	Number uint64
	Author string
	// At is by the author's clock, and only for people to read.
	At time.Time
}

// recoveries is a State's part for this file.
type recoveries struct {
	// OpenStarts are all of the serving cluster.
	OpenStarts []OpenStart
	clusters   []*Cluster // These are in the order in which they were made.
}

// applyRecovery takes an entry whose other fields have been applied.
func (s *State) applyRecovery(e *pb.RecordEntry) {
	r := e.Recovery
	if restore := r.GetRestore(); restore != nil {
		if FindCluster(s.clusters, restore.Source) == nil {
			s.clusters = slices.Insert(s.clusters, 0, olderCluster(restore.Source))
		}
		// A restore whose nodes fetch keeps its tag when it is repeated. Only its last claim has made folders.
		s.clusters = slices.DeleteFunc(s.clusters, func(c *Cluster) bool { return c.Tag == s.Serving && !c.MayHaveServed })
		s.clusters = append(s.clusters, &Cluster{Tag: s.Serving, Dir: restore.Dir, Cuts: restore.Cuts, UnsureCuts: restore.UnsureCuts, Unstarted: true})
	}
	c := FindCluster(s.clusters, s.Serving)
	switch {
	case c != nil:
	case e.Origin == pb.RecordEntry_INIT:
		c = &Cluster{Unstarted: true, MayHaveServed: true} // A development cluster starts unasked.
		s.clusters = append(s.clusters, c)
	case e.Origin != pb.RecordEntry_NONE:
		c = olderCluster(s.Serving)
		s.clusters = append(s.clusters, c)
	default:
		return // The entry only shows some old files, and there is no record.
	}
	c.Losses = slices.DeleteFunc(c.Losses, func(cut *pb.HistoryCut) bool { return slices.Contains(r.GetNeverServed(), cut.Heir) })
	if r.GetLoss() != nil {
		c.Losses = append(c.Losses, r.Loss)
	}
	for _, cut := range r.GetMapLosses() {
		if !slices.ContainsFunc(c.Losses, func(known *pb.HistoryCut) bool { return known.Heir == cut.Heir }) {
			c.Losses = append(c.Losses, cut)
		}
	}
	c.MapRestore = cmp.Or(r.GetMapRestore(), c.MapRestore)
	c.FloorMillis = max(c.FloorMillis, r.GetFloorMs())
	c.MayHaveServed = c.MayHaveServed || r.GetStartsUnasked() || r.GetStart() != nil
	s.OpenStarts = slices.DeleteFunc(s.OpenStarts, func(open OpenStart) bool { return slices.Contains(r.GetEndedStarts(), open.Number) })
	if start := r.GetStart(); start != nil {
		s.OpenStarts = append(s.OpenStarts, OpenStart{Number: e.Number, Author: s.Head.Author.Name, At: time.UnixMilli(e.TimeMs)})
		if c.Unstarted {
			c.Unstarted, c.FirstLives = false, start.Lives
		}
	}
}

func olderCluster(tag string) *Cluster {
	return &Cluster{Tag: tag, BeforeRecord: true, MayHaveServed: true}
}

// FindCluster returns the one with a tag, or nil.
func FindCluster(clusters []*Cluster, tag string) *Cluster {
	if i := slices.IndexFunc(clusters, func(c *Cluster) bool { return c.Tag == tag }); i >= 0 {
		return clusters[i]
	}
	return nil
}

// Clusters returns all that are known, in the order in which they were made. Those of the old files come first.
func (s *State) Clusters() ([]*Cluster, error) {
	old, err := lineage.Merge(s.OldLineages)
	if err != nil {
		return nil, err
	}
	var imported []*Cluster
	for _, c := range old.Clusters {
		found := olderCluster(c.Restore) // Its start may be recorded only in another copy of the file.
		if recorded := FindCluster(s.clusters, c.Restore); recorded != nil && !recorded.BeforeRecord {
			continue
		} else if recorded != nil {
			*found = *recorded
		}
		found.Dir = c.Dir
		for _, kept := range c.Kept {
			found.Cuts = append(found.Cuts, &pb.HistoryCut{Heir: kept.GetId(), First: kept.GetFirst(), Last: kept.GetLast(), Shard: kept.GetLoss().GetShard(), Index: kept.GetLoss().GetIndex()})
		}
		imported = append(imported, found)
	}
	rest := slices.DeleteFunc(slices.Clone(s.clusters), func(c *Cluster) bool { return FindCluster(imported, c.Tag) != nil })
	return append(imported, rest...), nil
}

// OldMachines returns a map for each cluster of the old files, with the machines that it was made with.
func (s *State) OldMachines() (maps []*pb.ClusterMap) {
	if old, err := lineage.Merge(s.OldLineages); err == nil { // Clusters reports a file that is damaged.
		for _, c := range old.Clusters {
			maps = append(maps, c.Machines())
		}
	}
	return maps
}

// HasLaterSettings reports whether OldSettings has followed a map.
func (s *State) HasLaterSettings(m *pb.ClusterMap) bool {
	return s.OldSettings != nil && later(s.OldSettings, m)
}

// MayStartFirst reports whether anchors that remember no node may be given the word for a first start.
// They may be again, if enough of each set have lived since the first time to meet every majority: one would remember a node that had served.
func (c *Cluster) MayStartFirst(anchors []*pb.ResumePlan_Anchor) bool {
	size, others, waits := map[uint32]int{}, map[uint32]int{}, map[uint32]bool{}
	for _, a := range anchors {
		size[a.Set]++
		waits[a.Set] = waits[a.Set] || a.NeedsWord
		if life, found := c.FirstLives[a.Name]; !found || a.Life != life {
			others[a.Set]++
		}
	}
	return c.Unstarted || !slices.ContainsFunc(anchors, func(a *pb.ResumePlan_Anchor) bool { return waits[a.Set] && others[a.Set] > size[a.Set]/2 })
}

// CheckStart says why the record forbids the word that a node's plan offers, if it does.
func (s *State) CheckStart(plan *pb.ResumePlan) error {
	switch {
	case s.Serving != plan.Restore:
		return fmt.Errorf("the record %w: it must never serve again", ErrReplaced)
	case plan.FirstStart && !FindCluster(s.clusters, s.Serving).MayStartFirst(plan.Anchors):
		return ErrStartedBefore
	}
	return nil
}

// CheckReach says what the record knows of the serving cluster and its machines lack, which shows that they have gone back.
// The machines must have been asked after the record was read. Whatever gets into the record has been anchored before.
func (s *State) CheckReach(known *pb.ResumePlan_Reach) error {
	for _, loss := range FindCluster(s.clusters, s.Serving).Losses {
		if loss.Heir > known.LastHeir {
			return fmt.Errorf("has the accepted loss that made shard %d, and the disks know nothing of that", loss.Heir)
		}
	}
	for i, encoded := range slices.Backward(s.Log) {
		number, change := uint64(i+1), new(pb.AccessChange)
		_ = change.UnmarshalVT(encoded) // Apply has verified it.
		switch {
		case number == known.AccessNumber && endOf(s.Log[:number]).ShortHash() != known.AccessHash:
			return fmt.Errorf("has another change %d of access than the disks have", number)
		case number > known.AccessNumber && !change.OnlyActs(): // The anchors don't count those.
			return fmt.Errorf("has change %d of access, from %s, and the disks know only of change %d",
				number, time.UnixMilli(change.TimeMs).UTC().Format(time.RFC3339), known.AccessNumber)
		}
		if number <= known.AccessNumber {
			break
		}
	}
	if s.MapVersion > known.MapVersion {
		return fmt.Errorf("has seen version %d of the cluster's map, and the disks know only of version %d", s.MapVersion, known.MapVersion)
	}
	return nil
}

// LivesOf returns the lives that a plan's word is for, by the anchors' names.
func LivesOf(plan *pb.ResumePlan) map[string]uint64 {
	lives := map[string]uint64{}
	for _, a := range plan.Anchors {
		if a.NeedsWord {
			lives[a.Name] = a.Life
		}
	}
	return lives
}

// BeginStart records that a plan's word is about to be sent, unless the record forbids that. S is a state that has been read, and is used up.
// It returns the state that ends with the new entry.
func (r *Record) BeginStart(ctx context.Context, s *State, plan *pb.ResumePlan) (*State, error) {
	for {
		if err := s.CheckStart(plan); err != nil {
			return nil, err
		}
		added, err := r.Claim(ctx, s.Head, &pb.RecordEntry{Recovery: &pb.Recovery{Start: &pb.Recovery_Start{First: plan.FirstStart, Lives: LivesOf(plan)}}})
		if err == nil {
			return s, s.Add(added)
		} else if !errors.Is(err, ErrChanged) {
			return nil, err
		}
		if s, err = r.Read(ctx); err != nil {
			return nil, err
		}
	}
}

// EndStarts records that some starts of a cluster can have no further effect.
func (r *Record) EndStarts(ctx context.Context, serving string, starts []OpenStart) error {
	if len(starts) == 0 {
		return nil
	}
	end := new(pb.Recovery)
	for _, start := range starts {
		end.EndedStarts = append(end.EndedStarts, start.Number)
	}
	_, err := r.Append(ctx, serving, &pb.RecordEntry{Recovery: end})
	return err
}
