package ledgerlock

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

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
// With contents set, it includes the contents of each version, unsealed. Otherwise only the head's verdict matches any contents.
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
	head         Version
	err          error
}

func (h *historyWriter) statement(f *fact) {
	if h == nil {
		return
	}
	if f.Kind == proof.State {
		h.head = f.Head.Version
	}
	h.err = cmp.Or(h.err, h.lines.Encode(f.statementJSON()))
}

// receipt leaves out the salt where VerifyHistory has no use for it, since it lets a reader test guesses at the contents.
func (h *historyWriter) receipt(f *fact) {
	if h == nil {
		return
	}
	if !h.withContents && f.Head.Version != h.head {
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
