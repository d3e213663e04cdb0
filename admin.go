package ledgerlock

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// Status is the cluster as one node sees it. A Problem is empty where all is well.
type Status struct {
	Cluster string         `json:"cluster"`
	Nodes   []NodeStatus   `json:"nodes"`
	Anchors []AnchorStatus `json:"anchors"`
	Shards  []ShardStatus  `json:"shards"` // the first, with ID 0, is the control group
	Keys    KeyStatus      `json:"keys"`
}

// KeyStatus is the rotation's progress. Active is 0 if the control group doesn't answer.
type KeyStatus struct {
	Active       KeyGeneration `json:"key_generation"`
	RetiredBelow KeyGeneration `json:"retired_below"` // every shard has moved past the generations below this one
	RotatedAt    time.Time     `json:"rotated_at,omitzero"`
	RotateEvery  time.Duration `json:"rotate_every_ns"`
}

// NodeStatus is one node.
type NodeStatus struct {
	Name        string        `json:"name"`
	Address     string        `json:"address"`
	Zone        string        `json:"zone,omitempty"`
	Leaving     bool          `json:"leaving,omitempty"` // it is being removed
	Problem     string        `json:"problem,omitempty"`
	Incarnation uint64        `json:"incarnation"`
	Connections int           `json:"connections"`
	CPU         time.Duration `json:"cpu_ns"` // used by its process so far
	MemoryBytes uint64        `json:"memory_bytes"`

	Release       string          `json:"release,omitempty"`
	Uptime        time.Duration   `json:"uptime_ns"`
	DiskBytes     uint64          `json:"disk_bytes"` // of the file system that holds its data directory
	DiskFreeBytes uint64          `json:"disk_free_bytes"`
	Latency       []LatencyBucket `json:"latency,omitempty"` // of its clients' commits, since it started

	// Of its connected clients and admins, the one whose certificate expires first.
	ExpiringClient string    `json:"expiring_client,omitempty"`
	ClientExpires  time.Time `json:"client_expires_at,omitzero"`
}

// LatencyBucket counts the commits that took longer than the bucket before allows, and at most UpTo.
type LatencyBucket struct {
	UpTo  time.Duration `json:"up_to_ns"` // 0 in the last, which has no bound
	Count uint64        `json:"count"`
}

// AnchorStatus is one anchor, as the nodes that use it see it.
type AnchorStatus struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Problem string `json:"problem,omitempty"`
}

// ShardStatus is one shard.
type ShardStatus struct {
	ID            uint32          `json:"id"`
	Serving       bool            `json:"serving"`
	Problem       string          `json:"problem,omitempty"`
	Leader        string          `json:"leader,omitempty"`
	KeyGeneration KeyGeneration   `json:"key_generation"`
	Replicas      []ReplicaStatus `json:"replicas"`
	// SplitFrom is the shard that serves its objects until a split has finished making it, and then 0.
	SplitFrom uint32 `json:"split_from,omitempty"`
}

// ReplicaStatus is one replica of a shard.
type ReplicaStatus struct {
	Node    string `json:"node"`
	Joined  bool   `json:"joined"`
	New     bool   `json:"new,omitempty"` // a move or a split is still making it
	Problem string `json:"problem,omitempty"`
	Term    uint64 `json:"term"`
	Applied uint64 `json:"applied"`
	Last    uint64 `json:"last"`
	Commits uint64 `json:"commits"` // that it has answered as leader, since its node started
}

// Healthy reports whether every shard serves and every replica has joined.
func (s *Status) Healthy() bool {
	return len(s.Shards) > 0 && !slices.ContainsFunc(s.Shards, func(shard ShardStatus) bool {
		return !shard.Serving || slices.ContainsFunc(shard.Replicas, func(r ReplicaStatus) bool { return !r.Joined })
	})
}

// Status describes the cluster. It needs an admin's profile.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	reply, err := c.administer(ctx, &pb.Request{Call: &pb.Request_ClusterStatus{ClusterStatus: &pb.ClusterStatusCall{}}})
	if err != nil {
		return nil, err
	}
	m := reply.ClusterStatus
	s := &Status{Cluster: c.cluster.String(), Keys: KeyStatus{
		Active: KeyGeneration(m.GetKeyGeneration()), RetiredBelow: KeyGeneration(m.GetRetiredBelow()),
		RotateEvery: time.Duration(m.GetMap().GetSettings().GetRotateEveryMs()) * time.Millisecond,
	}}
	if m.GetRotatedMs() != 0 {
		s.Keys.RotatedAt = time.UnixMilli(m.RotatedMs).UTC()
	}
	for _, info := range m.GetMap().GetNodes() {
		s.Nodes = append(s.Nodes, nodeStatus(info, byID(m.Nodes, info.Id)))
	}
	for _, info := range m.GetMap().GetAnchors() {
		s.Anchors = append(s.Anchors, AnchorStatus{info.Name, info.Address, anchorProblem(m, info.Name)})
	}
	for _, info := range m.GetMap().GetShards() {
		s.Shards = append(s.Shards, shardStatus(m, info))
	}
	return s, nil
}

