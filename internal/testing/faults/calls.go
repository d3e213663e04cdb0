package faults

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// calls are the mixed workload. Whatever they get back is in the record, so most ignore it.
var calls = []func(*appliance, context.Context){
	(*appliance).commitInSession, (*appliance).commitInSession,
	(*appliance).put, (*appliance).commit, (*appliance).prepareAndSubmit,
	(*appliance).read, (*appliance).read, (*appliance).readDifference, (*appliance).reconcile,
	(*appliance).retryOld, (*appliance).reuseOld,
	(*appliance).updateShared, (*appliance).raceOnID,
}

// anyCall makes a random call. Some give up so soon that their request is still on its way.
func (a *appliance) anyCall(ctx context.Context) {
	if a.random.IntN(8) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(a.random.IntN(4000))*time.Microsecond)
		defer cancel()
	}
	calls[a.random.IntN(len(calls))](a, ctx)
}

func (a *appliance) put(ctx context.Context) {
	a.begin()
	a.send(ctx, func(ctx context.Context, c check.Change) (ledgerlock.Verdict, error) { return a.client().Put(ctx, c) })
}

// commit expects the version that the appliance knows, or sometimes one that is yet to come.
func (a *appliance) commit(ctx context.Context) {
	expected := ledgerlock.Head{Version: a.known + ledgerlock.Version(a.random.IntN(5)/4)}
	a.begin()
	a.send(ctx, func(ctx context.Context, c check.Change) (ledgerlock.Verdict, error) {
		return a.client().Commit(ctx, expected, c)
	})
}

// prepareAndSubmit may send its request again from a later process, long after its session.
func (a *appliance) prepareAndSubmit(ctx context.Context) {
	if a.open(ctx) != nil {
		return
	}
	session := a.session
	var request *check.Request
	a.begin()
	a.send(ctx, func(ctx context.Context, c check.Change) (_ ledgerlock.Verdict, err error) {
		if request == nil {
			if request, err = session.Prepare(ctx, session.Head(), c); err != nil {
				return ledgerlock.Verdict{}, err
			}
		}
		return a.client().Submit(ctx, request)
	})
}

func (a *appliance) anyShared() string { return a.fleet.shared(a.random.IntN(sharedObjects)) }

func (a *appliance) read(ctx context.Context) {
	object := a.object
	if a.random.IntN(3) > 0 {
		object = a.anyShared()
	}
	var err error
	if a.random.IntN(2) == 0 {
		_, err = a.client().Head(ctx, object)
	} else {
		_, err = a.client().Get(ctx, object)
	}
	a.acknowledge(err)
}

// readDifference reads the appliance's own object, with what it last read as the base. That may have been lost since, or is damaged here.
func (a *appliance) readDifference(ctx context.Context) {
	if base := a.lastRead.Contents; len(base) > 0 && a.random.IntN(8) == 0 {
		base[a.random.IntN(len(base))]++
	}
	var err error
	a.lastRead, err = a.client().GetSince(ctx, a.object, a.lastRead.Head(), a.lastRead.Contents)
	a.acknowledge(err)
}

// reconcile opens a new session, which settles the intents on disk.
func (a *appliance) reconcile(ctx context.Context) {
	a.session = nil
	if a.open(ctx) == nil {
		const recent = 8
		applied := ledgerlock.Head{Version: max(a.session.Head().Version, recent) - recent}
		_ = a.session.MissedSince(ctx, applied, func(ledgerlock.Verdict, error) {})
	}
}

// retryOld asks again about a change that committed, maybe many rotations and sessions ago.
func (a *appliance) retryOld(ctx context.Context) {
	switch old := a.done[a.random.IntN(len(a.done))]; {
	case old.Object == "":
	case a.random.IntN(2) == 0:
		_, _ = a.client().Put(ctx, old)
	case a.random.IntN(2) == 0:
		_, _ = a.client().Commit(ctx, ledgerlock.Head{Version: a.known}, old)
	default:
		_, _ = a.client().Lookup(ctx, old.Object, old.ID)
	}
}

func (a *appliance) reuseOld(ctx context.Context) {
	if old := a.done[a.random.IntN(len(a.done))]; old.Object != "" {
		old.Contents, old.Once = old.Contents[:len(old.Contents)-1], 0
		_, _ = a.client().Put(ctx, old)
	}
}

// updateShared makes contents that depend on the version before.
func (a *appliance) updateShared(ctx context.Context) {
	id, err := a.process.Load().library.NewID(ctx)
	if err != nil {
		return
	}
	c := check.Change{Object: a.anyShared(), ID: id, Contents: id[:], Once: a.random.Uint64() | 1}
	for range 1 + a.random.IntN(2) {
		_, _ = a.client().Update(ctx, c, func(current ledgerlock.Value) ([]byte, error) {
			return fmt.Appendf(nil, "%s after %x", id, check.Fingerprint(current.Contents)), nil
		})
	}
}

// raceOnID uses an ID that others are using at the same time: with the same contents, with other
// contents, and to close it.
func (a *appliance) raceOnID(ctx context.Context) {
	id := a.fleet.rollout.Load()
	if id == nil || a.random.IntN(12) == 0 {
		fresh, err := a.process.Load().library.NewID(ctx)
		if err != nil {
			return
		}
		id = &fresh
		a.fleet.rollout.Store(id)
	}
	c := check.Change{Object: a.anyShared(), ID: *id, Contents: make([]byte, a.random.IntN(2))}
	switch a.random.IntN(6) {
	case 0:
		_, _ = a.client().Resolve(ctx, c.Object, c.ID)
	case 1:
		_, _ = a.client().Lookup(ctx, c.Object, c.ID)
	case 2:
		_, _ = a.client().Commit(ctx, ledgerlock.Head{}, c)
	default:
		_, _ = a.client().Put(ctx, c)
	}
}
