package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/clock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Status is the cluster as one node sees it. A Problem is empty where all is well.
type Status struct {
	Cluster string         `json:"cluster"`
	Nodes   []NodeStatus   `json:"nodes"`
	Anchors []AnchorStatus `json:"anchors"`
	Shards  []ShardStatus  `json:"shards"` // The first, with ID 0, is the control group.
	Keys    KeyStatus      `json:"keys"`
	// Level is the feature level in use. UpgradeUnfinished is set while that is below this release's,
	// which is a problem only below the previous release's.
	Level             uint32 `json:"level"`
	UpgradeUnfinished bool   `json:"upgrade_unfinished,omitempty"`

	// Zones is empty if no machine has one. LeaderZone is where the leaders are kept, if anywhere.
	Zones      []ZoneLoss `json:"zones,omitempty"`
	LeaderZone string     `json:"leader_zone,omitempty"`

	BrokenLinks []BrokenLink `json:"broken_links,omitempty"`
	Removals    []Removal    `json:"unfinished_removals,omitempty"`
	// AccessUnconfirmed is set while a restored cluster serves only its first admin. See ConfirmAccess.
	AccessUnconfirmed bool `json:"access_unconfirmed,omitempty"`

	// RetryGap is the time in which each client gains a retry, and RetryDepth how many an idle client may make at once.
	// They follow from the fleet's size and the nodes' cores.
	RetryGap   time.Duration `json:"retry_gap_ns"`
	RetryDepth int           `json:"retry_depth"`
}

// NodeStatus is one node.
type NodeStatus struct {
	Name        string        `json:"name"`
	Address     string        `json:"address"`
	Zone        string        `json:"zone,omitempty"`
	Leaving     bool          `json:"leaving,omitempty"` // Leaving is set while the node is being removed.
	Problem     string        `json:"problem,omitempty"`
	Silent      bool          `json:"silent,omitempty"`  // Silent is set if the node does not answer at all.
	Unknown     bool          `json:"unknown,omitempty"` // Unknown is set if its Problem is only that it has not finished its tests in time.
	New         bool          `json:"new,omitempty"`     // New is set from the node's addition until its first start.
	AnchorSet   string        `json:"anchor_set,omitempty"`
	Incarnation uint64        `json:"incarnation"`
	Connections int           `json:"connections"`
	CPU         time.Duration `json:"cpu_ns"` // CPU is the processor time that the node's process has used so far.
	MemoryBytes uint64        `json:"memory_bytes"`
	// ClockSkew is how far its clock is ahead of the cluster's time. It is 0 while they are within 30 seconds.
	ClockSkew time.Duration `json:"clock_skew_ns,omitempty"`
	// TurnsClientsAway is set if it has had no room for a client in the last few seconds.
	TurnsClientsAway bool `json:"turns_clients_away,omitempty"`
	// CallsByDatagram and CallsOverTLS count its clients' calls since it started. NoDatagrams says why it serves none, if so.
	CallsByDatagram uint64 `json:"calls_by_datagram"`
	CallsOverTLS    uint64 `json:"calls_over_tls"`
	NoDatagrams     string `json:"no_datagrams,omitempty"`
	// Slow is set while it is much slower than its peers, or has lately been. It then leads nothing that they can.
	Slow *Slowness `json:"slow,omitempty"`

	Release       string          `json:"release,omitempty"`
	Uptime        time.Duration   `json:"uptime_ns"`
	DiskBytes     uint64          `json:"disk_bytes"` // DiskBytes is the size of the file system that holds the data directory.
	DiskFreeBytes uint64          `json:"disk_free_bytes"`
	Latency       []LatencyBucket `json:"latency,omitempty"` // Latency covers the commits of the node's clients since it started.

	// DiskReserveBytes is the space that commits and copies leave free. ShortOfSpace is set while the node has less.
	DiskReserveBytes uint64 `json:"disk_reserve_bytes"`
	ShortOfSpace     bool   `json:"short_of_space,omitempty"`

	// Of its connected clients and admins, the one whose certificate expires first.
	ExpiringClient string    `json:"expiring_client,omitempty"`
	ClientExpires  time.Time `json:"client_expires_at,omitzero"`
}

