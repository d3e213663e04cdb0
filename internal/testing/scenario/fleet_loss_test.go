package scenario

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
)

func (k *client) applianceStates() string {
	var words []string
	for _, a := range k.appliances() {
		if a.ReportObject != "" {
			words = append(words, string(a.State))
		}
	}
	return strings.Join(words, " ")
}

func TestAnApplianceThatIsOutOfTouchAfterALossIsNotCurrent(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies)
	f.admin.putTo("depot/1", "old")
	r := &regions{cluster: f.cluster, admin: f.admin}
	r.restoreWithout(func() {
		f.admin.putTo(configOf(0), "lost")
		f.RunFor(time.Second)
		f.agents[0].Kill()
		f.agents[1].Kill()
		f.RunFor(overdue)
		must.Equal(t, f.admin.applianceStates(), "current current")
	})
	must.Equal(t, r.admin.applianceStates(), "unknown unknown")
	r.admin.putTo(configOf(0), "later")
	must.Equal(t, r.admin.applianceStates(), "behind unknown")
}

func TestAReportThatALossMayHaveCutShortDoesNotCountAsApplied(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies)
	f.admin.putTo("depot/1", "old")
	must.Get(f.admin.rollout(f.plan).wait())
	f.RunFor(time.Second)
	r := &regions{cluster: f.cluster, admin: f.admin, id: f.plan.ID}
	must.Equal(t, r.show(r.admin).Objects[0].Report, ledgerlock.RolloutApplied)
	r.restoreWithout(f.agents[0].Kill)
	must.Equal(t, r.show(r.admin).Objects[0].Report, ledgerlock.RolloutSilent)
}

func TestAnApplianceThatMayHaveInstalledALostVersionIsNotCurrent(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies)
	const report = "fleet/a0/status"
	before := get(f.admin, func(ctx context.Context) (ledgerlock.Value, error) { return f.admin.Get(ctx, report) }).Contents
	agent := f.writerNamed("a0", report)
	stateAfter := func(lost fleet.Outcome) string {
		lost.Version, lost.Hash, lost.ID = 2, ledgerlock.Hash{2}, f.plan.ID
		agent.putTo(report, string(fleet.AddToReport(before, configOf(0), lost)))
		return f.admin.applianceStates()
	}
	must.Equal(t, stateAfter(fleet.Outcome{Status: fleet.Failed, Step: "check"}), "current")
	must.Equal(t, stateAfter(fleet.Outcome{Status: fleet.Failed, Step: "hook", RolledBack: true, BackTo: 1}), "current")
	must.Equal(t, stateAfter(fleet.Outcome{Status: fleet.Failed, Step: "hook"}), "unknown")
	must.Equal(t, stateAfter(fleet.Outcome{Status: fleet.Confirming}), "unknown")
	agent.putTo(report, string(fleet.SetStanding(before, configOf(0), fleet.Standing{Applied: 1, KeepsLost: true})))
	must.Equal(t, f.admin.applianceStates(), "unknown")
}

func TestAnApplianceThatReturnsAfterALossIsNotCurrentBeforeItHasCheckedItsReport(t *testing.T) {
	f := newFleetRig(t, rollouts.IsOff)
	f.admin.putTo("depot/1", "old")
	r := &regions{cluster: f.cluster, admin: f.admin}
	r.restoreWithout(func() {})
	const report = "fleet/a0/status"
	p := r.admin.process
	agent := must.Get(ledgerlock.New(&ledgerlock.Profile{Credentials: r.issue(adminID), Addresses: []string{r.nodes[0].Name}}, func(s *setup.Client) {
		s.Runtime, s.Network, s.Dir, s.Agent = p, p, p.Dir(r.NewDisk("agent")), fleet.ReportMarker(report, configOf(0))
	}))
	for _, step := range [][2]string{{configOf(0), "online unknown"}, {report, "online current"}} {
		p.Go(func() { keepWatching(p.Context(), agent, step[0]) })
		r.RunFor(time.Second)
		a := r.admin.appliances()[1]
		must.Equal(t, string(a.Presence+" "+a.State), step[1])
	}
}

func TestRolloutsJustAfterALossAreListedInOrder(t *testing.T) {
	r := newRegions(t)
	r.restoreWithout(func() {})
	for range 6 {
		k := r.newClientOn(adminID, r.NewDisk("state"))
		r.id = get(k, k.NewID)
		r.commits(k, r.plan("new", "depot/"), 2)
		must.Equal(t, r.recent(k)[0].ID, r.id)
	}
}
