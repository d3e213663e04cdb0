package replica

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/scrub"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
)

// A damaged store is quarantined, with all the segments that it may point into, and an empty one takes
// its place. That makes the replica stale, so it repairs itself. The damaged one may still be the best
// copy that there is, so it is deleted only once the replica has rejoined, and reinstated if no peer can help.

// retained is what a replica keeps until it has rejoined. Each state includes the one before it.
type retained byte

const (
	retainsNothing retained = iota
	// retainsSegments means that all segments are pinned, since they may hold what the store lacks.
	// Any quarantined store is kept too, but only as a source of rows.
	retainsSegments
	// retainsFallback means that the store that was quarantined last still opens, and is worth reinstating.
	retainsFallback
)

type damage struct {
	retained retained
	// strayPins says that the store has been opened again, so the shard may pin segments that the store has no rows for.
	strayPins  bool
	unreadable string        // This says why the store of a replica that is being salvaged does not open.
	former     *Former       // This is set in a replica that has been deleted, and is only being salvaged.
	blockedAt  uint64        // The store could not apply this entry, and could not be replaced. Otherwise it is 0.
	quietUntil time.Duration // Readers' reports of damage are ignored until this time.
	// quarantinedUntil is the time before which no store is reinstated. One that fails again at once is of more use as a source.
	quarantinedUntil  time.Duration
	quarantineReaders atomic.Int32 // This many transfers are reading a store that is quarantined.
	// salvagedUntil is the time before which none is reinstated, since a salvage reads it over many connections.
	salvagedUntil atomic.Int64
}

func (d *damage) retains() retained { return d.retained }

// noteRebuilt records that the store has all that the quarantined one had, so that one is no longer worth reinstating.
func (d *damage) noteRebuilt() { d.retained = retainsSegments }

// judgeDamage returns a report of damage if the member should give up its store for it.
func (m *member) judgeDamage(report error) error {
	if errors.As(report, new(blockedEntryError)) {
		return report
	}
	if m.Runtime.Elapsed() < m.replica.quietUntil && !m.replica.leaderless() {
		return nil
	}
	if m.replica.fitsNewStore() {
		return report
	}
	if m.fitness.noteDamage() {
		m.Logger.Error("going on with a damaged store, since the disk has no room for a new one beside it", "error", report)
	}
	m.replica.Scrubber.Note(m.state, report, false) // This has it reported again, until there is room.
	return nil
}

// leaderless reports whether the group has had no leader for longer than elections take.
func (r *Replica) leaderless() bool {
	return r.Leader() == 0 && r.Tenure() > scrub.ServingGrace*r.ElectionTimeout
}

// reinstateIfBetter puts the quarantined store back if it is of more use there, once nothing has replaced it.
func (r *Replica) reinstateIfBetter() error {
	due := r.Runtime.Elapsed() >= max(r.quarantinedUntil, time.Duration(r.salvagedUntil.Load()))
	if r.retained == retainsFallback && r.store.Load().Stored().Index == 0 && due && r.quarantineReaders.Load() == 0 {
		return r.reinstate()
	}
	return nil
}

// Damaged reports damage that a reader found in the store. Checksums have kept it out of every answer.
func (r *Replica) Damaged(err error) {
	if !r.Scrubber.TakesOn(err) {
		r.put(event{damaged: err})
	}
}

// openStore opens the store. One that was quarantined when the node stopped comes first, unless it has been replaced.
func (r *Replica) openStore() error {
	quarantined, err := store.Quarantined(r.Store)
	if err = errors.Join(err, store.FinishDelete(r.Store)); err == nil {
		err = r.orReplace(r.openInPlace())
	}
	if err != nil || len(quarantined) == 0 {
		return err
	}
	r.holdSegments()
	if r.store.Load().Stored().Index == 0 {
		err = r.reinstate()
		r.quietUntil = 0 // No peer has been asked since the start, so the next report of its damage counts.
	}
	return err
}

// holdSegments keeps all of the node's log until the replica has rejoined.
func (r *Replica) holdSegments() {
	r.Store.Log.PinAll()
	r.retained = max(r.retained, retainsSegments)
}

