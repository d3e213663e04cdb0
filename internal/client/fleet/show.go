package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// ErrNoRollout means that nothing shows that a rollout with the ID ever began.
var ErrNoRollout = errors.New("no rollout")

// maxReverts bounds a chain of reverts of reverts, so that plans which name each other can't hold a reader for ever.
const maxReverts = 100

// Query names a rollout, or a part of it. The library's RolloutQuery describes the fields.
type Query struct {
	ID              proof.ID
	Prefix, Message string
	Progress        func(stage string, done, total int)
	Each            func(Status)
}

// Report is the state of a rollout's objects, in the order of their names.
type Report struct {
	// Prefix is the one that the call covered.
	Prefix  string
	Objects []Status
	Aborted bool
	// NoPlan means that the rollout has lost its plan, or never had one, so that no new run goes on with it.
	NoPlan bool
	// Author, Message, Match, Select, Waves, MaxFailed, MaxSilent, Watch, Timeout and Overwrite are the plan's. Only Show sets them.
	Author, Message, Match, Select string
	Waves                          []Wave
	MaxFailed                      int
	MaxSilent                      *int
	Watch, Timeout                 time.Duration
	Overwrite                      bool
	// Hotfixes are the objects that the plan leaves alone for that reason, in order. They are not among Objects. Only Show sets them.
	Hotfixes []Hotfix
	// Unchanged are the objects that held their contents already, and whose appliances hold a rollout in waves up. Only Show sets them.
	Unchanged []Status
	// Runs are what the rollout's runs went by, oldest first. Show sets them once any object has committed.
	Runs []Run
	// Unstored means that a revert has worked without a plan of its own, which the cluster could not take.
	Unstored bool
	// Unrecovered are the objects that a revert has put back, though an appliance may go on running the change,
	// and those that keep the change of an earlier rollout which the reverted one has carried on.
	Unrecovered []Status
	// Others are the objects that a revert leaves out, since the ID has committed other contents there than the rollout's.
	Others []string
}

// Hotfix is an object whose head another name than the plan's author made, outside any rollout.
type Hotfix struct {
	Object string `json:"object"`
	Author string `json:"author"`
}

func (q Query) ticker(stage string, total int) func(done int) {
	if q.Progress == nil {
		return nil
	}
	return func(done int) { q.Progress(stage, done, total) }
}

// collect returns the function that gives a state to the caller, or adds it to the report.
func (q Query) collect(report *Report) func(Status) {
	return func(s Status) {
		if s.State == Committed && s.uncompared { // Any writer of the object may have used the ID, for other contents.
			s.State, s.uncompared = Uncompared, false
		}
		switch {
		case s.State == outside:
		case q.Each != nil:
			q.Each(s)
		default:
			report.Objects = append(report.Objects, s)
		}
	}
}

// part is those targets of a plan whose names start with a prefix.
type part struct {
	*plan
	under   string
	entries iter.Seq[entry]
	count   int
}

// open returns the part of a rollout that a query names. If it is to be aborted, an ID without a plan can't get one afterwards,
// and one whose plan is lost is banned.
func (f Fleet) open(ctx context.Context, q Query, toAbort bool) (*part, error) {
	if err := checkPrefix(q.Prefix); err != nil {
		return nil, err
	}
	p, err := f.openPlan(ctx, q.ID, q.Prefix, toAbort, maxReverts)
	if err != nil {
		return nil, err
	}
	chosen := &part{plan: p, under: max(p.prefix, q.Prefix)}
	if !strings.HasPrefix(chosen.under, min(p.prefix, q.Prefix)) {
		return nil, fmt.Errorf("%w of the rollout starts with %q, since its prefix is %q", ErrNoObject, q.Prefix, p.prefix)
	}
	chosen.entries = filter(p.targets(), func(e entry) bool { return strings.HasPrefix(e.Object, chosen.under) })
	for range chosen.entries {
		chosen.count++
	}
	if chosen.count == 0 && chosen.under != p.prefix {
		return nil, fmt.Errorf("%w of the rollout starts with %q", ErrNoObject, q.Prefix)
	}
	return chosen, nil
}

