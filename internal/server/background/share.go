// Package background gives a node's copies, scrubs, compactions, collection and upkeep one share of its disk and processors.
//
// Such work goes in steps, and rests after each one. All jobs together get at most the time of one goroutine, and less when
// the node's commits wait for their writes. The measure is the time that a step took, whether it computed or waited
// for the disk, so the share needs no setting for the machine.
//
// A node has one Share, which any goroutine may use. A Job holds nothing, so one that hangs or is abandoned stops no other.
package background

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Priority is a job's weight when the share is divided.
type Priority int

const (
	// Routine is for splits, moves, backups, scrubs, compactions and collection.
	Routine Priority = 1
	// Repair is for a replica that its group lacks, though the group still has a quorum.
	Repair Priority = 4
	// Awaited is for work without which a shard serves nobody. It never rests, and leaves little to the others.
	Awaited Priority = 28
)

const (
	// A commit's write is quick if this many would fit in an election time-out. A longer one divides the share,
	quickWrites = 15
	// by up to these.
	maxRoutineDivisor, maxRepairDivisor = 4, 2
	// maxQuickJobs is how many jobs may take long steps side by side. A write may have to wait behind a step of each.
	maxQuickJobs = 2
)

// Share is a node's allowance for background work.
type Share struct {
	rt host.Runtime
	// maxRest keeps every job moving, and a copy's peer from giving up on it.
	maxRest   time.Duration
	writeTime func() time.Duration

	mu     sync.Mutex
	active []*Job
	// slowWrite is the longest that has lately been seen, at slowWriteAt. The writes between two steps are quick again.
	slowWrite, slowWriteAt time.Duration
}

// NewShare returns a share. WriteTime says how long the node's commits now wait for their writes.
func NewShare(rt host.Runtime, electionTimeout time.Duration, writeTime func() time.Duration) *Share {
	return &Share{rt: rt, maxRest: electionTimeout, writeTime: writeTime}
}

// divisor is what the time of one goroutine is divided by. The caller holds the lock.
func (s *Share) divisor(priority Priority, now, write time.Duration) float64 {
	if write >= s.slowWrite || now-s.slowWriteAt > 2*s.maxRest {
		s.slowWrite, s.slowWriteAt = write, now
	}
	limit := float64(maxRoutineDivisor)
	if priority >= Repair {
		limit = maxRepairDivisor
	}
	return min(max(quickWrites*float64(s.slowWrite)/float64(s.maxRest), 1), limit)
}

// Job is one stream of steps.
type Job struct {
	share *Share
	// These are guarded by the share's lock. The job counts in the division until a little after its rest.
	priority    Priority
	activeUntil time.Duration
	leftQuick   bool
}

// NewJob returns a job, which takes nothing until its first step.
func (s *Share) NewJob() *Job { return &Job{share: s} }

// Charge notes a step that has just ended, and returns how long the job should rest.
func (j *Job) Charge(priority Priority, busy time.Duration) (rest time.Duration) {
	s := j.share
	now, write := s.rt.Elapsed(), s.writeTime()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active = append(slices.DeleteFunc(s.active, func(other *Job) bool { return other == j || other.activeUntil < now }), j)
	j.priority = priority
	var total Priority
	for _, job := range s.active {
		total += job.priority
	}
	divisor := s.divisor(priority, now, write)
	if j.leftQuick = divisor == 1 && len(s.active) <= maxQuickJobs; priority != Awaited {
		rest = min(time.Duration(float64(busy)*divisor*float64(total)/float64(priority))-busy, max(s.maxRest, busy))
	}
	j.activeUntil = now + rest + min(2*busy, s.maxRest) + s.maxRest/4
	return rest
}

// LeftWritesQuick reports whether the node's writes were quick at the end of the job's last step, with few other jobs. It is false before the first.
func (j *Job) LeftWritesQuick() bool {
	j.share.mu.Lock()
	defer j.share.mu.Unlock()
	return j.leftQuick
}

// End gives the job's part to the others at once. Otherwise many short jobs would leave most of the share unused.
func (j *Job) End() {
	j.share.mu.Lock()
	defer j.share.mu.Unlock()
	j.activeUntil = -1
}

// Rest is Charge, and then that rest, unless ctx ends first. Even a rest of 0 lets waiting goroutines run.
func (j *Job) Rest(ctx context.Context, priority Priority, busy time.Duration) {
	host.Sleep(ctx, j.share.rt, min(j.Charge(priority, busy), j.share.maxRest))
}
