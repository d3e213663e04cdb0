package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Rollout is one change to many objects. The library's type of that name describes the fields.
type Rollout struct {
	ID                             proof.ID
	Prefix, Match                  string
	Objects                        []string
	Contents                       []byte
	ContentsOf                     func(object string) ([]byte, error)
	Rate                           float64
	DryRun                         bool
	Waves                          []Wave
	MaxFailed                      int
	IncludeReports, IncludeDeleted bool
	Reported                       func(Status)
	Progress                       func(Counts)
	// Each gets every object's last answer, one call at a time. The flag is set if the object counts as moved.
	Each func(object string, a Answer, moved bool)
}

// Counts are a rollout's objects by outcome. The library's RolloutCounts describes them.
type Counts struct {
	Objects, Committed, Closed, Reused, Unknown, Earlier, Unsent, Moved int
	TooOld                                                              int
	ContentsChanged                                                     bool
	Asked, Reports, Deleted, Halted                                     int
	Wave, Applied, Failed, Silent                                       int
	Waiting                                                             bool
	Stopped                                                             Stop
}

// The causes of an Unknown answer for which a run sent nothing on purpose.
var (
	errContentsChanged = errors.New("the ID belongs to a rollout of other contents")
	errWouldClose      = errors.New("the ID would be closed")
)

// run is one run of a rollout.
type run struct {
	*survey
	plan    Rollout
	change  change
	asking  *sweep
	entries []entry // These have no starting heads. First comes one for each object of the plan, and then those of addLaterWaves.

	// everywhere covers all that the profile may read. It is nil in a run that has nothing to commit and no waves.
	everywhere *survey
	isFirst    bool          // No other run has stored a record or committed, anywhere.
	lossFloor  time.Time     // This is the floor of the latest loss, as of that survey.
	due        time.Duration // This is the earliest start of the next commit, by the rate.

	mu      sync.Mutex
	counts  Counts
	answers []Answer // There is one for each object. Its state is empty until it has been reported.
	sent    bool     // Some commit may have been sent.
}

// Rollout asks every object for the ID's verdict, stores the record, and then commits wherever there is no verdict.
// It returns an error only if it sent no commit.
func (f Fleet) Rollout(ctx context.Context, plan Rollout) (Counts, error) {
	plan.Objects = distinct(plan.Objects)
	n := len(plan.Objects)
	r := &run{plan: plan, counts: Counts{Objects: n, Unknown: n, Unsent: n}}
	r.asking = f.sweep(maxCalls, r.progress)
	if plan.ContentsOf != nil {
		r.change.PerObject, r.asking.holdsContents = true, true
	} else {
		r.change.Digest = sha256.Sum256(plan.Contents)
	}
	err := plan.check()
	if err != nil || n == 0 {
		return r.counts, err
	}
	if r.survey, err = f.survey(ctx, plan.ID, plan.Prefix); err != nil {
		return r.counts, err
	}
	if err := r.awaitDate(ctx); err != nil {
		return r.counts, err
	}
	if err := r.chooseObjects(); err != nil {
		return r.counts, err
	}
	if err := r.asking.run(ctx, len(r.plan.Objects), r.ask); err != nil {
		return r.counts, err
	}
	stopped := r.prepare(ctx)
	switch {
	case errors.Is(stopped, errContentsChanged):
		r.counts.ContentsChanged = true
	case stopped != nil:
		return r.counts, stopped
	case plan.DryRun:
		r.rehearse()
	default:
		if stopped = r.commitRest(ctx); stopped != nil && !r.sent && !errors.Is(stopped, errStopped) {
			return r.counts, stopped
		}
	}
	for _, i := range r.rest() {
		r.report(i, Answer{State: Unknown, Cause: stopped}, false)
	}
	return r.counts, nil
}

func (plan Rollout) check() error {
	if _, err := path.Match(plan.Match, ""); err != nil || len(plan.Match) > proof.MaxObjectName {
		return fmt.Errorf("%.100q is not a pattern of object names", plan.Match)
	}
	if plan.ContentsOf != nil && plan.Contents != nil {
		return errors.New("a rollout has either Contents or ContentsOf")
	}
	for _, object := range plan.Objects {
		if !strings.HasPrefix(object, plan.Prefix) || proof.IsRolloutRecord(object) {
			return fmt.Errorf("%q is not an ordinary object under %q", object, plan.Prefix)
		}
	}
	return cmp.Or(checkRate(plan.Rate), checkWaves(plan.Waves, plan.MaxFailed))
}