// LatencyBucket counts the commits that took longer than the bucket before allows, and at most UpTo.
type LatencyBucket struct {
	UpTo  time.Duration `json:"up_to_ns"` // UpTo is 0 in the last bucket, which has no bound.
	Count uint64        `json:"count"`
}

// AnchorStatus is one anchor, as the nodes that use it see it. It has a Problem unless it has synced its disk for each of them
// since the status began.
type AnchorStatus struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	Set     string `json:"set,omitempty"`
	Silent  bool   `json:"silent,omitempty"` // Silent is set if some of its nodes answer, and none of them reaches it.
	Problem string `json:"problem,omitempty"`
	// Unknown is set if its Problem is only that it has not synced in time. It may be stalled, or only slow.
	Unknown bool `json:"unknown,omitempty"`
	// Slow is set while it is much slower than the others of its set.
	Slow *Slowness `json:"slow,omitempty"`
}

// ShardStatus is one shard.
type ShardStatus struct {
	ID            uint32          `json:"id"`
	Serving       bool            `json:"serving"`
	Problem       string          `json:"problem,omitempty"`
	Leader        string          `json:"leader,omitempty"`
	KeyGeneration KeyGeneration   `json:"key_generation"`
	Replicas      []ReplicaStatus `json:"replicas"`
	// Unknown is set if it has not answered in time. Serving is then false, although the shard may only be slow.
	Unknown bool `json:"unknown,omitempty"`
	// HotRate is its calls a second, if it has long had too many for moving leaders to even out. Otherwise it is 0.
	HotRate int `json:"hot_rate,omitempty"`
	// SplitFrom is the shard that serves its objects until a split has finished making it, and then 0.
	SplitFrom uint32 `json:"split_from,omitempty"`
}

// ReplicaStatus is one replica of a shard.
type ReplicaStatus struct {
	Node    string `json:"node"`
	Joined  bool   `json:"joined"`
	New     bool   `json:"new,omitempty"` // New is set while a move or a split is still making the replica.
	Problem string `json:"problem,omitempty"`
	Term    uint64 `json:"term"`
	Applied uint64 `json:"applied"`
	Last    uint64 `json:"last"`
	Commits uint64 `json:"commits"` // Commits counts those that it has answered as leader since its node started.
	// CopiedBytes is set while it copies from a peer or a backup, and says how far it is.
	CopiedBytes *uint64 `json:"copied_bytes,omitempty"`
	// Damage is what its store has been found to have, while the replica goes on until it can be rebuilt.
	Damage string `json:"damage,omitempty"`
	// DamagedVersions counts the versions whose contents it can't read, and that no peer has supplied so far.
	DamagedVersions uint64 `json:"damaged_versions,omitempty"`
	// Seeking is set while it has damaged contents, and some node that may have the last copy has yet to be asked.
	Seeking bool `json:"seeking,omitempty"`
	// Unread is set if CheckStores has ended before the replica had read all of its store.
	Unread bool `json:"unread,omitempty"`
}

// Name is what messages call the shard.
func (s ShardStatus) Name() string {
	if s.ID == 0 {
		return "control group"
	}
	return fmt.Sprint("shard ", s.ID)
}

// Status describes the cluster.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	m, err := manage.TestedStatus(ctx, c.pool, 0)
	if err != nil {
		return nil, err
	}
	return c.statusOf(m), nil
}

