package link

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

type stoppedClock struct{ host.Runtime }

func (stoppedClock) Elapsed() time.Duration { return 0 }

func TestACallThatEndsInTheMiddleOfATryNamesItsLastRefusal(t *testing.T) {
	const refusal = "the disk is full"
	for want, c := range map[string]*conn{
		"no leader": {trouble: errors.New("no leader")},
		"slow disk": {holdUp: "slow disk"},
		"serve":     {trouble: errors.New(`the node cannot serve: "the disk is full"`)},
	} {
		w := &Call{pool: &Pool{core: core{rt: stoppedClock{}}}, tries: 1, request: new(pb.Request), reply: &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: refusal}}
		w.replied.Store(true)
		ctx, cancel := context.WithCancel(t.Context())
		if _, _, err := w.Advance(ctx); err != nil {
			t.Fatal(err)
		}
		w.pausing, w.conn = false, c
		w.replied.Store(false)
		cancel()
		_, _, err := w.Advance(ctx)
		if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), want) || strings.Count(err.Error(), refusal) != 1 {
			t.Errorf("got %v, want %q and the refusal once", err, want)
		}
	}
}