// chooseObjects passes by the agents' reports, which often lie beside the configurations, and the deleted objects.
// One that is deleted after the survey has moved, so no run brings it back.
func (r *run) chooseObjects() error {
	existing := slices.DeleteFunc(r.plan.Objects, func(object string) bool { return r.listed(object).Deleted && !r.plan.IncludeDeleted })
	objects := slices.DeleteFunc(existing, func(object string) bool { return r.reports[object] && !r.plan.IncludeReports })
	n := len(objects)
	r.counts = Counts{Objects: n, Unknown: n, Unsent: n, Reports: len(existing) - n, Deleted: len(r.plan.Objects) - len(existing)}
	r.plan.Objects, r.entries, r.answers = objects, make([]entry, n), make([]Answer, n)
	if n == 0 {
		return errors.New("all of the objects are deleted or are agents' reports, and a rollout passes those by")
	}
	return nil
}

func checkRate(rate float64) error {
	if rate < 0 || math.IsNaN(rate) {
		return fmt.Errorf("the rate %v is not a number of commits a second", rate)
	}
	return nil
}

// contents returns an object's contents, and their digest if they are its own.
func (r *run) contents(object string) ([]byte, proof.Hash, error) {
	if !r.change.PerObject {
		return r.plan.Contents, proof.Hash{}, nil
	}
	contents, err := r.plan.ContentsOf(object)
	return contents, sha256.Sum256(contents), err
}

