package agent

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// applied returns the version that has succeeded here, and that the agent keeps or can go back to. It is 0 if there is none.
// A restore may have taken the appliance back, so the report's earlier outcomes can't stand in for this.
func (a *agent) applied() ledgerlock.Version {
	switch r := &a.record; {
	case a.contents == nil:
		return 0
	case !r.onTrial():
		return r.Version.Version
	case r.Good != nil:
		return r.Good.Version.Version
	}
	return 0
}

func (a *agent) tell(outcomes ...fleet.Outcome) {
	a.reporter.tell(fleet.Standing{Applied: a.applied(), Held: a.held}, outcomes...)
}

// announceRelease withdraws a report of a hold before the agent takes the head, which may cut the appliance off.
// An earlier process may have made that report.
func (a *agent) announceRelease(ctx context.Context) {
	r := &a.record
	if a.released || a.head == nil || a.head != a.cleared || r.rejects(a.head.Version) || r.awaitsLink() {
		return
	}
	if a.isPostponed(a.head) || a.head.Head == r.Head && (r.Done || r.Runs > 0) { // It has been tried, and no wait may put off going back.
		return
	}
	a.released = true
	a.tell(outcome(a.head.Version, fleet.Released))
	_ = a.await(ctx, contactTimeout, a.reporter.flush) // A report that fails holds up no version.
}

// announce reports what the record says, so that a restart loses no outcome.
func (a *agent) announce() {
	r := &a.record
	if a.held {
		a.announceSetback()
		if a.tell(outcome(r.Version, fleet.Held)); a.head != nil && !r.rejects(a.head.Version) && a.head.isAfter(r.Version) {
			a.tell(outcome(a.head.Version, fleet.Held))
		}
		return
	}
	if r.awaitsLastTest() && r.Done && r.Hash == r.Suspect {
		a.tell(outcome(r.Version, fleet.Confirming))
	} else if r.Done && a.placed && a.writes.pause == 0 && !r.onTrial() {
		a.tell(outcome(r.Version, fleet.Applied))
	}
	a.announceSetback()
	if a.contents != nil || !time.Now().Before(a.headDue) { // A file that each boot removes is usually back by then, which spares two reports.
		a.tell()
	}
}

// announceSetback reports the version that the agent has gone back from.
func (a *agent) announceSetback() {
	r := &a.record
	if a.held { // The hold puts off whatever could clear these.
		for _, v := range r.unjudged() {
			a.tell(failure(v, r.Left.Step, r.Left.Error))
		}
	}
	switch {
	case a.held && r.awaitsLastTest() && r.Hash == r.Suspect:
		a.tell(failure(r.Version, "confirm", "it has failed a last test of the link, and has passed none since"))
	case a.held && r.onTrial() && r.Runs > 0 && a.hookFailure == nil:
		a.tell(failure(r.Version, "hook", "a run of the hook had not succeeded when the agent or its machine stopped"))
	case a.held && r.Waits > 0 && !r.wentBack():
		a.tell(failure(r.Version, "confirm", "its latest test of the link had not succeeded when the file was held"))
	case a.held && r.State != rejected:
	case r.State == returning, r.State == postponed && !r.Suspect.IsZero(): // The report may still say that it was applied.
		a.tell(outcome(r.Left.Version, fleet.Confirming))
	case r.State == rejected && (r.Done || a.hooked):
		o := failure(r.Left.Version, r.Left.Step, r.Left.Error)
		o.RolledBack, o.BackTo = true, r.Version.Version
		a.tell(o)
	}
}
