package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// An appliance's state is one of these, or what it has reported on the head: Failed, Held, Scheduled or Confirming. It may also be Unknown.
const (
	Current    State = "current"
	Behind     State = "behind"
	Unreported State = "unreported"
	Waiting    State = "waiting"
)

// surveyBatch is how many objects a survey describes at a time.
const surveyBatch = 16 << 10

// Appliance is one agent, or an object that has none. The library's type of that name describes it.
type Appliance struct {
	Object       string        `json:"object"`
	State        State         `json:"state"`
	Wanted       proof.Version `json:"wanted"`
	Applied      proof.Version `json:"applied"`
	ReportObject string        `json:"report_object,omitzero"`
	ReportAuthor string        `json:"report_author,omitzero"`
	RolledBack   bool          `json:"rolled_back"`
	Error        string        `json:"error,omitzero"`
	Repaired     string        `json:"repaired,omitzero"`
	Cloned       bool          `json:"cloned"`
	Agent        string        `json:"agent,omitzero"`
	OldAgent     bool          `json:"old_agent,omitzero"`
	ID           proof.ID      `json:"-"`
	Since        time.Time     `json:"-"`
	Contact

	// ifOnline means that the report or the object has been given up, so that the marker stands for an agent only while that is online.
	ifOnline bool
	// reportIsNew is as from AgentReport.isNew.
	reportIsNew bool
}

// Survey asks for the appliances of some objects. The library's FleetQuery describes the fields.
type Survey struct {
	Prefix, Match  string
	Progress       func(stage string, done, total int)
	Each           func(Appliance)
	Memory         *Memory
	Rate, ListRate float64
	Rollouts       func([]Begun)
	MaxRollouts    int

	only func(object string) bool // This narrows the survey further, if it is set.
}

// wanted is an object's head. A million of them are held at once, so it has only as much of the hash as nobody can guess.
type wanted struct {
	object  string
	version proof.Version
	hash    shortHash
	damaged bool
	deleted bool // Its version is then 0, as for an object that has never had one.
}

// qualify makes an appliance Unknown if its object's head may not be the last.
func (w wanted) qualify(a Appliance) Appliance {
	if w.damaged {
		a.State, a.Error = Unknown, "a salvage may have lost its object's last version: commit a new one"
	}
	return a
}

type shortHash [8]byte

// sighted is a report that claims to be about an object.
type sighted struct {
	*wanted
	report *listedReport
}

// Survey passes on the appliances in the order of their objects. It lists once, and then reads each report that its memory lacks.
func (f Fleet) Survey(ctx context.Context, q Survey) error {
	if err := cmp.Or(checkPrefix(q.Prefix), checkMatch(q.Match)); err != nil {
		return err
	}
	f.listRate = q.ListRate
	var heads [][]wanted
	var existing []uint64 // This has the aboutOf of every object that has a version.
	var plans planNames
	total := 0
	listed, err := f.listReports(ctx, reportIndex{}, func(h Head) {
		existing = append(existing, aboutOf(h.Object))
		if !q.covers(h.Object) {
			return
		}
		if h.Deleted {
			h.Version = 0
		}
		if total%surveyBatch == 0 {
			heads = append(heads, nil)
			q.Progress("listing", total, 0)
		}
		heads[len(heads)-1], total = append(heads[len(heads)-1], wanted{h.Object, h.Version, shortHash(h.Hash[:]), h.Damaged, h.Deleted}), total+1
	}, func(h Head) {
		under, _, _ := strings.Cut(h.Object, proof.RolloutRecordMark)
		if q.Rollouts != nil && (strings.HasPrefix(under, q.Prefix) || strings.HasPrefix(q.Prefix, under)) {
			plans.add(h)
		}
	})
	if err == nil && q.Rollouts != nil {
		var recent []Begun
		if recent, err = f.recentOrStopped(ctx, plans, q.MaxRollouts, q.Memory); err == nil {
			q.Rollouts(recent)
		}
	}
	if err != nil {
		return err
	}
	awaited, err := f.findAwaited(ctx, q, listed, existing)
	heads, total = mergeHeads(heads, awaited), total+len(awaited)
	nodes, afterLoss, before := &inquiry{Fleet: f}, f.Client.MayHaveLost(), 0
	for i := 0; i < len(heads) && err == nil; i++ {
		err = nodes.describeAll(ctx, q, heads[i], listed, afterLoss, func(done int) { q.Progress("reading reports", min(before+done, total), total) })
		before += len(heads[i])
		heads[i] = nil
	}
	if err == nil {
		q.Memory.forgetUnused()
	}
	return err
}