func (f Fleet) openPlan(ctx context.Context, id proof.ID, prefix string, toAbort bool, reverts int) (*plan, error) {
	how := f.Client.Lookup
	if toAbort {
		how = f.Client.Resolve
	}
	p, err := f.loadPlan(ctx, id, how)
	var broken *brokenPlan
	switch {
	case errors.Is(err, errNoPlan):
		p, unplanned := f.openLost(ctx, id, prefix, toAbort && errors.Is(err, link.ErrTooOld))
		if errors.Is(unplanned, ErrNoRollout) && errors.Is(err, errAbortedFirst) {
			if certain, err := f.needsPlan(ctx, id); err != nil {
				return nil, err
			} else if certain {
				return nil, fmt.Errorf("%w has begun with the ID %s, and %w", ErrNoRollout, id, errAbortedFirst)
			}
		}
		if unplanned == nil && errors.Is(err, link.ErrTooOld) && !p.old.isRecorded() {
			p.noteLost()
		}
		return p, unplanned
	case errors.As(err, &broken):
		if p, err = f.openLost(ctx, id, cmp.Or(prefix, broken.prefix), toAbort); err == nil {
			p.broken = broken
			p.noteLost()
		}
		return p, err
	case err != nil || p.Change.Reverts == proof.ID{}:
		return p, err
	case reverts == 0:
		return nil, fmt.Errorf("it ends a chain of over %d reverts", maxReverts)
	}
	// A run that could store no plan may be reverting more than the one that has stored this.
	unplanned, err := f.hasMark(ctx, proof.PlanRoot(id)+proof.UnplannedMark, id)
	if err != nil {
		return nil, err
	} else if unplanned && prefix != "" {
		p.prefix = commonPrefix([]string{p.prefix, prefix})
	}
	if p.undoes, err = f.openPlan(ctx, p.Change.Reverts, p.prefix, false, reverts-1); err != nil {
		return nil, fmt.Errorf("the rollout that it reverts: %w", err)
	}
	if unplanned {
		p.prefix = p.undoes.prefix
	}
	p.pages = p.undoes.pages
	return p, nil
}

// needsPlan reports whether it is certain that nothing runs under an ID without a plan.
// It returns an error if the cluster has not answered.
func (f Fleet) needsPlan(ctx context.Context, id proof.ID) (bool, error) {
	a, err := f.ask(ctx, f.Client.Lookup, proof.PlanRoot(id)+proof.UnplannedMark, id)
	if errors.Is(err, link.ErrTooOld) {
		return false, nil
	}
	return a.State == Unknown, err
}

// Show asks every object for the ID's verdict, and reads the appliances' reports. It changes nothing.
func (f Fleet) Show(ctx context.Context, q Query) (Report, error) {
	p, err := f.open(ctx, q, false)
	if err != nil {
		return Report{}, err
	}
	report := Report{
		Prefix: p.under, Aborted: p.aborted, NoPlan: p.old != nil,
		Message: p.Message, Match: p.Match, Select: p.Select, Waves: p.Waves, MaxFailed: p.MaxFailed, MaxSilent: p.MaxSilent, Watch: p.Watch, Timeout: p.Timeout, Overwrite: p.Overwrite,
	}
	for e := range p.pages.all() {
		if e.Skip == skipHotfix && p.undoes == nil && strings.HasPrefix(e.Object, p.under) {
			report.Hotfixes = append(report.Hotfixes, Hotfix{e.Object, e.Author})
		}
	}
	if p.old == nil {
		if report.Author, err = call(ctx, f, func(ctx context.Context) (string, error) { return f.author(ctx, q.ID) }); err != nil {
			return Report{}, err
		}
	}
	v := &view{tally: f.newTally(f.newWaveLog(p.plan)), Query: q, part: p}
	var held []Status // These wait for their reports, and for a sign that a rollout without a record has begun.
	var unread error
	each, asked, began := q.collect(&report), 0, p.old == nil || len(p.old.records) > 0
	release := func() {
		if unread == nil {
			unread = v.addReports(ctx, held)
		}
		for i := 0; i < len(held) && unread == nil; i++ {
			each(held[i])
		}
		held = held[:0]
	}
	err = f.newJudge(p.plan).askAll(ctx, p.entries, f.Client.Lookup, q.ticker("checking", p.count), func(s Status) {
		held, asked, began = append(held, s), asked+1, began || s.State != Pending && s.State != outside
		if began && asked%batchSize == 0 {
			release()
		}
	})
	if !began {
		return Report{}, p.noRollout()
	}
	if err != nil { // The cluster does not answer, so it would not for the reports either.
		for _, s := range held {
			each(s)
		}
		return report, err
	}
	release()
	if unread == nil {
		report.Unchanged, unread = v.findUnchanged(ctx)
	}
	report.Runs = v.runs
	if unread != nil {
		return report, fmt.Errorf("reading the reports: %w", unread)
	}
	return report, nil
}

