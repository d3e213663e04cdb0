package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/scrub"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// repairer brings a replica that is out of its group to a store and a log that keep its promise.
// All of it but unkept and awaitsRoom belongs to the replica's goroutine. It tries these sources, in this order:
//
//	repair_seed.go     a part of a backup
//	repair_copy.go     a peer's store and log, unless its own log will do
//	splitchild.go      the shard that it was split from
//	repair_splice.go   the entries that are left in damaged logs
//	repair_rebuild.go  its own quarantined store, with its peers' rows
//
// Every copy waits for room (repair_space.go), and searches the disk for contents that its source
// lacks (repair_contents.go).
type repairer struct {
	*env
	replica    repairTarget
	quarantine quarantineView
	scrubber   *scrub.Scrubber

	promise *pb.Promise                // The current repair must keep this promise.
	unkept  atomic.Pointer[pb.Promise] // This is set while the repair finds no log that keeps it.

	importing   *store.Import // This holds what peers have sent so far in this repair. It may be nil.
	copied      int           // The last transfer copied this many bytes.
	pastDamage  bool          // No source can send all contents, so the repair accepts placeholders for the rest.
	copyingSeed bool          // The replica is copying from a seed.
	ready       bool          // The replica is a split child, and has told its parent that it may give up the range.
	nextRebuild time.Duration // No rebuild begins before this time.
	awaitsRoom  atomic.Bool   // A copy is waiting for disk space.
	copyRoom

	leaderTerm    atomic.Uint64 // This is the highest term in which a leader's heartbeat has come.
	triedInTerm   uint64        // That had this value when the replica last began to ask for logs.
	gaveUpRebuild bool          // The last rebuild ended because the two differed.
}

// noteLeader sees each heartbeat, whether or not the replica is in its group. Any goroutine may call it.
func (r *repairer) noteLeader(term uint64) {
	for known := r.leaderTerm.Load(); term > known && !r.leaderTerm.CompareAndSwap(known, term); {
		known = r.leaderTerm.Load()
	}
}

// repairTarget is the store and the log that a repairer replaces.
type repairTarget interface {
	newcomer() bool
	uninitialized() bool
	setCondition(problem string, copying *uint64) (changed bool)

	currentStore() *store.Store
	choresMeanwhile(*upkeep) (more bool, err error)
	dueReplacement() error
	finishCopy(*store.Import, *pb.Offer) error

	repairFromSelf() error
	searchOwnLog() pieces
	adopt(*pb.Offer, []*raftpb.Entry)
}

// quarantineView is what a repairer may do with the stores that its replica has quarantined.
type quarantineView interface {
	retains() retained
	openQuarantined(store.Config) (*store.Store, error)
	noteRebuilt()
	reinstateIfBetter() error
}

func (r *repairer) setProblem(problem string) (changed bool) {
	return r.replica.setCondition(problem, nil)
}

// keeps reports whether adopting a log keeps a promise. Either the log has all that the promised
// one could have helped to commit, or it is from a leader that Raft has already made sure of.
// A higher last term alone is not enough: that may be a leader deposed before the promised term.
func keeps(log *pb.Offer, p *pb.Promise) bool {
	holdsLastEntry := log.TermAtPromise != 0 && log.TermAtPromise == p.LastTerm
	committedAsFar := log.Commit >= p.LastIndex
	fromLaterLeader := log.LastTerm > p.LastTerm && log.LastTerm >= p.Term
	return holdsLastEntry || committedAsFar || fromLaterLeader
}

// adopt replaces the replica's log with one that keeps its promise, and that follows its store.
func (r *Replica) adopt(log *pb.Offer, entries []*raftpb.Entry) {
	r.tail.reset(adoptedState(log, r.promise), r.store.Load().Stored(), entries)
}

// adoptedState is the state of a replica that has made a promise, once it has adopted a log.
func adoptedState(log *pb.Offer, p *pb.Promise) hardState {
	state := hardState{p.Term, p.Vote, min(max(p.Commit, log.Commit), log.LastIndex)}
	if log.Term > p.Term {
		state.term, state.vote = log.Term, 0
	}
	return state
}

// behindError is how a follower leaves its group when the leader no longer has the entries that it
// needs. It catches up as a stale replica repairs itself, but asks that leader first.
type behindError struct{ leader uint32 }

func (behindError) Error() string { return "behind the start of the leader's log" }

// sourceError is a source's failure, or its unfitness. Another may do.
type sourceError struct{ error }

const repairPause = 200 * time.Millisecond

