package agent

import (
	"crypto/sha256"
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
//	keeping ───── no connection does in the last test ─────────▶ returning
//	returning ─── a new connection reaches the cluster ────────▶ rejected
//	          ─── none does, and there is an earlier version ──▶ returning
//	          ─── none does in time, or for once only late ────▶ postponed
//	rejected ──── the user asks for another try ───────────────▶ postponed
//	rejected, postponed ── the last test fails ────────────────▶ returning
//
// The record holds no time of day. It counts each run and each wait before that begins, so one that a crash cuts short
// counts as failed, and a version that keeps rebooting the machine is given up too. See journal/going-back.md.
type state string

const (
	// In keeping, the version has succeeded here, or there is none. Left is nil, and Rejected is empty unless Older is set.
	// Good is nil too, except until the last test of the link, which comes Within after the hook.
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
	// maxSucceeded bounds the earlier good versions that are remembered.
	maxSucceeded = 16
	// maxEarlier bounds the copies that are kept beside the good version's.
	maxEarlier = 7
)

// entry is some contents for the file. Version 0 stands for what the agent found there, and zero Contents for no file.
type entry struct {
	Version
	Contents ledgerlock.Hash `json:"contents_sha256"`
}

func (e *entry) isBlank() bool { return e.Contents.IsZero() || e.Contents == sha256.Sum256(nil) }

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
	Waits    int               `json:"waits,omitzero"`             // These waits for the link have begun, and not succeeded.
	Good     *entry            `json:"good,omitzero"`
	Left     *setback          `json:"left,omitzero"`
	Rejected []ledgerlock.Hash `json:"rejected,omitzero"` // These are hashes of versions, not of contents.
	// Succeeded has the versions that have succeeded here, oldest first. One of them stands in for a good version that the cluster has lost.
	Succeeded []ledgerlock.Head `json:"succeeded,omitzero"`
	// Doubted means that the cluster has told of a loss, and has yet to say whether it still has Good.
	Doubted bool `json:"doubted,omitzero"`
	// Earlier has what the agent goes back to next, oldest first, if the link does not work with the good version either.
	// It is empty unless that version was replaced before its last test of the link.
	Earlier []entry `json:"earlier,omitempty"`
	// Suspect is the hash of a version that has failed its last test. It counts as applied again only once it has passed one.
	Suspect ledgerlock.Hash `json:"suspect,omitzero"`
	// Undone has the applied versions that the agent has gone back from, and has not rejected. The newest is tried again if the head fails.
	// They are forgotten once a version has passed its last test.
	Undone []Version `json:"undone,omitempty"`
	// Older means that the agent has tried the version again because the head has failed.
	Older bool `json:"older,omitzero"`
}

// setback is a version that the agent has gone back from.
type setback struct {
	entry
	Step  string `json:"step"`
	Error string `json:"error"`
	Times int    `json:"times"`
	Late  bool   `json:"late,omitzero"` // After one of its trials, the link was slow to return.
	// Later has the versions that the agent had left just before this one, newest first.
	Later []Version `json:"later,omitempty"`
}

func (r *record) onTrial() bool { return r.State == trying || r.State == confirming }
func (r *record) wentBack() bool {
	return r.State == returning || r.State == rejected || r.State == postponed
}
func (r *record) awaitsLink() bool { return r.State == confirming || r.State == returning }

// outOfRuns reports whether a trial that can go back has had all its runs of the hook.
func (r *record) outOfRuns() bool { return r.countsRuns() && r.Runs >= maxTries }

func (r *record) countsRuns() bool { return r.Good != nil && r.onTrial() }

func (r *record) awaitsLastTest() bool {
	return (r.Good != nil || len(r.Earlier) > 0) && !r.onTrial() && r.State != returning
}

func (r *record) rejects(v Version) bool { return slices.Contains(r.Rejected, v.Hash) }

// unjudged returns the versions that the agent has gone back from, and has neither rejected nor passed since, newest first.
func (r *record) unjudged() []Version {
	if r.Left == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(r.Left.Later, []Version{r.Left.Version}), func(v Version) bool {
		return r.rejects(v) || !r.wentBack() && v.Head != r.Head
	})
}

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

