package replica

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/background"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestACopyRestsOnlyWhileItIsWellAheadOfItsShard(t *testing.T) {
	for name, c := range map[string]struct {
		asker  uint64
		behind pb.Transfer_Urgency
	}{"a replica": {1, pb.Transfer_OUTRUN}, "a backup": {0, pb.Transfer_NONE}} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(Config{
				Runtime: host.Real, Background: background.NewShare(host.Real, time.Second, nil), Timeout: func() time.Duration { return time.Hour },
			}, new(pb.Promise))
			r.grown.Add(100 * transferFrame) // What came before the cut does not count.
			pacer := r.newSourcePacer(&pb.TransferRequest{Promise: &pb.Promise{Replica: c.asker}})
			next := func() pb.Transfer_Urgency {
				frame := new(pb.Transfer)
				pacer.mark(frame)
				return frame.Urgency
			}
			must.Equal(t, next(), pb.Transfer_NONE)
			r.grown.Add(transferFrame)
			must.Equal(t, next(), c.behind)
			must.Equal(t, next(), pb.Transfer_NONE)
		})
	}
}

func TestACopyTakesLongStepsOnlyWhileWritesAreQuickOrItIsUrgent(t *testing.T) {
	var write time.Duration
	r := newReplica(Config{
		Runtime: host.Real, Timeout: func() time.Duration { return time.Hour },
		Background: background.NewShare(host.Real, time.Hour, func() time.Duration { return write }),
	}, new(pb.Promise))
	pacer := r.newSourcePacer(&pb.TransferRequest{Promise: &pb.Promise{Replica: 1}})
	step := func() int {
		size := pacer.nextStep()
		pacer.mark(new(pb.Transfer))
		pacer.job.Charge(pacer.priority, 0)
		return size
	}
	must.Equal(t, step(), shortStep)
	write = time.Hour
	must.Equal(t, step(), transferFrame)
	must.Equal(t, step(), shortStep)
	r.grown.Add(transferFrame) // Four long steps would be well ahead of this.
	must.Equal(t, step(), shortStep)
	must.Equal(t, step(), transferFrame)
}
