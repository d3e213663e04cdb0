package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A replica of a shard that was split from another has no log before the entry of the split. Until its store has
// reached that entry it is uninitialized: it is in no group and is no source, whatever it has promised. It gets there as
// a stale replica repairs itself, from a peer that is initialized, or from the parent, whose offer is the log of that one entry.

// inheritRounds is how often a replica asks one of its parent's before it looks at the other sources again.
const inheritRounds = 2 * maxRounds

var errUninitialized = errors.New("the split has not happened yet")

func (r *Replica) uninitialized() bool { return !r.initialized.Load() }

// noteInitialized records whether a store that has just been opened, or has taken rows, is initialized.
func (r *Replica) noteInitialized() error {
	if r.promise.Parent == 0 {
		r.initialized.Store(true)
		return nil
	}
	members, err := r.membersInStore()
	r.initialized.Store(members != nil)
	return err
}

// hidesMembers reports whether a failure to read a store's members is no sign that it is uninitialized. Its other rows are then as good as any:
// even an uninitialized store is a committed prefix. Only before the split is known to have happened must it not pass for the shard's.
func (r *Replica) hidesMembers(failure error) bool {
	_, last := r.tail.end()
	return store.IsDamage(failure) && (!r.Shard().Unborn || last.Index > 0)
}

// inherit copies the replica's range from the parent's replica on a node: while the parent still serves it,
// until little is left, and then the rest, once the parent has given it up.
func (r *repairer) inherit(ctx context.Context, node uint32) error {
	shard := r.Shard()
	if shard.Version == 0 {
		return sourceError{errors.New("this node's map lacks the shard")}
	}
	child := &pb.ShardInfo{Id: r.shard, First: shard.First, Last: shard.AsMade().Last}
	ready := r.ready && r.replica.currentStore().Stored().Index > 0
	for round := 1; round <= inheritRounds; round++ {
		if err := r.inheritOnce(ctx, node, &pb.TransferRequest{Heir: child, Ready: ready, Unhurried: !ready}); err != nil || !r.replica.uninitialized() {
			return err
		}
		ready = ready || r.caughtUp(round)
		if ready {
			r.ready = true
			r.Ready(r.id)
		}
	}
	return sourceError{errUninitialized}
}

func (r *repairer) inheritOnce(ctx context.Context, node uint32, request *pb.TransferRequest) error {
	s := r.replica.currentStore()
	request.Promise, request.Applied, r.copied = r.promise, s.Stored().Index, 0
	request.PastDamage = r.pastDamage
	source, err := r.ask(ctx, node, request)
	if err != nil {
		return err
	}
	defer source.close()
	switch log := source.first.Offer; {
	case log == nil:
		return sourceError{transport.ErrProtocol}
	case !keeps(log, r.promise):
		return unfit(log)
	case log.StoreIndex > request.Applied:
		if _, err = r.receive(ctx, s.Import(), log, fmt.Sprint("its parent on node ", node), source.next); err == nil && !r.replica.uninitialized() {
			r.replica.adopt(log, nil)
		}
	}
	return err
}

// awaitSplit holds a ready child's request for a while, and reports whether the split has come, and a cut would have it.
func (r *Replica) awaitSplit(ctx context.Context, child uint32) bool {
	r.readyChildren.Add(1)
	defer r.readyChildren.Add(-1)
	r.poll(ctx, func() bool { return r.store.Load().HasSplitSnapshot(child) })
	if !r.store.Load().HasSplitSnapshot(child) {
		return false
	}
	split := r.applied.Load() + 1 // Its entry may still be being applied.
	r.poll(ctx, func() bool {
		s := r.store.Load()
		return s.CutsSplitSnapshot(child) || s.Checkpointing() < split && !r.put(event{flush: true})
	})
	return r.store.Load().CutsSplitSnapshot(child)
}

// splitIsNear reports whether a child's replica is waiting here for the split. It is false between two of its rounds,
// so a split that never comes holds nothing off for good.
func (r *Replica) splitIsNear() bool { return r.readyChildren.Load() > 0 }

// parents lists the nodes to inherit from. A child is made on its parent's nodes.
func (r *repairer) parents() (nodes []uint32) {
	if !r.replica.uninitialized() || r.replica.newcomer() {
		return nil
	}
	for _, m := range r.promise.Members {
		if m.Replica == r.id {
			nodes = slices.Insert(nodes, 0, m.Node)
		} else {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}
