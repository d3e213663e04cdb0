package gateway

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/errcode"
)

// statusUnknown is for an ID with no verdict yet. No HTTP client takes it for success, and many send the request again.
// 202 would pass for success, and 404 for proof that nothing had committed.
const statusUnknown = http.StatusServiceUnavailable

// writeVerdict answers with the result of a call about an ID. Only a commit has a status below 400.
// Whatever has no proof says that the outcome is unknown, even if this call sent nothing: an earlier one may have.
// The expected head is nil unless the call was a write with a condition.
func writeVerdict(w http.ResponseWriter, v ledgerlock.Verdict, expected *ledgerlock.Head, err error) {
	switch {
	case err != nil:
		writeProblem(w, problemOf(err).about(v))
	case v.Outcome == ledgerlock.Committed:
		w.Header().Set("ETag", entityTag(v.Receipt.Head()))
		writeJSON(w, http.StatusOK, v)
	case v.Outcome == ledgerlock.Closed && lostRace(v.Closure, expected):
		writeJSON(w, http.StatusPreconditionFailed, v)
	case v.Outcome == ledgerlock.Closed:
		writeJSON(w, http.StatusConflict, v)
	case v.Outcome == ledgerlock.Reused:
		writeJSON(w, http.StatusUnprocessableEntity, v)
	default:
		p := problemOf(v.Cause).about(v)
		p.status = statusUnknown
		writeProblem(w, p)
	}
}

// lostRace reports whether the head was not the expected one. A shard tests the fence first, which another writer's commit moves too.
func lostRace(c *ledgerlock.Closure, expected *ledgerlock.Head) bool {
	if expected == nil || c.Reason == ledgerlock.Resolved || c.Reason == ledgerlock.HeadMoved {
		return c.Reason == ledgerlock.HeadMoved
	}
	return c.Head.Version != expected.Version || !expected.Hash.IsZero() && c.Head.Hash != expected.Hash
}

// refusal is an error of the gateway's own. The library was not called.
type refusal struct {
	status        int
	code, message string
}

func (r refusal) Error() string { return r.message }

func badRequest(format string, args ...any) error {
	return refusal{http.StatusBadRequest, "invalid", fmt.Sprintf(format, args...)}
}

// problem is the body of every answer that is neither a result nor a proven verdict.
type problem struct {
	status  int
	Code    string        `json:"code"`
	Error   string        `json:"error"`
	Outcome string        `json:"outcome,omitzero"`
	Object  string        `json:"object,omitzero"`
	ID      ledgerlock.ID `json:"id,omitzero"`
}

const codeUnavailable = "unavailable"

// statusOfCode has the codes that are the caller's to mend. Any other may pass, or leaves an ID's outcome unknown.
var statusOfCode = map[string]int{
	"denied": http.StatusForbidden, "invalid": http.StatusBadRequest, "not_found": http.StatusNotFound, "dropped": http.StatusGone,
}

func problemOf(err error) problem {
	code := cmp.Or(errcode.Of(err), codeUnavailable)
	p := problem{status: cmp.Or(statusOfCode[code], statusUnknown), Code: code, Error: fmt.Sprint(err)}
	if r, ok := errors.AsType[refusal](err); ok {
		p.status, p.Code = r.status, r.code
	} else if errors.Is(err, ledgerlock.ErrNoVerdict) {
		p.Code = "no_verdict"
	}
	return p
}

func (p problem) about(v ledgerlock.Verdict) problem {
	p.Outcome, p.Object, p.ID = ledgerlock.Unknown.String(), v.Object, v.ID
	if p.status == http.StatusNotFound { // That would pass for proof that nothing had committed.
		p.status = http.StatusBadRequest
	}
	return p
}

func writeError(w http.ResponseWriter, err error) { writeProblem(w, problemOf(err)) }

func writeProblem(w http.ResponseWriter, p problem) {
	if p.Code == codeUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	writeJSON(w, p.status, p)
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // The caller may have left.
}