func (q Survey) covers(object string) bool {
	return strings.HasPrefix(object, q.Prefix) && Matches(q.Match, object) && (q.only == nil || q.only(object))
}

// findAwaited returns the objects that have an agent and no version, in order. No listing shows those, but their markers name them.
func (f Fleet) findAwaited(ctx context.Context, q Survey, listed reportIndex, existing []uint64) ([]string, error) {
	for _, r := range listed.reports {
		if r.version > 0 {
			existing = append(existing, aboutOf(r.name))
		}
	}
	slices.Sort(existing)
	var unmatched []listedReport
	for _, r := range listed.reports {
		if _, exists := slices.BinarySearch(existing, r.about); !exists {
			unmatched = append(unmatched, r)
		}
	}
	objects, s := make([]string, len(unmatched)), f.contentsSweep(nil)
	err := s.run(ctx, len(unmatched), func(ctx context.Context, i int) error {
		r := unmatched[i]
		marker, err := f.readIfKept(ctx, r.markerName(), r.marker, s)
		object := proof.MarkedObject(marker.Contents)
		if aboutOf(object) == r.about && proof.CheckObject(object) == nil && q.covers(object) && f.Identity.CanSee(object) {
			objects[i] = object
		}
		return fatal(err)
	})
	slices.Sort(objects)
	return slices.DeleteFunc(slices.Compact(objects), func(object string) bool { return object == "" }), err
}

// mergeHeads adds objects that have no version to batches of heads. Both are in order.
func mergeHeads(heads [][]wanted, awaited []string) [][]wanted {
	for i, batch := range heads {
		n, _ := slices.BinarySearch(awaited, batch[len(batch)-1].object)
		if n > 0 {
			heads[i] = append(batch, withoutVersions(awaited[:n])...)
			slices.SortFunc(heads[i], func(a, b wanted) int { return strings.Compare(a.object, b.object) })
		}
		awaited = awaited[n:]
	}
	for rest := range slices.Chunk(awaited, surveyBatch) {
		heads = append(heads, withoutVersions(rest))
	}
	return heads
}

func withoutVersions(objects []string) (heads []wanted) {
	for _, object := range objects {
		heads = append(heads, wanted{object: object})
	}
	return heads
}

// describeAll reads the reports on some objects, and meanwhile asks the nodes about their agents.
func (q *inquiry) describeAll(ctx context.Context, survey Survey, heads []wanted, listed reportIndex, afterLoss bool, tick func(done int)) error {
	var agents []sighted
	var markers []string
	for i := range heads {
		reports := listed.on(heads[i].object)
		for j, r := range reports {
			agents, markers = append(agents, sighted{&heads[i], &reports[j]}), append(markers, ReportMarker(r.name, heads[i].object))
		}
	}
	var contacts []Contact
	var unasked error
	asking := host.NewGroup(q.Runtime)
	asking.Go(func() { contacts, unasked = q.contacts(ctx, markers) })
	rows, err := q.describeAgents(ctx, survey, agents, tick)
	if asking.Wait(); err != nil || unasked != nil {
		return cmp.Or(err, unasked)
	}
	if afterLoss {
		if err := q.doubtAfterLoss(ctx, agents, rows, contacts, survey.Rate); err != nil {
			return err
		}
	}
	next := 0
	for i, head := range heads {
		found := false
		for ; next < len(agents) && agents[next].wanted == &heads[i]; next++ {
			if row := rows[next]; row.State != "" && (!row.ifOnline || contacts[next].Presence == Online) {
				row.Contact, row.Cloned, found = contacts[next], contacts[next].Clones != nil, true
				row.OldAgent = row.isOld(row.reportIsNew)
				if row.owesReport && (row.State == Current || row.State == Held || row.State == Scheduled) {
					row.State, row.Error = Unknown, "its agent has news that it can't commit to its report, as over a quota"
				}
				survey.Each(head.qualify(row))
			}
		}
		if !found && head.version > 0 {
			survey.Each(head.qualify(Appliance{Object: head.object, State: Unreported, Wanted: head.version, Contact: Contact{Presence: Unknown, Detail: "no agent reports on it"}}))
		}
	}
	return nil
}

