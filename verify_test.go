package ledgerlock

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestVerifyChecksEveryField(t *testing.T) {
	play(t, func(s *stage) {
		c, ca := s.client(), profile.CertificatePEM(s.issuer.CA.Certificate)
		committed := s.put(c, "a")
		verdicts := []Verdict{
			committed,
			s.expect(Closed)(c.Commit(s.ctx, object, Head{}, []byte("a"))),
			s.expect(Closed)(c.Resolve(s.ctx, object, must.Get(c.NewID(s.ctx)))),
			s.expect(Reused)(c.Put(s.ctx, object, []byte("b"), WithID(committed.ID))),
		}
		for i, v := range verdicts {
			saved := must.Get(json.MarshalIndent(v, "", " "))
			got := must.Get(Verify(saved, ca))
			s.equal("verdict", string(must.Get(json.MarshalIndent(got, "", " "))), string(saved))
			s.equal("matches", []bool{got.Matches([]byte("a")), got.Matches([]byte("c"))}, []bool{i != 2, false})
			utf16 := must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(saved))
			s.equal("as PowerShell saves it", must.Get(Verify(utf16, ca)).ID, v.ID)
			for _, changed := range tamperings(string(saved), v.Outcome) {
				if _, err := Verify([]byte(changed), ca); err == nil {
					s.Errorf("this passed:\n%s", changed)
				}
			}
			_, err := Verify(saved, profile.CertificatePEM(must.Get(pki.NewIssuer(machine.Epoch)).CA.Certificate))
			s.is(err, ErrBadProof)
		}
		unknown := must.Get(json.Marshal(Verdict{Object: object, ID: committed.ID, Cause: ErrNoVerdict}))
		if _, err := Verify(unknown, ca); err == nil || !bytes.Contains(unknown, []byte(`"outcome":"unknown"`)) {
			s.Errorf("%s gave %v", unknown, err)
		}
	})
}

// tamperings changes, drops and repeats each field of a verdict in indented JSON, and adds one beside it.
func tamperings(saved string, outcome Outcome) (all []string) {
	for _, other := range outcomeNames {
		if other != outcome.String() {
			all = append(all, strings.Replace(saved, outcome.String(), other, 1))
		}
	}
	lines, scalar := strings.Split(saved, "\n"), regexp.MustCompile(`^(\s*"\w+": "?)([^{])(.*?)(,?)$`)
	for i, line := range lines {
		if strings.Contains(line, `"rejected"`) || i > 0 && strings.Contains(lines[i-1], `"rejected"`) {
			continue // the caller's own contents: the proof holds for any but the original
		}
		m := scalar.FindStringSubmatch(line)
		if m == nil {
			continue
		}
		changed := m[1] + map[bool]string{true: "2", false: "1"}[m[2] == "1"] + m[3]
		with := func(replacement ...string) string {
			return strings.Join(slices.Concat(lines[:i], replacement, lines[i+1:]), "\n")
		}
		all = append(all, with(changed+m[4]), with(), with(changed+",", line), with(`"extra": 1,`, line), with(strings.ToUpper(m[1])+m[2]+m[3]+",", line))
	}
	return all
}

// fuzzSeed returns a CA, and a verdict that it vouches for.
func fuzzSeed() (ca, verdict []byte) {
	issuer := must.Get(pki.NewIssuer(machine.Epoch))
	signer := must.Get(issuer.Issue(pki.Identity{Role: pki.Signer, Name: "node-1"}, machine.Epoch))
	receipt := proof.Statement{Kind: proof.Receipt, Object: object, ID: proof.NewID(machine.Epoch), Head: Head{Version: 1}}
	reply := attest(signer, &pb.Reply{Proofs: []*pb.Proof{{Statement: receipt.Encode(issuer.CA.Cluster)}}})
	f := &fact{proof: reply.Proofs[0], verifier: proof.NewVerifier(issuer.CA)}
	_ = f.verifier.Learn(signer.Certificate.Raw)
	f.Statement = must.Get(f.verifier.Verify(f.proof))
	return profile.CertificatePEM(issuer.CA.Certificate), must.Get(json.Marshal(f.verdict()))
}

func FuzzVerify(f *testing.F) {
	ca, verdict := fuzzSeed()
	f.Add(verdict, ca)
	f.Fuzz(func(t *testing.T, data, ca []byte) {
		if v, err := Verify(data, ca); err == nil && fmt.Sprintf("%s %s %d", v.Object, v.ID.Time().UTC(), v.Receipt.Version) != fmt.Sprintf("%s %s 1", object, machine.Epoch) {
			t.Fatalf("%s passed as %v", data, v)
		}
	})
}

func FuzzRequest(f *testing.F) {
	id := proof.NewID(machine.Epoch)
	f.Add(newRequest(nil, pki.ClusterID{}, object, &pb.Transaction{Id: id[:], Ciphertext: []byte("sealed")}).saved)
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Request
		if first.UnmarshalBinary(data) == nil && (second.UnmarshalBinary(first.saved) != nil || !bytes.Equal(first.saved, second.saved)) {
			t.Fatalf("%x does not survive being saved again", data)
		}
	})
}

func TestVerifyNoticesAFieldThatHasLeftItsObject(t *testing.T) {
	play(t, func(s *stage) {
		c, ca := s.client(), profile.CertificatePEM(s.issuer.CA.Certificate)
		reused := s.expect(Reused)(c.Put(s.ctx, object, []byte("b"), WithID(s.put(c, "a").ID)))
		for _, edit := range []struct{ from, field, to string }{
			{"receipt", "version", "receipt.version"}, {"receipt", "hash", "receipt.hash"}, {"rejected", "digest", ""},
		} {
			var fields map[string]any
			s.is(json.Unmarshal(must.Get(json.Marshal(reused)), &fields), nil)
			must.Get(Verify(must.Get(json.Marshal(fields)), ca))
			inner := fields[edit.from].(map[string]any)
			if edit.to != "" {
				fields[edit.to] = inner[edit.field]
			}
			delete(inner, edit.field)
			_, err := Verify(must.Get(json.Marshal(fields)), ca)
			s.is(err, ErrBadProof)
		}
	})
}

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
