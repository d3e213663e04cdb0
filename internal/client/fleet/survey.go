package fleet

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// An appliance's state is one of these, or what it has reported on the head: Failed, Held or Confirming. It may also be Unknown.
const (
	Current    State = "current"
	Behind     State = "behind"
	Unreported State = "unreported"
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
	RolledBack   bool          `json:"rolled_back"`
	Error        string        `json:"error,omitzero"`
	Cloned       bool          `json:"cloned"`
	Contact
}

// Survey asks for the appliances of some objects. The library's FleetQuery describes the fields.
type Survey struct {
	Prefix, Match string
	Progress      func(stage string, done, total int)
	Each          func(Appliance)
}

// wanted is an object's head. A million of them are held at once, so it has only as much of the hash as nobody can guess.
type wanted struct {
	object  string
	version proof.Version
	hash    shortHash
}

type shortHash [8]byte

// sighted is a report that claims to be about an object.
type sighted struct {
	*wanted
	report *listedReport
}

// Survey passes on the appliances in the order of their objects. It lists once, and then reads each report.
func (f Fleet) Survey(ctx context.Context, q Survey) error {
	if err := cmp.Or(checkPrefix(q.Prefix), checkMatch(q.Match)); err != nil {
		return err
	}
	var heads [][]wanted
	total := 0
	listed, err := f.listReports(ctx, reportIndex{}, func(h Head) {
		if h.Deleted || !strings.HasPrefix(h.Object, q.Prefix) || !Matches(q.Match, h.Object) {
			return
		}
		if total%surveyBatch == 0 {
			heads = append(heads, nil)
			q.Progress("listing", total, 0)
		}
		heads[len(heads)-1], total = append(heads[len(heads)-1], wanted{h.Object, h.Version, shortHash(h.Hash[:])}), total+1
	})
	nodes, afterLoss := &inquiry{Fleet: f}, f.Client.MayHaveLost()
	for i := 0; i < len(heads) && err == nil; i++ {
		err = nodes.describeAll(ctx, heads[i], listed, afterLoss, func(done int) { q.Progress("reading reports", min(i*surveyBatch+done, total), total) }, q.Each)
		heads[i] = nil
	}
	return err
}

// describeAll reads the reports on some objects, and meanwhile asks the nodes about their agents.
func (q *inquiry) describeAll(ctx context.Context, heads []wanted, listed reportIndex, afterLoss bool, tick func(done int), each func(Appliance)) error {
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
	rows, s := make([]Appliance, len(agents)), q.contentsSweep(tick)
	err := s.run(ctx, len(agents), func(ctx context.Context, i int) (err error) {
		if rows[i], err = q.describeAgent(ctx, agents[i], s); err != nil {
			rows[i].State, rows[i].Error = Unknown, err.Error()
		}
		return fatal(err)
	})
	if asking.Wait(); err != nil || unasked != nil {
		return cmp.Or(err, unasked)
	}
	if afterLoss {
		if err := q.doubtAfterLoss(ctx, agents, rows, contacts); err != nil {
			return err
		}
	}
	next := 0
	for i, head := range heads {
		found := false
		for ; next < len(agents) && agents[next].wanted == &heads[i]; next++ {
			if row := rows[next]; row.State != "" {
				row.Contact, row.Cloned, found = contacts[next], contacts[next].Clones != nil, true
				if row.owesReport && (row.State == Current || row.State == Held) {
					row.State, row.Error = Unknown, "its agent has news that it can't commit to its report, as over a quota"
				}
				each(row)
			}
		}
		if !found {
			each(Appliance{Object: head.object, State: Unreported, Wanted: head.version, Contact: Contact{Presence: Unknown, Detail: "no agent reports on it"}})
		}
	}
	return nil
}

// mayRunLost is the error of an appliance that has applied the head, and perhaps a later version too.
const mayRunLost = "it may run a later version, which a loss has taken: commit a new one"

// doubtAfterLoss makes a Current appliance Unknown if a loss may have taken a later version, or a later report.
// It is Current again once its agent is online, and either watches the report's head, or has committed that since any loss of its shard.
func (f Fleet) doubtAfterLoss(ctx context.Context, agents []sighted, rows []Appliance, contacts []Contact) error {
	var doubted []int
	for i := range rows {
		vouched := contacts[i].vouchesFor(agents[i].report.reportHeads)
		if rows[i].State == Current && !vouched {
			doubted = append(doubted, i)
		}
	}
	return f.sweep(maxCalls, nil).run(ctx, len(doubted), func(ctx context.Context, n int) error {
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
func (o Outcome) mayBeInstalled() bool { return !o.RolledBack && o.Step != "check" }

// describeAgent leaves the State empty unless the report's marker is from a reader of the object.
func (f Fleet) describeAgent(ctx context.Context, s sighted, sweep *sweep) (Appliance, error) {
	agent, row := reportOn{s.report.name, s.object}, Appliance{Object: s.object, Wanted: s.version, ReportObject: s.report.name}
	genuine, err := f.hasGenuineMarker(ctx, agent, s.report.marker, sweep)
	if !genuine || err != nil {
		return row, err
	}
	outcomes, err := f.readOutcomes(ctx, agent, s.report.version, sweep)
	onHead := slices.IndexFunc(outcomes, func(o Outcome) bool { return shortHash(o.Hash[:]) == s.hash })
	if len(outcomes) > 0 && outcomes[0].Version > s.version {
		var newest bool
		if newest, err = f.isGenuine(ctx, s.object, outcomes[0]); newest {
			row.Wanted, onHead = outcomes[0].Version, 0 // That version was committed during the listing.
		}
	}
	if err != nil {
		return row, err
	}
	switch row.Applied = LastApplied(outcomes); {
	case len(outcomes) == 0:
		row.State = Unreported
	case onHead < 0:
		row.State = Behind
	case outcomes[onHead].Status == Applied && row.Applied > row.Wanted: // An agent keeps a lost version until the next is committed.
		row.State, row.Error = Behind, "it last applied a version that the cluster has lost: commit a new one"
	case outcomes[onHead].Status == Applied && row.Applied < row.Wanted:
		row.State, row.Error = Behind, "it had applied the head, but has since been restored, edited or cut off"
	case outcomes[onHead].Status == Applied && slices.ContainsFunc(outcomes[:onHead], Outcome.mayBeInstalled):
		row.State, row.Error = Unknown, mayRunLost
	case outcomes[onHead].Status == Applied:
		row.State = Current
	case slices.Contains([]State{Failed, Held, Confirming}, outcomes[onHead].Status):
		row.State, row.RolledBack, row.Error = outcomes[onHead].Status, outcomes[onHead].RolledBack, Clip(outcomes[onHead].Error)
	default:
		row.State, row.Error = Unknown, "this release does not know the status in the report"
	}
	return row, nil
}
