package replica

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/background"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Both ends of a copy rest after each frame, within their nodes' shares for background work.
// The source decides when a copy is too urgent for that, and says so in the frame.

const (
	// unhurriedRate bounds a copy that no group is short of, in bytes a second. It leaves room on a slow network too.
	unhurriedRate = 96 << 20
	// frameRate stands for the work on a frame that other goroutines do, such as encrypting it, in bytes a second.
	frameRate = 1 << 30
	// A copy does not rest while it has read less than this many times what its shard has gained since the cut.
	// So each round is well shorter than the one before.
	minLead = 3
	// shortStep is what a copy reads at once while commits may be waiting behind it. A shorter one would waste much of a disk's rate.
	shortStep = transferFrame / 4
)

// pacing is what a replica's member tells its copies.
type pacing struct {
	grown      atomic.Int64 // This is the weight of all the entries that it has applied.
	recovering atomic.Bool  // Its group has a quorum, and waits for this member to apply what is committed.
}

// copyPacer is one end of a copy.
type copyPacer struct {
	runtime  host.Runtime
	job      *background.Job
	priority background.Priority
	began    time.Duration // The work on the current frame began then.
}

func (e *env) newCopyPacer(routine bool) copyPacer {
	p := copyPacer{runtime: e.Runtime, job: e.Background.NewJob(), priority: background.Repair}
	if routine {
		p.priority = background.Routine
	}
	return p
}

// begin says that the work on a frame begins. Waiting for the network is no work.
func (p *copyPacer) begin() { p.began = p.runtime.Elapsed() }

// rest follows the work on a frame.
func (p *copyPacer) rest(ctx context.Context, urgency pb.Transfer_Urgency, size int) {
	busy := p.runtime.Elapsed() - p.began + time.Duration(size)*time.Second/frameRate
	switch urgency {
	case pb.Transfer_AWAITED:
		p.job.Charge(background.Awaited, busy)
	case pb.Transfer_OUTRUN:
		p.job.Charge(p.priority, busy)
	default:
		p.job.Rest(ctx, p.priority, busy)
	}
}

// sourcePacer is the end that sends.
type sourcePacer struct {
	copyPacer
	replica       *Replica
	request       *pb.TransferRequest
	splitSnapshot bool  // The parent has given up the range that is being copied.
	grownAt       int64 // This is what the replica had applied at the start.
	read          int64 // This is about how much of the store and the log has been read.
	urgent        bool  // The last frame was too urgent for a rest.
	step          int   // About this much was read for the current frame. It is 0 unless nextStep has chosen it.
}

func (r *Replica) newSourcePacer(request *pb.TransferRequest) *sourcePacer {
	return &sourcePacer{copyPacer: r.newCopyPacer(request.Unhurried), replica: r, request: request, grownAt: r.grown.Load()}
}

// nextStep returns how many bytes of rows to read for the next frame. A rest does nothing for a commit that waits behind a step.
func (p *sourcePacer) nextStep() int {
	if p.step = shortStep; p.urgent || p.job.LeftWritesQuick() {
		p.step = transferFrame
	}
	return p.step
}

// mark gives a frame its urgency.
func (p *sourcePacer) mark(frame *pb.Transfer) {
	r, request := p.replica, p.request
	p.splitSnapshot = p.splitSnapshot || frame.Offer.GetBequest()
	p.read, p.step = p.read+int64(cmp.Or(p.step, transferFrame)), 0
	// For one time-out the group may only be electing a leader.
	leaderless := r.Leader() == 0 && r.Tenure() > r.Timeout() && !r.recovering.Load()
	switch {
	case p.splitSnapshot, leaderless && !request.Unhurried && request.Heir == nil:
		frame.Urgency = pb.Transfer_AWAITED
	case request.Promise.GetReplica() == 0: // A backup has nothing to catch up with.
	case p.read < minLead*(r.grown.Load()-p.grownAt):
		frame.Urgency = pb.Transfer_OUTRUN
	}
	p.urgent = frame.Urgency != pb.Transfer_NONE
}

// rest follows the sending of a frame.
func (p *sourcePacer) rest(ctx context.Context, frame *pb.Transfer) {
	rt, size := p.runtime, frame.SizeVT()
	p.copyPacer.rest(ctx, frame.Urgency, size)
	limited := p.request.Unhurried && !p.request.OwnRate
	if early := p.began + time.Duration(size)*time.Second/unhurriedRate - rt.Elapsed(); early > 0 && limited && frame.Urgency == pb.Transfer_NONE {
		host.Sleep(ctx, rt, early)
	}
}

// claimNode runs on each tick. While callers wait for this member to start or to apply, background work leaves it the machine.
func (m *member) claimNode() {
	leads := m.raft.BasicStatus().Lead == m.id
	m.replica.recovering.Store(leads && m.applier.midEntry())
	if electing := m.replica.Leader() == 0 && m.replica.Tenure() <= m.Timeout(); electing || leads && m.applier.lags() {
		m.recovery.Charge(background.Awaited, 0)
	}
}
