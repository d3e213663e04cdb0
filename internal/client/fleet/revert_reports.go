package fleet

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/approval"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A revert puts back an object's earlier contents, which its appliances need not have run. One that rejects them goes back to its
// last good version, and that is the reverted change. So after its last commit, a revert reads the reports.

// putBack is an object whose head has the contents that it had just before the change.
type putBack struct {
	object       string
	change, head proof.Version
}

// recovery is what an agent's report says of that head.
type recovery struct {
	*putBack
	report string
	marker proof.Version
	// state is Applied if the appliance is rid of the change, Failed if it has rejected the head, and Held if it is held with the change. If it has yet to say,
	// it is Behind if it has applied the earlier contents before, and otherwise Silent.
	state   State
	failure string
	// trial is that which the appliance has under way, or 0.
	trial time.Duration
}

// findUnrecovered names what may still hold or run the change, though the revert has done all that it can.
func (r *revert) findUnrecovered(ctx context.Context, report *Report) error {
	if r.undecided || len(r.putBacks) == 0 && !r.undone.Change.PerObject {
		return nil
	}
	var plans planNames
	listed, err := r.listReports(ctx, reportIndex{}, func(Head) {}, plans.add)
	if err != nil {
		return err
	}
	running, err := r.checkAppliances(ctx, listed)
	if err != nil {
		return err
	}
	carried, err := r.findCarried(ctx, plans)
	if err != nil {
		return err
	}
	found := append(carried, running...)
	slices.SortStableFunc(found, func(a, b Status) int { return strings.Compare(a.Object, b.Object) })
	report.Unrecovered = slices.CompactFunc(found, func(a, b Status) bool { return a.Object == b.Object })
	for _, left := range report.Unrecovered {
		r.leftChange, r.unrecovered = true, true
		i, listed := slices.BinarySearchFunc(report.Objects, left.Object, func(s Status, name string) int { return strings.Compare(s.Object, name) })
		if listed {
			report.Objects[i].MayHoldChange = true
		}
	}
	return nil
}

// checkAppliances names the objects whose appliances may go on running the change. It waits up to the idle time-out, and any trial, for those that
// have yet to say. One that has applied the earlier contents before is waited for only if it is online, and is named only if it fails.
func (r *revert) checkAppliances(ctx context.Context, listed reportIndex) (running []Status, err error) {
	var doubted, unheard []recovery
	for i := range r.putBacks {
		for _, agent := range listed.on(r.putBacks[i].object) {
			doubted = append(doubted, recovery{putBack: &r.putBacks[i], report: agent.name, marker: agent.marker, state: Silent})
		}
	}
	for began := r.Runtime.Elapsed(); ; {
		s := r.contentsSweep(r.ticker("reading reports", len(doubted)))
		if err := s.run(ctx, len(doubted), func(ctx context.Context, i int) error { return r.readRecovery(ctx, &doubted[i], s) }); err != nil {
			return nil, err
		}
		var absent []recovery
		doubted, absent, err = r.stillDoubted(ctx, doubted)
		if err != nil {
			return nil, err
		}
		unheard = append(unheard, absent...)
		waited := r.Runtime.Elapsed() - began
		isAwaited := func(a recovery) bool {
			return (a.state == Silent || a.state == Behind) && waited < r.IdleTimeout+2*a.trial
		}
		if r.IdleTimeout == 0 || !slices.ContainsFunc(doubted, isAwaited) {
			break
		}
		if !host.Sleep(ctx, r.Runtime, watchPoll) {
			return nil, context.Cause(ctx)
		}
	}
	doubted = append(doubted, unheard...)
	if err := r.doubtFinals(ctx, doubted); err != nil {
		return nil, err
	}
	for _, a := range doubted {
		if a.state != Behind {
			running = append(running, Status{
				Object: a.object, State: Reverted, Version: a.head, MayHoldChange: true, Report: a.state, ReportObject: a.report, Error: a.failure,
			})
		}
	}
	return running, nil
}

