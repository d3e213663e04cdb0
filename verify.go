package ledgerlock

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/client/strictjson"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Verify checks a verdict's JSON offline, against the cluster's CA certificate in PEM. It reads no clock.
// The JSON must show exactly what its proof says: a field that is changed, added, repeated or missing is an error.
func Verify(verdict, caPEM []byte) (Verdict, error) {
	verifier, err := setup.OfflineVerifier(caPEM)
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
		err = strictjson.ShowsOnly(verdict, proven)
	}
	if err != nil {
		return Verdict{}, fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	return proven, nil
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

// An exported history is JSON, a value a line: the statement of the head, and then each version's verdict, oldest first.
// A verdict includes its author, with the proof of that.
// The rotations of a key generation come before its first verdict. A verdict may be followed by its contents.
// A horizon stands in for versions that a retention has dropped. Its format is numbered by the proofs in it.

// statementJSON is a statement that is no verdict.
type statementJSON struct {
	Statement     string        `json:"statement"`
	Object        string        `json:"object"`
	Head          Head          `json:"head,omitzero"`
	KeyGeneration KeyGeneration `json:"key_generation"`
	Shard         uint32        `json:"shard"`
	Epoch         uint32        `json:"epoch"`
	Index         uint64        `json:"index"`
	Time          time.Time     `json:"time"`
	Proof         []byte        `json:"proof"`
}

var statementNames = map[proof.Kind]string{
	proof.State: "head", proof.Horizon: "horizon", proof.Activation: "activation", proof.Retirement: "retirement",
}

func (f *fact) statementJSON() statementJSON {
	exported, _ := f.verifier.Export(f.proof, nil).MarshalVT() // The message has no field that can fail to encode.
	return statementJSON{statementNames[f.Kind], f.Object, f.Head, f.KeyGeneration, f.Shard, f.Epoch, f.Index, time.UnixMilli(f.TimeMillis).UTC(), exported}
}

type contentsJSON struct {
	Contents []byte `json:"contents"`
}

// Export is [Client.Audit] for a plan with one object, which also writes that object's history in a form that
// [VerifyHistory] checks offline. A history with findings is written too, as evidence of them.
// With contents set, it includes the contents of each version, unsealed. Otherwise no verdict in it matches any contents.
func (c *Client) Export(ctx context.Context, plan Audit, w io.Writer, contents bool) (AuditCounts, error) {
	if len(plan.Objects) != 1 || contents && plan.SkipContents {
		return AuditCounts{}, errors.New("an export is of one object, and can't include contents that it skips")
	}
	buffered := bufio.NewWriterSize(w, 64<<10)
	counts, err := c.audit(ctx, plan, &historyWriter{lines: json.NewEncoder(buffered), withContents: contents})
	if err == nil && counts.Versions+counts.Findings == 0 {
		err = fmt.Errorf("%w: %q has no version yet", ErrNotFound, plan.Objects[0])
	}
	if err != nil {
		return counts, err
	}
	return counts, buffered.Flush()
}

// historyWriter keeps its first error. A nil one writes nothing.
type historyWriter struct {
	lines        *json.Encoder
	withContents bool
	err          error
}

func (h *historyWriter) statement(f *fact) {
	if h != nil {
		h.err = cmp.Or(h.err, h.lines.Encode(f.statementJSON()))
	}
}

// receipt leaves out the salt unless the contents come too, since it lets a reader test guesses at the contents.
func (h *historyWriter) receipt(f *fact) {
	if h == nil {
		return
	}
	if !h.withContents {
		f = &fact{Statement: f.Statement, proof: f.verifier.Export(f.proof, nil), verifier: f.verifier, authorship: f.authorship}
	}
	h.err = cmp.Or(h.err, h.lines.Encode(f.verdict()))
}

func (h *historyWriter) contents(plain []byte) {
	if h != nil && h.withContents {
		h.err = cmp.Or(h.err, h.lines.Encode(contentsJSON{plain}))
	}
}

func (h *historyWriter) failure() error {
	if h == nil {
		return nil
	}
	return h.err
}

// maxHistoryValue is well above the largest value, which is contents in base64.
const maxHistoryValue = 2 * MaxContents

// VerifiedHistory is what an exported history proves.
type VerifiedHistory struct {
	Object string `json:"object"`
	// Head was the object's at Time, by its leader's clock. A file can't show that nothing was committed since.
	Head     Head      `json:"head"`
	Time     time.Time `json:"time"`
	Versions int       `json:"versions"`
	Opened   int       `json:"opened"`  // Opened counts the versions whose contents the file includes.
	Dropped  int       `json:"dropped"` // Dropped counts further versions, which a retention had dropped.
	// Last is the head's verdict.
	Last Verdict `json:"-"`
}

// IsHistory reports whether a file that starts with these bytes is an exported history, rather than one verdict.
func IsHistory(start []byte) bool {
	var first struct{ Statement string }
	return json.NewDecoder(profile.Decoded(bytes.NewReader(start))).Decode(&first) == nil && first.Statement != ""
}

// VerifyHistory checks an exported history offline, against the cluster's CA certificate in PEM, by the rules of
// [Client.Audit]. As in [Verify], each value must show exactly what its proof says. It stops at the first fault.
func VerifyHistory(history io.Reader, caPEM []byte) (VerifiedHistory, error) {
	verifier, err := setup.OfflineVerifier(caPEM)
	if err != nil {
		return VerifiedHistory{}, err
	}
	buffered := bufio.NewReaderSize(profile.Decoded(history), 64<<10)
	h, limited := historyReader{verifier: verifier}, &io.LimitedReader{R: buffered}
	values := json.NewDecoder(limited)
	for n := 1; ; n++ {
		var value json.RawMessage
		limited.N = maxHistoryValue
		switch err := values.Decode(&value); {
		case err != nil && limited.N == 0:
			return VerifiedHistory{}, fmt.Errorf("value %d is over the limit of %d bytes", n, maxHistoryValue)
		case errors.Is(err, io.EOF):
			return h.finish()
		case err != nil:
			return VerifiedHistory{}, fmt.Errorf("value %d is not JSON: %w", n, err)
		}
		if err := h.take(value); err != nil {
			return VerifiedHistory{}, fmt.Errorf("value %d: %w: %w", n, ErrBadProof, err)
		}
	}
}

type historyReader struct {
	verifier *proof.Verifier
	chain    *fleet.Chain
	result   VerifiedHistory
	opened   Version // This is the last version that had contents.
}

func (h *historyReader) take(value []byte) error {
	var shown struct {
		Proof, Contents []byte
		AuthorProof     []byte `json:"author_proof"`
	}
	if err := json.Unmarshal(value, &shown); err != nil {
		return err
	}
	if shown.Contents != nil {
		return cmp.Or(h.takeContents(shown.Contents), strictjson.ShowsOnly(value, contentsJSON{shown.Contents}))
	}
	f, err := attributedFact(shown.Proof, shown.AuthorProof, h.verifier)
	switch {
	case err != nil:
		return err
	case h.chain == nil && f.Kind == proof.State:
		h.chain = fleet.NewChain(&f.Statement)
		h.result = VerifiedHistory{Object: f.Object, Head: f.Head, Time: time.UnixMilli(f.TimeMillis).UTC()}
	case h.chain == nil:
		return errors.New("a history starts with the statement of its head")
	case f.Object != h.result.Object:
		return fmt.Errorf("it is about %q, not %q", f.Object, h.result.Object)
	case f.IsRotation():
		h.chain.AddRotation(&f.Statement)
	case f.Kind == proof.Horizon:
		dropped, err := h.chain.Skip(&f.Statement)
		if h.result.Dropped += dropped; err != nil {
			return err
		}
	case f.Kind == proof.Receipt:
		if err := h.chain.Add(&f.Statement); err != nil {
			return fmt.Errorf("version %d: %w", f.Head.Version, err)
		}
		h.result.Versions, h.result.Last = h.result.Versions+1, f.verdict()
		return strictjson.ShowsOnly(value, h.result.Last)
	default:
		return errors.New("its statement has no place in a history")
	}
	return strictjson.ShowsOnly(value, f.statementJSON())
}

func (h *historyReader) takeContents(contents []byte) error {
	version := h.result.Last.Receipt.Head().Version
	if version == h.opened || !h.result.Last.Matches(contents) {
		return errors.New("these contents are not those of the verdict before them")
	}
	h.opened, h.result.Opened = version, h.result.Opened+1
	return nil
}

func (h *historyReader) finish() (VerifiedHistory, error) {
	switch {
	case h.chain == nil:
		return VerifiedHistory{}, errors.New("the history is empty")
	case !h.chain.Complete():
		return VerifiedHistory{}, fmt.Errorf("%w: the history ends at version %d, and its head is version %d", ErrBadProof, h.chain.Reached(), h.result.Head.Version)
	}
	return h.result, nil
}
