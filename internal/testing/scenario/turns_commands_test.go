package scenario

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// asCommand makes one call with a client of its own, on another's machine and state directory.
func asCommand[T any](k *client, call func(context.Context, *ledgerlock.Client) (T, error)) T {
	return get(k, func(ctx context.Context) (T, error) {
		command := must.Get(ledgerlock.New(&ledgerlock.Profile{Credentials: k.cluster.issue(applianceID), Addresses: []string{"a"}}, func(s *setup.Client) {
			s.Runtime, s.Network, s.Dir, s.OnState = k.process, k.process, k.process.Dir(k.disk), (*intent.Directory).UseForCommand
		}))
		defer func() { must.Do(command.Close()) }()
		return call(ctx, command)
	})
}

// commitsOfACommandLoop returns how many of nine tries commit beside a near writer.
func commitsOfACommandLoop(t *testing.T, roundTrip time.Duration) (commits int) {
	c := newCluster(t)
	c.contend("near", 0, func(ctx context.Context, k *client) error {
		host.Sleep(ctx, k.process, 100*time.Millisecond)
		return byPut(ctx, k)
	})
	far := c.newClient()
	far.Delay, far.DialTime = roundTrip, roundTrip
	for range 9 {
		head := asCommand(far, func(ctx context.Context, k *ledgerlock.Client) (ledgerlock.Head, error) { return k.Head(ctx, object) })
		v := asCommand(far, func(ctx context.Context, k *ledgerlock.Client) (ledgerlock.Verdict, error) {
			return k.Commit(ctx, object, head, []byte("far"))
		})
		if v.Outcome == ledgerlock.Committed {
			commits++
		}
	}
	return commits
}

func TestADistantLoopOfCommandsGetsItsTurn(t *testing.T) {
	for _, roundTrip := range []time.Duration{200 * time.Millisecond, 600 * time.Millisecond} {
		must.Equal(t, commitsOfACommandLoop(t, roundTrip) >= 3, true)
	}
}

func TestALoopOfCommandsThatOutlastsATurnCommits(t *testing.T) {
	var broken error
	if commitsOfACommandLoop(t, 1200*time.Millisecond) == 0 {
		broken = errors.New("no try has committed")
	}
	known.Issue(t, "shell-loop-starves", broken)
}

func TestCommandsThatExpectAFutureVersionGetNoTurn(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	for range 4 {
		asCommand(k, func(ctx context.Context, k *ledgerlock.Client) (ledgerlock.Verdict, error) {
			return k.Commit(ctx, object, ledgerlock.Head{Version: 99}, nil)
		})
	}
	must.Equal(t, c.a.figures().Turns, 0)
}
