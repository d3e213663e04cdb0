package page

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"reflect"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

const (
	maxRecent   = 5
	maxFailures = 10
	// maxChoices bounds the rollouts that several browsers can have counted at once.
	maxChoices = 4
	// Counting reads every object of a rollout. So the pause after a count is a multiple of the time that it took,
	// and a longer one if nothing had changed.
	busyPause, idlePause = 2, 10
	countTimeout         = 5 * time.Minute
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
	Aborted  bool
	NoPlan   bool
	Objects  int
	Counts   map[string]int // These are by state, and by report.
	Failures []ledgerlock.RolloutStatus
	At       time.Time
}

// rollouts counts in the background, and only while a browser asks, so that no page waits for a large fleet.
type rollouts struct {
	mu     sync.Mutex
	counts map[choice]*counting
}

type counting struct {
	view    rolloutView
	running bool
	due     time.Time
}

func (r *rollouts) refresh(cluster Cluster, chosen choice) rolloutView {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.counts[chosen]
	if c == nil {
		for other, old := range r.counts {
			if len(r.counts) >= maxChoices && !old.running {
				delete(r.counts, other)
			}
		}
		if c = (&counting{view: rolloutView{Chosen: chosen}}); len(r.counts) >= maxChoices {
			return c.view
		}
		r.counts[chosen] = c
	}
	if !c.running && !time.Now().Before(c.due) {
		c.running = true
		go r.recount(cluster, chosen, c)
	}
	return c.view
}

func (r *rollouts) recount(cluster Cluster, chosen choice, c *counting) {
	ctx, cancel := context.WithTimeout(context.Background(), countTimeout)
	defer cancel()
	v := rolloutView{Chosen: chosen, Shown: chosen, Counted: true, At: time.Now(), Counts: map[string]int{}}
	err := v.count(ctx, cluster)
	if errors.Is(err, ledgerlock.ErrDenied) {
		v.Problem = "This profile may not read their objects."
	} else if err != nil {
		v.Problem = err.Error()
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	pause := busyPause * time.Since(v.At)
	if err == nil && v.Shown == c.view.Shown && reflect.DeepEqual(v.Counts, c.view.Counts) {
		pause = idlePause * time.Since(v.At)
	}
	c.view, c.running, c.due = v, false, time.Now().Add(min(max(pause, minInterval), 2*time.Minute))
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
	report, err := cluster.ShowRollout(ctx, ledgerlock.RolloutQuery{ID: id, Prefix: v.Shown.Prefix, Patience: callTimeout})
	if err != nil {
		return err
	}
	v.Shown.Prefix, v.Author, v.Message = cmp.Or(report.Prefix, v.Shown.Prefix), report.Author, report.Message
	v.Aborted, v.NoPlan, v.Objects = report.Aborted, report.NoPlan, len(report.Objects)
	for _, o := range report.Objects {
		v.Counts[string(o.State)]++
		v.Counts[string(o.Report)]++
		if o.Report == ledgerlock.RolloutFailed && len(v.Failures) < maxFailures {
			v.Failures = append(v.Failures, o)
		}
	}
	return nil
}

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
