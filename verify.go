package ledgerlock

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"weak"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Verify checks a verdict's JSON offline, against the cluster's CA certificate in PEM. It reads no clock.
// The JSON must show exactly what its proof says: a field that is changed, added, repeated or missing is an error.
func Verify(verdict, caPEM []byte) (Verdict, error) {
	verifier, err := verifierOf(caPEM)
	if err != nil {
		return Verdict{}, err
	}
	verdict = profile.Text(verdict)
	var shown verdictJSON
	if err := json.Unmarshal(verdict, &shown); err != nil {
		return Verdict{}, fmt.Errorf("not a verdict in JSON: %w", err)
	}
	if len(shown.Proof) == 0 {
		return Verdict{}, errors.New("the verdict has no proof, so its outcome is unknown")
	}
	proven, err := shown.proven(verifier)
	if err == nil {
		err = showsOnly(verdict, proven)
	}
	if err != nil {
		return Verdict{}, fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	return proven, nil
}

func verifierOf(caPEM []byte) (*proof.Verifier, error) {
	ca, err := profile.ParseCA(caPEM)
	if err != nil {
		return nil, fmt.Errorf("the CA certificate: %w", err)
	}
	return verifierFor(ca, false), nil
}

// exportedFact verifies a proof that stands alone.
func exportedFact(exported []byte, verifier *proof.Verifier) (*fact, error) {
	f := &fact{proof: new(pb.Proof), verifier: verifier}
	err := f.proof.UnmarshalVT(exported)
	if err != nil || len(exported) == 0 {
		return nil, errors.New("it is missing or malformed")
	}
	f.Statement, err = verifier.VerifyExported(f.proof)
	return f, err
}

// attributedFact is exportedFact for a proof that may come with that of its author.
func attributedFact(exported, authorship []byte, verifier *proof.Verifier) (*fact, error) {
	f, err := exportedFact(exported, verifier)
	if err != nil || authorship == nil {
		return f, err
	}
	author, err := exportedFact(authorship, verifier)
	if err != nil {
		return nil, fmt.Errorf("the proof of its author: %w", err)
	}
	return f, f.attribute(author)
}

// proven returns the verdict that the proof supports.
func (v *verdictJSON) proven(verifier *proof.Verifier) (Verdict, error) {
	f, err := attributedFact(v.Proof, v.AuthorProof, verifier)
	if err != nil {
		return Verdict{}, err
	}
	proven := f.verdict()
	if v.Rejected != nil && *v.Rejected != (rejectedJSON{}) && (f.IsVerdict() || f.Kind == proof.Refusal) {
		proven = f.verdictOn(contents{v.Rejected.Digest, v.Rejected.Change})
	}
	if proven.Outcome == Unknown {
		return Verdict{}, errors.New("its statement is not a verdict")
	}
	return proven, nil
}

// showsOnly compares JSON with that of what is proven, whatever its spacing and order.
func showsOnly(shown []byte, proven any) error {
	expected, err := json.Marshal(proven)
	if err != nil || bytes.Equal(shown, expected) {
		return err
	}
	want, got := map[string]json.Token{}, map[string]json.Token{}
	if err := errors.Join(flatten(decoder(expected), "", want), flatten(decoder(shown), "", got)); err != nil {
		return err
	}
	for _, field := range slices.Sorted(maps.Keys(got)) {
		if value, ok := want[field]; !ok {
			return fmt.Errorf("it does not cover the field %q", field)
		} else if value != got[field] {
			return fmt.Errorf("the field %q shows %.80q, and the proof says %.80q", field, fmt.Sprint(got[field]), fmt.Sprint(value))
		}
	}
	for _, field := range slices.Sorted(maps.Keys(want)) {
		if _, ok := got[field]; !ok {
			return fmt.Errorf("the field %q is missing", field)
		}
	}
	return nil
}

func decoder(data []byte) *json.Decoder {
	d := json.NewDecoder(bytes.NewReader(data))
	d.UseNumber()
	return d
}

// flatten notes the first token of the next value, and of all within it, by their paths.
func flatten(d *json.Decoder, path string, fields map[string]json.Token) error {
	token, err := d.Token()
	if err != nil {
		return err
	}
	if _, repeated := fields[path]; repeated {
		return fmt.Errorf("the field %q is repeated", path)
	}
	if fields[path] = token; token == json.Delim('[') {
		return fmt.Errorf("it does not cover the field %q", path)
	}
	if token != json.Delim('{') {
		return nil
	}
	for d.More() {
		name, err := d.Token()
		if err == nil {
			err = flatten(d, path+"."+pathElement(fmt.Sprint(name)), fields)
		}
		if err != nil {
			return err
		}
	}
	_, err = d.Token()
	return err
}

// pathElement quotes a name that could otherwise pass for the path of a field within another.
func pathElement(name string) string {
	if strings.ContainsAny(name, `."`) {
		return strconv.Quote(name)
	}
	return name
}

// verifiers lets the clients of one cluster share the signatures that they have checked.
var verifiers = struct {
	sync.Mutex
	byCA map[verifierKey]weak.Pointer[proof.Verifier]
}{byCA: map[verifierKey]weak.Pointer[proof.Verifier]{}}

// verifierKey keeps clients' verifiers, which follow their profiles to a new CA, apart from those that check files.
type verifierKey struct {
	certificate string
	forClients  bool
}

func verifierFor(ca *pki.CA, forClients bool) *proof.Verifier {
	verifiers.Lock()
	defer verifiers.Unlock()
	key := verifierKey{string(ca.Certificate.Raw), forClients}
	v := verifiers.byCA[key].Value()
	if v == nil {
		maps.DeleteFunc(verifiers.byCA, func(_ verifierKey, old weak.Pointer[proof.Verifier]) bool { return old.Value() == nil })
		v = proof.NewVerifier(copyOfCA(ca))
		verifiers.byCA[key] = weak.Make(v)
	}
	return v
}

// clientsVerifier returns the verifier for a new client.
func clientsVerifier(ca *pki.CA, isolated bool) *proof.Verifier {
	if isolated {
		return proof.NewSmallVerifier(copyOfCA(ca))
	}
	return verifierFor(ca, true)
}

// copyOfCA returns a CA that follows a successor independently of the original.
func copyOfCA(ca *pki.CA) *pki.CA {
	return &pki.CA{Cluster: ca.Cluster, Certificate: ca.Certificate, Former: ca.Former, Listed: ca.Listed}
}

// leading returns the same credentials, which take a verifier along if they are renewed by a new CA.
func leading(v *proof.Verifier, loaded *pki.Credentials) *pki.Credentials {
	if loaded.Renewed == nil {
		return loaded
	}
	c := *loaded
	c.Renewed = func() *pki.Credentials {
		now := loaded.Current()
		if !now.CA.Certificate.Equal(loaded.CA.Certificate) {
			v.CA().Follow(now.CA)
		}
		return now
	}
	return &c
}
