package replica

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
)

// A damaged store is put aside, with all the segments that it may point into, and an empty one takes
// its place. That makes the replica stale, so it repairs itself. The damaged one may still be the best
// copy that there is, so it is deleted only once the replica has rejoined, and put back if no peer can help.

// damageTimeout is how many election time-outs a replica lives with damage that no peer could mend.
const damageTimeout = 200

type damage struct {
	holding    bool          // All segments are pinned, since they may hold what the store lacks.
	opens      bool          // The store that was set aside is worth putting back.
	pastDamage bool          // No source can send all contents, so the repair accepts placeholders for the rest.
	unreadable string        // This says why the store of a replica that is being salvaged does not open.
	former     *Former       // This is set in a replica that has been deleted, and is only being salvaged.
	stuckAt    uint64        // The store could not apply this entry, and could not be replaced. Otherwise it is 0.
	quietUntil time.Duration // Readers' reports of damage are ignored until this time.
	// stayAside is the time before which no store is put back. One that fails again at once is of more use as a source.
	stayAside   time.Duration
	asideUsers  atomic.Int32  // This many transfers are reading a store that is aside.
	nextRebuild time.Duration // No rebuild begins before this time.
}

// judgeDamage returns a report of damage if the member should give up its store for it.
func (m *member) judgeDamage(report error) error {
	if errors.As(report, new(stuckError)) {
		return report
	}
	if m.Runtime.Elapsed() < m.quietUntil && !m.leaderless() {
		return nil
	}
	if m.fitsNewStore() {
		return report
	}
	if !m.unsound {
		m.Logger.Error("going on with a damaged store, since the disk has no room for a new one beside it", "error", report)
	}
	m.unsound = true
	m.note(m.state, report, false) // This has it reported again, until there is room.
	return nil
}

// leaderless reports whether the group has had no leader for longer than elections take.
func (r *Replica) leaderless() bool {
	return r.Leader() == 0 && r.Tenure() > servingGrace*r.ElectionTimeout
}

// mayPutBack reports whether the store that is aside is of more use in its place, once nothing has replaced it.
func (r *Replica) mayPutBack() bool {
	return r.opens && r.store.Load().Stored().Index == 0 && r.Runtime.Elapsed() >= r.stayAside && r.asideUsers.Load() == 0
}

// Damaged reports damage that a reader found in the store. Checksums have kept it out of every answer.
func (r *Replica) Damaged(err error) {
	if !r.mendable(err) {
		r.put(event{damaged: err})
	}
}

// openStore opens the store. One that was aside when the node stopped comes first, unless it has been replaced.
func (r *Replica) openStore() error {
	asides, err := store.Asides(r.Store)
	if err == nil {
		err = r.orReplace(r.openInPlace())
	}
	if err != nil || len(asides) == 0 {
		return err
	}
	r.holdSegments()
	if r.store.Load().Stored().Index == 0 {
		err = r.putBack()
		r.quietUntil = 0 // No peer has been asked since the start, so the next report of its damage counts.
	}
	return err
}

// holdSegments keeps all of the node's log until the replica has rejoined.
func (r *Replica) holdSegments() {
	r.Store.Log.PinAll()
	r.holding = true
}

// reopenUncompacted takes a store whose compactions have met damage back to its last checkpoint, and goes on without them.
// It is then replaced like one in which a scrub has found damage: once the quorum can spare it.
func (r *Replica) reopenUncompacted(cause error) error {
	r.Logger.Error("going on without compactions, since they meet damage and the quorum needs this store", "error", cause)
	r.Close()
	c := r.Store
	c.Uncompacted = true
	if err := r.openAs(c); err != nil {
		return r.orReplace(err)
	}
	r.note(r.store.Load(), cause, false)
	return nil
}

func (r *Replica) openInPlace() error { return r.openAs(r.Store) }

func (r *Replica) openAs(c store.Config) error {
	s, err := store.Open(c)
	if err != nil {
		return fmt.Errorf("cannot open %s: %w", r.Store.Dir, err)
	}
	r.store.Store(s)
	r.Log.wal.Stored(r.shard, s.Stored().Index)
	r.suspect(s)
	return r.noteInitialized()
}

// orReplace deals with the error of opening the store, if that is damage.
func (r *Replica) orReplace(err error) error {
	if errors.Is(err, store.ErrCorrupt) {
		return r.putAside(err, false)
	}
	return err
}

func (r *Replica) putAside(cause error, opens bool) error {
	if opens && r.opens && r.store.Load().Stored().Index == 0 { // The replacement is damaged too, and holds nothing yet.
		return r.putBack()
	}
	r.Logger.Error("putting a damaged store aside", "error", cause)
	r.Close()
	if err := store.PutAside(r.Store); err != nil {
		return err
	}
	if r.Runtime.Elapsed() < r.quietUntil {
		r.stayAside = r.elections(servingGrace)
	}
	r.stuckAt = 0
	r.holding, r.opens = true, opens
	return r.openInPlace()
}

// putBack replaces a store that holds no entry.
func (r *Replica) putBack() error {
	r.Logger.Warn("going back to a damaged store, since nothing has replaced it")
	r.Close()
	if err := store.PutBack(r.Store); err != nil {
		return err
	}
	r.opens, r.quietUntil = false, r.Runtime.Elapsed()+damageTimeout*r.ElectionTimeout
	return r.orReplace(r.openInPlace())
}

// dropAside deletes the damaged store, once another has taken its place.
func (r *Replica) dropAside() error {
	if !r.holding {
		return nil
	}
	r.holding, r.opens = false, false
	return r.store.Load().DropAside(r.Store)
}
