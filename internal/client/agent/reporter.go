package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// maxOwed bounds the outcomes that wait for the cluster. The oldest go first.
const maxOwed = 8

// reporter commits what the agent has made of each version. It has a goroutine of its own, so that no outage holds up
// the file. It keeps nothing on disk: after a restart the agent tells it again, and it commits only what the report lacks.
// It watches the report and the marker, since a loss may take either while the configuration's shard is untouched.
type reporter struct {
	Config
	follower *follower // Its client is shared, so that an appliance has one connection.
	wake     chan struct{}
	changed  chan struct{}    // This wakes showArrears.
	last     ledgerlock.Value // This is the report as its goroutine last read or committed it, or zero. It names its author.
	claimed  bool             // The marker has had this agent's name since the start.

	mu   sync.Mutex
	told []fleet.Outcome // These are the latest outcomes, oldest first.
	owed []fleet.Outcome // These are the ones that the report may lack.
	// standing is what the agent last said of itself, or nil. While owesStanding is set, the report may give another.
	standing     *fleet.Standing
	owesStanding bool
	// head is the object's, as the follower last found it. It is nil until then.
	head atomic.Pointer[ledgerlock.Head]
}

// news is what one commit adds to the report.
type news struct {
	outcomes []fleet.Outcome
	standing *fleet.Standing
}

// checkReport refuses a report that could never be committed, or that would replace the configuration.
func (c *Config) checkReport() error {
	switch err := proof.CheckObject(c.Report); {
	case c.Report == "":
		return nil
	case err != nil:
		return fmt.Errorf("the report: %w", err)
	case c.Report == c.Object || proof.IsRolloutRecord(c.Report):
		return fmt.Errorf("the report needs an object of its own, not %q", c.Report)
	case len(c.Report) > fleet.MaxReportName:
		return fmt.Errorf("a report's name has at most %d bytes, and this one has %d", fleet.MaxReportName, len(c.Report))
	}
	return nil
}

// tell passes on the agent's standing and some outcomes, unless it has done so already. It never waits.
func (r *reporter) tell(standing fleet.Standing, outcomes ...fleet.Outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Report == "" {
		return
	}
	if r.standing == nil || *r.standing != standing {
		r.standing, r.owesStanding = &standing, true
		r.notify()
	}
	for _, o := range outcomes {
		r.owe(o)
	}
}

// noteHead comes before the machine hears of that head. One that is no later than the last may show that a scheduled version is lost.
func (r *reporter) noteHead(head ledgerlock.Head) {
	last := r.head.Swap(&head)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.standing != nil && (last == nil || *last != head && last.Version >= head.Version) {
		r.standing, r.owesStanding = new(*r.standing), true
		r.notify()
	}
}

func (r *reporter) owes() bool { return len(r.owed) > 0 || r.owesStanding }

func (r *reporter) owe(o fleet.Outcome) {
	if o.Version == 0 || slices.Contains(r.told, o) || slices.ContainsFunc(r.told, o.YieldsTo) {
		return
	}
	add := func(all []fleet.Outcome) []fleet.Outcome {
		all = append(slices.DeleteFunc(all, func(older fleet.Outcome) bool { return older.Hash == o.Hash }), o)
		return all[max(len(all)-maxOwed, 0):]
	}
	r.told, r.owed = add(r.told), add(r.owed)
	r.notify()
}

func (r *reporter) notify() {
	nudge(r.wake)
	nudge(r.changed)
}

func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// flush waits until the report has every outcome.
func (r *reporter) flush(ctx context.Context) error {
	for {
		r.mu.Lock()
		owes := r.owes()
		r.mu.Unlock()
		if !owes || !sleep(ctx, 20*time.Millisecond) {
			return ctx.Err()
		}
	}
}

func (r *reporter) run(ctx context.Context) {
	for pause := lookEvery; r.Report != ""; {
		tried := r.certificate()
		err := r.keep(ctx, func() { pause = lookEvery })
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, ledgerlock.ErrDamaged) {
			err = errors.Join(err, r.clear(ctx))
		}
		if pause == lookEvery {
			r.Note("cannot commit the report %q, and will keep trying: %v", r.Report, err)
		}
		if r.rest(ctx, host.Jitter(pause), tried) {
			pause = lookEvery
		}
		pause = min(2*pause, max(r.longestPause(err), 2*time.Second))
	}
}

// clear replaces a report that the cluster can't give with an empty one, since nobody else would. The next try fills it.
func (r *reporter) clear(ctx context.Context) error {
	v, err := r.follower.client.Load().Put(ctx, r.Report, nil)
	return cmp.Or(err, v.Err())
}

