package node

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/replica"
	"github.com/ledgerlock/ledgerlock/internal/store"
)

// maxQueued bounds the calls that wait to be proposed in one group, in bytes.
const maxQueued = 16 << 20

// group is a shard, or the control group, as one node sees it.
type group struct {
	Id     uint32 // as in the messages
	info   atomic.Pointer[pb.ShardInfo]
	heir   atomic.Pointer[group] // a child that has taken its range over, even if the map doesn't say so yet
	node   *node
	guess  atomic.Uint32 // at the leader's node
	served atomic.Uint32 // the node that last answered a forwarded call
	named  atomic.Uint32 // as the leader, by the last node that said it wasn't; 0 if it knew none

	// These are set only if the node has a replica.
	replica   atomic.Pointer[replica.Replica]
	ledger    atomic.Pointer[ledger.Ledger]
	control   atomic.Pointer[pb.ControlState]
	rooting   atomic.Pointer[rooting]
	keyed     atomic.Int64 // when the shard last heard from the control group
	rotated   atomic.Int64 // when it last went from one generation to another
	figures   groupFigures
	reporting atomic.Bool  // to the control group
	retained  atomic.Int64 // when the shard's clock last moved, or later

	board     board
	readiness readiness
}

func newGroup(n *node, info *pb.ShardInfo) *group {
	g := &group{Id: info.Id, node: n}
	g.info.Store(info)
	g.guess.Store(info.Members[0].Node)
	return g
}

// Info is the group in the newest map that has it.
func (g *group) Info() *pb.ShardInfo { return g.info.Load() }

func (g *group) send(to uint32, m *raftpb.Message) {
	if f, err := newRaftFrame(g.Id, m); err != nil {
		g.node.stop(err)
	} else if p := g.node.peer(to); p != nil {
		p.sendRaft(f)
	}
}

// submit admits a call on the node that leads its group.
func (g *group) submit(c *call, b *batch) {
	r := g.replica.Load()
	switch {
	case r == nil: // it has just been deleted
		g.node.park(c)
	case g.unvouched(c):
	case g.undated(c.Request):
		c.Unavailable(undatedDetail)
	case c.Request.GetPrepare() != nil:
		g.prepare(c)
	case c.Request.GetList() != nil:
		g.list(c)
	case c.Request.GetFollow() != nil && g.Id != control.Group:
		g.serveFollow(c, c.Request.GetFollow())
	case g.premature(c.Request.GetSplit()):
		c.Answer(new(pb.Reply))
	case g.hasty(c.Request.GetInstallKeys(), r):
		c.Unavailable("shard %d first serves those who waited for its new leader", g.Id)
	case !c.Fits(r.Backlog(), maxQueued):
		c.Busy("the shard is overloaded")
	case c.Request.GetCommit() != nil && g.overdue():
		c.Unavailable("the keys of shard %d are long overdue, and it has not heard from the control group", g.Id)
	default:
		switch logged, err := g.admit(c.Request, r, &b.scratch); {
		case errors.Is(err, ledger.ErrAhead):
			c.Busy(err.Error())
		case errors.As(err, new(noRoomError)):
			c.Unavailable("%v", err)
		case err != nil:
			c.Fail(pb.Reply_INVALID, "%v", err)
		default:
			size := logged.SizeVT()
			c.Entry = slices.Grow(c.Entry[:0], size)[:size]
			_, _ = logged.MarshalToSizedBufferVT(c.Entry) // It has room, so it can't fail.
			c.Checksum = store.Checksum(c.Entry)
			b.add(g, c)
		}
	}
}

func (g *group) admit(request *pb.Request, r *replica.Replica, scratch *ledger.Scratch) (*pb.Request, error) {
	if g.Id != control.Group {
		if lacking := r.Lacking(); lacking != 0 && request.GetCommit() != nil {
			return g.admitWithoutRoom(request, lacking)
		}
		return g.ledger.Load().AdmitWith(scratch, request, &g.node.gate)
	}
	if control.Changes(request.GetControl()) {
		return &pb.Request{Call: request.Call}, nil
	}
	return nil, nil
}

// hasty reports whether new keys should wait for the requests that were sealed before the shard had this leader, or its
// last generation. The control group rotates on while a shard is down or slow, so its keys could close them all.
// An emergency is meant to, and never waits.
func (g *group) hasty(keyring *pb.Keyring, r *replica.Replica) bool {
	if keyring == nil || g.Id == control.Group || g.overdue() {
		return false
	}
	n, active := g.node, uint64(g.ledger.Load().Generation())
	justRotated := n.Runtime.Elapsed()-time.Duration(g.rotated.Load()) < min(2*n.election, n.period()/2)
	recent, emergency := r.Tenure() < 2*n.election || justRotated, keyring.InTurnSince > active
	return recent && !emergency && active > 0 && keyring.Active > active
}

func (n *node) period() time.Duration {
	return time.Duration(n.Map().Settings.RotateEveryMs) * time.Millisecond
}

// overdue reports whether the shard has missed several rotations. It reads no wall clock.
func (g *group) overdue() bool {
	return g.node.Runtime.Elapsed()-time.Duration(g.keyed.Load()) > 3*g.node.period()+time.Minute
}

// prepare answers a Prepare. It leaves an object that is not in memory to the disk's readers.
func (g *group) prepare(c *call) {
	l := g.ledger.Load()
	answer := func() {
		if err := l.Hint(c.Request, &c.Result); err != nil {
			g.readFailed(c, err)
		} else if c.Result.Readmit {
			g.node.park(c)
		} else {
			g.node.replyTo(c)
			c.Answer(c.Reply)
		}
	}
	if l.InMemory(c.Request.Object) {
		answer()
	} else {
		g.node.reads.add(c, answer)
	}
}

// readFailed handles an error of the store outside the replica's task.
func (g *group) readFailed(c *call, err error) {
	if errors.Is(err, store.ErrCorrupt) {
		if r := g.replica.Load(); r != nil {
			r.Damaged(err)
		}
	} else if !errors.Is(err, store.ErrClosed) {
		g.node.Logger.Error("cannot read the store", "shard", g.Id, "error", err)
	}
	g.node.park(c)
}
