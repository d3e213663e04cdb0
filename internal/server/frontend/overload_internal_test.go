package frontend

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestANodeIsOverloadedWhileALoopStaysBehind(t *testing.T) {
	s := &Server{Config: Config{Pace: host.NewPace(host.Real, 0)}}
	l, other := &loop{Server: s}, &loop{Server: s}
	poll := func(l *loop, after time.Duration, full bool) (overloaded bool) {
		l.now += after
		l.notePoll(full)
		return s.Pace.Overloaded()
	}
	must.Equal(t, poll(l, time.Hour, true), false) // One burst is no overload, however long the loop has slept.
	must.Equal(t, poll(l, time.Second, true), true)
	must.Equal(t, poll(other, time.Second, false), true)
	must.Equal(t, poll(l, time.Second, true), true)
	must.Equal(t, poll(l, 0, false), false)
}
