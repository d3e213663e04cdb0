package ledgerlock

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// signedHistory is what a server with a bug might sign. As it starts out it is sound: shard 1 commits under
// generations 1 and 2, splits, and its child, shard 5, whose log starts afresh, goes on under 2 and 3.
type signedHistory struct {
	state     proof.Statement
	rotations [5]proof.Statement
	receipts  [4]proof.Statement
}

func soundHistory() *signedHistory {
	at := func(kind proof.Kind, generation KeyGeneration, shard uint32, index uint64) proof.Statement {
		return proof.Statement{Kind: kind, Object: "config", KeyGeneration: generation, Shard: shard, Index: index}
	}
	h := &signedHistory{
		state: at(proof.State, 3, 5, 12),
		rotations: [...]proof.Statement{
			at(proof.Activation, 1, 1, 10), at(proof.Retirement, 1, 1, 20), at(proof.Activation, 2, 1, 20),
			at(proof.Retirement, 2, 5, 8), at(proof.Activation, 3, 5, 8),
		},
		receipts: [...]proof.Statement{at(proof.Receipt, 1, 1, 20), at(proof.Receipt, 2, 1, 30), at(proof.Receipt, 2, 5, 3), at(proof.Receipt, 3, 5, 9)},
	}
	for i := range h.receipts {
		r := &h.receipts[i]
		r.ID, r.Head.Version, r.Fence.Number = proof.NewID(time.Now()), Version(i+1), 7
	}
	return h
}

// export links the receipts that name no previous hash, and signs everything.
func (h *signedHistory) export() (history, caPEM []byte) {
	var head Head
	for i := range h.receipts {
		r := &h.receipts[i]
		if r.Previous.IsZero() {
			r.Previous = head.Hash
		}
		r.Head.Hash = r.Link()
		head = r.Head
	}
	if h.state.Head == (Head{}) {
		h.state.Head = head
	}
	signer := must.Get(must.Get(pki.NewIssuer(time.Now())).Issue(pki.Identity{Role: pki.Signer, Name: "node-1"}, time.Now()))
	verifier, out := proof.NewVerifier(signer.CA), new(bytes.Buffer)
	must.Do(verifier.Learn(signer.Certificate.Raw))
	w := &historyWriter{lines: json.NewEncoder(out)}
	for _, s := range append(append([]proof.Statement{h.state}, h.rotations[:]...), h.receipts[:]...) {
		f := &fact{Statement: s, proof: &pb.Proof{Statement: s.Encode(signer.CA.Cluster)}, verifier: verifier}
		if proof.Attest(signer, []*pb.Proof{f.proof}); s.Kind == proof.Receipt {
			w.receipt(f)
		} else {
			w.statement(f)
		}
	}
	return out.Bytes(), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signer.CA.Certificate.Raw})
}

func TestHistoryThatIsSignedButBreaksARuleDoesNotVerify(t *testing.T) {
	history, ca := soundHistory().export()
	must.Equal(t, must.Get(VerifyHistory(bytes.NewReader(history), ca)).Versions, 4)
	for _, c := range []struct {
		cause string
		bug   func(*signedHistory)
	}{
		{"version 1: it was sealed under key generation 1 at entry 21 of shard 1 in epoch 0, after", func(h *signedHistory) { h.receipts[0].Index++ }},
		{"version 2: it was sealed under key generation 1 at entry 30 of shard 1 in epoch 0, after", func(h *signedHistory) { h.receipts[1].KeyGeneration-- }},
		{"version 3: it was sealed under key generation 3 at entry 3 of shard 5 in epoch 0, before", func(h *signedHistory) { h.receipts[2].KeyGeneration++ }},
		{"version 2: it was sealed under key generation 3 at entry 30 of shard 1 in epoch 0, before", func(h *signedHistory) { h.receipts[1].KeyGeneration++ }},
		{"version 4: nothing shows that its key generation, 4, was ever", func(h *signedHistory) { h.receipts[3].KeyGeneration++ }},
		{"version 4: nothing shows that its key generation, 3, was still", func(h *signedHistory) { h.state.KeyGeneration++ }},
		{"version 3: it goes back from key generation 2 to 1", func(h *signedHistory) { h.receipts[2].KeyGeneration-- }},
		{"version 1: it does not follow", func(h *signedHistory) { h.receipts[0].Previous = Hash{1} }},
		{"version 3: it does not follow", func(h *signedHistory) { h.receipts[2].Previous = Hash{1} }},
		{"version 4: it is not on the way to the head", func(h *signedHistory) { h.state.Head = Head{Version: 4, Hash: Hash{1}} }},
		{"version 4: its ID had already committed version 2", func(h *signedHistory) { h.receipts[3].ID = h.receipts[1].ID }},
		{"version 3: its position", func(h *signedHistory) { h.receipts[2].Shard = 1 }},
		{"version 4: its position", func(h *signedHistory) { h.receipts[3].Epoch++ }},
		{"version 2: it was written by writer generation 6, after 7", func(h *signedHistory) { h.receipts[1].Fence.Number-- }},
	} {
		h := soundHistory()
		c.bug(h)
		history, ca := h.export()
		_, err := VerifyHistory(bytes.NewReader(history), ca)
		must.Fail(t, err, c.cause)
	}
}

func FuzzVerifyHistory(f *testing.F) {
	history, ca := soundHistory().export()
	f.Add(history)
	f.Add(history[:len(history)/2])
	f.Add([]byte(`{"contents":""} {"proof":"AA=="}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := VerifyHistory(bytes.NewReader(data), ca); err == nil && (h.Versions != 4 || h.Object != "config") {
			t.Fatalf("it verifies as %+v", h)
		}
	})
}
