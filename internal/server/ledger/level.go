package ledger

import "github.com/ledgerlock/ledgerlock/internal/shared/pb"

// A shard learns of a feature level from the keyring, so the level starts at one entry of its log. How an entry is
// applied may depend on this level, and never on a node's map, which each replica learns at another moment.

// Level is the feature level that the shard's log has started. It never falls.
func (l *Ledger) Level() uint32 { return max(l.state.Load().Level, pb.LowestLevel) }

// startLevel raises the level of a state that is about to be saved, and makes that level's migrations.
func (l *Ledger) startLevel(shard *pb.ShardState, level uint32) error {
	if level <= shard.Level {
		return nil
	}
	if shard.Level = level; level >= 2 && shard.Keyring == nil { // A shard decides nothing before its first keys.
		l.store.MarkComplete()
	}
	return l.dropForgottenSplits(shard)
}
