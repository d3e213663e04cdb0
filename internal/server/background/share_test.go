package background

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const election, step = 300 * time.Millisecond, 2 * time.Millisecond

// node is a clock that stands still, and the time of a commit's write.
type node struct {
	host.Runtime
	now, write time.Duration
}

func (n *node) Elapsed() time.Duration { return n.now }

func (n *node) share() *Share {
	return NewShare(n, election, func() time.Duration { return n.write })
}

func TestJobsDivideTheTimeOfOneTaskByPriority(t *testing.T) {
	n := new(node)
	s := n.share()
	repair, backup := s.NewJob(), s.NewJob()
	must.Equal(t, repair.Charge(Repair, step), 0)
	must.Equal(t, backup.Charge(Routine, step), 4*step)
	must.Equal(t, repair.Charge(Repair, step), step/4)

	n.now += election // The backup has ended, or hangs.
	must.Equal(t, repair.Charge(Repair, step), 0)
}

func TestSlowWritesShrinkTheShareForAWhile(t *testing.T) {
	for priority, rest := range map[Priority]time.Duration{Routine: 3 * step, Repair: step, Awaited: 0} {
		n := &node{write: time.Hour}
		job := n.share().NewJob()
		must.Equal(t, job.Charge(priority, step), rest)
		n.write, n.now = 0, election
		must.Equal(t, job.Charge(priority, step), rest)
		n.now += 2 * election
		must.Equal(t, job.Charge(priority, step), 0)
	}
}

func TestAwaitedWorkGoesFirstAndStopsNoOther(t *testing.T) {
	s := new(node).share()
	awaited, repair, backup := s.NewJob(), s.NewJob(), s.NewJob()
	repair.Charge(Repair, step)
	must.Equal(t, awaited.Charge(Awaited, step), 0)
	must.Equal(t, repair.Charge(Repair, step), 7*step)
	must.Equal(t, backup.Charge(Routine, election/2), election)
}
