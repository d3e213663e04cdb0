package anchoredlog

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// A node drops its links to anchors that are merely slow. If that write were not sampled, no node would learn that all are slow.
func TestAWriteThatSpansAnOutageIsTimedFromItsEnd(t *testing.T) {
	machine.NewWorld(t, 1).NewMachine("node").Do(pki.Identity{}, time.Minute, func(p *machine.Process) {
		l := New(p, nil, new(host.Pace))
		host.Sleep(p.Context(), p, time.Second)
		l.Submit(&Write{counter: 1, Done: func(*Write) {}})
		host.Sleep(p.Context(), p, 10*time.Second)
		l.NoteOutage()
		host.Sleep(p.Context(), p, 2*time.Second)
		l.Anchored(1)
		must.Equal(t, l.Sample().LastWrite.Round(time.Second), 2*time.Second)
	})
}
