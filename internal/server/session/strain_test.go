package session

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv/envtest"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestNodeIsStrainedWhileCommitsAreLaterThanUsual(t *testing.T) {
	var l lateness
	now, usual := time.Hour, time.Millisecond
	after := func(took ...time.Duration) (strained bool) {
		for _, d := range took {
			l.count(d)
		}
		now += strainWindow
		return l.judge(now, func() time.Duration { return usual })
	}
	must.Equal(t, after(), false)
	must.Equal(t, after(5*time.Millisecond, 10*time.Millisecond), false)
	must.Equal(t, after(5*time.Millisecond, 45*time.Millisecond), true)
	usual = 30 * time.Millisecond // The crowd itself has raised this.
	must.Equal(t, after(45*time.Millisecond), true)
	must.Equal(t, after(5*time.Millisecond), false)

	now += time.Minute // Now it is so without a crowd, as between distant sites.
	must.Equal(t, after(), false)
	must.Equal(t, after(45*time.Millisecond), false)
}

func TestHandshakesDoNotGiveWayJustAfterAPeerIsLost(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		s := &Set{Env: r.Env, rounds: host.NewPace(r.Runtime, host.PaceConfig{})}
		s.rounds.NoteOverload(true)
		r.Health.Hear(2, new(pb.HealthReport), r.Runtime.Elapsed())
		r.Sleep(r.Election / 2)
		must.Equal(t, s.strain(), transport.Overloaded)
		r.Sleep(r.Election)
		must.Equal(t, s.strain(), transport.Unstrained)
		r.Sleep(5 * time.Second)
		must.Equal(t, s.strain(), transport.Overloaded)
	})
}
