package agent

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
)

// version identifies a version of the object. Number 0 stands for what the agent found in the file.
type version struct {
	ledgerlock.Head
	Previous ledgerlock.Hash `json:"previous"`
	ID       ledgerlock.ID   `json:"id,omitzero"`
	Epoch    uint32          `json:"epoch"` // This was the shard's epoch when the version was committed.
}

// name is for messages.
func (v version) name() string {
	if v.Version == 0 {
		return "the file's former contents"
	}
	return fmt.Sprint("version ", v.Version)
}

// isAfter orders versions across losses, after which numbers repeat.
func (v version) isAfter(other version) bool {
	return v.Epoch > other.Epoch || v.Epoch == other.Epoch && v.Version > other.Version
}

// status is what this appliance knows of a version that it has installed.
//
//	            ┌── passes ──▶ good ◀── the cluster has it, or lacks it ──▶ lost
//	on trial ───┤
//	    ▲       └── fails ───▶ rejected
//	    └── its pause ends, or the user asks ──┘
type status string

const (
	onTrial  status = "on trial"
	good     status = "good"
	rejected status = "rejected"
	lost     status = "lost"
)

// entry is a version in the record's list.
type entry struct {
	version
	// Contents is their SHA-256. Zero stands for no file in version 0, and for unknown contents in any other.
	Contents ledgerlock.Hash `json:"contents_sha256"`
	Status   status          `json:"status,omitzero"`
	// Directory is the one that version 0 stands for, until a version has passed. It needs no copy. Otherwise this is zero.
	Directory directoryID `json:"directory,omitzero"`
	// Doubted means that the agent has heard of a loss, and the cluster has not said since that it has this version.
	Doubted bool `json:"doubted,omitzero"`
	// Within was ConfirmWithin when the version's trial began. It is 0 once the version is good.
	Within  time.Duration `json:"confirm_within_ns,omitzero"`
	Setback setback       `json:"setback,omitzero"`
	// Replaced is the SHA-256 of what the appliance ran before it changed to these contents. It is zero if that is unknown.
	Replaced ledgerlock.Hash `json:"replaced_sha256,omitzero"`
	// Reverts means that this change put back the contents from before the one before.
	Reverts bool `json:"reverts,omitzero"`
	// Rank and Final are those of its approval, if the agent has roots.
	Rank  approval.Rank `json:"rank,omitzero"`
	Final bool          `json:"final,omitzero"`
	// Unapproved means that it came before the roots did, and has no approval that counts.
	Unapproved bool `json:"unapproved,omitzero"`
}

// setback tells why the agent has gone back from a version. It stays during the version's further trials.
type setback struct {
	Step    string             `json:"step"` // This is stepHook or stepConfirm.
	Error   string             `json:"error"`
	BackTo  ledgerlock.Version `json:"back_to"`
	Verdict verdict            `json:"verdict"`
	// Excuses and Blames count the verdicts on its link. Slow means that the link was once slow to return without the version.
	Excuses int  `json:"excuses,omitzero"`
	Blames  int  `json:"blames,omitzero"`
	Slow    bool `json:"slow,omitzero"`
	// Pause is how much longer an agent must run before the version gets another trial.
	Pause time.Duration `json:"pause_ns,omitzero"`
}

// verdict says whether a version was at fault.
type verdict string

const (
	pending verdict = "pending" // The agent has yet to see whether the link works without the version.
	excused verdict = "excused"
	blamed  verdict = "blamed"
)

// The steps at which a version can fail have these names in the report.
const (
	stepUnpack, stepApproval, stepWhen          = "unpack", "approval", "when"
	stepCheck, stepWrite, stepHook, stepConfirm = "check", "write", "hook", "confirm"
)

// The list keeps so many versions that have passed, and so many rejected ones. The earlier ones matter only after a loss.
const maxPassed, maxRejected = 16, 64

// record is all that the agent stores, but for copies of contents. It holds no time of this appliance's clock.
type record struct {
	// Versions are in the order of their latest installs. At most one is on trial, and that one is the last.
	Versions []entry `json:"versions,omitempty"`
	// Next is about to be written. It joins the list once the file has it, so a write that fails changes nothing.
	Next entry `json:"next,omitzero"`
	// Done means that the file holds the wanted version, and that the hook has succeeded since the file last changed.
	Done bool `json:"done"`
	// Runs and Waits count a trial's runs of the hook, and the waits for the link, that have begun and not succeeded.
	// Each is counted before it begins, so a version that keeps rebooting the machine fails too.
	Runs  int `json:"runs,omitzero"`
	Waits int `json:"waits,omitzero"`
	// Epoch is the newest that the agent has heard of. A newer one means that there may have been a loss.
	Epoch uint32 `json:"newest_epoch,omitzero"`
	// Trust is zero if the agent has never had roots.
	Trust approval.Memory `json:"trust,omitzero"`
}

