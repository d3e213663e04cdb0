package ledger

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// withTwoVersions runs a script that gets the receipts of both.
func withTwoVersions(t *testing.T, steps func(s *shard, v1, v2 proof.Statement)) {
	opened(t, func(s *shard) {
		steps(s, s.want(s.commit(tx{id: 1, by: "1a"}), "v1 under key 1"), s.want(s.commit(tx{id: 2, on: 1, by: "1a"}), "v2 under key 1"))
	})
}

// elsewhere is a receipt from a history that the shard doesn't have.
func elsewhere(receipt proof.Statement, version proof.Version) proof.Statement {
	receipt.ID, receipt.Head.Version = proof.ID(id(9)), version
	receipt.Head.Hash = receipt.Link()
	return receipt
}

func TestEvidenceOfALostOrForkedVersionHaltsTheShard(t *testing.T) {
	for _, version := range []proof.Version{1, 2, 3} {
		withTwoVersions(t, func(s *shard, v1, _ proof.Statement) {
			s.want(evidence(elsewhere(v1, version)), "HALTED")
			s.rotate(false)
			for _, request := range []*pb.Request{s.commit(tx{id: 3, on: 2, by: "1a"}), resolve(9), lookup(1), open("2b", "1a"), read()} {
				s.want(request, "HALTED")
			}
		})
	}
}

func TestOnlyVerifiedEvidenceOfALossHaltsTheShard(t *testing.T) {
	withTwoVersions(t, func(s *shard, v1, v2 proof.Statement) {
		s.want(evidence(v1), "no verdict")
		s.want(evidence(v2), "no verdict")

		lost := elsewhere(v1, 3)
		forged, otherObject := evidence(lost), lost
		forged.GetEvidence().Signature[0]++
		otherObject.Object = "other"
		s.want(forged, "not admitted: the proof's signature is wrong")
		s.want(evidence(otherObject), "not admitted: the evidence is about another object")

		withAClaim := evidence(v2)
		withAClaim.Seen = lost.Head.Message()
		s.want(withAClaim, "no verdict")
		must.Equal(s.t, s.Alarm(), "")
	})
}

func TestNothingIsDecidedForAClientThatHasSeenAnotherHead(t *testing.T) {
	withTwoVersions(t, func(s *shard, v1, _ proof.Statement) {
		commit := s.commit(tx{id: 3, on: 2, by: "1a"})
		for _, request := range []*pb.Request{commit, resolve(3), lookup(3), open("2b", "1a"), read()} {
			request.Seen = elsewhere(v1, 3).Head.Message()
			s.want(request, "DIVERGED")
		}
		commit.Seen = v1.Head.Message()
		s.want(commit, "v3 under key 1")
	})
}

func TestARepeatedCommitIsCheckedAgainstTheChainToo(t *testing.T) {
	withTwoVersions(t, func(s *shard, v1, v2 proof.Statement) {
		repeat := s.commit(tx{id: 3, on: 2, by: "1a"})
		s.want(repeat, "v3 under key 1")
		for seen, answer := range map[proof.Head]string{
			v2.Head: "v3 under key 1", v1.Head: "v3 under key 1", elsewhere(v1, 2).Head: "DIVERGED", {Version: 1, Hash: v2.Head.Hash}: "DIVERGED",
		} {
			repeat.Seen = seen.Message()
			s.want(repeat, answer)
		}
	})
}
