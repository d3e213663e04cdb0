package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var threeRoots = seal.RootKeys{roots[0], {2}, {3}}

func (s *shard) version() int { return int(must.Get(s.store.Object(object)).Head.Version) }

// commitNext commits a version whose contents are its number.
func (s *shard) commitNext() {
	s.t.Helper()
	n := s.version() + 1
	s.want(s.commit(tx{id: n, contents: fmt.Sprint(n), on: uint64(n - 1), by: "1a", replacing: "0-"}), fmt.Sprintf("v%d under key %d", n, s.Generation()))
}

// live rotates so many times, and commits under one generation in every so many.
func (s *shard) live(rotations, commitEvery int) {
	for i := range rotations {
		if s.rotate(false); i%commitEvery == commitEvery-1 {
			s.commitNext()
		}
	}
}

// skip rotates past so many generations.
func (s *shard) skip(generations uint64) {
	s.keyring = s.keyring.CloneVT()
	s.keyring.Next += generations
	s.rotate(true)
}

// values returns what a copy of the store would have.
func (s *shard) values() map[string][]byte {
	s.checkpoint()
	cut, values := must.Get(s.store.Cut(0, nil)), map[string][]byte{}
	defer cut.Close()
	for !cut.Done() {
		for _, row := range must.Get(cut.Next(1 << 20)) {
			store.NoteValue(values, row)
		}
	}
	return values
}

// readsAll checks that a new process with these root keys opens every version, and states the rotations around it.
func (s *shard) readsAll(with seal.RootKeys) {
	s.t.Helper()
	l, head := must.Get(Open(s.info, s.store, with)), s.version()
	for n := 1; n <= head; n++ {
		request, reply := read(), new(pb.Reply)
		request.GetRead().Rotations = true
		must.Do(l.History(gate.Cluster, object, &pb.Read{From: uint64(n), Limit: 1, Contents: true}, proof.Version(head), reply))
		must.Equal(s.t, string(must.Get(l.OpenContents(object, reply.Contents[0].Transaction))), fmt.Sprint(n))
		must.Do(l.Rotations(gate.Cluster, request, reply))
		stated := func(i int) proof.Statement { return must.Get(proof.Parse(reply.Proofs[i].Statement, gate.Cluster)) }
		must.Equal(s.t, stated(1).Kind == proof.Activation && stated(1).Index < stated(0).Index, true)
		if stated(0).KeyGeneration != l.Generation() {
			must.Equal(s.t, stated(2).Kind == proof.Retirement && stated(2).Index > stated(0).Index, true)
		}
	}
}

// beginRootChange applies the first entry of a change to one of threeRoots.
func (s *shard) beginRootChange(to seal.RootKey) {
	s.roots = threeRoots
	s.keyring = must.Get(control.RootChange(s.keyring, threeRoots, to.ID())).Rewrapped
	s.keyring.Revision++
	must.Do(s.apply(install(s.keyring)))
}

// changeRoot makes a whole change, checks that no other root key is needed or named, and returns the number of entries.
func (s *shard) changeRoot(to seal.RootKey) (entries int) {
	s.t.Helper()
	for s.beginRootChange(to); s.Installed() == nil; entries++ {
		must.Do(s.apply(install(s.keyring)))
	}
	for name, data := range s.values() {
		for _, root := range threeRoots {
			if root != to && bytes.Contains(data, []byte(root.ID())) {
				s.t.Fatalf("the value %s has a key under an old root key", name)
			}
		}
	}
	s.readsAll(seal.RootKeys{to})
	return entries + 1
}

func TestAnIdleShardsKeysDoNotGrow(t *testing.T) {
	s := newShard(t)
	s.startLevel2()
	s.live(2, 2)
	s.live(2*pageSpan, 1<<30)
	before := s.values()
	s.live(8*pageSpan, 1<<30)
	s.want(resolve(100), "closed resolved") // A closure needs no key.
	s.live(pageSpan, 1<<30)
	after := s.values()
	must.Equal(t, fmt.Sprint(slices.Sorted(maps.Keys(after))), fmt.Sprint(slices.Sorted(maps.Keys(before))))
	must.Equal(t, len(after[stateName]), len(before[stateName]))
	s.readsAll(roots)
}

func TestEveryGenerationWithACommitIsKept(t *testing.T) {
	script(t, func(s *shard) {
		s.live(3, 1)
		s.startLevel2() // The active generation has been used, and nothing has recorded that.
		for _, skipped := range []uint64{pageSpan - 16, 1 << 40, 0} {
			s.live(4, 2)
			s.skip(skipped)
			s.commitNext()
			s.live(8, 1)
			s.readsAll(roots)
		}
	})
}

