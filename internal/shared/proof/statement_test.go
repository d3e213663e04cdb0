package proof_test

import (
	"bytes"
	"encoding/hex"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var cluster = pki.ClusterID{0xc1}

func receipt() proof.Statement {
	s := proof.Statement{
		Kind: proof.Receipt, Object: "a/b", ID: proof.ID{1}, Attempt: 2, Binding: proof.Hash{3}, Digest: proof.Hash{4},
		Head: proof.Head{Version: 300}, Fence: proof.Writer{Epoch: 5, Number: 6, Nonce: 7}, Previous: proof.Hash{8},
		KeyGeneration: 9, Shard: 10, Epoch: 11, Index: 12, TimeMillis: 13,
	}
	s.Head.Hash = s.Link()
	return s
}

func transaction() *pb.Transaction {
	return &pb.Transaction{
		Id: []byte("id"), Attempt: 1, Digest: []byte("digest"), Change: []byte("change"), Expected: &pb.Head{Version: 2, Hash: []byte("hash")},
		Writer: &pb.Writer{Epoch: 3, Number: 4, Nonce: 5}, Ciphertext: []byte("sealed"),
		Wraps: []*pb.Wrap{{Generation: 6, DataKey: []byte("six")}, {Generation: 7, DataKey: []byte("seven")}},
	}
}

// Proofs are kept for years, so these never change within a format. They were computed in Python, apart from this package.
func TestEncodingVectors(t *testing.T) {
	s := receipt()
	must.Equal(t, hex.EncodeToString(s.Encode(cluster)), ""+
		"01c1000000000000000000000000000000"+ // format, cluster
		"01000b01000000000000000000000000000000"+ // kind, reason, present, ID
		"0300000000000000000000000000000000000000000000000000000000000000"+ // binding
		"0400000000000000000000000000000000000000000000000000000000000000"+ // digest
		"0800000000000000000000000000000000000000000000000000000000000000"+ // previous
		"000000000000000702ac020506090a0b0c0d612f62", // nonce, numbers, object
	)
	must.Equal(t, s.Head.Hash.String(), "21c16649854082bb0736bfa1c85647bd8a405d0e94b9b5207029d2f24c0c8e24")
	must.Equal(t, proof.Binding(cluster, "a/b", transaction()).String(), "354c6f5d87c5344464fbc5e827302a6b26b6477b275bf3c7f7c944e57f7e62f6")
	must.Equal(t, proof.Locate("abc"), 0xba7816bf8f01cfea)
}

func TestBindingCoversTheWholeRequest(t *testing.T) {
	seen := map[proof.Hash]bool{
		proof.Binding(pki.ClusterID{}, "a", transaction()): true,
		proof.Binding(cluster, "b", transaction()):         true,
	}
	for i, change := range []func(*pb.Transaction){
		func(*pb.Transaction) {},
		func(t *pb.Transaction) { t.Id[0]++ },
		func(t *pb.Transaction) { t.Attempt++ },
		func(t *pb.Transaction) { t.Digest[0]++ },
		func(t *pb.Transaction) { t.Change[0]++ },
		func(t *pb.Transaction) { t.Digest, t.Change = []byte("digestc"), []byte("hange") },
		func(t *pb.Transaction) { t.Expected.Version++ },
		func(t *pb.Transaction) { t.Expected.Hash = nil },
		func(t *pb.Transaction) { t.Writer.Epoch++ },
		func(t *pb.Transaction) { t.Writer.Number++ },
		func(t *pb.Transaction) { t.Writer.Nonce++ },
		func(t *pb.Transaction) { t.Replaces = new(pb.Writer) },
		func(t *pb.Transaction) { t.Wraps[1].Generation++ },
		func(t *pb.Transaction) { t.Wraps[1].DataKey[0]++ },
		func(t *pb.Transaction) { t.Wraps = t.Wraps[:1] },
		func(t *pb.Transaction) { t.Ciphertext[0]++ },
	} {
		tx := transaction()
		change(tx)
		binding := proof.Binding(cluster, "a", tx)
		if seen[binding] {
			t.Errorf("change %d gives the binding of another request", i)
		}
		seen[binding] = true
	}

	stored := transaction()
	hash := proof.WrapHash(stored.Wraps[1])
	stored.Wraps[1] = &pb.Wrap{Generation: 7, Hash: hash[:]}
	must.Equal(t, proof.Binding(cluster, "a", stored), proof.Binding(cluster, "a", transaction()))
}

func TestParseRefusesOtherFormatsAndClusters(t *testing.T) {
	s := receipt()
	encoded := s.Encode(cluster)
	must.Equal(t, must.Get(proof.Parse(encoded, cluster)), s)
	_, err := proof.Parse(encoded, pki.ClusterID{})
	must.Fail(t, err, "is from cluster c1")
	encoded[0]++
	_, err = proof.Parse(encoded, cluster)
	must.Fail(t, err, "has format 2")
}

func TestIDs(t *testing.T) {
	at := time.UnixMilli(1_900_000_000_123)
	id := proof.NewID(at)
	must.Equal(t, must.Get(proof.ParseID(id.String())), id)
	must.Equal(t, id.Time(), at)
	if id == proof.NewID(at) || id.Compare(proof.NewID(at.Add(time.Millisecond))) >= 0 {
		t.Error("IDs must differ within a millisecond, and sort by time")
	}
	_, err := proof.ParseID("f47ac10b-58cc-4372-a567-0e02b2c3d479")
	must.Fail(t, err, "not a UUIDv7")
}

// A statement has one spelling.
func FuzzStatement(f *testing.F) {
	for _, s := range []proof.Statement{
		receipt(),
		{Kind: proof.Closure, Reason: proof.Resolved, Object: "a"},
		{Kind: proof.Refusal, Reason: proof.Fenced, Change: proof.Hash{1}, Head: proof.Head{Version: 1, Hash: proof.Hash{2}}},
		{Kind: proof.State, TimeMillis: -1},
	} {
		encoded := s.Encode(cluster)
		must.Equal(f, must.Get(proof.Parse(encoded, cluster)), s)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)/2])
		f.Add(bytes.Replace(encoded, []byte{12, 13}, []byte{0x8c, 0, 13}, 1)) // a varint that is not minimal
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := proof.Parse(data, cluster); err == nil && !bytes.Equal(s.Encode(cluster), data) {
			t.Fatalf("%x parses as %+v, which is spelled otherwise", data, s)
		}
	})
}
