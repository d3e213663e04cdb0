package agent

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAReportThatAnotherNameWroteIsNotBuiltOn(t *testing.T) {
	id := must.Get(ledgerlock.ParseID("0199c82c-c000-7000-8000-000000000001"))
	applied := func(n byte) fleet.Outcome {
		return outcome(version{Head: ledgerlock.Head{Version: ledgerlock.Version(n), Hash: ledgerlock.Hash{n}}, ID: id}, fleet.Applied)
	}
	for author, want := range map[string]int{"a1": 2, "forger": 1} {
		r := &reporter{Config: Config{Report: "status", Profile: &ledgerlock.Profile{Credentials: &pki.Credentials{Identity: pki.Identity{Name: "a1"}}}}}
		r.last.Contents, r.last.Verdict.Author = fleet.AddToReport(nil, "", applied(7)), author
		r.tell(fleet.Standing{Applied: 1}, applied(1))
		must.Equal(t, len(fleet.ParseReport(must.Get(r.extendLast(news{r.owed, r.standing})), "")), want)
	}
}

func TestClonesAgreeOnTheWorseOfTheirReports(t *testing.T) {
	head := version{Head: ledgerlock.Head{Version: 2, Hash: ledgerlock.Hash{2}}, ID: must.Get(ledgerlock.ParseID("0199c82c-c000-7000-8000-000000000001"))}
	for _, worse := range []fleet.Outcome{outcome(head, fleet.Held), outcome(head, fleet.Confirming), failure(head, "check", "invalid")} {
		own, clone := &reporter{Config: Config{Report: "status"}}, &reporter{Config: Config{Report: "status"}}
		own.tell(fleet.Standing{Applied: 1}, worse)
		clone.tell(fleet.Standing{Applied: 2}, outcome(head, fleet.Applied))
		var report []byte
		commits := 0
		for _, r := range []*reporter{own, clone, own, clone, own} {
			r.last.Contents = report
			if r.restateWorse(); r.owes() {
				report, commits = must.Get(r.extend(report, news{r.owed, r.standing})), commits+1
				r.owed, r.owesStanding = nil, false
			}
		}
		outcomes := fleet.ParseReport(report, "")
		must.Equal(t, fmt.Sprint(outcomes[0].Status, fleet.LastApplied(outcomes), commits), fmt.Sprint(worse.Status, 1, 3))
	}
}