// reopenUncompacted takes a store whose compactions have met damage back to its last checkpoint, and goes on without them.
// It is then replaced like one in which a scrub has found damage: once the quorum can spare it.
func (r *Replica) reopenUncompacted(cause error) error {
	r.Logger.Error("going on without compactions, since they meet damage and the quorum needs this store", "error", cause)
	r.Close()
	r.strayPins = true
	c := r.Store
	c.Uncompacted = true
	if err := r.openAs(c); err != nil {
		return r.orReplace(err)
	}
	r.Scrubber.Note(r.store.Load(), cause, false)
	return nil
}

func (r *Replica) openInPlace() error { return r.openAs(r.Store) }

func (r *Replica) openAs(c store.Config) error {
	s, err := store.Open(c)
	if err != nil {
		return fmt.Errorf("cannot open %s: %w", r.Store.Dir, err)
	}
	r.store.Store(s)
	r.noteStored()
	if err := r.Scrubber.Opened(s); err != nil {
		r.Close()
		return fmt.Errorf("cannot check the contents of %s: %w", r.Store.Dir, err)
	}
	return r.noteInitialized()
}

// orReplace deals with the error of opening the store, if that is damage.
func (r *Replica) orReplace(err error) error {
	if !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	r.Close()
	if damaged, failure := store.OpenReadOnly(r.Store); failure == nil { // It can still be copied, so it must not pass a rollback on as damage.
		_, _, failure = r.Scrubber.FindOwed(damaged)
		if _ = damaged.Close(); failure != nil {
			return failure
		}
	}
	return r.quarantine(err, false)
}

func (r *Replica) quarantine(cause error, opens bool) error {
	if opens && r.retained == retainsFallback && r.store.Load().Stored().Index == 0 { // The replacement is damaged too, and holds nothing yet.
		return r.reinstate()
	}
	r.Logger.Error("putting a damaged store aside", "error", cause)
	r.Close()
	if err := store.Quarantine(r.Store); err != nil {
		return err
	}
	if r.Runtime.Elapsed() < r.quietUntil {
		r.quarantinedUntil = r.elections(scrub.ServingGrace)
	}
	r.blockedAt = 0
	if r.retained = retainsSegments; opens {
		r.retained = retainsFallback
	}
	return r.openInPlace()
}

// reinstate replaces a store that holds no entry.
func (r *Replica) reinstate() error {
	r.Logger.Warn("going back to a damaged store, since nothing has replaced it")
	r.Close()
	if err := store.Reinstate(r.Store); err != nil {
		return err
	}
	r.retained, r.quietUntil = retainsSegments, r.Runtime.Elapsed()+scrub.DamageTimeout*r.ElectionTimeout
	return r.orReplace(r.openInPlace())
}

// dropQuarantined deletes the damaged store, once another has taken its place, and lets go of the segments that the store does not need.
func (r *Replica) dropQuarantined() error {
	if r.retained == retainsNothing && !r.strayPins {
		return nil
	}
	r.retained, r.strayPins = retainsNothing, false
	return r.store.Load().DropQuarantined(r.Store)
}

// keepsQuorum reports whether the group has a leader, and would have no majority without this replica.
// Damage that no caller has met is not worth that, for as long as a peer may return.
func (r *Replica) keepsQuorum() bool {
	peers := r.peers()
	if r.leaderless() || len(peers) < 2 { // A smaller group never has one to spare.
		return false
	}
	joined := 0
	for _, m := range peers {
		if replicaIn(r.StatusOf(m.Node), r.shard).GetJoined() {
			joined++
		}
	}
	return 2*joined <= len(peers)+1
}

func (r *Replica) openQuarantined(c store.Config) (*store.Store, error) {
	s, err := store.OpenReadOnly(c)
	if err != nil || r.Shard().Parent == 0 {
		return s, err
	}
	if members, err := s.Value(membersName); members == nil && !r.hidesMembers(err) {
		return nil, errors.Join(fmt.Errorf("it lacks the shard's members: %w", errUninitialized), err, s.Close())
	}
	return s, nil
}
