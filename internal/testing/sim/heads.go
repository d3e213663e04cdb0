package sim

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// checkHeads fails unless the records of a complete store give its heads.
func (s *sim) checkHeads(shard, node uint32, rows []*pb.Transfer_Row) {
	values, remaker := map[string][]byte{}, store.NewRemaker()
	var others []*pb.Transfer_Row
	for _, row := range rows {
		if store.NoteValue(values, row); row.Key[0] == 's' {
			others = append(others, row)
		} else if row.Key[0] != 'h' {
			s.must(remaker.Note([]*pb.Transfer_Row{row}))
		}
	}
	if !store.CompleteIn(values) {
		return
	}
	stored, remade := readRows(rows), readRows(append(others, remaker.Heads(nil, math.MaxUint64)...))
	stored.forgetDropped()
	remade.forgetDropped()
	owned := ledger.StateIn(values)
	for _, key := range slices.Sorted(maps.Keys(stored.state)) {
		if at := proof.Locate(key[1:]); stored.state[key] != remade.state[key] && owned.First <= at && at <= owned.Last {
			s.failf("the store of shard %d on node %d has the row %x for %q, and its records give %x", shard, node, stored.state[key], key, remade.state[key])
		}
	}
	s.counts["heads compared with records"]++
}

// forgetDropped takes out of the heads what only a closure that a retention has dropped could tell:
// an entry before the horizon, an ID below the floor, and that a fence has been brought up to the shard's epoch.
func (r storeRows) forgetDropped() {
	if r.horizon == 0 {
		return
	}
	state := wal.NewCursor([]byte(r.state["sshard"]))
	state.Number()
	epoch := uint64(ledger.StateIn(map[string][]byte{"shard": state.Rest()}).GetEpoch())
	for key, row := range r.state {
		if key[0] != 'h' {
			continue
		}
		in := wal.NewCursor([]byte(row))
		modified, version, fenceEpoch, fence, nonce, receipt := in.Number(), in.Number(), in.Number(), in.Number(), in.Number(), in.Number()
		if fenceEpoch != epoch {
			nonce = 0
		}
		highestID := in.Rest()[len(proof.Hash{}):][:len(proof.ID{})]
		if bytes.Compare(highestID, r.floor) < 0 {
			clear(highestID)
		}
		r.state[key] = fmt.Sprintln(max(modified, r.horizon), version, fence, nonce, receipt, string(in.Rest()))
		if fence == 0 && proof.ID(highestID) == (proof.ID{}) { // It is like an object that was never written.
			delete(r.state, key)
		}
	}
}

// remadeHeads reports whether a shard's stores may have heads that a rebuild has made from records. Copies and splits pass those on.
func (s *sim) remadeHeads(shard *pb.ShardInfo) bool {
	return shard != nil && (slices.Contains(s.rebuilt, shard.Id) || shard.Parent != 0 && s.remadeHeads(s.current.Shard(shard.Parent)))
}

// rebuildWatcher reads a node's log messages, since a rebuild that needs no peer sends no frame.
type rebuildWatcher struct {
	slog.Handler
	sim     *sim
	program *program
	shard   uint32
}

func (w rebuildWatcher) Enabled(ctx context.Context, level slog.Level) bool {
	return level <= slog.LevelInfo || w.Handler.Enabled(ctx, level)
}

func (w rebuildWatcher) WithAttrs(attrs []slog.Attr) slog.Handler {
	for _, a := range attrs {
		if a.Key == "shard" {
			w.shard = uint32(a.Value.Uint64())
		}
	}
	w.Handler = w.Handler.WithAttrs(attrs)
	return w
}

func (w rebuildWatcher) Handle(ctx context.Context, r slog.Record) error {
	w.sim.countHandover(r.Message)
	if r.Message == "remaking the heads of a damaged store" {
		w.sim.rebuilt = append(w.sim.rebuilt, w.shard)
	}
	if count := upkeepCounts[r.Message]; count != "" {
		w.sim.counts[count]++
		w.sim.After(0, func() { w.sim.reach(upkeepDone, scene{actor: w.program}); w.sim.strikeDue() }) // The store is in use.
	}
	if !w.Handler.Enabled(ctx, r.Level) {
		return nil
	}
	return w.Handler.Handle(ctx, r)
}
