package replica

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/server/background"
	"github.com/ledgerlock/ledgerlock/internal/server/health"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Sizes trade memory and restart time for fewer writes. They are in bytes, for a whole node.
type Sizes struct {
	Segment    int // This is the size of one file of the log.
	Checkpoint int // This many bytes of entries gather in memory before the stores take them.
	Keep       int // This many bytes of the latest entries always stay in memory, for slow followers.
	// Objects is not in bytes. It is how many each store keeps in memory, and 0 means the store's default.
	Objects int
}

// DefaultSizes suit a server.
var DefaultSizes = Sizes{Segment: 32 << 20, Checkpoint: 192 << 20, Keep: 96 << 20}

// Config is what a replica runs on.
type Config struct {
	Runtime host.Runtime
	Logger  *slog.Logger
	Log     *anchoredlog.Log
	Store   store.Config
	// Share is this replica's part of the node's sizes, which falls as the node gains replicas.
	Share func() Sizes
	// Shard is the group as the newest map has it.
	Shard func() *pb.ShardInfo
	// Settled is called, again and again, while this replica leads a group that is as a version of the shard asks.
	Settled func(version uint64)
	// Ready is called, again and again, while this replica of an uninitialized shard has nearly all that its parent has for it.
	Ready func(replica uint64)
	// ElectionTimeout is the shortest silence after which a follower campaigns.
	ElectionTimeout time.Duration
	// Timeout is ElectionTimeout, or more while the node is overloaded or its links are slow. Raft ticks by it.
	Timeout func() time.Duration
	// Health knows how quick this node and its peers are.
	Health *health.Judge
	// Background is the node's share for copies, scrubs and collection.
	Background *background.Share
	// CollectLog has the segments that nobody needs deleted, though perhaps not all at once.
	CollectLog func() error
	// Planting bounds the seeds that the node takes in at a time.
	Planting *host.Semaphore
	// Machine opens the state machine, each time that the replica joins its group.
	Machine func(*store.Store) (Machine, error)
	// IsRead reports whether a call only reads an object.
	IsRead func(Call) bool
	// Drop takes back a call that this replica won't answer. Its request may still take effect.
	Drop func(Call)
	// Send passes a message to a node, or drops it. It never waits.
	Send func(node uint32, m *raftpb.Message)
	// Dial connects to a node for a transfer. The caller calls release.
	Dial func(node uint32) (conn *transport.Conn, release func(), err error)
	// Seeds is where a part of a backup may be put, and Ours says whether one is from this cluster.
	Seeds host.Dir
	Ours  func(*pb.Part) (cluster, life bool)
	// LacksDate reports whether the node's map is too old to say which life of the cluster this is.
	LacksDate func() bool
	// NewerRetention returns a contents retention that the map has and the log has not brought yet, or nil.
	NewerRetention func() *time.Duration
	// KnowsMap reports whether the node's map has at least a version, and a revision of the retentions.
	KnowsMap func(version, retentionRevision uint64) bool
	// StatusOf asks a node about itself, and returns nil if it does not answer.
	StatusOf func(node uint32) *pb.NodeStatus
	// Map returns the node's newest map.
	Map func() *pb.ClusterMap
	// Changed is called when Leader changes.
	Changed func()
}

// env is what every part of a replica shares: the node's services, and which replica this is. It never changes.
type env struct {
	Config
	shard uint32
	id    uint64
}

// peers returns the other members of the group, as the map has it.
func (e *env) peers() []*pb.Member {
	return slices.DeleteFunc(slices.Clone(e.Shard().Members), func(m *pb.Member) bool { return m.Replica == e.id })
}

func (e *env) elections(n int) time.Duration {
	return e.Runtime.Elapsed() + time.Duration(n)*e.ElectionTimeout
}

// poll waits for a condition, for up to an election time-out.
func (e *env) poll(ctx context.Context, done func() bool) {
	for end := e.Runtime.Elapsed() + e.ElectionTimeout; !done() && e.Runtime.Elapsed() < end; {
		if !host.Sleep(ctx, e.Runtime, e.ElectionTimeout/300) {
			return
		}
	}
}
