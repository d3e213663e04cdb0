package fleet

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// An agent may report to an object of any name. So that others can find it, the agent first creates a marker, whose
// name is the report's, then reportMark, then a digest of the configuration's name. The rights to the report cover the
// marker, ordinary listings pass it by, and in a full listing it comes right after its report.
// Its contents prove that its maker may read the configuration, and no report counts without that proof.
// The author of the marker's head owns the report, and a version of the report that another name wrote counts for nothing.
// An agent writes the marker again when it starts under another name, so the report outlasts a replaced appliance.

const (
	reportFormat = pb.ReportFormat
	reportMark   = proof.ReportMark
	keyBytes     = proof.MarkerKeyBytes
	// MaxReportName leaves room for the rest of the marker's name.
	MaxReportName = proof.MaxObjectName - len(reportMark) - 2*keyBytes
	// maxOutcomes is how many versions a report remembers, so that a rollout's failures still show after its revert.
	maxOutcomes = 8
)

// What an appliance has reported about a version.
const (
	Applied State = "applied"
	Failed  State = "failed"
	Silent  State = "silent"
	// Confirming means that the version's trial is not over. It is committed before the version is installed, by an agent that
	// tests its link, or whose hold has ended. Applied or Failed replaces it.
	Confirming State = "confirming"
	// Held means that a technician holds the file. It is reported for the newest version that the agent knows.
	// It replaces no failure, so that holding a failed appliance does not let its rollout go on. The report's JSON then says "held", and keeps the failed step.
	Held State = "held"
	// Scheduled means that the version has passed its check, and waits for the agent's --when. It may stay until the hook has ended.
	Scheduled State = "scheduled"
	// Released is never stored. It is news only to a report that says Held, where it becomes Confirming.
	Released State = "released"
)

// Outcome is what an agent has made of one version.
type Outcome struct {
	// Status is Applied, Failed, Confirming, Held or Scheduled. Release 0.5 counts the last as Silent.
	Status  State         `json:"status"`
	Version proof.Version `json:"version"`
	ID      proof.ID      `json:"id"`
	// Hash is the version's. It tells the version from a lost one that had its number.
	Hash  proof.Hash `json:"hash"`
	Epoch uint32     `json:"epoch"`
	// ConfirmWithin is the agent's --confirm-within, in seconds, if the status is Confirming. Without faults, the trial ends so long
	// after the hook. Agents of release 0.5 give none, and say Applied about 5 s after the hook, while they may still go back.
	ConfirmWithin int `json:"confirm_within_s,omitzero"`
	// Step is the one that failed: unpack, approval, check, when, write, hook or confirm. Error says why, or what delays a version that is Confirming.
	Step  string `json:"step,omitzero"`
	Error string `json:"error,omitzero"`
	// Repaired says how a directory had been changed when the agent last put this version back, if the status is Applied.
	Repaired string `json:"repaired,omitzero"`
	// RolledBack means that the agent has rejected the version, which is Failed, and has put the last good one back.
	RolledBack bool `json:"rolled_back,omitzero"`
	// BackTo is that good version. It is 0 for what the file held before its first version.
	BackTo proof.Version `json:"back_to,omitzero"`
	// LastApplied is the last version that has succeeded. A report has it only in its own Outcome, and only if no outcome shows that version,
	// as when it is now Held, or eight later ones have failed their checks.
	LastApplied proof.Version `json:"last_applied,omitzero"`
	// NoneApplied takes LastApplied's place if the appliance no longer has any version that has succeeded, as after a restore of its disk.
	NoneApplied bool `json:"none_applied,omitzero"`
	// KeepsLost means that the file holds a version that the cluster has lost, or may have. Only a report's own Outcome has it.
	KeepsLost bool `json:"keeps_lost,omitzero"`
	// NamesWatches means that the agent names itself in each watch, so that it gets no version unseen. Only a report's own Outcome has it.
	NamesWatches bool `json:"names_watches,omitzero"`
}

// maxTrial bounds the trial that a report can make a wave wait for.
const maxTrial = 24 * time.Hour

// trial returns how long the agent tests a version that it is confirming, and otherwise 0.
func (o Outcome) trial() time.Duration {
	if o.Status != Confirming {
		return 0
	}
	return time.Duration(min(max(o.ConfirmWithin, 0), int(maxTrial.Seconds()))) * time.Second
}

func (o Outcome) repeats(earlier Outcome) bool {
	return o.Hash == earlier.Hash && o.Status == earlier.Status && o.Step == earlier.Step && o.RolledBack == earlier.RolledBack && o.BackTo == earlier.BackTo &&
		(o.Repaired == "" || o.Repaired == earlier.Repaired) &&
		(o.Status != Confirming || o.Error == earlier.Error && o.ConfirmWithin == earlier.ConfirmWithin)
}

// YieldsTo reports whether an earlier outcome stands in spite of this one.
func (o Outcome) YieldsTo(earlier Outcome) bool {
	return o.Hash == earlier.Hash && earlier.Status == Failed && (o.Status == Held || o.Status == Released)
}

// AgentReport is the contents of a report object. Its own Outcome is that of the newest version.
type AgentReport struct {
	Format int    `json:"format"`
	Object string `json:"object"`
	// Level is the feature level of the agent's build, which says what it understands. Releases up to 0.6 give none.
	Level uint32 `json:"level,omitzero"`
	Outcome
	// Earlier holds the outcomes of the versions before, newest first.
	Earlier []Outcome `json:"earlier,omitzero"`
}

