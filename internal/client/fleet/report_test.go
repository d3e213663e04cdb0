package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestReportKeepsTheLatestOutcomesInOrder(t *testing.T) {
	var contents []byte
	add := func(epoch uint32, version proof.Version, status State) (news bool) {
		o := Outcome{Status: status, Version: version, Epoch: epoch, Hash: proof.Hash{byte(epoch), byte(version)}, ID: must.Get(proof.ParseID("0199c82c-c000-7000-8000-000000000001"))}
		next := AddToReport(contents, "config", o)
		if next != nil {
			contents = next
		}
		return next != nil
	}
	versions := func() (text string) {
		for _, o := range ParseReport(contents, "config") {
			text += fmt.Sprintf("%d%c ", o.Version, o.Status[0])
		}
		return text
	}
	for version := range proof.Version(10) {
		add(1, version+1, Failed)
	}
	must.Equal(t, add(1, 9, Failed), false)
	must.Equal(t, add(1, 9, Applied), true)
	must.Equal(t, versions(), "10f 9a 8f 7f 6f 5f 4f 3f ")
	add(1, 1, Applied) // The disk was restored.
	add(2, 2, Applied) // A loss was accepted.
	must.Equal(t, versions(), "2a 10f 9a 8f 7f 6f 5f 4f ")
	must.Equal(t, len(ParseReport(contents, "other")), 0)
}

func TestGoingBackIsNewsAfterAFailure(t *testing.T) {
	o := Outcome{Status: Failed, Step: "hook", Version: 2, ID: must.Get(proof.ParseID("0199c82c-c000-7000-8000-000000000001"))}
	contents := AddToReport(nil, "config", o)
	o.RolledBack, o.BackTo = true, 1
	must.Equal(t, ParseReport(AddToReport(contents, "config", o), "config")[0], o)
}

func TestWaveSizes(t *testing.T) {
	waves := must.Get(ParseWaves("0.1%, 5,7%,10%,100%"))
	for objects, want := range map[int]string{1: "[1 1 1 1 1]", 30: "[1 5 3 3 30]", 100: "[1 5 7 10 100]", 60000: "[60 5 4200 6000 60000]"} {
		var sizes []int
		for _, w := range waves {
			sizes = append(sizes, w.Size(objects))
		}
		must.Equal(t, fmt.Sprint(sizes), want)
	}
}

func TestAReportKeepsTheLastAppliedVersionWhenItsOutcomeGoes(t *testing.T) {
	var report []byte
	add := func(version proof.Version, status State) proof.Version {
		report = AddToReport(report, "config", Outcome{Status: status, Version: version, Hash: proof.Hash{byte(version)}, ID: proof.NewID(time.Now())})
		return LastApplied(ParseReport(report, "config"))
	}
	must.Equal(t, add(1, Applied), 1)
	must.Equal(t, add(2, Applied), 2)
	for version := range proof.Version(2 * maxOutcomes) {
		must.Equal(t, add(2+version, Failed), 2)
	}
	must.Equal(t, add(99, Applied), 99)
}

func TestARevertKnowsWhichAppliancesMayStillRunTheChange(t *testing.T) {
	// Each case has the statuses of the earlier contents, the change and the revert, which are versions 1 to 3.
	for statuses, want := range map[[3]State]State{
		{Applied, Applied, Applied}: Applied, {Applied, Applied, ""}: Behind, {Applied, Applied, Failed}: Failed, {Applied, Applied, Held}: Held,
		{Failed, Applied, ""}: Silent, {"", Applied, Confirming}: Silent, {Applied, "", ""}: Applied, {Applied, "", Failed}: Applied,
		{"", Scheduled, Failed}: Applied, {"", Scheduled, Scheduled}: Applied, {Applied, Held, Held}: Applied, {"", Scheduled, ""}: Silent,
	} {
		var outcomes []Outcome
		for version := proof.Version(3); version > 0; version-- {
			if status := statuses[version-1]; status != "" {
				outcomes = append(outcomes, Outcome{Status: status, Version: version})
			}
		}
		if got, _ := (&putBack{change: 2, head: 3}).judge(outcomes); got != want {
			t.Errorf("%q gave %s, want %s", statuses, got, want)
		}
	}
}