func TestALevelThatStartsWithARotationKeepsTheGenerationBefore(t *testing.T) {
	s := newShard(t)
	s.commitNext()
	s.keyring = control.Rotation(s.keyring, roots, false).Rotate.To
	s.keyring.Level = 2
	must.Do(s.apply(install(s.keyring)))
	s.live(pageSpan, 50)
	s.changeRoot(threeRoots[1])
}

func TestAChangeOfRootKeyRewritesNoPage(t *testing.T) {
	s := newShard(t)
	s.live(3, 1)
	s.startLevel2()
	s.live(10*pageSpan, 1)
	before := s.values()
	must.Equal(t, s.changeRoot(threeRoots[1]), 1)
	must.Equal(t, len(before[pageName(5)]) > 0 && bytes.Equal(s.values()[pageName(5)], before[pageName(5)]), true)
}

func TestALaterChangeOfRootKeyOvertakesOneThatIsAmongThePages(t *testing.T) {
	s := newShard(t)
	s.commitNext()
	s.startLevel2()
	for range rewrapStep + 9 {
		s.skip(3 * pageSpan)
		s.commitNext()
	}
	s.checkpoint() // The second change then finds keys both on the disk and in memory.
	s.beginRootChange(threeRoots[1])
	must.Equal(t, s.Installed(), nil)
	s.keyring.Next += pageSpan // This rotation closes a page in the middle of the change.
	revision := s.keyring.Revision
	s.keyring = control.Rotation(s.keyring, threeRoots, true).Rotate.To
	s.keyring.Revision = revision
	must.Do(s.apply(install(s.keyring)))
	must.Equal(t, s.changeRoot(threeRoots[2]), 2)
}

func TestARotationThatBringsANewRootKeyLeavesNoKeyUnderTheOld(t *testing.T) {
	s := newShard(t)
	s.startLevel2()
	s.live(3, 1)
	s.keyring = control.Rotation(s.keyring, roots, false).Rotate.To
	s.changeRoot(threeRoots[1])
}

func TestAChildKeepsWhatItsParentCommittedUnder(t *testing.T) {
	s := newShard(t)
	s.startLevel2()
	s.live(pageSpan+9, 1) // The last commit is under the generation that is active at the split.
	s.splitOff(false)
	atSplit := s.keyring
	s.index-- // The same entry has a rotation that ends a page.
	s.skip(pageSpan)
	s.keyring = atSplit
	s.child(s.emptyStore()).changeRoot(threeRoots[1])

	child := s.child(s.emptyStore())
	must.Equal(t, len(child.values()[pageName(2)]), 0) // It would overwrite that, perhaps while a child of its own is copying.
	child.live(2*pageSpan, 1<<30)
	child.readsAll(roots)
}

func TestTheGenerationBeforeIsKeptForAProvisionalRequest(t *testing.T) {
	s := newShard(t)
	s.startLevel2()
	s.rotate(false)
	held := s.issued[1]
	s.issued[2] = *held.Rotated()
	request := s.commit(tx{id: 1, by: "1a", replacing: "0-"})
	s.rotate(false)
	s.want(request, "not admitted: "+ErrRewrap.Error())
	keys := s.KeyForRewrap(request)
	must.Equal(t, len(keys), 1)
	must.Equal(t, seal.ObjectKey(keys[0].Key), held.NextKey)
}

// The previous release keeps every generation, and may run beside this one.
func TestBelowLevel2EveryGenerationHasItsOwnValues(t *testing.T) {
	s := newShard(t)
	s.live(2, 1<<30)
	s.commitNext()
	must.Equal(t, fmt.Sprint(slices.Sorted(maps.Keys(s.values()))),
		"[key/1 key/2 key/3 shard tenure/1/10 tenure/1/9 tenure/2/10 tenure/2/9 tenure/3/9]")
	must.Equal(t, StateIn(s.values()).Kept, nil)
}

func TestOnlyIntactKeysAndPagesAreAuthentic(t *testing.T) {
	s := newShard(t)
	s.startLevel2()
	s.live(pageSpan+2, 1)
	values := s.values()
	for name, want := range map[string]int{stateName: 3 + 3 + 1, pageName(1): 1, pageKeyName(1): 1, keyName(1): 1} {
		parts := AuthenticKeys(roots, name, values[name])
		must.Equal(t, len(parts), want)
		values[name][bytes.Index(values[name], parts[0])+20] ^= 1
		must.Equal(t, len(AuthenticKeys(roots, name, values[name])), want-1)
	}
}
