package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var text = strings.Repeat("mtu = 9000\n", 100)

// compressed is commit for a client that compresses, whatever its keys say.
func (s *shard) compressed(x tx) *pb.Request {
	request, keys := s.commit(x), s.issued[s.keyring.Active]
	keys.TakesCompressed = true
	keys.SealCompressed(request.GetCommit(), object, []byte(x.contents), new(seal.Scratch))
	return request
}

func TestACompressedRequestWithRetiredKeysGetsItsVerdict(t *testing.T) {
	opened(t, func(s *shard) {
		saved := s.compressed(tx{id: 1, contents: text, by: "1a"})
		s.rotate(true)
		must.Equal(s.t, seal.IsCompressed(must.Get(s.Admit(saved, gate)).GetCommit()), false)
		must.Equal(s.t, s.want(saved, "closed key_retired").Binding, proof.Binding(gate.Cluster, object, saved.GetCommit()))

		must.Equal(s.t, s.Keys(object, now).TakesCompressed, true)
	})
}

func TestARetryIsTheSameChangeInEitherForm(t *testing.T) {
	opened(t, func(s *shard) {
		change := tx{id: 1, contents: text, by: "1a"}
		must.Equal(s.t, s.want(s.compressed(change), "v1 under key 1"), s.want(s.commit(change), "v1 under key 1"))
		s.want(s.compressed(tx{id: 1, contents: text + "x", by: "1a"}), "reused: v1 under key 1")
	})
}

func TestCompressedContentsThatSomeReaderCouldNotOpenAreNotAdmitted(t *testing.T) {
	s := newShard(t)
	for cause, change := range map[string]func(*pb.Transaction){
		"does not have its hash": func(t *pb.Transaction) { t.PlainHash[0]++ },
		"both their size":        func(t *pb.Transaction) { t.PlainSize = 0 },
		"and the hash":           func(t *pb.Transaction) { t.PlainHash = nil },
		"no larger":              func(t *pb.Transaction) { t.PlainSize = 1 },
		"do not unpack":          func(t *pb.Transaction) { t.PlainSize++ },
	} {
		request := s.compressed(tx{id: 1, contents: text, by: "1a", replacing: "0-"})
		change(request.GetCommit())
		_, err := s.Admit(request, gate)
		must.Fail(t, err, cause)
	}
}

func TestAReaderGetsTheFormThatItTakesAndAPageIsBoundedUnpacked(t *testing.T) {
	opened(t, func(s *shard) {
		contents := strings.Repeat("x", 400<<10)
		for n := range 5 {
			s.want(s.compressed(tx{id: n, contents: contents, on: uint64(n), by: "1a"}), fmt.Sprintf("v%d under key 1", n+1))
		}
		for _, takes := range []bool{false, true} {
			var reply pb.Reply
			must.Do(s.History(gate.Cluster, object, &pb.Read{From: 1, Limit: 10, Contents: true, TakesCompressed: takes}, 5, &reply))
			must.Equal(s.t, len(reply.Contents), 3)
			sealed, receipt := reply.Contents[0], must.Get(proof.Parse(reply.Proofs[0].Statement, gate.Cluster))
			must.Equal(s.t, seal.IsCompressed(sealed.Transaction), takes)
			must.Equal(s.t, proof.Binding(gate.Cluster, object, sealed.Transaction), receipt.Binding)
			must.Equal(s.t, string(must.Get(seal.Open(nil, sealed.Transaction, object, 1, seal.ObjectKey(sealed.Key), s.issued[1].Secret))) == contents, true)
		}
	})
}
