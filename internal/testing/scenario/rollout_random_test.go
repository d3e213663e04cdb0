package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
)

// simulatedWorld runs each of the model's commands on a new machine, whose clock is wrong too.
type simulatedWorld struct {
	*cluster
	random  *rand.Rand
	watcher *client
}

type simulatedProcess struct{ *pending[bool] }

func (p simulatedProcess) Kill() { p.client.process.Kill() }

func (p simulatedProcess) Wait(share float64) bool {
	p.client.cluster.RunUntil(time.Duration(share*float64(300*time.Millisecond)), func() bool { return p.done })
	return p.done && p.result && p.err == nil
}

func (w simulatedWorld) skew() time.Duration {
	return time.Duration(w.random.Int64N(int64(2*time.Hour))) - time.Hour
}

func (w simulatedWorld) clientOf(profile int) *client {
	who := adminID
	if profile > 0 {
		who = pki.Identity{Role: pki.Client, Name: fmt.Sprint("team", profile), Write: []string{rollouts.Profiles[profile]}, Rollouts: true}
	}
	k := w.newClientOf([]string{w.nodes[w.random.IntN(len(w.nodes))].Name}, who, w.NewDisk("state"))
	k.Skew = w.skew()
	return k
}

func (w simulatedWorld) Start(c rollouts.Command) rollouts.Process {
	k := w.clientOf(c.Profile)
	return simulatedProcess{begin(k, func(ctx context.Context) (bool, error) {
		switch c.Verb {
		case rollouts.Abort:
			report, err := k.AbortRollout(ctx, ledgerlock.RolloutQuery{ID: c.ID})
			for _, o := range report.Objects {
				err = errors.Join(err, o.Cause)
			}
			return report.Aborted, err
		case rollouts.Revert:
			_, err := k.RevertRollout(ctx, ledgerlock.RolloutQuery{ID: c.Reverts}, c.ID, 40)
			return true, err
		}
		_, err := k.Rollout(ctx, ledgerlock.Rollout{
			ID: c.ID, Prefix: c.Prefix, Contents: []byte(c.Contents), Objects: c.Objects, All: len(c.Objects) == 0,
			IncludeDeleted: true, PlanOnly: c.Verb == rollouts.Plan, Rate: 40,
		})
		return true, err
	})}
}

func (w simulatedWorld) NewID() ledgerlock.ID {
	k := w.clientOf(0)
	defer k.process.Kill()
	return get(k, k.NewID)
}

// Commit gets no verdict for an ID that the leader's clock finds too far ahead. Such a request has been turned away.
func (w simulatedWorld) Commit(object string, v rollouts.Version) {
	k := w.clientOf(0)
	defer k.process.Kill()
	verdict := get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
		if v.Contents == "" {
			return k.Delete(ctx, object, withID(v.ID))
		}
		return k.Put(ctx, object, []byte(v.Contents), withID(v.ID))
	})
	if verdict.Outcome == ledgerlock.Unknown && !errors.Is(verdict.Cause, ledgerlock.ErrInvalid) {
		w.t.Fatal(verdict)
	}
}

func (w simulatedWorld) HasPlan(id ledgerlock.ID) bool { return w.Head(proof.PlanRoot(id)) > 0 }

func (w simulatedWorld) Head(object string) ledgerlock.Version {
	return get(w.watcher, func(ctx context.Context) (ledgerlock.Head, error) { return w.watcher.Head(ctx, object) }).Version
}

func (w simulatedWorld) Read(object string, version ledgerlock.Version) rollouts.Version {
	value, err := begin(w.watcher, func(ctx context.Context) (ledgerlock.Value, error) { return w.watcher.GetVersion(ctx, object, version) }).wait()
	if !errors.Is(err, ledgerlock.ErrDeleted) {
		must.Do(err)
	}
	return rollouts.Version{ID: value.Verdict.ID, Contents: string(value.Contents)}
}

// The flag -seed gives other runs.
func TestNoPlanReplacesALaterVersionWhateverTheClocksSay(t *testing.T) {
	for i := range uint64(4) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			c := newCluster(t, func(m *pb.ClusterMap) { m.Shards = control.Place(m.Nodes, 4, 3) })
			w := simulatedWorld{c, rand.New(rand.NewPCG(*seed, i)), c.newClientOn(adminID, c.NewDisk("state"))}
			setClocks := func() { each(c.servers(), func(s *server) { s.Skew = w.skew() }) }
			setClocks()
			c.RunFor(time.Second)
			n := rollouts.Play(t, w, w.random.Uint64(), 150, func() {
				switch dice := w.random.IntN(60); {
				case dice < 4:
					setClocks()
				case dice == 4:
					c.nodes[w.random.IntN(len(c.nodes))].restart()
				}
			})
			if t.Logf("%+v", n); n.Committed == 0 || n.Hotfixes == 0 {
				t.Fatal("the run checked too little")
			}
		})
	}
}
