package ledger

import (
	"cmp"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// From feature level 2 on, a shard keeps a retired generation only if a commit was logged while that was active.
// The first such request records this in the shard's state, which a split's child and a loss's successor start from.
// Its verdict does not matter, so the record depends on no head, and holds even where a salvage has lost some.
//
// A generation that is kept stays in the state for a while, and then moves to a page (key_pages.go).
// Those from before level 2 are all kept, since nothing recorded whether they were used (unpaged_keys.go).

// noteUse records that a commit has been logged under the active generation, and returns the state after that.
func (l *Ledger) noteUse(s *state) (*state, error) {
	if s.Kept == nil || s.Kept.Used {
		return s, nil
	}
	return l.amend(s, func(shard *pb.ShardState) { shard.Kept.Used = true })
}

// amend is save for a change that leaves the keys as they are. It returns the state after that.
func (l *Ledger) amend(s *state, change func(*pb.ShardState)) (*state, error) {
	next := *s
	next.ShardState = s.CloneVT()
	change(next.ShardState)
	data, err := next.MarshalVT()
	if err != nil {
		return nil, err
	}
	l.store.SetValue(stateName, data)
	l.state.Store(&next)
	return &next, nil
}

// retire notes a rotation in a state that has adopted the new keyring, and is about to be saved.
func (l *Ledger) retire(shard *pb.ShardState, old *pb.Keyring, at *pb.RotationPoint) error {
	kept := shard.Kept
	activation, used := kept.Activation, kept.Used
	kept.Activation, kept.Used = at, false
	if old.GetActive() <= kept.Unpaged {
		l.recordUnpaged(proof.Retirement, old.GetActive(), at)
		return nil
	}
	key, err := l.roots.Current().Rewrap(proof.KeyGeneration(old.Active), old.ActiveKey, rootOf(shard))
	if err != nil {
		return err
	}
	// A provisional request that this rotation has overtaken needs the key, even if nothing was committed under it.
	kept.Previous = &pb.RetiredGeneration{Generation: old.Active, Key: key, Activation: activation, Retirement: at}
	if used {
		kept.Recent = append(kept.Recent, kept.Previous.CloneVT())
	}
	return l.closePages(shard)
}

// rewrapRecent puts the retired keys in a state under the root key of its keyring.
func (l *Ledger) rewrapRecent(shard *pb.ShardState) (err error) {
	for _, g := range retiredIn(shard) {
		if g.Key, err = l.roots.Current().Rewrap(proof.KeyGeneration(g.Generation), g.Key, rootOf(shard)); err != nil {
			return err
		}
	}
	return nil
}

// retiredIn returns the retired generations that a state itself holds.
func retiredIn(shard *pb.ShardState) []*pb.RetiredGeneration {
	kept := shard.GetKept()
	if kept.GetPrevious() == nil {
		return nil
	}
	return append(slices.Clip(kept.Recent), kept.Previous)
}

// findRetired returns a generation that became active at level 2, or nil if the shard has not kept it. If it is in a page, that comes with it.
func (l *Ledger) findRetired(s *state, generation uint64) (*pb.RetiredGeneration, *keyPage, error) {
	if s.Kept == nil {
		return nil, nil, nil
	}
	if s.Kept.Previous.GetGeneration() == generation {
		return s.Kept.Previous, nil, nil
	}
	if g := findGeneration(s.Kept.Recent, generation); g != nil || pageOf(generation) > s.Kept.LastPage {
		return g, nil, nil
	}
	page, err := l.readPage(pageOf(generation))
	if err != nil {
		return nil, nil, err
	}
	return findGeneration(page.Generations, generation), page, nil
}

func findGeneration(sorted []*pb.RetiredGeneration, generation uint64) *pb.RetiredGeneration {
	i, found := slices.BinarySearchFunc(sorted, generation, func(g *pb.RetiredGeneration, n uint64) int { return cmp.Compare(g.Generation, n) })
	if !found {
		return nil
	}
	return sorted[i]
}