func (c *Client) statusOf(m *pb.ClusterStatus) *Status {
	s := &Status{Cluster: c.cluster.String(), Keys: KeyStatus{
		Active: KeyGeneration(m.GetKeyGeneration()), RetiredBelow: KeyGeneration(m.GetRetiredBelow()),
		RotateEvery: time.Duration(m.GetMap().GetSettings().GetRotateEveryMs()) * time.Millisecond,
	}}
	s.Level = m.GetMap().LevelInUse()
	s.UpgradeUnfinished = s.Level < pb.Level
	s.AccessUnconfirmed = m.GetMap().GetAccess().GetUnconfirmed()
	tries := m.GetMap().Tries()
	s.RetryGap, s.RetryDepth = tries.Gap(), int(tries.Depth)
	if m.GetRotatedMs() != 0 {
		s.Keys.RotatedAt = time.UnixMilli(m.RotatedMs).UTC()
	}
	for _, info := range m.GetMap().GetNodes() {
		node := nodeStatus(info, pb.ByID(m.Nodes, info.Id))
		node.New = m.Map.IsNew(info.Name)
		if anchors := m.Map.AnchorsOf(info); len(anchors) > 0 {
			node.AnchorSet = anchors[0].GetSet()
		}
		s.Nodes = append(s.Nodes, node)
	}
	s.warnOfLastAddress(m)
	for _, info := range m.GetMap().GetAnchors() {
		s.Anchors = append(s.Anchors, anchorStatus(m, info))
	}
	s.Zones, s.LeaderZone = m.ZoneLosses(), m.GetMap().GetSettings().GetLeaderZone()
	s.BrokenLinks, s.Removals = brokenLinks(m), unfinishedRemovals(m)
	for _, info := range m.GetMap().GetShards() {
		s.Shards = append(s.Shards, shardStatus(m, info))
	}
	return s
}

// warnOfLastAddress keeps the node that has moved last from being ok, for as long as the next move could strand idle clients.
func (s *Status) warnOfLastAddress(m *pb.ClusterStatus) {
	nodes := m.GetMap().GetNodes()
	if len(nodes) == 0 {
		return
	}
	latest := slices.MaxFunc(nodes, func(a, b *pb.NodeInfo) int { return cmp.Compare(a.MovedMs, b.MovedMs) })
	moved, report := &s.Nodes[slices.Index(nodes, latest)], pb.ByID(m.Nodes, latest.Id)
	now, within := time.UnixMilli(report.GetClockMs()-report.GetClockSkewMs()), link.ChecksInWithin(m.Map.MayHaveDistantClients())
	if moved.Problem != "" || now.Sub(time.UnixMilli(latest.MovedMs)).Abs() >= within {
		return
	}
	for _, last := range nodes {
		if wait := (pb.News{Map: m.Map, Now: now, HeardWithin: within}).MustStay(last.Id); wait > 0 && !last.Leaving {
			moved.Problem = fmt.Sprintf("it serves, but idle clients may know only the address of %s: don't move that node for %s", last.Name, (wait + time.Second).Truncate(time.Second))
		}
	}
}

func nodeStatus(info *pb.NodeInfo, n *pb.NodeStatus) NodeStatus {
	f := n.GetFigures()
	s := NodeStatus{
		Name: info.Name, Address: info.Address, Zone: info.Zone, Leaving: info.Leaving, Problem: link.Printable(n.GetProblem()), Incarnation: n.GetIncarnation(),
		Connections: int(n.GetConnections()), CPU: time.Duration(n.GetCpuUs()) * time.Microsecond, MemoryBytes: n.GetMemoryBytes(),
		Release: link.Printable(f.GetRelease()), Uptime: time.Duration(f.GetUptimeMs()) * time.Millisecond,
		DiskBytes: f.GetDiskBytes(), DiskFreeBytes: f.GetDiskFreeBytes(), DiskReserveBytes: f.GetDiskReserveBytes(), ShortOfSpace: f.GetShortOfSpace(),
		Slow: slowness(n.GetSlowness()), Silent: n.GetClockMs() == 0, Unknown: n.GetUnknown(), TurnsClientsAway: f.GetTurnsClientsAway(),
		CallsByDatagram: f.GetDatagrams().GetCalls(), CallsOverTLS: f.GetConnectionCalls(), NoDatagrams: link.Printable(f.GetDatagrams().GetOff()),
	}
	s.Problem = cmp.Or(s.Problem, n.ExpiryProblem(n.GetIdentity().GetExpiresMs()))
	if missing := n.GetIdentity().GetMissingRootKeys(); len(missing) > 0 && s.Problem == "" {
		s.Problem = link.Printable("it serves, but could not start again: its folder lacks the root key " + strings.Join(missing, ", "))
	}
	if why := n.GetIdentity().GetUnreadable(); why != "" && s.Problem == "" {
		s.Problem = link.Printable("it serves, but could not start again: " + why)
	}
	if s.ClockSkew = time.Duration(n.GetClockSkewMs()) * time.Millisecond; s.ClockSkew != 0 && s.Problem == "" {
		s.Problem = clock.Describe(s.ClockSkew)
	}
	if s.ShortOfSpace && !strings.Contains(s.Problem, "short of disk space") { // A node names a shortage of inodes itself.
		if s.Problem != "" {
			s.Problem += "; "
		}
		s.Problem += fmt.Sprintf("it is short of disk space, with %d MiB free and a reserve of %d MiB: make room, or set a retention", s.DiskFreeBytes>>20, s.DiskReserveBytes>>20)
	}
	s.Unknown = s.Unknown && !s.ShortOfSpace
	if first := n.GetIdentity(); first.GetClientExpiresMs() > 0 {
		s.ExpiringClient, s.ClientExpires = first.Client, time.UnixMilli(first.ClientExpiresMs).UTC()
	}
	for _, b := range f.GetCommit().GetBuckets() {
		s.Latency = append(s.Latency, LatencyBucket{time.Duration(b.UpToUs) * time.Microsecond, b.Count})
	}
	return s
}

