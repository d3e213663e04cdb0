// Package lineage is the file in which releases up to 0.5 kept the clusters that share a CA: the one that init made, and each restore.
//
// The admins' record imports it. Only a cluster that names no record still has its first start and its end written here,
// since resume finds nothing else for it. Each of those clusters has a directory, and a change goes to all that are still in their places.
package lineage

import (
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
	// Begun has the tags of the restores that have set out to retire anchors. Only release 0.5 reads it.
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

// New describes a restored cluster with that first map.
func New(first *pb.ClusterMap) *Cluster {
	c := &Cluster{Restore: first.RestoreTag(), Nodes: first.Nodes, Anchors: first.Anchors}
	if slices.ContainsFunc(first.Shards, func(s *pb.ShardInfo) bool { return s.Loss.GetRolledBack() }) {
		return c // It has left out some of its source, which this file can't say.
	}
	for _, s := range first.Shards {
		if loss := s.Loss; loss != nil {
			c.Kept = append(c.Kept, &pb.ShardInfo{Id: s.Id, First: s.First, Last: s.Last, Loss: &pb.Loss{FirstEpoch: loss.FirstEpoch, Shard: loss.Shard, Index: loss.Index}})
		}
	}
	return c
}

// Machines returns a map that has only the cluster's machines.
func (c *Cluster) Machines() *pb.ClusterMap {
	return &pb.ClusterMap{Nodes: c.Nodes, Anchors: c.Anchors}
}

// Find returns the cluster that a restore has made, or nil. The empty tag is that of the cluster which init made.
func (l *Lineage) Find(restore string) *Cluster {
	if i := slices.IndexFunc(l.Clusters, func(c *Cluster) bool { return c.Restore == restore }); i >= 0 {
		return l.Clusters[i]
	}
	return nil
}

// Replace adds a restored cluster, and ends all the others. Those include its source's, which an earlier release may have made.
func (l *Lineage) Replace(successor *Cluster, source string, anchors []string, now time.Time) {
	if l.Find(source) == nil {
		l.Clusters = append(l.Clusters, &Cluster{Restore: source})
	}
	for _, c := range l.Clusters {
		if c.Ended.IsZero() {
			c.Ended = now.UTC().Truncate(time.Second)
		}
	}
	l.Clusters, l.EndedAnchors = append(l.Clusters, successor), slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.EndedAnchors, anchors))))
}

// Merge returns all that some copies of the file say.
func Merge(files [][]byte) (*Lineage, error) {
	all := new(Lineage)
	for _, data := range files {
		l, err := parse(data, "an imported "+suffix+" file")
		if err != nil {
			return nil, err
		}
		for _, c := range l.Clusters {
			if all.Find(c.Restore) == nil {
				all.Clusters = append(all.Clusters, c)
			}
		}
		all.Abandoned, all.EndedAnchors = append(all.Abandoned, l.Abandoned...), append(all.EndedAnchors, l.EndedAnchors...)
	}
	return all, nil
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
	data, err := profile.ReadFile(f.Path(), maxFile)
	if errors.Is(err, fs.ErrNotExist) {
		return new(Lineage), nil
	} else if err != nil {
		return nil, err
	}
	return parse(profile.Text(data), f.Path())
}

func parse(data []byte, name string) (*Lineage, error) {
	l := new(Lineage)
	switch err := json.Unmarshal(data, l); {
	case l.Format > format:
		return nil, fmt.Errorf("%s has format %d, and this release reads format %d", name, l.Format, format)
	case err != nil || slices.Contains(l.Clusters, nil):
		return nil, fmt.Errorf("%s is damaged: put back a copy, or delete it and check yourself that no restore has replaced this cluster", name)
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