// byID returns the message with an ID, or nil.
func byID[M interface{ GetId() uint32 }](list []M, id uint32) (found M) {
	if i := slices.IndexFunc(list, func(m M) bool { return m.GetId() == id }); i >= 0 {
		found = list[i]
	}
	return found
}

func nodeStatus(info *pb.NodeInfo, n *pb.NodeStatus) NodeStatus {
	f := n.GetFigures()
	s := NodeStatus{
		Name: info.Name, Address: info.Address, Zone: info.Zone, Leaving: info.Leaving, Problem: printable(n.GetProblem()), Incarnation: n.GetIncarnation(),
		Connections: int(n.GetConnections()), CPU: time.Duration(n.GetCpuUs()) * time.Microsecond, MemoryBytes: n.GetMemoryBytes(),
		Release: printable(f.GetRelease()), Uptime: time.Duration(f.GetUptimeMs()) * time.Millisecond,
		DiskBytes: f.GetDiskBytes(), DiskFreeBytes: f.GetDiskFreeBytes(),
	}
	if missing := n.GetIdentity().GetMissingRootKeys(); len(missing) > 0 && s.Problem == "" {
		s.Problem = printable("it serves, but could not start again: its folder lacks the root key " + strings.Join(missing, ", "))
	}
	if first := n.GetIdentity(); first.GetClientExpiresMs() > 0 {
		s.ExpiringClient, s.ClientExpires = first.Client, time.UnixMilli(first.ClientExpiresMs).UTC()
	}
	for _, b := range f.GetCommit().GetBuckets() {
		s.Latency = append(s.Latency, LatencyBucket{time.Duration(b.UpToUs) * time.Microsecond, b.Count})
	}
	return s
}

func anchorProblem(m *pb.ClusterStatus, name string) string {
	var problem string
	var users []string
	reported := false
	for _, node := range m.Nodes {
		for _, a := range node.Anchors {
			if reported = reported || a.Name == name; a.Name == name && a.Problem != "" {
				problem, users = a.Problem, append(users, byID(m.Map.Nodes, node.Id).GetName())
			}
		}
	}
	switch {
	case !reported:
		return "no node that uses it answers"
	case problem == "":
		return ""
	}
	return printable(fmt.Sprintf("for %s: %s", strings.Join(users, ", "), problem))
}

func shardStatus(m *pb.ClusterStatus, info *pb.ShardInfo) ShardStatus {
	shard := byID(m.Shards, info.Id)
	s := ShardStatus{
		ID: info.Id, Serving: shard.GetServing(), Problem: printable(shard.GetProblem()),
		Leader: byID(m.Map.Nodes, shard.GetLeader()).GetName(), KeyGeneration: KeyGeneration(shard.GetKeyGeneration()),
	}
	for _, member := range info.Members {
		replica := ReplicaStatus{Node: byID(m.Map.Nodes, member.Node).GetName(), Problem: "its node does not report it"}
		for _, r := range byID(m.Nodes, member.Node).GetReplicas() {
			if r.Shard == info.Id {
				replica = ReplicaStatus{
					Node: replica.Node, Joined: r.Joined, Problem: printable(r.Problem),
					Term: r.Term, Applied: r.Applied, Last: r.Last, Commits: r.Figures.GetCommits(),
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

func (c *Client) administer(ctx context.Context, request *pb.Request) (*pb.Reply, error) {
	reply, err := c.pool.Call(ctx, request)
	if err != nil {
		return nil, err
	}
	return reply, statusError(reply)
}

// RotateKeys makes a new key generation active, and returns it once the old one is retired on every shard.
// An emergency rotation also skips the announced key, which closes the requests in flight. It needs an admin's profile.
func (c *Client) RotateKeys(ctx context.Context, emergency bool) (KeyGeneration, error) {
	keys, err := c.awaitKeys(ctx, func(k KeyStatus) bool { return k.Active != 0 })
	if err != nil {
		return 0, fmt.Errorf("asking the control group for its keys: %w", err)
	}
	active, goal := keys.Active, keys.Active+1
	if emergency {
		goal++
	}
	// A scheduled rotation may get in first. That is as good as a plain one, but leaves the announced key in use.
	for active < goal {
		rotate := &pb.RotateKeys{From: uint64(active), Emergency: emergency}
		reply, err := c.administer(ctx, &pb.Request{Call: &pb.Request_RotateKeys{RotateKeys: rotate}})
		if err != nil {
			return 0, err
		}
		if active = KeyGeneration(reply.Control.GetKeyring().GetActive()); uint64(active) <= rotate.From {
			return 0, fmt.Errorf("the control group did not rotate from key generation %d", rotate.From)
		}
	}
	if _, err := c.awaitKeys(ctx, func(k KeyStatus) bool { return k.RetiredBelow >= active }); err != nil {
		return active, fmt.Errorf("key generation %d is active, but some shard has not retired the older ones: %w", active, err)
	}
	return active, nil
}

func (c *Client) awaitKeys(ctx context.Context, done func(KeyStatus) bool) (KeyStatus, error) {
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, 250*time.Millisecond) {
		s, err := c.Status(ctx)
		if err != nil {
			return KeyStatus{}, err
		}
		if done(s.Keys) {
			return s.Keys, nil
		}
		host.Sleep(ctx, c.rt, pause)
	}
}
