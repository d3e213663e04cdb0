package ledgerlock

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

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
	verifier, err := verifierOf(caPEM)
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
		return cmp.Or(h.takeContents(shown.Contents), showsOnly(value, contentsJSON{shown.Contents}))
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
		return showsOnly(value, h.result.Last)
	default:
		return errors.New("its statement has no place in a history")
	}
	return showsOnly(value, f.statementJSON())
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
