package e2e

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

// load is writers that each commit to an object of their own, one version after another.
// They use plain commits in a session, so that no retry hides a closure.
type load struct {
	cluster
	writers [8]writer
	// retiredBelow is the oldest key generation that has not been reported retired.
	retiredBelow atomic.Uint64
	stopping     atomic.Bool
	running      sync.WaitGroup
	stalls       *stallMeter
}

type writer struct {
	object    string
	commits   atomic.Int64
	committed []ledgerlock.Verdict
	closed    []ledgerlock.Verdict
	// stalledBefore is how long this process had been stalled in all when the writer's latest call began.
	stalledBefore time.Duration
}

func (w *writer) contents(version int) []byte {
	return fmt.Appendf(nil, "%s version %1000d", w.object, version)
}

func (c cluster) startLoad() *load {
	return c.startLoadAs(func() *ledgerlock.Client { return c.client() })
}

// startLoadAs calls a function for each writer's client.
func (c cluster) startLoadAs(client func() *ledgerlock.Client) *load {
	l := &load{cluster: c, stalls: meterStalls(c.t.Context())}
	for i := range l.writers {
		w := &l.writers[i]
		w.object = fmt.Sprintf("load/%d", i)
		session := must(client().Open(patient(c.t), w.object))
		l.running.Go(func() {
			for !l.stopping.Load() && l.commit(w, session) {
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	c.t.Cleanup(l.stop)
	l.progress()
	return l
}

func (l *load) commit(w *writer, session *ledgerlock.Session) bool {
	ctx, cancel := context.WithTimeout(l.t.Context(), patience)
	defer cancel()
	retiredBelow, version := l.retiredBelow.Load(), len(w.committed)+1
	// The reply to the last call chooses this call's keys, and it lies unread for as long as this process is stalled.
	began, stalled := time.Now(), l.stalls.total()
	unread := stalled - w.stalledBefore
	w.stalledBefore = stalled
	v, err := session.Commit(ctx, session.Head(), w.contents(version))
	switch {
	case l.t.Context().Err() != nil:
		return false
	case err == nil && v.Outcome == ledgerlock.Closed:
		if !l.outwaited(w, v, unread+time.Since(began)) {
			w.closed = append(w.closed, v)
		}
		return true
	case err != nil || v.Outcome != ledgerlock.Committed:
		l.t.Errorf("%s version %d: outcome %v, cause %v, error %v", w.object, version, v.Outcome, v.Cause, err)
		return false
	case uint64(v.Receipt.KeyGeneration) < retiredBelow:
		l.t.Errorf("%s version %d is sealed under generation %d, which was retired before it began", w.object, version, v.Receipt.KeyGeneration)
	}
	w.committed = append(w.committed, v)
	w.commits.Add(1)
	return true
}

// outwaited reports whether a call was closed because a stalled machine held it, or the reply before it, through two scheduled rotations.
func (l *load) outwaited(w *writer, v ledgerlock.Verdict, took time.Duration) bool {
	if n := len(w.committed); n > 0 && v.Closure.KeyGeneration < w.committed[n-1].Receipt.KeyGeneration+2 {
		return false
	}
	apart := l.rotateEvery / 2 // This is the least time between two, even on a shard that is catching up.
	return v.Closure.Reason == ledgerlock.KeyRetired && apart > 0 && took >= apart
}

// progress returns once every writer has begun and finished more commits.
func (l *load) progress() {
	l.t.Helper()
	var goals [len(l.writers)]int64
	for i := range goals {
		goals[i] = l.writers[i].commits.Load() + 10
	}
	for i, goal := range goals {
		eventually(l.t, l.writers[i].object+" advances", func() bool { return l.writers[i].commits.Load() >= goal || l.t.Failed() })
	}
	if l.t.Failed() {
		l.t.FailNow()
	}
}

func (l *load) stop() {
	l.stopping.Store(true)
	l.running.Wait()
}

// finish stops the load, and requires each history to be exactly the receipts that its writer got.
func (l *load) finish(closuresAllowed int) {
	l.t.Helper()
	l.finishAs(l.client(), closuresAllowed)
}

func (l *load) finishAs(reader *ledgerlock.Client, closuresAllowed int) {
	t := l.t
	t.Helper()
	l.stop()
	for i := range l.writers {
		w := &l.writers[i]
		if len(w.closed) > closuresAllowed {
			t.Errorf("%s had %d closures, the last %+v", w.object, len(w.closed), w.closed[len(w.closed)-1].Closure)
		}
		versions := 0
		for v, err := range reader.History(patient(t), w.object, 1) {
			check(t, err)
			if versions >= len(w.committed) || v.ID != w.committed[versions].ID || *v.Receipt != *w.committed[versions].Receipt {
				t.Fatalf("%s: version %d is not what its writer was told: %+v", w.object, versions+1, v.Receipt)
			}
			versions++
		}
		if versions != len(w.committed) {
			t.Fatalf("%s has %d versions, and its writer has %d receipts", w.object, versions, len(w.committed))
		}
		for _, version := range []int{1, versions/2 + 1, versions} {
			value, err := reader.GetVersion(patient(t), w.object, ledgerlock.Version(version))
			if err != nil || string(value.Contents) != string(w.contents(version)) {
				t.Fatalf("%s version %d holds %q, %v", w.object, version, value.Contents, err)
			}
		}
	}
}
