package fleet

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Chain judges one object's history from statements whose proofs have been verified. An audit feeds it from the
// cluster, and VerifyHistory from a file: first the state, then each receipt, after the rotations of its generation.
type Chain struct {
	state     proof.Statement // This states the head that the history must reach.
	last      proof.Statement // This is the newest receipt. It is zero before the first.
	rotations map[rotation]proof.Statement
	ids       map[proof.ID]proof.Version
}

type rotation struct {
	end        proof.Kind
	generation proof.KeyGeneration
}

// NewChain starts a history that must reach the head of a state.
func NewChain(state *proof.Statement) *Chain {
	return &Chain{state: *state, rotations: map[rotation]proof.Statement{}, ids: map[proof.ID]proof.Version{}}
}

// AddRotation takes an activation or a retirement, and reports whether it is news.
func (c *Chain) AddRotation(s *proof.Statement) bool {
	at := rotation{s.Kind, s.KeyGeneration}
	_, known := c.rotations[at]
	if !known {
		c.rotations[at] = *s
	}
	return !known
}

// Skip takes a horizon, and returns how many versions it excuses.
func (c *Chain) Skip(horizon *proof.Statement) (dropped int, err error) {
	if horizon.Head.Version <= c.last.Head.Version || horizon.Head.Version >= c.state.Head.Version {
		return 0, fmt.Errorf("a retention has dropped the history up to version %d, which is not between version %d and the head, %d",
			horizon.Head.Version, c.last.Head.Version, c.state.Head.Version)
	}
	dropped, c.last.Head = int(horizon.Head.Version-c.last.Head.Version), horizon.Head
	return dropped, nil
}

// SkipMissing goes on after versions whose receipts are gone. Nothing shows the hash of the last.
func (c *Chain) SkipMissing(through proof.Version) { c.last.Head = proof.Head{Version: through} }

// Add takes the next receipt, and says what is wrong with it. The chain goes on from there either way.
func (c *Chain) Add(r *proof.Statement) error {
	err := cmp.Or(c.checkLink(r), c.checkGeneration(r))
	c.last, c.ids[r.ID] = *r, r.Head.Version
	return err
}

// checkLink need not recompute the receipt's own hash: that is derived from the signed fields, never stated.
func (c *Chain) checkLink(r *proof.Statement) error {
	last, head := &c.last, c.state.Head
	switch {
	case r.Head.Version != last.Head.Version+1:
		return fmt.Errorf("it stands where version %d should", last.Head.Version+1)
	case r.Previous != last.Head.Hash && (last.Head.Version == 0 || !last.Head.Hash.IsZero()):
		return errors.New("it does not follow the hash of the version before")
	case r.Head.Version >= head.Version && r.Head != head:
		return fmt.Errorf("it is not on the way to the head, version %d with hash %.12s", head.Version, head.Hash)
	case c.ids[r.ID] != 0:
		return fmt.Errorf("its ID had already committed version %d", c.ids[r.ID])
	case r.ComparePosition(last) < 0 || r.ComparePosition(&c.state) > 0:
		return fmt.Errorf("its position, %s, is out of order", position(r))
	case r.KeyGeneration < last.KeyGeneration:
		return fmt.Errorf("it goes back from key generation %d to %d", last.KeyGeneration, r.KeyGeneration)
	case cmp.Or(cmp.Compare(r.Fence.Epoch, last.Fence.Epoch), cmp.Compare(r.Fence.Number, last.Fence.Number)) < 0:
		return fmt.Errorf("it was written by writer generation %d, after %d had the fence", r.Fence.Number, last.Fence.Number)
	}
	return nil
}

// checkGeneration requires the receipt's position to lie between its generation's activation and retirement.
// An entry holds many requests, so that of a rotation can have commits on both sides of it. Either side is right for
// any of them, since all were under way before any had its answer. Only one object's versions have an order to keep.
func (c *Chain) checkGeneration(r *proof.Statement) error {
	generation := r.KeyGeneration
	from, activated := c.rotations[rotation{proof.Activation, generation}]
	until, retired := c.rotations[rotation{proof.Retirement, generation}]
	switch {
	case !activated:
		return fmt.Errorf("nothing shows that its key generation, %d, was ever active on its shard", generation)
	case r.ComparePosition(&from) < 0:
		return fmt.Errorf("it was sealed under key generation %d at %s, before that became active at %s", generation, position(r), position(&from))
	case retired && r.ComparePosition(&until) > 0:
		return fmt.Errorf("it was sealed under key generation %d at %s, after that was retired at %s", generation, position(r), position(&until))
	case !retired && generation != c.state.KeyGeneration:
		return fmt.Errorf("nothing shows that its key generation, %d, was still active: the shard is at %d now", generation, c.state.KeyGeneration)
	}
	return nil
}

// Complete reports whether the receipts have reached the head.
func (c *Chain) Complete() bool { return c.last.Head.Version >= c.state.Head.Version }

// Reached is the last version that has been added or skipped.
func (c *Chain) Reached() proof.Version { return c.last.Head.Version }

func position(s *proof.Statement) string {
	return fmt.Sprintf("entry %d of shard %d in epoch %d", s.Index, s.Shard, s.Epoch)
}
