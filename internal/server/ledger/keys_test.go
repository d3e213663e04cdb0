package ledger

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestRequestInFlightAcrossARotationCommitsUnderTheNewKey(t *testing.T) {
	opened(t, func(s *shard) {
		request := s.commit(tx{id: 1, by: "1a"})
		admitted := must.Get(s.Admit(request, gate))
		s.rotate(false)
		must.Do(s.apply(admitted))
		must.Equal(s.t, s.describe(nil), "readmit")
		s.want(request, "v1 under key 2")
	})
}

func TestEmergencyRotationClosesRequestsInFlightOnce(t *testing.T) {
	opened(t, func(s *shard) {
		admitted := must.Get(s.Admit(s.commit(tx{id: 1, by: "1a"}), gate))
		s.rotate(true)
		must.Do(s.apply(admitted))
		must.Equal(s.t, s.describe(nil), "closed key_retired")
		s.want(s.commit(tx{id: 2, by: "1a"}), "v1 under key 3")
	})
}

func TestRetiredKeyAloneIsNoUse(t *testing.T) {
	opened(t, func(s *shard) {
		stolen := s.issued[1]
		stolen.NextKey = stolen.ActiveKey
		s.issued[1] = stolen
		s.rotate(false)
		s.want(s.commit(tx{id: 1, by: "1a", keys: 1}), "not admitted: the key wrap does not open")
		s.want(lookup(1), "no verdict")
	})
}

func TestRequestAheadOfTheShardWaits(t *testing.T) {
	opened(t, func(s *shard) {
		request := s.commit(tx{id: 1, by: "1a"})
		request.GetCommit().Wraps = request.GetCommit().Wraps[1:]
		s.want(request, "not admitted: "+ErrAhead.Error())
		s.rotate(false)
		s.want(request, "v1 under key 2")
	})
}

func TestLateRotationDoesNotBringAKeyBack(t *testing.T) {
	opened(t, func(s *shard) {
		old := s.keyring
		s.rotate(true)
		must.Do(s.apply(install(old)))
		s.want(s.commit(tx{id: 1, by: "1a", keys: 1}), "closed key_retired")
	})
}

func TestReplicaThatCannotUnwrapTheKeysHalts(t *testing.T) {
	s := newShard(t)
	must.Fail(t, s.apply(install(control.Rotation(s.keyring, seal.RootKeys{{2}}, false).Rotate.To)), "unwraps key generation 3")
	must.Equal(t, s.Generation(), 1)
}

func TestHistoryOpensUnderTheGenerationOfEachReceipt(t *testing.T) {
	opened(t, func(s *shard) {
		for n := range 4 {
			s.want(s.commit(tx{id: n, contents: fmt.Sprint(n), on: uint64(n), by: "1a"}), fmt.Sprintf("v%d under key %d", n+1, n+1))
			s.rotate(false)
		}
		var reply pb.Reply
		must.Do(s.History(gate.Cluster, object, &pb.Read{From: 1, Limit: 10, Contents: true}, 3, &reply))
		must.Equal(s.t, len(reply.Contents), 3) // no further than the head that the read saw
		for n, sealed := range reply.Contents {
			receipt := must.Get(proof.Parse(reply.Proofs[n].Statement, gate.Cluster))
			contents := must.Get(seal.Open(nil, sealed.Transaction, object, receipt.KeyGeneration, seal.ObjectKey(sealed.Key), s.issued[1].Secret))
			must.Equal(s.t, string(contents), fmt.Sprint(n))
			must.Equal(s.t, len(seal.WrapFor(sealed.Transaction, receipt.KeyGeneration+1).DataKey), 0) // that wrap alone is stored
		}
	})
}

func TestAShardThatIsBehindUsesItsAnnouncedKeyUnlessAnEmergencySkippedIt(t *testing.T) {
	for emergency, want := range map[bool]string{false: "v1 under key 2", true: "closed key_retired"} {
		opened(t, func(s *shard) {
			request, later := s.commit(tx{id: 1, by: "1a"}), s.keyring
			for i := range 3 {
				later = control.Rotation(later, roots, emergency && i == 0).Rotate.To
			}
			if later.InTurnSince = 1; emergency {
				later.InTurnSince = 3
			}
			must.Do(s.apply(install(later)))
			s.want(request, want)
			must.Do(s.apply(install(later)))
			must.Equal(s.t, uint64(s.Generation()), later.Active)
		})
	}
}

// The step reports the new revision, so none of its keyring may need the old root key.
func TestAShardThatIsBehindPutsItsAnnouncedKeyUnderTheNewRootKey(t *testing.T) {
	opened(t, func(s *shard) {
		both := append(seal.RootKeys{{2}}, roots...)
		s.after, s.Ledger = func(*shard) {}, must.Get(Open(s.info, s.store, both))
		request, later := s.commit(tx{id: 1, by: "1a"}), must.Get(control.RootChange(s.keyring, both, both[0].ID())).Rewrapped
		for range 3 {
			later = control.Rotation(later, both, false).Rotate.To
		}
		later.InTurnSince, later.Revision, later.RootRevision = 1, 1, 1
		must.Do(s.apply(install(later)))
		s.want(request, "v1 under key 2")
		must.Equal(s.t, seal.RootOf(s.state.Load().Keyring.ActiveKey), both[0].ID())
	})
}

// A restored shard's generation may have the number of another that the control group has made.
func TestARevisionChangesNoKey(t *testing.T) {
	opened(t, func(s *shard) {
		s.commitNext()
		other := control.Rotation(nil, roots, false).Rotate.To
		other.Revision, other.Level = 5, 2
		must.Do(s.apply(install(other)))
		must.Equal(s.t, s.state.Load().Keyring.Revision, 5)
		s.readsAll(roots)
	})
}
