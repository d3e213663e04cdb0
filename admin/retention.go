package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// minRetention is the shortest that a cluster can be given.
const minRetention = 50 * time.Millisecond

// Retention says how long a cluster keeps what has been replaced. 0 is for ever.
type Retention struct {
	// Contents is for the contents of replaced versions.
	Contents time.Duration `json:"contents_ns"`
	// History is for verdicts, and replaced versions with their contents. An older ID is too old to tell,
	// so it must be longer than any snapshot that a client may be restored from is old.
	History time.Duration `json:"history_ns"`
}

// RetentionStatus is the cluster's retention, and how far each shard has come with it.
type RetentionStatus struct {
	Retention
	Shards []ShardRetention `json:"shards"`
}

// ShardRetention is one shard's, according to its most advanced replica.
type ShardRetention struct {
	ID uint32 `json:"id"`
	// InForce is set once the shard has committed the cluster's retention.
	InForce bool   `json:"in_force"`
	Epoch   uint32 `json:"epoch"`
	// Floor is the date before which an ID without a record is too old to tell.
	Floor time.Time `json:"floor,omitzero"`
	// Clock is what the floor follows. It stands still while the shard is down.
	Clock time.Time `json:"clock,omitzero"`
}

// Retention describes what the cluster keeps. It needs the control group.
func (c *Client) Retention(ctx context.Context) (*RetentionStatus, error) {
	s, err := manage.CurrentStatus(ctx, c.pool)
	if err != nil {
		return nil, err
	}
	return retentionOf(s, s.GetMap().GetSettings().GetRetentionRevision()), nil
}

func retentionOf(s *pb.ClusterStatus, revision uint64) *RetentionStatus {
	settings := s.GetMap().GetSettings()
	status := &RetentionStatus{Retention: retentionIn(settings)}
	date := func(millis int64) time.Time {
		if millis == 0 {
			return time.Time{}
		}
		return time.UnixMilli(millis).UTC()
	}
	for _, info := range s.GetMap().GetShards() {
		if info.Id == 0 {
			continue
		}
		best := furthestReplica(s, info.Id)
		if parent := info.Parent; info.Unborn && furthestReplica(s, parent).GetStore().GetLastOwned() >= info.Last {
			continue // Its parent still has its range, and will pass the retention on.
		}
		store := best.GetStore()
		has := store.GetRetention()
		same := has.GetContentsMs() == settings.ContentsRetentionMs && has.GetHistoryMs() == settings.HistoryRetentionMs
		status.Shards = append(status.Shards, ShardRetention{
			ID: info.Id, InForce: has.GetRevision() > revision || best != nil && has.GetRevision() == revision && same,
			Epoch: store.GetEpoch(), Floor: date(store.GetFloorMs()), Clock: date(has.GetClockMs()),
		})
	}
	return status
}

func retentionIn(s *pb.Settings) Retention {
	return Retention{time.Duration(s.GetContentsRetentionMs()) * time.Millisecond, time.Duration(s.GetHistoryRetentionMs()) * time.Millisecond}
}

// SetRetention changes what the cluster keeps, and returns once every shard has committed that. A longer retention
// brings nothing back. It also sets the shards' clocks forward to this machine's, as far as their leaders' agree.
func (c *Client) SetRetention(ctx context.Context, change func(*Retention)) (status *RetentionStatus, err error) {
	m, err := manage.ChangeMap(ctx, c.pool, new(pb.MapChange))
	var settings *pb.Settings
	for err == nil && !m.Settings.EqualVT(settings) { // If they differ, another change of the map got in first.
		r := retentionIn(m.Settings)
		change(&r)
		for _, d := range [...]time.Duration{r.Contents, r.History} {
			if d != 0 && d < minRetention {
				return nil, fmt.Errorf("a retention is 0, for ever, or at least %s, not %s", minRetention, d)
			}
		}
		settings = m.Settings.CloneVT()
		settings.ContentsRetentionMs, settings.HistoryRetentionMs = r.Contents.Milliseconds(), r.History.Milliseconds()
		settings.RetentionRevision, settings.RetentionSetMs = settings.RetentionRevision+1, c.rt.Now().UnixMilli()
		version := m.Version
		if m, err = manage.ChangeMap(ctx, c.pool, &pb.MapChange{IfVersion: &version, Settings: settings}); errors.Is(err, link.ErrInvalid) && m.GetVersion() > version {
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	err = c.awaitCluster(ctx, func(s *pb.ClusterStatus) error {
		if s.GetMap().GetVersion() < m.Version {
			return errors.New("the retention is set, but the node has not heard of it")
		}
		status = retentionOf(s, settings.RetentionRevision)
		for _, shard := range status.Shards {
			if !shard.InForce {
				return fmt.Errorf("the retention is set, but shard %d has yet to commit it", shard.ID)
			}
		}
		return nil
	})
	return status, c.recorded(ctx, err)
}

// furthestReplica returns the status of the replica in a shard's group that has applied most, or nil.
func furthestReplica(s *pb.ClusterStatus, shard uint32) (best *pb.ReplicaStatus) {
	for _, node := range s.Nodes {
		for _, r := range node.Replicas {
			if r.Shard == shard && r.Joined && r.Applied >= best.GetApplied() {
				best = r
			}
		}
	}
	return best
}
