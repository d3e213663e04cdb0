// Package accesslog is a node's copy of the access log: a file beside its own log (file.go), and the register that this adds up to.
//
// The changes come from the node's replica of the control group, if it has one, and from its peers, with the map.
// All are committed, so any source will do, and a copy that is lost, old or damaged is only short.
//
// Invariant: a View has every revocation of its Map. Requests are marked with that map's version, and a shard turns back those
// from before its last revocation. So a short copy costs time, and lets no revoked client in.
//
// A node has one Copy, which any goroutine may use. Its lock is never held during I/O.
package accesslog

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// View is what a node enforces at one moment. It is never changed.
type View struct {
	// Table is the register as of State.
	Table *register.Table
	State *pb.AccessState
	// Map is the newest one whose revocations are all known. It is empty if there is none.
	Map *pb.ClusterMap
}

// Lookup returns what is known of a name.
func (v *View) Lookup(name string) register.Entry {
	if v.Map.LevelInUse() < pb.Level2 {
		return register.InMap(v.Map, name).Join(v.Table.Lookup(name))
	}
	return v.Table.Lookup(name)
}

// Ends reports whether a certificate has been revoked, or has given way to one with fewer rights.
// A map of feature level 1 has the revocations itself, and those must hold for the admins' calls that come before its raising.
func (v *View) Ends(who *pki.Identity) bool {
	return who.Revocable() && (v.Table.Ends(who) || v.Map.LevelInUse() < pb.Level2 && register.InMap(v.Map, who.Name).Ends(who))
}

// Checked is what a request that has passed this view is marked with.
func (v *View) Checked() uint64 { return v.Map.Version + 1 }

// Rows reads a change from the control group's store. It returns nil if that lacks it.
type Rows func(number uint64) ([]byte, error)

// Copy is a node's copy of the log.
type Copy struct {
	// Changed is notified of each new View. It is for one goroutine.
	Changed host.Signal

	rt      host.Runtime
	dir     host.Dir // Load sets this.
	logger  *slog.Logger
	work    host.Signal // This tells Run that there may be changes to read or to save.
	view    atomic.Pointer[View]
	settled atomic.Uint64 // The changes up to this one have been saved, or the disk has refused them.

	mu     sync.Mutex
	table  *register.Table
	state  *pb.AccessState
	latest *pb.ClusterMap // This is the newest map that the node has learned.
	// behindSince is when the view's map was last the newest.
	behindSince time.Duration
	rows        Rows // This is nil unless the node has had a replica of the control group.
	// The file has the first len(ends) changes, each up to its offset here. Unsaved has the others.
	ends    []int64
	unsaved [][]byte
}

// New returns an empty copy.
func New(rt host.Runtime, logger *slog.Logger) *Copy {
	c := &Copy{Changed: rt.NewSignal(), rt: rt, logger: logger, work: rt.NewSignal(), table: register.NewTable()}
	c.view.Store(&View{Table: c.table.Snapshot(), Map: new(pb.ClusterMap)})
	return c
}

// View returns what is in force.
func (c *Copy) View() *View { return c.view.Load() }

// Number is that of the last change in force.
func (c *Copy) Number() uint64 { return c.View().State.GetNumber() }

// Settled is the number of the last change that is in force and has been saved, as far as the disk allows.
func (c *Copy) Settled() uint64 { return c.settled.Load() }

// Problem says that the node has lacked a revocation for longer than some time, or nothing.
func (c *Copy) Problem(after time.Duration) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.View().Map == c.latest || c.rt.Elapsed()-c.behindSince < after {
		return ""
	}
	return fmt.Sprintf("it has only %d of %d changes of the access log, so its clients wait until it has fetched the rest", c.state.GetNumber(), c.latest.Access.GetNumber())
}

// FollowMap must be given each map that the node learns.
func (c *Copy) FollowMap(latest *pb.ClusterMap) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.latest == nil || c.View().Map == c.latest {
		c.behindSince = c.rt.Elapsed()
	}
	c.latest = latest
	c.publish(c.View().Table)
}

// Take adds those of some committed changes that come next, and reports whether there were any.
func (c *Copy) Take(changes ...[]byte) (grown bool) {
	if len(changes) == 0 {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, encoded := range changes {
		if change, next, err := register.Follow(c.state, encoded); err == nil {
			c.table.Apply(change)
			c.state, c.unsaved, grown = next, append(c.unsaved, encoded), true
		}
	}
	if grown {
		c.publish(c.table.Snapshot())
		c.work.Notify()
	}
	return grown
}

func (c *Copy) publish(table *register.Table) {
	v := &View{Table: table, State: c.state, Map: c.View().Map}
	if c.latest != nil && c.latest.Access.GetLastRevocation() <= c.state.GetNumber() {
		v.Map = c.latest
	}
	c.view.Store(v)
	c.Changed.Notify()
}

// FollowRows takes changes from the control group's store, which has applied those up to a number.
// It takes a few at once, so that they are in force before their map, and leaves any others to Run.
func (c *Copy) FollowRows(rows Rows, through uint64) {
	const atOnce = 4
	if c.Number() >= through {
		return
	}
	c.mu.Lock()
	c.rows = rows
	c.mu.Unlock()
	if c.ReadRows(rows, min(through-c.Number(), atOnce)); c.Number() < through {
		c.work.Notify()
	}
}

// ReadRows takes up to so many of the next changes, and reports whether it has found them all.
// The replica looks after damage in its store, and peers have the changes too.
func (c *Copy) ReadRows(rows Rows, count uint64) bool {
	var changes [][]byte
	for next := c.Number() + 1; uint64(len(changes)) < count; next++ {
		encoded, err := rows(next)
		if err != nil || encoded == nil {
			break
		}
		changes = append(changes, encoded)
	}
	return c.Take(changes...) && uint64(len(changes)) == count
}

// Run reads the rows that the copy lacks, and saves it unless the disk is read-only, until ctx ends.
func (c *Copy) Run(ctx context.Context, readOnly bool) {
	const rowsAtOnce, retryAfter = 64, 3 * time.Second
	for wait := host.Forever; ctx.Err() == nil; c.work.Wait(ctx, wait) {
		c.mu.Lock()
		rows := c.rows
		c.mu.Unlock()
		if rows != nil && c.ReadRows(rows, rowsAtOnce) {
			c.work.Notify()
		}
		if readOnly {
			continue
		}
		through, err := c.save()
		if err != nil && wait == host.Forever {
			c.logger.Warn("cannot write the access log, and will try again", "error", err)
		}
		if wait = host.Forever; err != nil {
			wait = retryAfter
		}
		c.settled.Store(through)
	}
}
