// Package redact answers an operator's reads. An operator gets no keys, so the node that it speaks to opens the contents,
// and passes on only what says how the fleet is doing:
//
//   - A report, without any text that a command or a file's name has supplied.
//   - A report's marker, without the digest that would let another make one.
//   - A plan and its records, without the digests of contents, which would confirm a guess of those.
//
// Of any other object it passes on nothing. This file has those rules, and does no I/O.
package redact

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Withheld takes the place of a text in a report.
const Withheld = "(not shown to an operator)"

var (
	statuses = []string{"applied", "failed", "confirming", "held", "scheduled"}
	steps    = []string{"", "unpack", "approval", "check", "when", "write", "hook", "confirm"}
)

// outcome has the fields of fleet.Outcome that an operator may see. One that is added there stays hidden until it is added here.
type outcome struct {
	Status        string        `json:"status"`
	Version       proof.Version `json:"version"`
	ID            proof.ID      `json:"id"`
	Hash          proof.Hash    `json:"hash"`
	Epoch         uint32        `json:"epoch"`
	ConfirmWithin int           `json:"confirm_within_s,omitzero"`
	Step          string        `json:"step,omitzero"`
	Error         string        `json:"error,omitzero"`
	Repaired      string        `json:"repaired,omitzero"`
	RolledBack    bool          `json:"rolled_back,omitzero"`
	BackTo        proof.Version `json:"back_to,omitzero"`
	LastApplied   proof.Version `json:"last_applied,omitzero"`
	NoneApplied   bool          `json:"none_applied,omitzero"`
	KeepsLost     bool          `json:"keeps_lost,omitzero"`
	NamesWatches  bool          `json:"names_watches,omitzero"`
}

func (o *outcome) redact() {
	if !slices.Contains(statuses, o.Status) {
		o.Status = "unknown"
	}
	if !slices.Contains(steps, o.Step) {
		o.Step = "other"
	}
	if o.Error != "" {
		o.Error = strings.TrimPrefix(o.Step+": "+Withheld, ": ")
	}
	if o.Repaired != "" {
		o.Repaired = Withheld
	}
}

// Report returns nil unless the contents are an agent's report. No other file has the hash of a version in that place.
func Report(contents []byte) []byte {
	var report struct {
		Format int    `json:"format"`
		Object string `json:"object"`
		Level  uint32 `json:"level,omitzero"`
		outcome
		Earlier []outcome `json:"earlier,omitzero"`
	}
	if json.Unmarshal(contents, &report) != nil || report.Format != pb.ReportFormat || report.Hash.IsZero() || report.Version == 0 {
		return nil
	}
	report.redact()
	for i := range report.Earlier {
		report.Earlier[i].redact()
	}
	redacted, _ := json.Marshal(report) // It has no field that can fail.
	return redacted
}

// marker returns a marker's contents with the zero digest if they are those of a genuine one, and otherwise with none.
func marker(contents, genuine []byte) []byte {
	object := proof.MarkedObject(contents)
	if bytes.Equal(contents, genuine) {
		return proof.MarkerContents(object, proof.Hash{})
	}
	return []byte(object + "\n")
}

// isOfPlan reports whether an object holds a part of a plan, or a record of its runs.
func isOfPlan(object string) bool {
	_, isRoot := proof.IsPlanRoot(object)
	_, _, _, isPage := proof.CutPlanPage(object)
	_, _, isRun := proof.CutRunRecord(object)
	_, _, _, isSegment := proof.CutOldSegment(object)
	return isRoot || isPage || isRun || isSegment
}

var (
	digestField = regexp.MustCompile(`"digest":"[0-9a-f]*"`)
	// anyDigest is not zero, since a plan means something else by that.
	anyDigest = []byte(`"digest":"` + strings.Repeat("ff", len(proof.Hash{})) + `"`)
)

// Plan gives all the digests in a part of a plan one value. It returns nil unless the contents are JSON in gzip.
func Plan(contents []byte) []byte {
	r, err := gzip.NewReader(bytes.NewReader(contents))
	if err != nil {
		return nil
	}
	text, err := io.ReadAll(io.LimitReader(r, proof.MaxContents))
	if err != nil || !json.Valid(text) {
		return nil
	}
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // Neither the level nor a Buffer can cause an error.
	_, _ = w.Write(digestField.ReplaceAllLiteral(text, anyDigest))
	_ = w.Close()
	return packed.Bytes()
}