// stillDoubted leaves out the appliances that are rid of the change, and sets apart those that are only Behind, and are not online.
func (r *revert) stillDoubted(ctx context.Context, all []recovery) (doubted, absent []recovery, _ error) {
	var behind []reportOn
	for _, a := range all {
		if a.state == Behind {
			behind = append(behind, reportOn{a.report, a.object})
		}
	}
	online := map[reportOn]bool{}
	err := r.eachContact(ctx, slices.Values(behind), func(agent reportOn, c Contact) { online[agent] = c.Presence == Online })
	for _, a := range all {
		if a.state == Behind && !online[reportOn{a.report, a.object}] {
			absent = append(absent, a)
		} else if a.state != Applied {
			doubted = append(doubted, a)
		}
	}
	return doubted, absent, err
}

// doubtFinals makes the appliances that are Behind count as Failed if the change had a final approval, after which they take no earlier one.
func (r *revert) doubtFinals(ctx context.Context, doubted []recovery) error {
	s, approvals := r.contentsSweep(nil), &approval.Checker{Remembers: 1}
	return s.run(ctx, len(doubted), func(ctx context.Context, i int) error {
		a := &doubted[i]
		if a.state != Behind {
			return nil
		}
		change, err := r.readIfKept(ctx, a.object, a.change, s)
		opened, damaged := envelope.Open(change.Contents)
		if damaged == nil && opened.Approval != nil && approvals.Check(a.object, opened).Final {
			a.state, a.failure = Failed, "the change was approved as final, so its agent will refuse an earlier approval"
		}
		return fatal(err)
	})
}

func (r *revert) readRecovery(ctx context.Context, a *recovery, s *sweep) error {
	report, err := r.Client.ReadAuthored(ctx, a.report, 0)
	s.holds(report.Contents)
	if err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrDeleted) {
		return fatal(unlessGone(err)) // The appliance stays in doubt.
	}
	outcomes := ParseReport(report.Contents, a.object)
	a.state, a.failure = a.judge(outcomes)
	if a.state == Silent && len(outcomes) > 0 {
		a.trial = outcomes[0].trial()
	}
	if a.state == Applied || a.state == Behind {
		return nil
	}
	_, genuine, err := r.readMarker(ctx, reportOn{a.report, a.object}, a.marker, s)
	if err == nil && !genuine { // No appliance may keep the revert of another's object from succeeding.
		a.state = Applied
	}
	return fatal(err)
}

// judge returns a recovery's state and failure, by an agent's outcomes.
func (p *putBack) judge(outcomes []Outcome) (_ State, failure string) {
	on := func(version proof.Version) Outcome {
		if i := slices.IndexFunc(outcomes, func(o Outcome) bool { return o.Version == version }); i >= 0 {
			return outcomes[i]
		}
		return Outcome{}
	}
	revert, change, earlier := on(p.head), on(p.change), on(p.change-1)
	switch {
	case LastApplied(outcomes) >= p.head, change.Status == Failed && !change.mayBeInstalled() && LastApplied(outcomes) < p.change:
		return Applied, ""
	case revert.Status != "" && (change.Status == Scheduled || change.Status == Held) && LastApplied(outcomes) < p.change: // The head has overtaken the change.
		return Applied, ""
	case revert.Status == Failed && (change.Status != "" || LastApplied(outcomes) >= p.change):
		return Failed, Clip(revert.Error)
	case revert.Status == Failed:
		return Applied, ""
	case len(outcomes) > 0 && outcomes[0].Status == Held && (LastApplied(outcomes) >= p.change || change.Status == Failed || change.Status == Confirming):
		return Held, ""
	case change.Status == "" && earlier.Status != Failed: // It has not had the change, and has nothing against the earlier contents.
		return Applied, ""
	case earlier.Status != Applied && LastApplied(outcomes) != p.change-1:
		return Silent, ""
	case revert.Status == "":
		return Behind, ""
	}
	return Applied, "" // The head has passed its checks there, or waits for a technician.
}