// ParseReport returns the outcomes that some contents report for an object, newest first.
// There are none if the contents are anything but such a report.
func ParseReport(contents []byte, object string) []Outcome {
	return parseReport(contents, object).outcomes()
}

// parseReport returns the zero report for such contents.
func parseReport(contents []byte, object string) (r AgentReport) {
	if json.Unmarshal(contents, &r) != nil || r.Format != reportFormat || r.Object != object || len(r.Earlier) >= maxOutcomes {
		return AgentReport{}
	}
	return r
}

func (r AgentReport) outcomes() []Outcome {
	if r.Format == 0 {
		return nil
	}
	if r.Status == Held && r.Step != "" {
		r.Status = Failed
	}
	return append([]Outcome{r.Outcome}, r.Earlier...)
}

// LastApplied returns the last version that an agent has applied or gone back to, or 0 if its report has none.
func LastApplied(outcomes []Outcome) proof.Version {
	for _, o := range outcomes {
		switch {
		case o.LastApplied != 0 || o.NoneApplied:
			return o.LastApplied
		case o.Status == Applied:
			return o.Version
		case o.RolledBack:
			return o.BackTo
		}
	}
	return 0
}

// ReportedObject returns the object that some contents report on, or "" if they are no report.
func ReportedObject(contents []byte) string {
	var r AgentReport
	if json.Unmarshal(contents, &r) != nil || r.Format != reportFormat {
		return ""
	}
	return r.Object
}

// AddToReport returns a report's next contents, or nil if the outcome is no news. The same failure in other words is none.
func AddToReport(contents []byte, object string, news Outcome) []byte {
	all := ParseReport(contents, object)
	if slices.ContainsFunc(all, news.repeats) || slices.ContainsFunc(all, news.YieldsTo) {
		return nil
	}
	if news.Status == Released {
		if len(all) == 0 || all[0].Status != Held {
			return nil
		}
		news.Status = Confirming
	}
	applied, namesWatches := cmp.Or(news.LastApplied, LastApplied(all)), news.NamesWatches
	if news.LastApplied, news.NamesWatches = 0, false; len(all) > 0 {
		all[0].LastApplied, all[0].NoneApplied, all[0].KeepsLost, all[0].NamesWatches = 0, false, false, false
	}
	all = slices.Insert(slices.DeleteFunc(all, func(o Outcome) bool { return o.Hash == news.Hash }), 0, news)
	slices.SortStableFunc(all, func(a, b Outcome) int {
		return cmp.Or(cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(b.Version, a.Version))
	})
	if len(all) > maxOutcomes { // The news stays even if it is the oldest, as it may be after a restore.
		oldest := len(all) - 1
		if all[oldest] == news {
			oldest--
		}
		all = slices.Delete(all, oldest, oldest+1)
	}
	if news.Status != Applied && !news.RolledBack {
		stateApplied(all, applied)
	}
	all[0].NamesWatches = namesWatches
	return encodeReport(object, all)
}

// Standing is what holds for an appliance now, whatever has become of each version.
type Standing struct {
	Applied   proof.Version // This is 0 for none.
	Held      bool
	KeepsLost bool
}

// SetStanding returns a report's next contents, or nil if the standing is no news, or if there is no report.
// The level is news to a report that an earlier release has left.
func SetStanding(contents []byte, object string, s Standing) []byte {
	stored := parseReport(contents, object)
	all := stored.outcomes()
	if len(all) == 0 {
		return nil
	}
	if stateApplied(all, s.Applied); s.Held && all[0].Status == Failed && !all[0].RolledBack {
		all[0].Status = Held
	}
	all[0].KeepsLost = s.KeepsLost
	if all[0] == stored.Outcome && stored.Level >= envelopeLevel {
		return nil
	}
	return encodeReport(object, all)
}

// IsUnscheduledBy reports whether the outcome is that of a version which waited for its window, and which a head shows to be lost.
func (o Outcome) IsUnscheduledBy(head proof.Head) bool {
	return o.Status == Scheduled && o.Version >= head.Version && o.Hash != head.Hash
}

// Unschedule returns a report's next contents without such outcomes, or nil if it has none. They are empty if it has no others.
func Unschedule(contents []byte, object string, head proof.Head) []byte {
	all := ParseReport(contents, object)
	kept := slices.DeleteFunc(slices.Clone(all), func(o Outcome) bool { return o.IsUnscheduledBy(head) })
	switch {
	case len(kept) == len(all):
		return nil
	case len(kept) == 0:
		return []byte{}
	}
	stateApplied(kept, LastApplied(all))
	kept[0].NamesWatches = all[0].NamesWatches
	return encodeReport(object, kept)
}

// stateApplied names the last applied version in a report's own outcome, unless the outcomes show it.
func stateApplied(all []Outcome, applied proof.Version) {
	if all[0].LastApplied, all[0].NoneApplied = 0, false; LastApplied(all) != applied {
		all[0].LastApplied, all[0].NoneApplied = applied, applied == 0
	}
}

func encodeReport(object string, all []Outcome) []byte {
	next, _ := json.Marshal(AgentReport{reportFormat, object, pb.Level, all[0], all[1:]}) // It has no field that can fail.
	return append(next, '\n')
}

// ReportMarker names the object whose existence says that a report is about a configuration.
func ReportMarker(report, object string) string { return proof.ReportMarker(report, object) }

// cutMarker takes a marker's name apart.
func cutMarker(name string) (report, key string, ok bool) { return strings.Cut(name, reportMark) }

// Clip bounds the text of an outcome's error. It returns a copy, so that it keeps no long text in memory.
func Clip(text string) string {
	const limit = 1500
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), limit)], "\ufffd"))
}