// keep brings the marker and the report up to date, and keeps them so until something fails.
func (r *reporter) keep(ctx context.Context, upToDate func()) error {
	client := r.follower.client.Load()
	r.last = ledgerlock.Value{}
	marker, err := r.prepare(ctx, client)
	if err != nil {
		return err
	}
	r.mu.Lock()
	r.owed, r.owesStanding = slices.Clone(r.told), r.standing != nil
	r.mu.Unlock()
	nudge(r.changed)

	var watching sync.WaitGroup
	defer watching.Wait()
	watchCtx, ended := context.WithCancelCause(ctx)
	defer ended(nil)
	var newest atomic.Uint64 // This is the report's version, as its watch last gave it.
	var owner atomic.Value   // This is the author of the marker's head.
	owner.Store(marker.Author)
	watch := func(object string, head ledgerlock.Head, options ...ledgerlock.WatchOption) {
		options = append(options, ledgerlock.OnlyNewest(), ledgerlock.WithoutContents(), ledgerlock.WithHeartbeat(r.Heartbeat))
		watching.Go(func() {
			for value, err := range client.Watch(watchCtx, object, head, options...) {
				if err != nil {
					ended(err)
					return
				} else if object == r.Report {
					newest.Store(uint64(value.Head().Version))
					r.notify()
				} else {
					owner.Store(value.Verdict.Author)
				}
			}
		})
	}
	watch(fleet.ReportMarker(r.Report, r.Object), marker.Receipt.Head(), ledgerlock.WithAuthors())
	for watchesReport := false; ; {
		if err := r.commit(ctx, client); err != nil {
			return err
		}
		// This watch tells the nodes that no loss has taken news from the report, so it begins only once the report has been mended.
		if !watchesReport && r.last.Head().Version > 0 {
			watchesReport = true
			watch(r.Report, r.last.Head())
		}
		if ledgerlock.Version(newest.Load()) > r.last.Head().Version {
			current, err := client.Get(ctx, r.Report)
			if err == nil {
				err = r.noteRead(ctx, client, current)
			}
			if err != nil {
				return err
			}
		}
		if r.last.Verdict.Author == owner.Load() { // Another name's version counts for nothing, and two names must not take turns for ever.
			r.restateWorse()
		}
		upToDate()
		select {
		case <-r.wake:
		case <-watchCtx.Done():
			return context.Cause(watchCtx)
		}
	}
}

// gravity orders the statuses, from the best to the worst.
var gravity = []fleet.State{fleet.Applied, fleet.Scheduled, fleet.Confirming, fleet.Held, fleet.Failed}

// restateWorse owes again whatever the report makes look better than it is here. That is a clone's doing, which may have left since.
// Only what is worse is stated again, so two agents don't take turns for ever.
func (r *reporter) restateWorse() {
	outcomes := fleet.ParseReport(r.last.Contents, r.Object)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, reported := range outcomes {
		for _, own := range r.told {
			if own.Hash == reported.Hash && slices.Index(gravity, own.Status) > slices.Index(gravity, reported.Status) && !slices.Contains(r.owed, own) {
				r.owed = append(r.owed, own)
				r.notify()
			}
		}
	}
	if r.standing != nil && fleet.LastApplied(outcomes) > r.standing.Applied {
		r.owesStanding = true
		r.notify()
	}
}

var errNoNews = errors.New("the report has all of that")