// ask looks the ID up on one object. The answer also brings the keys and the head that a commit needs.
func (r *run) ask(ctx context.Context, i int) error {
	object := r.plan.Objects[i]
	contents, digest, err := r.contents(object)
	if err != nil {
		return err
	}
	r.asking.holds(contents)
	a, err := r.Client.Check(ctx, object, r.id, contents, !r.plan.DryRun)
	if fatal(err) != nil {
		return err
	}
	if a.State != Unknown || err != nil {
		r.report(i, a, false)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries[i] = entry{Object: object, Digest: digest}
	r.counts.Asked++
	return nil
}

// prepare checks that the ID is this change's, and stores the record of every object that the run may commit to.
func (r *run) prepare(ctx context.Context) error {
	if err := r.addLaterWaves(ctx); err != nil {
		return err
	}
	if r.contradicted(r.change, r.entries) {
		return errContentsChanged
	}
	rest := r.rest()
	if !slices.ContainsFunc(rest, func(i int) bool { return !r.aborted(r.plan.Objects[i]) }) {
		return nil
	}
	for _, home := range r.homes {
		if err := r.checkUnrecorded(ctx, home); err != nil {
			return err
		}
	}
	neighbours, err := r.surveyNeighbours(ctx)
	if err != nil {
		return err
	}
	if err := r.lookEverywhere(ctx); err != nil {
		return err
	}
	if r.contradictedElsewhere() {
		return errContentsChanged
	}
	if err := r.checkPresumed(ctx); err != nil {
		return err
	}
	if err := r.checkWavesKept(ctx); err != nil {
		return err
	}
	if err := r.checkCreatedNames(); err != nil {
		return err
	}
	creates := r.createsUnrecorded()
	if err := r.checkNotAborted(ctx, creates); err != nil {
		return err
	}
	if !r.plan.DryRun {
		if err := r.storeRecords(ctx, neighbours); err != nil {
			return err
		}
		if err := r.checkNotAborted(ctx, creates); err != nil { // An abort that has not seen the record has set its mark by now.
			return err
		}
	}
	if r.contradicted(r.change, r.entries) {
		return errContentsChanged
	}
	return nil
}

func (r *run) storeRecords(ctx context.Context, neighbours *survey) error {
	if neighbours != nil {
		if err := r.recordNeighbours(ctx, neighbours); err != nil {
			return err
		}
	}
	for _, home := range r.homes {
		r.records[home].own = r.notesFor(r.survey, home)
	}
	if err := r.store(ctx, r.homes, r.change, r.plan.Match, r.allEntries()); err != nil || r.contradicted(r.change, r.entries) {
		return err
	}
	if err := r.recordWaves(ctx); err != nil {
		return err
	}
	return r.giveNotice(ctx)
}

// addLaterWaves adds the digests of the objects that have their own contents, but that this run does not name.
// So the first wave fixes the contents of the whole rollout, as it does when all objects get the same.
func (r *run) addLaterWaves(ctx context.Context) error {
	if !r.change.PerObject {
		return nil
	}
	var later []entry
	named := slices.Sorted(slices.Values(r.plan.Objects))
	for object := range r.targets() {
		if _, found := slices.BinarySearch(named, object); !found && Matches(r.plan.Match, object) {
			later = append(later, entry{Object: object})
		}
	}
	err := r.sweep(widthFor(proof.MaxContents), nil).run(ctx, len(later), func(_ context.Context, i int) error {
		if _, digest, err := r.contents(later[i].Object); err == nil { // The wave that names the object will report any error.
			later[i].Digest = digest
		}
		return nil
	})
	r.entries = append(r.entries, later...)
	return err
}

// allEntries returns an entry for each object under the prefix, since a later wave may name any of them.
func (r *run) allEntries() []entry {
	all := slices.Clone(r.entries)
	for object := range r.targets() {
		all = append(all, entry{Object: object})
	}
	slices.SortStableFunc(all, func(a, b entry) int { return strings.Compare(a.Object, b.Object) })
	all = slices.CompactFunc(all, func(a, b entry) bool { return a.Object == b.Object })
	for i := range all {
		all[i].Start = r.start(all[i].Object)
	}
	return all
}

// rehearse reports the objects on which a real run would close the ID.
func (r *run) rehearse() {
	for _, i := range r.rest() {
		if object := r.plan.Objects[i]; r.aborted(object) || r.head(object) > r.start(object) {
			r.report(i, Answer{State: Unknown, Version: r.head(object), Cause: errWouldClose}, false)
		}
	}
}

func (r *run) commitRest(ctx context.Context) error {
	if len(r.plan.Waves) > 0 {
		return r.commitInWaves(ctx)
	}
	return r.commitSome(ctx, r.rest())
}

// commitSome takes the ID to its verdict on the objects with these indexes.
func (r *run) commitSome(ctx context.Context, some []int) error {
	s := r.sweep(maxCalls, r.progress)
	s.rate, s.due = r.plan.Rate, r.due
	defer func() { r.due = s.due }()
	if !slices.ContainsFunc(some, func(i int) bool { return r.aborted(r.plan.Objects[i]) }) {
		s.starters = sealers // Only closing an ID needs a goroutine that waits for the answer.
	}
	return s.runPipelined(ctx, len(some), func(ctx context.Context, at int, done func(error)) {
		r.commit(ctx, r.entries[some[at]], func(a Answer, err error) {
			if fatal(err) == nil {
				r.report(some[at], a, err == nil)
			}
			done(fatal(cmp.Or(err, a.Cause)))
		})
	})
}

func (r *run) commit(ctx context.Context, e entry, done func(Answer, error)) {
	if r.aborted(e.Object) {
		done(r.Client.Resolve(ctx, e.Object, r.id))
		return
	}
	contents, digest, err := r.contents(e.Object)
	if err == nil && digest != e.Digest {
		err = fmt.Errorf("the contents for %q have changed since the rollout began", e.Object)
	}
	if err != nil {
		done(Answer{}, err)
		return
	}
	r.Client.PutAt(ctx, e.Object, r.id, r.start(e.Object), contents, done)
}

// rest returns the objects that have not been reported. No job may be running.
func (r *run) rest() (rest []int) {
	for i, a := range r.answers {
		if a.State == "" {
			rest = append(rest, i)
		}
	}
	return rest
}

// report counts an object's last answer in this run.
func (r *run) report(i int, a Answer, sent bool) {
	object, wouldClose := r.plan.Objects[i], errors.Is(a.Cause, errWouldClose)
	moved := (a.State == Closed || wouldClose) && a.Version > r.start(object)
	r.mu.Lock()
	defer r.mu.Unlock()
	c := &r.counts
	r.answers[i], r.sent = Answer{State: a.State, Version: a.Version, Hash: a.Hash}, r.sent || sent
	tooOld, halted := errors.Is(a.Cause, link.ErrTooOld), errors.Is(a.Cause, link.ErrRolledBack)
	if sent || a.State != Unknown || wouldClose || r.plan.DryRun && (tooOld || halted) {
		c.Unsent--
	}
	if tooOld {
		c.TooOld++
	} else if halted {
		c.Halted++
	}
	if moved {
		c.Moved++
	}
	switch a.State {
	case Committed:
		if c.Committed++; a.Earlier {
			c.Earlier++
		}
	case Closed:
		c.Closed++
	case Reused:
		c.Reused++
	}
	c.Unknown = c.Objects - c.Committed - c.Closed - c.Reused
	r.plan.Each(object, a, moved)
}

func (r *run) progress(int) {
	r.mu.Lock()
	counts := r.counts
	r.mu.Unlock()
	r.plan.Progress(counts)
}
