package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
)

// statesAre requires each appliance's state, with the author of a report that is not its agent's.
func (f *fleetRig) statesAre(want string) {
	f.t.Helper()
	var words []string
	for _, a := range f.operator().appliances() {
		words = append(words, strings.TrimSuffix(fmt.Sprint(a.State, ":", a.ReportAuthor), ":"))
	}
	must.Equal(f.t, strings.Join(words, " "), want)
}

func (c *cluster) writerNamed(name, prefix string) *client {
	return c.newClientOn(pki.Identity{Role: pki.Client, Name: name, Write: []string{prefix}, Rollouts: true}, c.NewDisk("state"))
}

// reportApplied has a client write that an appliance has applied its head.
func (k *client) reportApplied(i int) {
	head := get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, configOf(i)) })
	report := fleet.AddToReport(nil, configOf(i), fleet.Outcome{Status: fleet.Applied, Version: head.Version, ID: k.cluster.newID(), Hash: head.Hash})
	k.putTo(fmt.Sprintf("fleet/a%d/status", i), string(report))
}

func TestAReportThatAnotherNameWroteCountsForNothing(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Fails, rollouts.Applies)
	f.runs(ledgerlock.StoppedFailed, "applied failed pending")
	f.writerNamed("ci", "fleet/").reportApplied(1)
	f.runs(ledgerlock.StoppedSilent, "applied silent:foreign_report pending")
	must.Equal(t, f.show()[1].ReportAuthor, "ci")
	f.statesAre("current unknown:ci current")
}

// A run keeps what it has read of a marker, and must still judge each later version of the report by its author.
func TestARunThatIsWaitingTakesNoReportOfAnotherName(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsCutOff, rollouts.Applies)
	running := f.startRun(f.operator())
	f.RunFor(2 * time.Second)
	f.writerNamed("ci", "fleet/").reportApplied(1)
	must.Equal(t, f.finish(running).Stopped, ledgerlock.StoppedSilent)
	f.shows("applied silent:foreign_report pending")
}

func TestAReportOutlastsTheReplacementOfItsAppliance(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies)
	f.agents[0].Kill()
	f.writerNamed("a0", "fleet/a0/").reportApplied(0) // This has the name, and a new key.
	f.statesAre("current")

	successor, marker := f.writerNamed("a0-new", "fleet/a0/"), fleet.ReportMarker("fleet/a0/status", configOf(0))
	successor.reportApplied(0)
	f.statesAre("unknown:a0-new")
	successor.putTo(marker, string(get(successor, func(ctx context.Context) (ledgerlock.Value, error) { return successor.Get(ctx, marker) }).Contents))
	f.statesAre("current")
}

func TestAnApplianceWithoutAVersionIsWaiting(t *testing.T) {
	f := newFleetRig(t)
	for i := range 5 {
		if i%2 == 1 {
			f.admin.putTo(configOf(i), "old")
		}
		f.startAgent(i, rollouts.Applies)
	}
	f.RunFor(time.Second)
	f.statesAre("waiting current waiting current waiting")
	f.contactsAre("online online online online online")
	one := get(f.admin, func(ctx context.Context) (objects []string, err error) {
		err = f.admin.FleetStatus(ctx, ledgerlock.FleetQuery{Prefix: "fleet/a2/"}, func(a ledgerlock.Appliance) { objects = append(objects, a.Object) })
		return objects, err
	})
	must.Equal(t, strings.Join(one, " "), configOf(2))

	// An appliance can't put itself in the place of one whose object it may not read.
	f.writerNamed("a9", "fleet/a9/").putTo(fleet.ReportMarker("fleet/a9/status", configOf(8)), configOf(8)+"\nguess")
	f.admin.putTo(configOf(0), "old")
	get(f.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return f.admin.Delete(ctx, configOf(4)) })
	f.RunFor(time.Second)
	f.statesAre("current current waiting current")
}
