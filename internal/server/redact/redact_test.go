package redact

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A field that an operator lacked could make an appliance look better to it than to an admin.
func TestAReportKeepsEveryFieldButItsTexts(t *testing.T) {
	tags := func(t reflect.Type) (all string) {
		for field := range t.Fields() {
			all += field.Tag.Get("json") + " "
		}
		return all
	}
	must.Equal(t, tags(reflect.TypeFor[outcome]()), tags(reflect.TypeFor[fleet.Outcome]()))

	for _, status := range []fleet.State{fleet.Applied, fleet.Failed, fleet.Confirming, fleet.Held, fleet.Scheduled} {
		o := fleet.Outcome{Status: status, Version: 3, ID: proof.NewID(time.Now()), Hash: proof.Hash{1}, BackTo: 2, Error: "secret", Repaired: "secret"}
		shown := fleet.ParseReport(Report(fleet.AddToReport(nil, "config", o)), "config")
		o.Error, o.Repaired = Withheld, Withheld
		must.Equal(t, shown[0], o)
	}
}

func FuzzNoTextOfAnOutcomeIsShown(f *testing.F) {
	f.Add("failed", "check", "nginx: ")
	f.Add("", "", `","object":"`)
	f.Fuzz(func(t *testing.T, status, step, text string) {
		const secret = "hunter2"
		for _, o := range []fleet.Outcome{
			{Status: fleet.State(status), Step: step, Error: text + secret, Repaired: secret + text},
			{Status: fleet.State(status + secret), Step: secret + step, Error: text},
		} {
			o.Version, o.Hash, o.ID = 1, proof.Hash{1}, proof.NewID(time.Now())
			shown := Report(must.Get(json.Marshal(fleet.AgentReport{Format: 1, Object: "config", Outcome: o, Earlier: []fleet.Outcome{o}})))
			if shown == nil || strings.Contains(string(shown), secret) {
				t.Errorf("%+v is shown as %q", o, shown)
			}
		}
	})
}

func TestNothingIsShownOfOtherFiles(t *testing.T) {
	for _, contents := range []string{"", "null", "{}", "password", `{"format": 1, "object": "x", "status": "applied", "version": 1}`, "\x1f\x8b"} {
		must.Equal(t, len(Report([]byte(contents)))+len(Plan([]byte(contents))), 0)
	}
}