func anchorStatus(m *pb.ClusterStatus, info *pb.AnchorInfo) AnchorStatus {
	review := m.ReviewAnchor(m.Map, info.Name)
	risk := cmp.Or(m.Map.LevelProblem(m.AnchorLevel(info.Name)), m.AnchorRisk(m.Map, info.Name))
	return AnchorStatus{
		Name: info.Name, Address: info.Address, Zone: info.Zone, Set: info.Set, Silent: review.Reported && !review.Answers,
		Problem: anchorProblem(review, risk), Slow: anchorSlowness(m, info.Name),
		Unknown: review.Problem == "" && len(review.Unproven) > 0,
	}
}

func anchorProblem(review pb.AnchorReview, risk string) string {
	var problem string
	switch {
	case review.OK():
		problem = risk
	case !review.Reported:
		problem = "no node that uses it answers"
	case review.Problem == "":
		problem = fmt.Sprintf("for %s: it has yet to sync its disk, and may be stalled or only slow", strings.Join(review.Unproven, ", "))
	default:
		problem = fmt.Sprintf("for %s: %s", strings.Join(review.Troubled, ", "), review.Problem)
	}
	return link.Printable(problem)
}

func shardStatus(m *pb.ClusterStatus, info *pb.ShardInfo) ShardStatus {
	shard := pb.ByID(m.Shards, info.Id)
	s := ShardStatus{
		ID: info.Id, Serving: shard.GetServing(), Unknown: shard.GetUnknown(), Problem: link.Printable(shard.GetProblem()),
		Leader: pb.ByID(m.Map.Nodes, shard.GetLeader()).GetName(), KeyGeneration: KeyGeneration(shard.GetKeyGeneration()),
	}
	for _, member := range info.Members {
		replica := ReplicaStatus{Node: pb.ByID(m.Map.Nodes, member.Node).GetName(), Problem: "its node does not report it"}
		for _, r := range pb.ByID(m.Nodes, member.Node).GetReplicas() {
			if r.Shard == info.Id {
				replica = ReplicaStatus{
					Node: replica.Node, Joined: r.Joined, Problem: link.Printable(r.Problem),
					Term: r.Term, Applied: r.Applied, Last: r.Last, Commits: r.Figures.GetCommits(), CopiedBytes: r.CopiedBytes,
					Damage: link.Printable(r.Store.GetDamage()), DamagedVersions: r.Store.GetUnmended(), Seeking: r.Store.GetSeeking(),
				}
				s.HotRate = max(s.HotRate, int(r.Figures.GetHotRate()))
				if r.Figures.GetNoRoom() && s.Problem == "" {
					s.Problem = "it takes no new commits: too many of its nodes are short of disk space"
				}
				if r.Leader && r.Figures.GetOverdue() && s.Problem == "" {
					s.Problem = "it refuses commits: its key is long overdue, and it has not heard from the control group"
				}
			}
		}
		replica.New = member.Joining || info.Unborn
		s.Replicas = append(s.Replicas, replica)
	}
	if info.Unborn {
		s.SplitFrom = info.Parent
	}
	return s
}