// copies returns the SHA-256 of all the contents that are kept in the recovery folder.
func (r *record) copies() (sums []ledgerlock.Hash) {
	if good := r.copied(); good != nil {
		sums = append(sums, good.Contents)
		for _, e := range r.Earlier {
			sums = append(sums, e.Contents)
		}
	}
	return sums
}

// try returns the record that begins a trial.
func (r *record) try(next entry, good *entry, within time.Duration) record {
	succeeded := r.Succeeded
	if r.State == keeping && r.Version.Version > 0 {
		succeeded = slices.Concat(succeeded[max(len(succeeded)+1-maxSucceeded, 0):], []ledgerlock.Head{r.Head})
	}
	earlier := slices.Clone(r.Earlier)
	if r.State == keeping && r.Good != nil {
		earlier = append(earlier[max(len(earlier)+1-maxEarlier, 0):], *r.Good)
	}
	earlier = slices.DeleteFunc(earlier, func(e entry) bool { return good == nil || within == 0 || e.Epoch != next.Epoch })
	return record{
		entry: next, Cluster: r.Cluster, State: trying, Within: within, Good: good, Earlier: earlier,
		Left: r.Left, Rejected: r.Rejected, Succeeded: succeeded, Suspect: r.Suspect, Undone: r.Undone,
	}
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

// accept forgets the rejected versions, unless the version is older than the head, which may be one of them.
func (r *record) accept() {
	if !r.Older {
		r.Rejected = nil
	}
	*r = record{entry: r.entry, Cluster: r.Cluster, Replaces: r.Replaces, Done: r.Done, State: keeping, Succeeded: r.Succeeded, Rejected: r.Rejected, Older: r.Older}
}

// linkWorks ends the first test of the link. The good version stays for a last test, since a change may be slow to take effect.
// An applied version is never taken back in favour of nothing.
func (r *record) linkWorks() {
	was := *r
	if r.accept(); was.Within > settleTime && was.Good != nil && !was.Good.isBlank() {
		r.Good, r.Earlier, r.Within, r.Suspect, r.Undone = was.Good, was.Earlier, was.Within, was.Suspect, was.Undone
	}
}

// endTests gives up what the agent has kept for the last test of the link.
func (r *record) endTests() {
	if r.Earlier, r.Waits = nil, 0; r.State == keeping {
		r.accept()
	}
}

// goBack ends a trial that has failed. Good must not be nil.
func (r *record) goBack(step, why string) {
	if r.State == keeping {
		r.Suspect = r.Hash
	}
	if (r.State == keeping || slices.Contains(r.Succeeded, r.Head)) && !slices.ContainsFunc(r.Undone, r.is) {
		r.Undone = slices.Concat(r.Undone[max(len(r.Undone)+1-maxSucceeded, 0):], []Version{r.Version})
	}
	left := &setback{entry: r.entry, Step: step, Error: why, Times: 1}
	if r.Left != nil && r.Left.Head == left.Head {
		left.Times, left.Late = left.Times+r.Left.Times, r.Left.Late
	}
	if r.wentBack() {
		left.Later = slices.Concat(r.Left.Later, []Version{r.Left.Version})
	}
	*r = record{
		entry: *r.Good, Cluster: r.Cluster, State: returning, Within: r.Within, Earlier: r.Earlier,
		Left: left, Rejected: r.Rejected, Succeeded: r.Succeeded, Suspect: r.Suspect, Undone: r.Undone,
	}
}

func (r *record) reject() {
	r.State, r.Undone = rejected, slices.DeleteFunc(slices.Clone(r.Undone), r.Left.is)
	r.Rejected = slices.Concat(r.Rejected[max(len(r.Rejected)+1-maxRejected, 0):], []ledgerlock.Hash{r.Left.Hash})
}

// pardon lets every rejected version be tried again.
func (r *record) pardon() {
	if r.Rejected = nil; r.State == rejected {
		r.State, r.Suspect = postponed, ledgerlock.Hash{}
	}
}
