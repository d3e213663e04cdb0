package ledgerlock

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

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
