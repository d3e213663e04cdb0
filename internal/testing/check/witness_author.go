package check

import (
	"encoding/json"

	"github.com/ledgerlock/ledgerlock"
)

// judgeAuthor gives a Learn its author, and says why the verdict doesn't prove that, if it doesn't.
func (p *Proofs) judgeAuthor(e *Event, v ledgerlock.Verdict) (flaw string) {
	var shown struct {
		Proof []byte `json:"author_proof"`
	}
	encoded, err := json.Marshal(v)
	if err == nil {
		err = json.Unmarshal(encoded, &shown)
	}
	var a *attested
	if err == nil {
		a, err = p.verify(shown.Proof)
	}
	switch {
	case err != nil:
		return "the proof of the author does not verify: " + err.Error()
	case e.Op != Learn:
		return "an author came with an answer that did not ask for it"
	case a.Kind != authorship || a.author != v.Author || a.object != e.Object || a.id != e.ID || a.Version != e.Version || a.Hash != e.Hash:
		return "the proof of the author is about something else"
	}
	e.Request = Fingerprint([]byte(a.author))
	return ""
}
