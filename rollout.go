package ledgerlock

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"
)

// A rollout has at most this many calls, and this many bytes of contents, under way.
const (
	rolloutCalls = 2048
	rolloutBytes = 16 << 20
)

// Rollout is one change to many objects, under one ID. See [Client.Rollout].
type Rollout struct {
	Objects  []string
	Contents []byte
	ID       ID
	// Rate is the most commits to start in a second. 0 is no limit.
	Rate float64
	// DryRun stops after asking each object for the ID's verdict, which changes nothing.
	DryRun bool
	// Patience ends the rollout once no object has answered for this long. 0 waits until the context ends.
	Patience time.Duration
	// Progress, if set, is called about ten times a second.
	Progress func(RolloutCounts)
	// Each, if set, gets every object's verdict, Unknown ones too, one call at a time.
	Each func(Verdict)
}

// RolloutCounts are a rollout's objects by outcome. Committed, Closed, Reused and Unknown always add up to Objects.
type RolloutCounts struct {
	Objects   int `json:"objects"`
	Committed int `json:"committed"`
	Closed    int `json:"closed"`
	Reused    int `json:"reused"`
	Unknown   int `json:"unknown"`
	// Earlier is those of Committed that another run had committed.
	Earlier int `json:"earlier"`
	// Unsent is those of Unknown for which this run has sent no commit.
	Unsent int `json:"unsent"`
	// Asked is the objects that have been asked for the ID's verdict. No commit is sent until that is all of them.
	Asked int `json:"-"`
}

// Outcome sums the counts up, by what needs attention first: Reused, Unknown, Closed. Committed means every object.
func (c RolloutCounts) Outcome() Outcome {
	switch {
	case c.Reused > 0:
		return Reused
	case c.Unknown > 0:
		return Unknown
	case c.Closed > 0:
		return Closed
	}
	return Committed
}

var errReused = errors.New("the ID belongs to other contents on some object")

// Rollout commits the contents to every object, as Put does. It keeps no record of its own, since each object has
// one verdict for the ID, for ever. So running it again, from any machine, finishes the job and repeats nothing.
//
// It first asks every object for that verdict. If any has the ID for other contents, it commits nowhere,
// so that one ID doesn't come to mean two changes. Like any write, it returns an error only if it sent no commit.
func (c *Client) Rollout(ctx context.Context, plan Rollout) (RolloutCounts, error) {
	if plan.Rate < 0 || math.IsNaN(plan.Rate) {
		return RolloutCounts{}, fmt.Errorf("the rate %v is not a number of commits a second", plan.Rate)
	}
	plan.Objects = distinct(plan.Objects)
	n := len(plan.Objects)
	r := &rollout{client: c, plan: plan, counts: RolloutCounts{Objects: n, Unknown: n, Unsent: n}, reported: make([]bool, n)}
	stopped := (&sweep{rt: c.rt, width: rolloutCalls, patience: plan.Patience, tick: r.progress}).run(ctx, n, r.ask)
	switch {
	case stopped != nil:
		return r.counts, stopped
	case r.counts.Reused > 0:
		stopped = errReused
	case plan.DryRun:
		stopped = ErrNoVerdict
	default:
		if stopped = r.commitRest(ctx); stopped != nil && !r.sent {
			return r.counts, stopped
		}
	}
	for _, i := range r.rest() {
		r.report(i, Verdict{Object: plan.Objects[i], ID: plan.ID, Cause: stopped}, false)
	}
	return r.counts, nil
}

type rollout struct {
	client *Client
	plan   Rollout

	mu       sync.Mutex
	counts   RolloutCounts
	reported []bool // for each object
	sent     bool   // some commit may have left
}

// ask looks the ID up on one object. The answer also brings the keys and the head that a commit needs.
func (r *rollout) ask(ctx context.Context, i int) error {
	w, err := r.client.newWrite(ctx, r.plan.Objects[i], r.plan.Contents, []WriteOption{WithID(r.plan.ID)})
	if err != nil {
		return err
	}
	f, err := w.lookup(ctx, w.id)
	switch {
	case errors.Is(err, ErrTooOld), errors.Is(err, ErrRolledBack): // these hold for one shard, and the others can go on
		r.report(i, Verdict{Object: w.object, ID: w.id, Cause: err}, false)
	case err != nil:
		return fmt.Errorf("asking %q: %w", w.object, err)
	case f != nil:
		v := f.verdictOn(w.identify(f.secret))
		if v.Earlier = true; !r.plan.DryRun {
			w.intents.Settle(w.object, w.id) // left by a run that was killed
			w.report(v)
		}
		r.report(i, v, false)
	default:
		// Put would send that request again, and commit its contents beside these.
		if saved, err := w.saved(ctx, w.id); err != nil {
			return err
		} else if saved != nil && saved.contents != w.identify(w.view.keys.Secret) {
			return fmt.Errorf("an earlier run sent other contents to %q under this ID, and has no verdict yet: use those contents, or a new ID", w.object)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts.Asked++
	return nil
}

func (r *rollout) commitRest(ctx context.Context) error {
	s := sweep{rt: r.client.rt, width: min(rolloutCalls, rolloutBytes/max(len(r.plan.Contents), 1)), patience: r.plan.Patience, tick: r.progress}
	if rate := r.plan.Rate; rate > 0 {
		// No more than a second's worth can pile up in an outage, and then commit at once.
		s.width, s.gap = int(min(float64(s.width), math.Ceil(rate))), time.Duration(min(float64(time.Second)/rate, 1<<56))
	}
	rest := r.rest()
	return s.run(ctx, len(rest), func(ctx context.Context, at int) error {
		v, err := r.client.Put(ctx, r.plan.Objects[rest[at]], r.plan.Contents, WithID(r.plan.ID))
		if err == nil || errors.Is(err, ErrRolledBack) {
			r.report(rest[at], v, err == nil)
		}
		switch {
		case v.Outcome == Reused:
			return errReused
		case errors.Is(v.Cause, ErrTooOld), errors.Is(v.Cause, ErrRolledBack):
			return nil
		}
		return v.Cause // such as a full disk or a revoked profile: the next object would fare no better
	})
}

// rest returns the objects that have not been reported. No job may be running.
func (r *rollout) rest() (rest []int) {
	for i, reported := range r.reported {
		if !reported {
			rest = append(rest, i)
		}
	}
	return rest
}

// report counts an object's last word in this run.
func (r *rollout) report(i int, v Verdict, sent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := &r.counts
	r.reported[i], r.sent = true, r.sent || sent
	if sent || v.Outcome != Unknown {
		c.Unsent--
	}
	c.Unknown--
	*[...]*int{Unknown: &c.Unknown, Committed: &c.Committed, Closed: &c.Closed, Reused: &c.Reused}[v.Outcome]++
	if v.Outcome == Committed && v.Earlier {
		c.Earlier++
	}
	if r.plan.Each != nil {
		r.plan.Each(v)
	}
}

func (r *rollout) progress() {
	r.mu.Lock()
	counts := r.counts
	r.mu.Unlock()
	if r.plan.Progress != nil {
		r.plan.Progress(counts)
	}
}
