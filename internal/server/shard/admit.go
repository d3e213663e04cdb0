package shard

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/cluster"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// maxQueued bounds the calls that wait to be proposed in one group, in bytes.
func (s *Set) maxQueued() int { return max(s.Budget/16, 1) }

// Handler takes over one kind of call on the node that leads its group. The replica is the group's.
type Handler func(g *Shard, r *replica.Replica, c *call.Call, b *Batch)

// submit passes a call to the handler of its kind, once the group is fit to serve it.
func (g *Shard) submit(c *call.Call, b *Batch) {
	r := g.replica.Load()
	switch {
	case c.Request.Object != "" && !g.set.Time.KnowsTime():
		c.Unavailable(cluster.UnknownTime)
	case r == nil: // It has just been deleted.
		g.set.Router.Park(c)
	case g.revocationsStale(c): // The map is on its way, and seldom more than a moment behind.
		g.set.Router.OldMap().Notify()
		c.Answer(&pb.Reply{Status: pb.Reply_BUSY, Detail: access.OldRevocations, RetryAfterMs: 2})
	case g.Id != control.Group && cluster.AwaitsDate(g.set.Map().Settings, g.ledger.Load().Epoch(), c.Request):
		c.Unavailable(cluster.DatePending)
	default:
		g.set.HandlerOf(c.Request)(g, r, c, b)
	}
}

// Prepare is the Handler that answers from the store, and proposes nothing.
func Prepare(g *Shard, _ *replica.Replica, c *call.Call, _ *Batch) { g.prepare(c, false) }

// ReadRecords is the Handler for a page of records.
func ReadRecords(g *Shard, _ *replica.Replica, c *call.Call, _ *Batch) { g.serveRecords(c) }

// List is the Handler for a page of objects, and for a ban, which is proposed.
func List(g *Shard, r *replica.Replica, c *call.Call, b *Batch) {
	if c.Request.IsBan() {
		Propose(g, r, c, b)
	} else {
		g.page(c, g.answerList)
	}
}

// Follow is the Handler for another node's watches.
func Follow(g *Shard, _ *replica.Replica, c *call.Call, _ *Batch) {
	if g.Id == control.Group {
		c.Fail(pb.Reply_INVALID, "the control group has no objects to follow")
	} else {
		g.watchers.Serve(c, c.Request.GetFollow())
	}
}

// Split is the Handler that proposes a split once enough of the new shard's replicas are ready.
func Split(g *Shard, r *replica.Replica, c *call.Call, b *Batch) {
	if g.splitNotReady(c.Request.GetSplit()) {
		c.Answer(new(pb.Reply))
	} else {
		Propose(g, r, c, b)
	}
}

// InstallKeys is the Handler that proposes new keys, unless they should wait.
func InstallKeys(g *Shard, r *replica.Replica, c *call.Call, b *Batch) {
	switch {
	case c.Request.GetInstallKeys().GetLevel() > g.set.Map().LevelInUse(): // This node's links may still lead to an older release.
		g.set.Router.OldMap().Notify()
		c.Busy("the leader has yet to learn of the feature level")
	case g.shouldDelayRotation(c.Request, r):
		c.Unavailable("shard %d first serves those who waited for its new leader", g.Id)
	default:
		Propose(g, r, c, b)
	}
}

// Commit is the Handler that proposes a commit, unless the shard's keys may have been retired.
func Commit(g *Shard, r *replica.Replica, c *call.Call, b *Batch) {
	switch {
	case g.shed(c, r):
	case g.awaitsPeers(r):
		g.set.Router.Park(c)
	case g.overdue():
		c.Unavailable("the keys of shard %d are long overdue, and it has not heard from the control group", g.Id)
	default:
		g.propose(c, r, b)
	}
}

// Propose is the Handler of a call that is decided in the order of the log, whether or not it adds to that.
func Propose(g *Shard, r *replica.Replica, c *call.Call, b *Batch) {
	if !g.shed(c, r) {
		g.propose(c, r, b)
	}
}