// view judges a rollout's appliances as its gate does, and records nothing.
type view struct {
	*tally
	Query
	part *part

	// These are set by the one listing. Until then, unchanged is nil.
	listed    reportIndex
	runs      []Run
	unchanged *unchanged
}

// addReports fills in what the appliances have made of the committed ones among some objects.
func (v *view) addReports(ctx context.Context, statuses []Status) error {
	var commits []commit
	for _, s := range statuses {
		if s.State == Committed {
			commits = append(commits, s.commit())
		}
	}
	if len(commits) == 0 {
		return nil
	}
	if err := v.listOnce(ctx); err != nil {
		return err
	}
	if err := v.count(ctx, commits); err != nil {
		return err
	}
	for i, s := range statuses {
		if s.State == Committed {
			statuses[i] = v.statusOf(v.listed, s.commit())
			statuses[i].uncompared = s.uncompared
		}
	}
	return nil
}

// findUnchanged returns the unchanged objects that hold the rollout up. None does unless a run has gone in waves.
func (v *view) findUnchanged(ctx context.Context) (found []Status, _ error) {
	if !v.part.Change.PerObject {
		return nil, nil
	}
	if err := v.log.readOn(ctx); err != nil || v.log.next == 0 && len(v.part.Waves) == 0 {
		return nil, err
	}
	if err := v.listOnce(ctx); err != nil {
		return nil, err
	}
	if err := v.count(ctx, v.unchanged.current); err != nil {
		return nil, err
	}
	for _, c := range v.unchanged.current {
		if s := v.statusOf(v.listed, c); s.needsAttention() {
			found = append(found, s)
		}
	}
	return found, nil
}

func (v *view) count(ctx context.Context, commits []commit) error {
	if err := v.log.readOn(ctx); err != nil {
		return err
	}
	if err := v.readChanged(ctx, v.listed, commits, v.ticker("reading reports", len(commits))); err != nil {
		return err
	}
	back, err := v.checkContacts(ctx, v.listed, commits, true)
	v.log.apply(waveRecord{Agents: back})
	return err
}

func (v *view) listOnce(ctx context.Context) error {
	if v.unchanged != nil {
		return nil
	}
	unchanged, err := v.loadUnchanged(ctx, v.part.plan, v.part.under)
	if err != nil {
		return err
	}
	var records []string
	v.listed, err = v.listReports(ctx, reportIndex{}, func(head Head) {
		if head.Deleted {
			v.moved[head.Object] = head
		}
		unchanged.note(head)
	}, func(hidden Head) {
		if _, id, ok := proof.CutRunRecord(hidden.Object); ok && id == v.part.id {
			records = append(records, hidden.Object)
		}
	})
	if err != nil {
		return err
	}
	v.unchanged = unchanged
	v.runs, err = v.readRuns(ctx, v.part, records)
	return err
}

// author returns the name that stored a plan, as the cluster attests it.
func (f Fleet) author(ctx context.Context, id proof.ID) (string, error) {
	receipt, err := f.Client.Receipt(ctx, proof.PlanRoot(id), 1)
	return receipt.Author, err
}

func (p *part) noRollout() error {
	return fmt.Errorf("%w under %q has the ID %s", ErrNoRollout, p.under, p.id)
}
