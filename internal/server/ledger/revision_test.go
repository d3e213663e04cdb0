package ledger

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestEveryGenerationFollowsTheRootKey(t *testing.T) {
	s := newShard(t)
	var keys []seal.ObjectKey // by generation, from 1
	for generation := range proof.KeyGeneration(2*unpagedRewrapStep + 9) {
		if generation > 0 {
			s.rotate(false)
		}
		keys = append(keys, must.Get(s.objectKey(object, generation+1)))
	}
	all, first := seal.RootKeys{roots[0], {2}, {3}}, s.keyring
	s.roots = all
	for _, root := range all[1:] { // the second change overtakes the first
		s.keyring = must.Get(control.RootChange(s.keyring, all, root.ID())).Rewrapped
		s.keyring.Revision++
		must.Do(s.apply(install(s.keyring)))
		must.Equal(t, s.Installed(), nil)
	}
	must.Equal(t, len(s.Roots()), 3)
	for s.Installed() == nil {
		must.Do(s.apply(install(first))) // a late one brings no root key back
	}
	must.Equal(t, len(s.Roots()), 1)

	s.roots = all[2:]
	must.Do(s.use(s.state.Load().ShardState))
	for i, key := range keys {
		must.Equal(t, must.Get(s.objectKey(object, proof.KeyGeneration(i+1))), key)
	}
	must.Equal(t, must.Get(seal.KeysOf(s.Keys(object, now))).Secret, s.issued[1].Secret)
}

// A restored cluster skips billions of generations.
func TestAChangeOfRootKeyPassesOverSkippedGenerations(t *testing.T) {
	s, all := newShard(t), seal.RootKeys{roots[0], {2}}
	s.roots = all
	generations := []proof.KeyGeneration{1}
	for _, skip := range []uint64{1 << 40, 3, GenerationGap} {
		s.keyring = s.keyring.CloneVT()
		s.keyring.Next += skip
		s.rotate(true)
		generations = append(generations, s.Generation())
	}
	s.keyring = must.Get(control.RootChange(s.keyring, all, all[1].ID())).Rewrapped
	s.keyring.Revision++
	must.Do(s.apply(install(s.keyring)))
	must.Equal(t, s.Installed() != nil, true)
	for _, generation := range generations {
		must.Equal(t, seal.RootOf(must.Get(s.store.Value(keyName(uint64(generation))))), all[1].ID())
	}
}

func TestOldKeysStayAsTheyAreWhileAChildCopiesThem(t *testing.T) {
	s, all := newShard(t), seal.RootKeys{roots[0], {2}}
	s.roots = all
	s.edit(func(state *pb.ShardState) { state.Heir = 2 })
	s.keyring = must.Get(control.RootChange(s.keyring, all, all[1].ID())).Rewrapped
	s.keyring.Revision++
	for _, want := range all {
		must.Do(s.apply(install(s.keyring)))
		must.Equal(t, seal.RootOf(must.Get(s.store.Value(keyName(1)))), want.ID())
		s.edit(func(state *pb.ShardState) { state.Heir = 0 })
	}
}
