// Package lineage is the admin's record of the clusters that share a CA: the one that init made, and each restore.
//
// Machines can't know that they are a second copy of their folders, or that a restore has replaced them while they were off.
// So ca.register/ records each cluster's first start and its end, and resume refuses a word that contradicts either.
// Each of those clusters has a directory with its admin's profile. A change goes to all of them that are still in their places.
package lineage

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

const (
	format = 1
	suffix = ".lineage"
	// maxFile has room for hundreds of restores of the largest cluster.
	maxFile = 64 << 20
)

// Lineage is the contents of the file.
type Lineage struct {
	Format   int        `json:"format"`
	Clusters []*Cluster `json:"clusters"`
	// Begun has the tags of the restores that have set out to retire anchors. One that made a cluster is also among the clusters.
	Begun []string `json:"begun,omitempty"`
	// Abandoned has the tags of those that are known to have ended before any of their machines' folders appeared.
	Abandoned []string `json:"abandoned,omitempty"`
	// EndedAnchors are those that a restore has retired, or was told are off for good.
	EndedAnchors []string `json:"ended_anchors,omitempty"`
}

// Cluster is one that init or restore has made.
type Cluster struct {
	// Restore is the tag of the restore that made it, or empty for the one that init made.
	Restore string `json:"restore"`
	// Dir is where its admin's profile was written, if that is known.
	Dir string `json:"dir,omitempty"`
	// Unstarted is set from when the cluster is made until its first start. FirstLives are then the anchors' lives at that start, by name.
	Unstarted  bool              `json:"unstarted,omitempty"`
	FirstLives map[string]uint64 `json:"first_lives,omitempty"`
	// Kept has the ID and range of each of a restore's shards, and the point of the old log from which that goes on.
	Kept []*pb.ShardInfo `json:"kept,omitempty"`
	// Ended is when a restore replaced it.
	Ended time.Time `json:"ended,omitzero"`
	// These are the machines with which it was made.
	Nodes   []*pb.NodeInfo   `json:"nodes,omitempty"`
	Anchors []*pb.AnchorInfo `json:"anchors,omitempty"`
}

// New describes a cluster with that first map, whose admin's profile goes in dir.
func New(first *pb.ClusterMap, dir string) (*Cluster, error) {
	dir, err := host.Abs(dir)
	c := &Cluster{Restore: first.RestoreTag(), Dir: dir, Unstarted: true, Nodes: first.Nodes, Anchors: first.Anchors}
	for _, s := range first.Shards {
		if loss := s.Loss; loss != nil {
			c.Kept = append(c.Kept, &pb.ShardInfo{Id: s.Id, First: s.First, Last: s.Last, Loss: &pb.Loss{FirstEpoch: loss.FirstEpoch, Shard: loss.Shard, Index: loss.Index}})
		}
	}
	return c, err
}

// CheckGivenUp fails if a source has entries that were given up by a restore.
// Even a cluster that is Unstarted here may have served, since its start may be recorded only in another copy of this file.
func (l *Lineage) CheckGivenUp(b *pb.Backup) error {
	own := slices.Index(l.Clusters, l.Find(b.Map.RestoreTag()))
	for i, c := range l.Clusters {
		later := own >= 0 && i > own && c.Restore != ""
		if later && c.Kept == nil {
			return fmt.Errorf("an earlier release's restore %s has replaced the source's cluster, and did not record how much it kept. "+
				"The source may bring back IDs of which clients were told that they can never commit", c.Restore)
		}
		for _, part := range b.Parts {
			if c.gaveUp(part, later) {
				return fmt.Errorf("the source has more of shard %d than the restore %s has kept. It would bring back IDs of which clients were told that they can never commit",
					part.LogOf().Id, c.Restore)
			}
		}
	}
	return nil
}

// After returns the clusters that were made after the one with a restore's tag. If that is not known, any may have been.
func (l *Lineage) After(restore string) []*Cluster {
	return l.Clusters[slices.Index(l.Clusters, l.Find(restore))+1:]
}

// gaveUp compares a part with what a restore has kept of its range. Later says that the restore came after the part's cluster was made.
func (c *Cluster) gaveUp(part *pb.Part, later bool) bool {
	from, last := part.LogOf(), part.Log.GetLastIndex()
	return last > 0 && slices.ContainsFunc(c.Kept, func(s *pb.ShardInfo) bool {
		switch kept := s.GetLoss(); {
		case s.GetFirst() > part.Shard.Last || part.Shard.First > s.GetLast():
			return false
		case kept.GetIndex() == 0: // It has kept nothing, of any shard or cluster before it.
			return later || kept.GetFirstEpoch() == part.FirstEpoch
		case kept.GetFirstEpoch() == part.FirstEpoch: // A shard has a higher ID than those that it came from.
			return cmp.Or(cmp.Compare(from.Id, kept.GetShard()), cmp.Compare(last, kept.GetIndex())) > 0
		default: // One that has gone back to an earlier cluster has given up all that the part's cluster decided.
			return later && kept.GetFirstEpoch() < part.FirstEpoch && last > min(from.Loss.GetIndex(), kept.GetIndex())
		}
	})
}