// commit adds the owed outcomes to the report. It waits for the verdict, so reports never overtake each other.
func (r *reporter) commit(ctx context.Context, client *ledgerlock.Client) error {
	r.mu.Lock()
	owed, owes := news{slices.Clone(r.owed), r.standing}, r.owes()
	r.mu.Unlock()
	if !owes {
		return nil
	}
	if err := r.add(ctx, client, owed); err != nil && !errors.Is(err, errNoNews) {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed = slices.DeleteFunc(r.owed, func(o fleet.Outcome) bool { return slices.Contains(owed.outcomes, o) })
	r.owesStanding = r.standing != owed.standing
	nudge(r.changed)
	return nil
}

// add commits outcomes on the report as it was last seen, which spares the link a read.
// It reads the report only if another writer has closed that commit, or if the outcomes seem to be no news.
func (r *reporter) add(ctx context.Context, client *ledgerlock.Client, n news) error {
	var v ledgerlock.Verdict
	contents, err := r.extendLast(n)
	blind := err == nil && r.last.Contents != nil
	if blind {
		v, err = client.Commit(ctx, r.Report, r.last.Head(), contents)
	}
	if !blind || v.Outcome == ledgerlock.Closed {
		v, err = client.Update(ctx, r.Report, []byte("report"), func(current ledgerlock.Value) (_ []byte, err error) {
			if other := fleet.ReportedObject(current.Contents); other != "" && other != r.Object {
				r.Note("replacing the report on %.200q in %q, so rollouts will count that object as silent: give each agent a --report of its own", other, r.Report)
			}
			if err = r.noteRead(ctx, client, current); err == nil {
				contents, err = r.extendLast(n)
			}
			return contents, err
		})
	}
	if err == nil {
		err = v.Err()
	}
	if err == nil {
		v.Author = r.name()
		r.last = ledgerlock.Value{Contents: contents, Verdict: v}
	}
	return err
}

// name is the one under which the agent commits.
func (r *reporter) name() string { return r.Profile.Credentials.Current().Identity.Name }

// noteRead learns who wrote a version of the report.
func (r *reporter) noteRead(ctx context.Context, client *ledgerlock.Client, current ledgerlock.Value) error {
	v, err := authored(ctx, client, r.Report, current.Head())
	if err == nil {
		current.Verdict.Author = v.Author
		r.last = current
	}
	return err
}

// authored returns a version's verdict, with its author. It is zero for version 0.
func authored(ctx context.Context, client *ledgerlock.Client, object string, head ledgerlock.Head) (ledgerlock.Verdict, error) {
	if head.Version == 0 {
		return ledgerlock.Verdict{}, nil
	}
	for v, err := range client.HistoryWithAuthors(ctx, object, head.Version) {
		return v, err
	}
	return ledgerlock.Verdict{}, fmt.Errorf("%q no longer has version %d", object, head.Version)
}

// extendLast starts afresh on a report that another name wrote, since the agent would otherwise vouch for what that says.
func (r *reporter) extendLast(n news) ([]byte, error) {
	if r.last.Verdict.Author == r.name() {
		return r.extend(r.last.Contents, n)
	}
	r.mu.Lock()
	n.outcomes = slices.Clone(r.told)
	r.mu.Unlock()
	return r.extend(nil, n)
}

// extend returns a report's contents with more outcomes, or errNoNews.
func (r *reporter) extend(contents []byte, n news) (_ []byte, err error) {
	err = errNoNews
	head := r.head.Load()
	if head != nil {
		if next := fleet.Unschedule(contents, r.Object, *head); next != nil {
			contents, err = next, nil
		}
	}
	for _, o := range n.outcomes {
		if head != nil && o.IsUnscheduledBy(*head) {
			continue
		}
		o.NamesWatches = true
		if next := fleet.AddToReport(contents, r.Object, o); next != nil {
			contents, err = next, nil
		}
	}
	if n.standing != nil {
		if next := fleet.SetStanding(contents, r.Object, *n.standing); next != nil {
			contents, err = next, nil
		}
	}
	return contents, err
}

// prepare makes the marker by which rollouts know the report, and returns its head's verdict. It also fences any report that
// an earlier agent left in flight, which could otherwise commit after this one had found the head to be right.
//
// The marker's author owns the report, so an agent that starts under another name writes it again. So does one that finds
// a marker of release 0.2, which holds only the object's name, and so proves nothing.
func (r *reporter) prepare(ctx context.Context, client *ledgerlock.Client) (v ledgerlock.Verdict, _ error) {
	marker := fleet.ReportMarker(r.Report, r.Object)
	head, err := r.follower.headPastLoss(ctx, client, marker)
	if err == nil {
		v, err = authored(ctx, client, marker, head)
	}
	switch {
	case errors.Is(err, ledgerlock.ErrDamaged), err == nil && head.Version == 0:
		v, err = r.writeMarker(ctx, client, marker)
	case err != nil:
	case !r.claimed && v.Author != r.name(), head.Version == 1 && r.provesNothing(ctx, client, marker):
		if written, err := r.writeMarker(ctx, client, marker); err == nil {
			v = written
		} else if v.Author != r.name() && v.Author != "" {
			return v, fmt.Errorf("cannot take the report over from %s: %w", v.Author, err)
		} else { // A failure, as over a quota, must not hold up the reports.
			r.Note("cannot renew the marker of the report %q: %v", r.Report, err)
		}
	}
	if err == nil {
		r.claimed = true
		_, err = r.follower.headPastLoss(ctx, client, r.Report)
	}
	if err == nil {
		_, err = client.Open(ctx, r.Report)
	}
	return v, err
}

func (r *reporter) provesNothing(ctx context.Context, client *ledgerlock.Client, marker string) bool {
	old, err := client.Get(ctx, marker)
	return err == nil && string(old.Contents) == r.Object
}

func (r *reporter) writeMarker(ctx context.Context, client *ledgerlock.Client, marker string) (ledgerlock.Verdict, error) {
	contents, err := (*r.follower.marker.Load())(ctx, r.Report, r.Object)
	if err != nil {
		return ledgerlock.Verdict{}, err
	}
	v, err := client.Put(ctx, marker, contents)
	v.Author = r.name()
	return v, cmp.Or(err, v.Err())
}