// shed answers a call for which the replica's queue has no room, and reports whether it has.
func (g *Shard) shed(c *call.Call, r *replica.Replica) bool {
	if c.Fits(r.Backlog(), g.set.maxQueued()) {
		return false
	}
	c.Busy("the shard is overloaded")
	return true
}

// propose adds a call to the batch in the form that it has in the log, unless it is turned away.
func (g *Shard) propose(c *call.Call, r *replica.Replica, b *Batch) {
	logged, err := g.admit(c.Request, r, b)
	if err == nil && hasQuota(c) {
		logged, err = g.withinQuota(c, logged, b)
		if err == nil {
			logged.Growth = g.meter.TakeGrowth(c.Caller.Name(), g.ledger.Load().Level() >= pb.Level4)
		}
	}
	if err != nil {
		g.turnAway(c, r, err)
		return
	}
	size := logged.SizeVT()
	c.Entry = slices.Grow(c.Entry[:0], size)[:size]
	_, _ = logged.MarshalToSizedBufferVT(c.Entry) // It has room, so it can't fail.
	c.Checksum = store.Checksum(c.Entry)
	g.set.turns.Admitted(c)
	b.add(g, c)
}

// turnAway takes over a call that can't be proposed now. In the first four cases it comes back at once, so it keeps its turn.
func (g *Shard) turnAway(c *call.Call, r *replica.Replica, err error) {
	switch {
	case errors.Is(err, errNeedsReader):
		g.submitFromReader(c)
	case errors.Is(err, errReadsFirst):
		g.submitAfterReading(c, r)
	case errors.Is(err, ledger.ErrRewrap):
		g.prepare(c, !errors.Is(err, errReseal))
	case errors.Is(err, ledger.ErrAhead):
		c.Busy(err.Error())
	default:
		g.set.turns.TurnAway(c)
		if errors.As(err, new(noRoomError)) {
			c.Unavailable("%v", err)
		} else if !answerOverQuota(c, err) {
			c.Fail(pb.Reply_INVALID, "%v", err)
		}
	}
}

func (g *Shard) admit(request *pb.Request, r *replica.Replica, b *Batch) (*pb.Request, error) {
	if g.Id != control.Group {
		if b.latestID == 0 {
			b.latestID = g.set.latestID()
		}
		if !b.mayRead && g.ledger.Load().ReadsFirst(request, b.latestID) {
			return nil, errReadsFirst
		}
		if lacking := r.Lacking(); lacking != 0 && request.GetCommit() != nil {
			return g.admitWithoutRoom(request, lacking, b)
		}
		if request.GetCommit().GetAttempt() > pb.MaxAttempt {
			return g.admitPastLastAttempt(request, b)
		}
		if request.WouldReseal && g.ledger.Load().RetiredInTurn(request.GetCommit()) {
			return g.admitRetired(request, b)
		}
		return g.ledger.Load().AdmitWith(&b.scratch, request, &g.set.admitEnv)
	}
	if control.Changes(request.GetControl()) || control.Records(request.GetAcknowledgements()) {
		return &pb.Request{Call: request.Call}, nil
	}
	return nil, nil
}

// scheduledRest is how long a shard keeps a generation before it takes one that no admin waits for, unless half a period is less.
const scheduledRest = 30 * time.Second