// Machines returns a map that has only the cluster's machines.
func (c *Cluster) Machines() *pb.ClusterMap {
	return &pb.ClusterMap{Nodes: c.Nodes, Anchors: c.Anchors}
}

// Start records the first start, unless it has been recorded.
func (c *Cluster) Start(anchors []*pb.ResumePlan_Anchor) {
	if c.Unstarted {
		c.Unstarted, c.FirstLives = false, map[string]uint64{}
		for _, a := range anchors {
			if a.NeedsWord {
				c.FirstLives[a.Name] = a.Life
			}
		}
	}
}

// MayStart reports whether anchors that remember no node may be given the word for a first start.
// They may be again, if enough of them have lived since the first time to meet every majority: one would remember a node that had served.
func (c *Cluster) MayStart(anchors []*pb.ResumePlan_Anchor) bool {
	survivors := map[string]bool{}
	for _, a := range anchors {
		life, found := c.FirstLives[a.Name]
		survivors[a.Name] = found && a.Life == life
	}
	return c.Unstarted || len(c.Nodes) > 0 && !slices.ContainsFunc(c.Nodes, func(n *pb.NodeInfo) bool {
		others := slices.DeleteFunc(slices.Clone(n.Anchors), func(name string) bool { return survivors[name] })
		return len(others) > len(n.Anchors)/2
	})
}

// Find returns the cluster that a restore has made, or nil. The empty tag is that of the cluster which init made.
func (l *Lineage) Find(restore string) *Cluster {
	if i := slices.IndexFunc(l.Clusters, func(c *Cluster) bool { return c.Restore == restore }); i >= 0 {
		return l.Clusters[i]
	}
	return nil
}

// Replace adds a restored cluster, and ends all the others. Those include the ones with these tags, which an earlier release may have made.
func (l *Lineage) Replace(successor *Cluster, tags, anchors []string, now time.Time) {
	for _, tag := range tags {
		if l.Find(tag) == nil {
			l.Clusters = append(l.Clusters, &Cluster{Restore: tag})
		}
	}
	for _, c := range l.Clusters {
		if c.Ended.IsZero() {
			c.Ended = now.UTC().Truncate(time.Second)
		}
	}
	l.Clusters, l.EndedAnchors = append(l.Clusters, successor), slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.EndedAnchors, anchors))))
}

// File is the lineage in one admin's directory.
type File struct {
	Dir string
	CA  *pki.CA
}

// Path is the file's path.
func (f File) Path() string { return filepath.Join(f.Dir, profile.RegisterDir, f.CA.FileTag()+suffix) }

// Read returns an empty lineage if there is no file, as beside a cluster that an earlier release made.
func (f File) Read() (*Lineage, error) {
	l := &Lineage{Format: format}
	data, err := profile.ReadFile(f.Path(), maxFile)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	} else if err != nil {
		return nil, err
	}
	switch err = json.Unmarshal(profile.Text(data), l); {
	case l.Format > format:
		return nil, fmt.Errorf("%s has format %d, and this release reads format %d", f.Path(), l.Format, format)
	case err != nil || slices.Contains(l.Clusters, nil):
		return nil, fmt.Errorf("%s is damaged: put back a copy, or delete it and check yourself that no restore has replaced this cluster", f.Path())
	}
	return l, nil
}

// Write replaces the file durably.
func (f File) Write(l *Lineage) error {
	dir, err := host.OpenUsersDir(filepath.Dir(f.Path()))
	if err != nil {
		return err
	}
	l.Format = format
	data, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	name := filepath.Base(f.Path())
	return host.WriteUsersFile(dir, name, name+".tmp", append(data, '\n'))
}

// Remove takes back the file of a cluster that could not be made.
func (f File) Remove() {
	_ = os.Remove(f.Path())               // The error that matters is the one that led here.
	_ = os.Remove(filepath.Dir(f.Path())) // It stays if it holds anything else.
}

// Change applies a change to this file, and returns the result. It then tries to apply it to the files in the other clusters'
// directories, which may be gone or out of reach.
func (f File) Change(ctx context.Context, change func(*Lineage) error) (*Lineage, error) {
	l, err := f.change(ctx, change)
	if err != nil {
		return nil, err
	}
	own, _ := os.Stat(f.Path())
	for _, c := range l.Clusters {
		other := File{c.Dir, f.CA}
		if found, err := os.Stat(other.Path()); c.Dir != "" && err == nil && !os.SameFile(own, found) {
			_, _ = other.change(ctx, change)
		}
	}
	return l, nil
}

func (f File) change(ctx context.Context, change func(*Lineage) error) (*Lineage, error) {
	dir, err := host.OpenUsersDir(filepath.Dir(f.Path()))
	if err != nil {
		return nil, err
	}
	lock, err := dir.Lock()
	for errors.Is(err, host.ErrLocked) && host.Sleep(ctx, host.Real, 5*time.Millisecond) {
		lock, err = dir.Lock()
	}
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	l, err := f.Read()
	if err == nil {
		err = change(l)
	}
	if err != nil {
		return nil, err
	}
	return l, f.Write(l)
}