// describeAgents returns a row for each, from the survey's memory if that has it.
func (f Fleet) describeAgents(ctx context.Context, q Survey, agents []sighted, tick func(done int)) ([]Appliance, error) {
	rows, s := make([]Appliance, len(agents)), f.contentsSweep(tick)
	var unread []int
	for i, agent := range agents {
		if !q.Memory.recall(agent, &rows[i]) {
			unread = append(unread, i)
		}
	}
	s.rate = q.Rate
	err := s.run(ctx, len(unread), func(ctx context.Context, n int) error {
		agent, row := agents[unread[n]], &rows[unread[n]]
		err := f.describeAgent(ctx, agent, row, s)
		if err == nil && q.Memory != nil {
			err = f.addOrigin(ctx, row)
		}
		if err != nil {
			row.State, row.Error = Unknown, err.Error()
		} else {
			q.Memory.keep(agent, *row)
		}
		return fatal(err)
	})
	return rows, err
}

// addOrigin reads the ID of the version that an appliance should have, and the time of the first that it lacks, so that
// later commits don't make it seem less behind. One that is current has given the ID itself.
func (f Fleet) addOrigin(ctx context.Context, row *Appliance) error {
	if row.State == Current || row.State == "" || row.Wanted == 0 {
		return nil
	}
	receipt, err := f.Client.Receipt(ctx, row.Object, row.Wanted)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDropped) { // The next listing has another head.
		return nil
	}
	row.ID, row.Since = receipt.ID, time.UnixMilli(receipt.TimeMillis)
	if err != nil || row.Applied+1 >= row.Wanted {
		return err
	}
	first, err := f.Client.Receipt(ctx, row.Object, row.Applied+1)
	if errors.Is(err, ErrDropped) {
		row.Since = longAgo
	} else if err == nil {
		row.Since = time.UnixMilli(first.TimeMillis)
	}
	return fatal(unlessGone(err))
}

// longAgo stands for the time of a version whose receipt a retention has dropped.
var longAgo = time.Unix(1, 0)

// mayRunLost is the error of an appliance that has applied the head, and perhaps a later version too.
const mayRunLost = "it may run a later version, which a loss has taken: commit a new one"

// doubtAfterLoss makes a Current appliance Unknown if a loss may have taken a later version, or a later report.
// It is Current again once its agent is online, and either watches the report's head, or has committed that since any loss of its shard.
func (f Fleet) doubtAfterLoss(ctx context.Context, agents []sighted, rows []Appliance, contacts []Contact, rate float64) error {
	var doubted []int
	for i := range rows {
		vouched := contacts[i].vouchesFor(agents[i].report.reportHeads)
		if rows[i].State == Current && !vouched {
			doubted = append(doubted, i)
		}
	}
	s := f.sweep(maxCalls, nil)
	s.rate = rate
	return s.run(ctx, len(doubted), func(ctx context.Context, n int) error {
		i := doubted[n]
		row := &rows[i]
		receipt, err := f.Client.Receipt(ctx, row.ReportObject, agents[i].report.version)
		if mayBeCutShort := receipt.BeforeLoss; err == nil && !mayBeCutShort && contacts[i].Presence != Online {
			receipt, err = f.Client.Receipt(ctx, row.Object, row.Wanted)
		}
		if err != nil {
			row.State, row.Error = Unknown, err.Error()
		} else if receipt.BeforeLoss {
			row.State, row.Error = Unknown, mayRunLost+". The loss may also have taken its latest report"
		}
		return fatal(err)
	})
}