// shouldDelayRotation reports whether new keys should wait for the requests that were sealed before the shard had this leader, or its
// last generation. The control group rotates on while a shard is down or slow, so its keys could close them all.
// An emergency is meant to, and never waits.
func (g *Shard) shouldDelayRotation(request *pb.Request, r *replica.Replica) bool {
	keyring := request.GetInstallKeys()
	if keyring == nil || g.Id == control.Group || g.overdue() {
		return false
	}
	s, active := g.set, uint64(g.ledger.Load().Generation())
	rotated, rest := time.Duration(g.rotated.Load()), 2*s.Election
	if request.Unhurried && rotated != 0 && !g.ledger.Load().Held() { // A new epoch serves only once it has its keys.
		rest = max(rest, scheduledRest)
	}
	justRotated := s.Runtime.Elapsed()-rotated < min(rest, s.period()/2)
	recent, emergency := r.Tenure() < 2*s.Election || justRotated, keyring.InTurnSince > active
	return recent && !emergency && active > 0 && keyring.Active > active
}

func (s *Set) period() time.Duration {
	return time.Duration(s.Map().Settings.RotateEveryMs) * time.Millisecond
}

// overdue reports whether the shard has missed several rotations. It reads no wall clock.
func (g *Shard) overdue() bool {
	return g.silence().For > g.set.keyDeadline()
}

func (s *Set) keyDeadline() time.Duration { return 3*s.period() + time.Minute }

// prepare answers a Prepare, or a commit that needs new wraps. It leaves what is not in memory to the disk's readers.
// With rewrap, the reply also has the key of the commit's first wrap.
func (g *Shard) prepare(c *call.Call, rewrap bool) {
	l := g.ledger.Load()
	answer := func() {
		if err := l.Hint(c.Request, &c.Result); err != nil {
			g.ReadFailed(c, err)
		} else if c.Result.Readmit {
			g.set.Router.Park(c)
		} else {
			if g.set.replyTo(c); rewrap && c.Reply.Status == pb.Reply_OK {
				c.Reply.Contents = l.KeyForRewrap(c.Request)
			}
			c.Answer(c.Reply)
		}
	}
	if !rewrap && l.InMemory(c.Request.Object) {
		answer()
	} else {
		g.set.reads.add(c, answer)
	}
}

// ReadFailed handles an error of the store outside the replica's goroutine.
func (g *Shard) ReadFailed(c *call.Call, err error) {
	if errors.Is(err, store.ErrCorrupt) {
		if r := g.replica.Load(); r != nil {
			r.Damaged(err)
		}
	} else if !errors.Is(err, store.ErrClosed) && !errors.Is(err, ledger.ErrOvertaken) && !errors.Is(err, store.ErrSpent) {
		g.set.Logger.Error("cannot read the store", "shard", g.Id, "error", err)
	}
	g.set.Router.Park(c)
}

// revocationsStale reports whether a client's call was checked against a map from before the shard's last revocation.
func (g *Shard) revocationsStale(c *call.Call) bool {
	l := g.ledger.Load()
	return c.Caller.Checked() != 0 && l != nil && c.Caller.Checked() <= l.Revocations()
}

// noRoomError is why a shard turns a new commit away, with no verdict.
type noRoomError struct {
	shard uint32
	node  string
}

func (e noRoomError) Error() string {
	return fmt.Sprintf("shard %d takes no new commits until there is room: %s is short of disk space", e.shard, e.node)
}

// admitWithoutRoom admits only a commit whose ID has its answer already.
func (g *Shard) admitWithoutRoom(request *pb.Request, lacking uint32, b *Batch) (*pb.Request, error) {
	logged, err := g.admitRepeat(request, b)
	if errors.Is(err, ledger.ErrNotARepeat) {
		err = noRoomError{g.Id, g.set.Map().Node(lacking).GetName()}
	}
	return logged, err
}

// admitPastLastAttempt admits only a commit whose ID has its answer already, as it may have from an earlier release.
func (g *Shard) admitPastLastAttempt(request *pb.Request, b *Batch) (*pb.Request, error) {
	logged, err := g.admitRepeat(request, b)
	if errors.Is(err, ledger.ErrNotARepeat) {
		err = fmt.Errorf("an ID may have %d attempts: resolve it, and use a new one", pb.MaxAttempt)
	}
	return logged, err
}