// repair returns once the replica's tail and store keep its promise. Any intact log of the group will do,
// a stale peer's and its own included, with or without a leader. If there is none, it keeps looking.
func (r *repairer) repair(ctx context.Context, promise *pb.Promise, leader uint32) error {
	r.promise, r.importing, r.pastDamage = promise, nil, false
	if r.promise.Stamp == nil && (r.replica.newcomer() || r.replica.uninitialized()) {
		r.setProblem("new: looking for a peer to copy")
	} else if leader == 0 {
		r.setProblem("stale: its disk is behind its anchored promise")
	}
	defer r.unkept.Store(nil)
	for nextSplice := time.Duration(0); ; {
		if adopted, err := r.repairFromSeed(ctx); adopted || err != nil {
			return err
		}
		before := r.importing.Progress()
		r.triedInTerm = r.leaderTerm.Load()
		adopted, failures, err := r.tryLogs(ctx, leader)
		if adopted || err != nil {
			return err
		}
		if r.importing.Progress() != before {
			continue // A peer that broke off may have what follows.
		}
		if r.pastDamage = failures.metDamage && !r.pastDamage; r.pastDamage {
			continue // Contents that no source has must not keep it from all the rest.
		}
		if began := r.Runtime.Elapsed(); began >= nextSplice {
			if adopted, err := r.repairFromPieces(ctx); adopted || err != nil {
				return err
			}
			nextSplice = r.elections(spliceAgainAfter) + spliceRest*(r.Runtime.Elapsed()-began)
		}
		r.importing = nil
		if rebuilt, err := r.rebuild(ctx); err != nil {
			return err
		} else if rebuilt {
			nextSplice = 0
			continue
		}
		r.reportNoLog(failures)
		if !host.Sleep(ctx, r.Runtime, host.Jitter(repairPause)) {
			return ctx.Err()
		}
		if err := r.quarantine.reinstateIfBetter(); err != nil {
			return err
		}
	}
}

// sourceFailures is why no source has given the replica a log.
type sourceFailures struct {
	reasons   []string
	metDamage bool // Some source's store is damaged.
}

// tryLogs asks each source for its log in turn, until the replica has adopted one.
func (r *repairer) tryLogs(ctx context.Context, leader uint32) (adopted bool, failures sourceFailures, _ error) {
	peers := r.sources(leader)
	for i, node := range append(peers, r.parents()...) {
		var err error
		switch {
		case i >= len(peers):
			err = r.inherit(ctx, node)
		case node == pb.NodeOf(r.id) && failures.metDamage && !r.pastDamage: // Its own log would leave it as far behind.
			continue
		case node == pb.NodeOf(r.id):
			err = r.replica.repairFromSelf()
		default:
			err = r.copyFrom(ctx, node)
		}
		if err == nil && r.replica.uninitialized() {
			err = sourceError{errUninitialized}
		}
		if !errors.As(err, new(sourceError)) {
			if err == nil {
				r.Logger.Info("adopted a log", "from_node", node, "promised_index", r.promise.LastIndex)
			}
			return err == nil, failures, err
		}
		failures.metDamage = failures.metDamage || errors.Is(err, sourceError{errSourceDamaged})
		failures.reasons = append(failures.reasons, fmt.Sprintf("node %d: %v", node, err))
	}
	return false, failures, nil
}

// reportNoLog tells the status, the node's log and any peer that asks that the promise can't be kept yet.
func (r *repairer) reportNoLog(failures sourceFailures) {
	reasons := strings.Join(failures.reasons, "; ")
	r.unkept.Store(r.promise)
	problem := fmt.Sprintf("stale: it promised entry %d of term %d, and finds no log that has it (%s)",
		r.promise.LastIndex, r.promise.LastTerm, reasons)
	if r.promise.Stamp == nil {
		r.setProblem(fmt.Sprintf("new: it finds no peer to copy yet (%s)", reasons))
	} else if r.setProblem(problem) {
		r.Logger.Warn("cannot repair yet", "problem", problem)
	}
}

// sources lists the nodes to ask for a log, in order. A follower that is behind names its leader.
func (r *repairer) sources(leader uint32) (nodes []uint32) {
	self := pb.NodeOf(r.id)
	if leader != 0 {
		nodes = append(nodes, leader)
	}
	for _, m := range slices.Backward(r.Shard().Members) { // The preferred leader is the busiest, so it comes last.
		if m.Node != self && m.Node != leader {
			nodes = append(nodes, m.Node)
		}
	}
	switch {
	case r.replica.newcomer(), r.replica.uninitialized():
		return nodes
	case leader != 0: // The replica's own log keeps its promise, but would leave it as far behind as before.
		return append(nodes, self)
	}
	return append([]uint32{self}, nodes...)
}

func unfit(log *pb.Offer) error {
	return sourceError{fmt.Errorf("its log ends at entry %d of term %d", log.LastIndex, log.LastTerm)}
}

func (r *Replica) repairFromSelf() error {
	stored := r.store.Load().Stored()
	log, entries := r.tail.offer(stored, &pb.TransferRequest{Promise: r.promise, Applied: stored.Index})
	if !keeps(log, r.promise) {
		return unfit(log)
	}
	r.adopt(log, entries)
	return nil
}

// offer describes the log as a state of its store, and the entries that follow that.
// Entries that don't follow it are left out; the store alone is still a committed prefix.
func (t *tail) offer(stored store.Point, request *pb.TransferRequest) (*pb.Offer, []*raftpb.Entry) {
	state, entries, intact := t.after(stored)
	last := lastOf(stored, entries)
	log := &pb.Offer{
		Term: max(state.term, last.Term), Commit: stored.Index,
		LastIndex: last.Index, LastTerm: last.Term, StoreIndex: stored.Index, StoreTerm: stored.Term,
	}
	if intact {
		log.Commit = max(log.Commit, state.commit)
	}
	log.TermAtPromise, _ = termAt(stored, entries, request.Promise.GetLastIndex())
	log.TermAtApplied, _ = termAt(stored, entries, request.Applied)
	return log, entries
}