func (r *record) equal(other *record) bool {
	return slices.Equal(r.Versions, other.Versions) && r.Next == other.Next && r.Done == other.Done &&
		r.Runs == other.Runs && r.Waits == other.Waits && r.Epoch == other.Epoch && r.Trust == other.Trust
}

// newest returns the last entry that has one of some statuses, or nil.
func (r *record) newest(statuses ...status) *entry {
	for i := range slices.Backward(r.Versions) {
		if slices.Contains(statuses, r.Versions[i].Status) {
			return &r.Versions[i]
		}
	}
	return nil
}

// wanted picks what the file should hold: the version on trial, or else the last one that has passed. It is nil if there is neither.
// So rejecting a version is all that it takes to go back. A lost version stays, since the cluster's head is then an older one.
func (r *record) wanted() *entry { return r.newest(onTrial, good, lost) }

func (r *record) trial() *entry      { return r.newest(onTrial) }
func (r *record) lastPassed() *entry { return r.newest(good, lost) }

// lastGood returns what a trial goes back to, or nil. What the agent found in the file counts only until a version has passed.
func (r *record) lastGood() *entry {
	if e := r.newest(good); e != nil && (e.Version > 0 || e == r.lastPassed()) {
		return e
	}
	return nil
}

// left returns the version that the agent has gone back from, unless it has installed another since.
func (r *record) left() *entry {
	if n := len(r.Versions); n > 0 && r.Versions[n-1].Status == rejected {
		return &r.Versions[n-1]
	}
	return nil
}

// find returns the entry with a version's hash, or nil.
func (r *record) find(hash ledgerlock.Hash) *entry {
	if i := slices.IndexFunc(r.Versions, func(e entry) bool { return e.Hash == hash }); i >= 0 && !hash.IsZero() {
		return &r.Versions[i]
	}
	return nil
}

func (r *record) installs() bool { return r.Next.Version > 0 }

// remove takes entries out of the list. No pointer to an entry outlasts it.
func (r *record) remove(which func(entry) bool) { r.Versions = slices.DeleteFunc(r.Versions, which) }

// beginTrial puts Next on trial, in the place of any other trial.
func (r *record) beginTrial() {
	r.remove(func(e entry) bool { return e.Status == onTrial || e.Hash == r.Next.Hash })
	r.Versions = append(r.Versions, r.Next)
	r.Next, r.Done, r.Runs, r.Waits = entry{}, false, 0, 0
}

// dropNext gives up an install. A file that has never had a version is not the agent's to keep.
func (r *record) dropNext() {
	r.Next = entry{}
	if len(r.Versions) == 1 && r.Versions[0].Version == 0 && r.Versions[0].Status != rejected {
		r.Versions = nil
	}
}

// pass makes the version on trial the last good one.
func (r *record) pass() {
	r.raiseFloor(*r.trial())
	e := r.trial()
	e.Status, e.Within, e.Setback = good, 0, setback{}
	passed := e.version
	r.Versions[0].Directory = directoryID{} // That directory goes now.
	r.remove(func(e entry) bool { return e.Status == rejected && passed.isAfter(e.version) })
	r.keepLast(maxPassed, good, lost)
	r.Runs, r.Waits = 0, 0
}

// reject ends the trial, and makes a version that has passed the wanted one.
func (r *record) reject(backTo entry, step, why string, v verdict) {
	for i := range r.Versions {
		r.Versions[i].Setback.Error = "" // The record must fit its mirror.
	}
	e := r.trial()
	e.Status = rejected
	e.Setback.Step, e.Setback.Error, e.Setback.BackTo, e.Setback.Verdict = step, why, backTo.Version, v
	for r.wanted().Head != backTo.Head {
		later := *r.wanted()
		assert(later.Status == lost, "only lost versions follow the one to go back to")
		r.remove(func(e entry) bool { return e == later })
	}
	r.keepLast(maxRejected, rejected)
	r.Done, r.Runs, r.Waits = false, 0, 0
}

// keepLast bounds the entries that have some statuses.
func (r *record) keepLast(n int, statuses ...status) {
	for i := range slices.Backward(r.Versions) {
		if !slices.Contains(statuses, r.Versions[i].Status) {
			continue
		}
		n--
		if n < 0 {
			r.Versions = slices.Delete(r.Versions, i, i+1)
		}
	}
}

// isSound reports whether the list has the shape that the machine relies on.
func (r *record) isSound() bool {
	for i, e := range r.Versions {
		if !slices.Contains([]status{onTrial, good, rejected, lost}, e.Status) || e.Status == onTrial && (i < len(r.Versions)-1 || e.Version == 0) {
			return false
		}
	}
	return true
}

// isBlank reports whether a SHA-256 stands for no file, or for an empty one.
func isBlank(sum ledgerlock.Hash) bool { return sum.IsZero() || sum == emptySum }

var emptySum = ledgerlock.Hash(sha256.Sum256(nil))

func assert(holds bool, invariant string) {
	if !holds {
		panic("the agent has broken an invariant: " + invariant)
	}
}
