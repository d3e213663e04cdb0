package ledger

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// This file has the migrations from old feature levels (pb/formats.go). The keys that level 1 stored are in unpaged_keys.go.
// A rule that merely came later is a comparison with its level, where it applies.
//
// A shard learns of a feature level from the keyring, so the level starts at one entry of its log. How an entry is
// applied may depend on this level, and never on a node's map, which each replica learns at another moment.

// Level is the feature level that the shard's log has started. It never falls.
func (l *Ledger) Level() uint32 { return max(l.state.Load().Level, pb.Level1) }

// startLevel raises the level of a state that is about to be saved, and makes that level's migrations.
func (l *Ledger) startLevel(shard *pb.ShardState, level uint32) error {
	if level <= shard.Level {
		return nil
	}
	if level >= pb.Level5 && shard.Level < pb.Level5 {
		// Release 0.6 called a store complete after a cut, and after a salvage's holes without restating its openers.
		holes, err := l.store.Holes()
		if err != nil {
			return err
		}
		shard.RestateAgain = len(holes) > 0 || slices.ContainsFunc(shard.Cuts, (*pb.Cut).GetForked)
	}
	shard.Level = level
	if level >= pb.Level2 && shard.Keyring == nil { // A shard decides nothing before its first keys.
		l.store.MarkComplete()
	}
	return l.dropForgottenSplits(shard)
}

// A shard whose records don't tell every head and fence restates its objects (store/fences.go). Its leader logs one step at a time.

// NeedsRestating reports whether another step is due.
// None is taken while a split child may still copy the value that says how far they have come.
func (l *Ledger) NeedsRestating() bool {
	s := l.state.Load()
	return s.Level >= pb.Level2 && s.Heir == 0 && s.Alarm == "" && (s.RestateAgain || !l.store.Complete())
}

func (l *Ledger) restate(s *state, at Position) error {
	if !l.NeedsRestating() {
		return nil
	}
	if s.RestateAgain {
		shard := s.CloneVT()
		shard.RestateAgain = false
		l.store.MarkIncomplete()
		return l.save(shard)
	}
	d := decision{ledger: l, shard: s, at: at, Result: new(Result)}
	return l.store.Restate(s.First, s.Last, s.Level >= pb.Level5, func(o *store.Named) proof.Statement {
		d.object, d.Object = o.Name, o.Object
		return *d.state(proof.State, proof.ID{})
	})
}
