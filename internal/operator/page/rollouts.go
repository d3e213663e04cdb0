package page

import (
	"cmp"
	"context"
	"maps"
	"net/url"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

const (
	maxRecent   = 5
	maxFailures = 10
)

// choice is a rollout as it was typed. The zero choice is the newest.
type choice struct{ ID, Prefix string }

func choiceOf(query url.Values) choice {
	if c := (choice{strings.TrimSpace(query.Get("rollout")), query.Get("prefix")}); c.ID != "" {
		return c
	}
	return choice{}
}

// rolloutView is the last count of one rollout. Once it is made, nothing in it changes.
type rolloutView struct {
	Chosen  choice
	Counted bool
	Problem string
	Recent  []ledgerlock.BegunRollout

	Shown    choice // Its ID is empty if there is no rollout to show.
	Author   string
	Message  string
	Runs     []ledgerlock.RolloutRun
	Aborted  bool
	NoPlan   bool
	Objects  int
	Counts   map[string]int // These are by state, and by report.
	Failures []ledgerlock.RolloutStatus
	At       time.Time
}

func (c choice) count(ctx context.Context, cluster Cluster, last rolloutView) (rolloutView, bool) {
	v := rolloutView{Shown: c, Counted: true, At: time.Now(), Counts: map[string]int{}}
	v.Problem = problemOf(v.count(ctx, cluster))
	return v, v.Problem == "" && v.Shown == last.Shown && maps.Equal(v.Counts, last.Counts)
}

func (v *rolloutView) count(ctx context.Context, cluster Cluster) (err error) {
	if v.Recent, err = cluster.RecentRollouts(ctx, "", maxRecent); err != nil || v.Shown.ID == "" && len(v.Recent) == 0 {
		return err
	}
	if v.Shown.ID == "" {
		v.Shown = choice{v.Recent[0].ID.String(), v.Recent[0].Prefix}
	}
	id, err := ledgerlock.ParseID(v.Shown.ID)
	if err != nil {
		return err
	}
	report, err := cluster.ShowRollout(ctx, ledgerlock.RolloutQuery{ID: id, Prefix: v.Shown.Prefix, Patience: callTimeout, Each: v.add})
	v.Shown.Prefix, v.Author, v.Message = cmp.Or(report.Prefix, v.Shown.Prefix), report.Author, report.Message
	v.Aborted, v.NoPlan, v.Runs = report.Aborted, report.NoPlan, report.Runs
	return err
}

func (v *rolloutView) add(o ledgerlock.RolloutStatus) {
	v.Objects++
	v.Counts[string(o.State)]++
	v.Counts[string(o.Report)]++
	if o.Report == ledgerlock.RolloutFailed && len(v.Failures) < maxFailures {
		v.Failures = append(v.Failures, o)
	}
}

var phaseClasses = map[fleet.Phase]string{
	fleet.PhaseFinished: "good", fleet.PhaseUnfinished: "busy", fleet.PhaseStopped: "bad", fleet.PhaseAborted: "warn",
}

// Class returns the tone of a rollout's state.
func (rolloutView) Class(phase fleet.Phase) string { return cmp.Or(phaseClasses[phase], "idle") }

// share is one part of a rollout's bar. Start and Width are percentages.
type share struct {
	Name, Class  string
	Count        int
	Start, Width float64
}

// Shares divides the objects. The rare states are left out where none has them.
func (v rolloutView) Shares() (shares []share) {
	start := 0.0
	for i, s := range []share{
		{Name: "applied", Class: "good"}, {Name: "failed", Class: "bad"}, {Name: "silent", Class: "warn"}, {Name: "pending", Class: "idle"},
		{Name: "off", Class: "idle"}, {Name: "held", Class: "busy"}, {Name: "scheduled", Class: "busy"},
		{Name: "moved", Class: "busy"}, {Name: "closed", Class: "idle"}, {Name: "reused", Class: "warn"}, {Name: "too_old", Class: "warn"},
		{Name: "unknown", Class: "warn"},
	} {
		if s.Count = v.Counts[s.Name]; i < 4 || s.Count > 0 {
			s.Name, s.Start, s.Width = strings.ReplaceAll(s.Name, "_", " "), start, 100*float64(s.Count)/float64(v.Objects)
			shares, start = append(shares, s), start+s.Width
		}
	}
	return shares
}

// IsRevert reports whether a rollout undoes another.
func (rolloutView) IsRevert(r ledgerlock.BegunRollout) bool { return r.Reverts != ledgerlock.ID{} }
