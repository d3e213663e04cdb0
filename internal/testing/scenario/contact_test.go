package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestTheNodesKnowTheLastContactWithoutAWrite(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff, rollouts.Applies)
	f.agents[2].PowerOff()
	gone := machine.Epoch.Add(f.Now())
	f.contactsAre("online unknown online")
	f.RunFor(overdue)
	f.contactsAre("online off off")
	all := f.admin.appliances()
	if age := gone.Sub(all[2].LastContact); age < 0 || age > 5*time.Second || !all[0].LastContact.After(gone) {
		t.Errorf("the last contacts are %+v, though the third appliance lost its power at %s", all, gone)
	}
	must.Equal(t, get(f.admin, func(ctx context.Context) (ledgerlock.Head, error) { return f.admin.Head(ctx, "fleet/a0/status") }).Version, 1)
}

func TestNobodyIsOffWhileANodeCannotSay(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff)
	f.RunFor(overdue)
	for _, s := range f.nodes {
		resume := s.process.Pause()
		f.RunFor(overdue)
		f.contactsAre("online unknown?")
		resume()
		f.RunFor(overdue)
		f.contactsAre("online off")
	}
	each(f.nodes, (*server).restart)
	f.RunFor(overdue)
	f.contactsAre("online unknown?")
	f.agents[0].Kill()
	f.RunFor(11 * time.Minute) // Every agent that runs is heard in that time, whatever its heartbeat is.
	f.contactsAre("off off?")
}

func TestOnlyTwoPlacesAtOnceMakeAClone(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies, rollouts.Applies, rollouts.Applies, rollouts.Applies)
	f.RunFor(overdue)
	f.agents[0].Pause() // Its connection stays open at the node, as after a power cut.
	f.startAgent(0, rollouts.Applies)
	f.holdPipes(func(p *machine.Pipe) bool { return p.From == f.agents[1] }) // It connects again.
	f.startAgentAt(&pb.Place{Machine: 3, Process: 100}, 2, "status2", rollouts.Applies)
	copied := f.startAgentAt(&pb.Place{Machine: 4, Process: 101}, 3, "status", rollouts.Applies)
	stolen := f.startAgentAt(f.newPlace(), 4, "status2", rollouts.Applies)
	for range 8 {
		f.RunFor(time.Second)
		must.Equal(t, slices.ContainsFunc(f.admin.appliances()[:4], func(a ledgerlock.Appliance) bool { return a.Cloned }), false)
	}
	f.contactsAre("online online online online online:cloned online:cloned online:cloned")
	copied.Kill()
	stolen.PowerOff()
	f.RunFor(overdue)
	f.contactsAre("online online online online online online off")
}

func TestTheFleetsStatusHasTheWantedAndAppliedVersions(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff, rollouts.Fails, rollouts.RollsBackLate, rollouts.IsHeld)
	for i := range 7 {
		f.admin.putTo(configOf(i), "new")
	}
	get(f.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return f.admin.Delete(ctx, configOf(6)) })
	forger := f.newClientOn(applianceNumber(0), f.NewDisk("state"))
	forger.putTo(fleet.ReportMarker("fleet/a0/status5", configOf(5)), "forged")
	forger.putTo("fleet/a0/status5", string(fleet.AddToReport(nil, configOf(5), fleet.Outcome{Status: fleet.Applied, Version: 1, ID: f.newID(), Hash: ledgerlock.Hash{1}})))
	f.RunFor(3 * time.Second)
	var rows []string
	for _, a := range f.admin.appliances() {
		rows = append(rows, fmt.Sprintf("%s %s %d/%d %v", a.Name, a.State, a.Applied, a.Wanted, a.RolledBack))
	}
	must.Equal(t, strings.Join(rows, ", "), "a0 current 2/2 false, a1 behind 1/2 false, a2 failed 1/2 false, a3 failed 1/2 true, a4 held 1/2 false,  unreported 0/1 false")
}

func TestContactsNeedTheRightToTheReport(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff)
	own := f.newClientOn(applianceNumber(0), f.NewDisk("state")).appliances()
	must.Equal(t, fmt.Sprint(len(own), " ", own[0].Presence), "1 online")
	marker, call := fleet.ReportMarker("fleet/a1/status", configOf(1)), new(pb.ContactsCall)
	call.Fill([]string{marker})
	ask := func(as pki.Identity, call *pb.ContactsCall) pb.Reply_Status {
		return f.send(as, f.nodes[0], &pb.Request{Call: &pb.Request_Contacts{Contacts: call}}).wait().GetStatus()
	}
	must.Equal(t, ask(applianceNumber(1), call), pb.Reply_OK)
	must.Equal(t, ask(applianceNumber(0), call), pb.Reply_DENIED)
	must.Equal(t, ask(pki.Identity{Role: pki.Operator, Name: "olga"}, call), pb.Reply_OK)
	must.Equal(t, ask(followerID, call), pb.Reply_DENIED)
	must.Equal(t, ask(adminID, &pb.ContactsCall{Markers: []byte{9}}), pb.Reply_INVALID)
	must.Equal(t, ask(adminID, &pb.ContactsCall{Markers: make([]byte, pb.MaxContacts+1)}), pb.Reply_INVALID)

	// A mere reader of the marker can't pass for its agent.
	reader := f.newClientOn(pki.Identity{Role: pki.Client, Name: "reader", Read: []string{"fleet/"}}, f.NewDisk("state"))
	reader.process.Go(func() { keepWatching(reader.process.Context(), reader.Client, marker) })
	f.RunFor(overdue)
	f.contactsAre("online off")
}

func TestACloneThatHasBeenShownOutlastsAPauseOfTheNodes(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies)
	f.startAgent(0, rollouts.Applies)
	f.RunFor(overdue)
	f.contactsAre("online:cloned")
	var resumes []func()
	each(f.nodes, func(s *server) { resumes = append(resumes, s.process.Pause()) })
	f.RunFor(time.Second)
	for _, resume := range resumes {
		resume()
	}
	for range 5 {
		f.contactsAre("online:cloned")
	}
}

func TestANoticeToADeadConnectionBringsNobodyOnline(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsCutOff)
	f.admin.putTo(configOf(1), "new")
	f.RunFor(overdue)
	f.rotate(false)
	for range 100 {
		f.contactsAre("online off")
		f.RunFor(time.Second)
	}
}
