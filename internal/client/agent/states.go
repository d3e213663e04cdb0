package agent

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

// state says what is known of the version that the file is to hold.
//
//	any but confirming and returning ── a new version ───────────▶ trying
//	trying ────── the hook succeeds ──▶ confirming, or keeping if no link is asked for
//	       ────── three runs have not ─────────────────────────▶ rejected
//	confirming ── a new connection reaches the cluster ────────▶ keeping
//	           ── the file is edited or held ──────────────────▶ trying
//	           ── no connection does in time ──────────────────▶ returning
//	returning ─── a new connection reaches the cluster ────────▶ rejected
//	          ─── no connection does in time ──────────────────▶ postponed
//	rejected ──── the user asks for another try ───────────────▶ postponed
//
// The record holds no time of day. It counts each run and each wait before that begins, so one that a crash cuts short
// counts as failed, and a version that keeps rebooting the machine is given up too. See journal/going-back.md.
type state string

const (
	// In keeping, the version has succeeded here, or there is none. Good and Left are nil, and Rejected is empty.
	keeping state = "keeping"

	// In these two the version is on trial. Good is what the agent would go back to, or nil if there is nothing.
	trying     state = "trying"
	confirming state = "confirming"

	// In these three the agent has gone back. The version is the good one, Left is the one that failed, and Good is nil.
	returning state = "returning"
	rejected  state = "rejected"
	postponed state = "postponed"
)

const (
	// maxTries bounds both the runs of the hook and the waits for the link in one trial.
	maxTries = 3
	// maxRejected bounds the rejected versions that are remembered. An earlier one can be the head again only after a loss.
	maxRejected = 64
)

// entry is some contents for the file. Version 0 stands for what the agent found there, and zero Contents for no file.
type entry struct {
	Version
	Contents ledgerlock.Hash `json:"contents_sha256"`
}

// record is all that the agent stores, but for the copy of the good contents.
// Earlier releases know only the fields up to Done, which mean the same to them.
type record struct {
	Format int `json:"format"`
	entry
	Cluster  string          `json:"cluster"`
	Replaces ledgerlock.Hash `json:"replaces_sha256"` // This is the hash of what the file held before.
	Done     bool            `json:"done"`            // The file holds the contents, and the hook has succeeded since.

	Serial   uint64            `json:"serial,omitzero"` // This grows with each save, so it tells whether the record or its mirror is the newer.
	State    state             `json:"state"`
	Within   time.Duration     `json:"confirm_within_ns,omitzero"` // This was ConfirmWithin when the latest trial began.
	Runs     int               `json:"runs,omitzero"`              // These runs of the trial's hook have begun, and not succeeded.
	Waits    int               `json:"waits,omitzero"`             // These waits of the trial for the link have begun.
	Good     *entry            `json:"good,omitzero"`
	Left     *setback          `json:"left,omitzero"`
	Rejected []ledgerlock.Hash `json:"rejected,omitzero"` // These are hashes of versions, not of contents.
}

// setback is a version that the agent has gone back from.
type setback struct {
	entry
	Step  string `json:"step"`
	Error string `json:"error"`
	Times int    `json:"times"`
}

func (r *record) onTrial() bool { return r.State == trying || r.State == confirming }
func (r *record) wentBack() bool {
	return r.State == returning || r.State == rejected || r.State == postponed
}
func (r *record) awaitsLink() bool { return r.State == confirming || r.State == returning }

// outOfRuns reports whether a trial that can go back has had all its runs of the hook.
func (r *record) outOfRuns() bool { return r.Good != nil && r.Runs >= maxTries }

func (r *record) rejects(v Version) bool { return slices.Contains(r.Rejected, v.Hash) }

// isSound reports whether a record that was read has what its state needs.
func (r *record) isSound() bool {
	return r.wentBack() && r.Left != nil || (r.onTrial() || r.State == keeping) && r.Version.Version > 0
}

// copied returns the entry whose contents are kept in the recovery folder, or nil.
func (r *record) copied() *entry {
	if r.wentBack() {
		return &r.entry
	}
	return r.Good
}

// try returns the record that begins a trial.
func (r *record) try(next entry, good *entry, within time.Duration) record {
	return record{entry: next, Cluster: r.Cluster, State: trying, Within: within, Good: good, Left: r.Left, Rejected: r.Rejected}
}

func (r *record) hookSucceeded() {
	if r.Done = true; r.State == trying && r.Within > 0 {
		r.State = confirming
	} else if r.State == trying {
		r.accept()
	}
}

// fileChanged is for a file that does not hold the contents. A link that works now would say nothing about them.
func (r *record) fileChanged() {
	if r.Done = false; r.State == confirming {
		r.State = trying
	}
}

func (r *record) accept() {
	*r = record{entry: r.entry, Cluster: r.Cluster, Replaces: r.Replaces, Done: r.Done, State: keeping}
}

// goBack ends a trial that has failed. Good must not be nil.
func (r *record) goBack(step, why string) {
	left := &setback{entry: r.entry, Step: step, Error: why, Times: 1}
	if r.Left != nil && r.Left.Head == left.Head {
		left.Times += r.Left.Times
	}
	*r = record{entry: *r.Good, Cluster: r.Cluster, State: returning, Within: r.Within, Left: left, Rejected: r.Rejected}
}

func (r *record) reject() {
	r.State = rejected
	r.Rejected = slices.Concat(r.Rejected[max(len(r.Rejected)+1-maxRejected, 0):], []ledgerlock.Hash{r.Left.Hash})
}

// pardon lets every rejected version be tried again.
func (r *record) pardon() {
	if r.Rejected = nil; r.State == rejected {
		r.State = postponed
	}
}