// vouchesFor reports whether the agent is online, and has found that a report has all its news.
func (c Contact) vouchesFor(report reportHeads) bool {
	return c.Presence == Online && c.watchedReport == report.hash
}

// mayBeInstalled reports whether the outcome's version may have reached the file, and stayed there.
func (o Outcome) mayBeInstalled() bool {
	return !o.RolledBack && !slices.Contains([]string{"unpack", "approval", "check", "when"}, o.Step)
}

// describeAgent leaves the State empty if there is no such agent, as when the report's marker is not from a reader of the object.
// It reads the marker unless the row has its Agent already.
func (f Fleet) describeAgent(ctx context.Context, s sighted, row *Appliance, sweep *sweep) error {
	agent := reportOn{s.report.name, s.object}
	if row.Agent == "" {
		owner, genuine, err := f.readMarker(ctx, agent, s.report.marker, sweep)
		if !genuine || err != nil {
			return err
		}
		row.Agent = owner
	}
	report, err := f.readIfKept(ctx, agent.report, s.report.version, sweep)
	if err != nil {
		return err
	}
	parsed := parseReport(report.Contents, s.object)
	outcomes := parsed.outcomes()
	hasMoved := len(outcomes) == 0 && ReportedObject(report.Contents) != "" // The agent has taken its report to another object.
	row.ifOnline, row.reportIsNew = hasMoved || s.deleted || s.report.deleted, parsed.isNew()
	if len(outcomes) > 0 && report.Author != row.Agent {
		row.State, row.ReportAuthor = Unknown, report.Author
		row.Error = fmt.Sprintf("its report was written by %s, and not by its agent, %s", report.Author, row.Agent)
		return nil
	}
	onHead := slices.IndexFunc(outcomes, func(o Outcome) bool { return shortHash(o.Hash[:]) == s.hash })
	if len(outcomes) > 0 && outcomes[0].Version > s.version && !s.deleted {
		var newest bool
		if newest, err = f.isGenuine(ctx, s.object, outcomes[0]); newest {
			row.Wanted, onHead = outcomes[0].Version, 0 // That version was committed during the listing.
		}
	}
	if err != nil {
		return err
	}
	row.Applied = LastApplied(outcomes)
	switch {
	case s.deleted, s.version == 0 && (s.report.version == 0 || hasMoved):
		row.State = Waiting
	case s.version == 0 && len(outcomes) == 0: // The report has been put to another use.
	default:
		row.State, row.Error = stateOnHead(outcomes, onHead, row.Wanted)
	}
	if row.State == Current {
		row.Repaired, row.ID = Clip(outcomes[onHead].Repaired), outcomes[onHead].ID
	}
	row.RolledBack = row.State == Failed && outcomes[onHead].RolledBack
	return nil
}

// stateOnHead says what a report's outcomes make of an appliance, and why. The head's outcome has the place onHead, or -1.
// Surveys and rollouts both go by it, so no wave counts an appliance as applied whose report says that it is not current.
func stateOnHead(outcomes []Outcome, onHead int, head proof.Version) (_ State, why string) {
	switch applied := LastApplied(outcomes); {
	case len(outcomes) == 0:
		return Unreported, ""
	case onHead < 0 && outcomes[0].KeepsLost:
		return Behind, "it keeps a version that the cluster has lost, or may have"
	case onHead < 0:
		return Behind, ""
	case outcomes[onHead].Status == Applied && applied > head: // An agent keeps a lost version until the next is committed.
		return Behind, "it last applied a version that the cluster has lost: commit a new one"
	case outcomes[onHead].Status == Applied && applied < head:
		return Behind, "it had applied the head, but has since been restored, edited or cut off"
	case outcomes[onHead].Status == Applied && (outcomes[0].KeepsLost || slices.ContainsFunc(outcomes[:onHead], Outcome.mayBeInstalled)):
		return Unknown, mayRunLost
	case outcomes[onHead].Status == Applied:
		return Current, ""
	case slices.Contains([]State{Failed, Held, Scheduled, Confirming}, outcomes[onHead].Status):
		return outcomes[onHead].Status, Clip(outcomes[onHead].Error)
	}
	return Unknown, "this release does not know the status in the report"
}
