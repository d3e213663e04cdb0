package exporter

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// rig is an exporter, and a cluster that says what a test has set.
type rig struct {
	*Exporter
	t                *testing.T
	appliances       []ledgerlock.Appliance
	rollouts         []ledgerlock.BegunRollout
	names            label.Directory
	down, unlabelled error
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t}
	r.Exporter = New(Config{
		Cluster: r, Runtime: host.Real, Logger: slog.New(slog.DiscardHandler), Labeler: must.Get(fleet.NewLabeler("", "")), BehindAfter: time.Hour,
	})
	return r
}

func (r *rig) add(a ledgerlock.Appliance, labels map[string]string) {
	a.Agent, a.ReportObject = fmt.Sprintf("a%06d", len(r.appliances)), "status"
	r.appliances = append(r.appliances, a)
	r.names.Add(a.Agent, must.Get(label.SetOf(labels)))
}

func appliance(state, presence fleet.State) ledgerlock.Appliance {
	return ledgerlock.Appliance{State: state, Contact: fleet.Contact{Presence: presence}}
}

// FleetStatus fails only after the first appliance, as when the cluster is lost during a count.
func (r *rig) FleetStatus(_ context.Context, q ledgerlock.FleetQuery, each func(ledgerlock.Appliance)) error {
	q.Rollouts(r.rollouts)
	for _, a := range r.appliances {
		if each(a); r.down != nil {
			break
		}
	}
	return r.down
}

func (r *rig) RefreshLabels(context.Context, *ledgerlock.LabelDirectory) (*ledgerlock.LabelDirectory, error) {
	if r.unlabelled != nil {
		return nil, r.unlabelled
	}
	return &r.names, nil
}

func (r *rig) scrape() string {
	response := httptest.NewRecorder()
	r.Handler("c").ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	must.Equal(r.t, response.Code, http.StatusOK)
	return response.Body.String()
}

// serves requires all the samples above 0 whose names match a pattern.
func (r *rig) serves(names string, want ...string) {
	r.t.Helper()
	var got []string
	for _, m := range regexp.MustCompile(`(?m)^ledgerlock_fleet_((`+names+`)\{.*\} [1-9].*)$`).FindAllStringSubmatch(r.scrape(), -1) {
		got = append(got, strings.NewReplacer(`cluster_id="c",`, "", `{cluster_id="c"}`, "", `"`, "").Replace(m[1]))
	}
	must.Equal(r.t, strings.Join(got, "\n"), strings.Join(want, "\n"))
}

func TestAnExporterThatCannotKnowReportsNoHealth(t *testing.T) {
	const overall = "known|appliances|contacts"
	r := newRig(t)
	r.add(appliance(fleet.Current, fleet.Online), map[string]string{"site": "ams"})
	r.add(appliance(fleet.Failed, fleet.Off), map[string]string{"site": "ber"})
	r.serves(`\w+`)
	must.Equal(t, strings.Contains(r.scrape(), `ledgerlock_fleet_known{cluster_id="c"} 0`), true)
	r.down = errors.New("no answer")
	r.Count(t.Context())
	r.serves(`\w+`)

	for range 2 {
		r.down = nil
		r.Count(t.Context())
		r.serves(overall, "appliances{state=current} 1", "appliances{state=failed} 1", "contacts{state=off} 1", "contacts{state=online} 1", "known 1")
		r.down = errors.New("no answer")
		r.Count(t.Context())
		r.serves(overall, "appliances{state=failed} 1", "appliances{state=unknown} 1", "contacts{state=off} 1", "contacts{state=unknown} 1")
		r.serves("label_appliances", "label_appliances{key=site,state=failed,value=ber} 1", "label_appliances{key=site,state=unknown,value=ams} 1")
	}
}

func TestFailuresAreCountedWhileLabelsCannotBeRead(t *testing.T) {
	r := newRig(t)
	r.add(appliance(fleet.Current, fleet.Online), map[string]string{"site": "ber"})
	r.Count(t.Context())
	r.serves("labels_known", "labels_known 1")
	r.appliances[0].State, r.unlabelled = fleet.Failed, errors.New("no control group")
	r.Count(t.Context())
	r.serves("known|labels_known|label_appliances", "known 1", "label_appliances{key=site,state=failed,value=ber} 1")
}

func TestARevokedApplianceIsNeitherOffNorLongBehind(t *testing.T) {
	r := newRig(t)
	r.add(appliance(fleet.Current, fleet.Off), nil)
	// The last has been readmitted since the names were read.
	for i, presence := range []fleet.State{fleet.Off, fleet.Unknown, fleet.Online} {
		a := appliance(fleet.Behind, presence)
		a.Agent, a.ReportObject, a.Since = fmt.Sprint("r", i), "status", time.Now().Add(-2*time.Hour)
		r.appliances = append(r.appliances, a)
		r.names.AddRevoked(a.Agent, "")
	}
	r.Count(t.Context())
	r.serves("contacts", "contacts{state=off} 1", "contacts{state=online} 1", "contacts{state=revoked} 2")
	r.serves("appliances", "appliances{state=behind} 2", "appliances{state=current} 1", "appliances{state=long_behind} 1")
}

func TestOnlyAnApplianceThatCouldHaveCaughtUpIsLongBehind(t *testing.T) {
	now := time.Now()
	for _, c := range []struct {
		state, presence fleet.State
		age             time.Duration
		want            fleet.State
	}{
		{fleet.Behind, fleet.Online, 2 * time.Hour, longBehind}, {fleet.Behind, fleet.Online, time.Minute, fleet.Behind},
		{fleet.Behind, fleet.Unknown, 2 * time.Hour, longBehind}, {fleet.Behind, fleet.Off, 2 * time.Hour, fleet.Behind},
		{fleet.Confirming, fleet.Online, 2 * time.Hour, longBehind}, {fleet.Unreported, fleet.Online, 2 * time.Hour, longBehind},
		{fleet.Scheduled, fleet.Online, 2 * time.Hour, fleet.Scheduled}, {fleet.Failed, fleet.Online, 2 * time.Hour, fleet.Failed},
		{"of a later release", fleet.Online, 0, fleet.Unknown},
	} {
		a := appliance(c.state, c.presence)
		a.Since = now.Add(-c.age)
		if counted := tallyOf(a, now.Add(-time.Hour)); counted.states[placeOf(states[:], c.want)] != 1 {
			t.Errorf("%+v is counted as %v", c, counted)
		}
	}
}

func TestTheSeriesAreBoundedAndNameTheFailingSite(t *testing.T) {
	r := newRig(t)
	r.rollouts = []ledgerlock.BegunRollout{{ID: proof.ID{1}, State: fleet.PhaseStopped, Message: "x" + strings.Repeat("é\n\"", 2000)}}
	const size = 3000
	for i := range size {
		a, labels := appliance(fleet.Current, fleet.Off), map[string]string{"site": fmt.Sprint("s", i/3), fmt.Sprint("rare", i): "x"}
		for key := range MaxKeys - 1 {
			labels[fmt.Sprint("serial", key)] = fmt.Sprint(i)
		}
		if a.ID = (proof.ID{2, byte(i), byte(i >> 8)}); i == size-1 {
			a.State, a.Presence, a.ID = fleet.Failed, fleet.Online, proof.ID{1}
		}
		r.add(a, labels)
	}
	r.Count(t.Context())
	text := r.scrape()
	must.Equal(t, strings.Count(text, "\nledgerlock_fleet_label_appliances{") <= MaxKeys*(maxValues+2), true)
	must.Equal(t, strings.Contains(text, `key="site",state="failed",value="s999"} 1`), true)
	var sum tally
	for _, t := range r.last.Load().byLabel["site"] {
		sum = sum.plus(t)
	}
	must.Equal(t, sum, r.last.Load().all)
	r.serves("rollout_appliances", "rollout_appliances{rollout=(other),state=current} 2999", fmt.Sprintf("rollout_appliances{rollout=%s,state=failed} 1", proof.ID{1}))

	// The rules and the dashboard use no other names, and the manual has each alert.
	for _, problem := range must.Get(promlint.New(strings.NewReader(text)).Lint()) {
		t.Error(problem)
	}
	file := func(path string) string { return string(must.Get(os.ReadFile("../../../" + path))) }
	for _, used := range regexp.MustCompile(`(ledgerlock_fleet_\w*[a-z])[^\w]`).FindAllStringSubmatch(file("packaging/fleet-alerts.yml")+file("packaging/dashboard.json"), -1) {
		if !strings.Contains(text, "\n"+used[1]+"{") {
			t.Errorf("%s is not served", used[1])
		}
	}
	for _, used := range regexp.MustCompile(`ledgerlock_(\w+?)(_bucket)?\{`).FindAllStringSubmatch(file("packaging/dashboard.json"), -1) {
		if !strings.HasPrefix(used[1], "fleet_") && !regexp.MustCompile("(?m)^\\| `"+used[1]+"[`{]").MatchString(file("docs/metrics.md")) {
			t.Errorf("the dashboard uses %s, which docs/metrics.md lacks", used[1])
		}
	}
	for _, alert := range regexp.MustCompile(`alert: Ledgerlock(\w+)`).FindAllStringSubmatch(file("packaging/fleet-alerts.yml"), -1) {
		if !strings.Contains(file("docs/monitoring.md"), alert[1]+"`") {
			t.Errorf("docs/monitoring.md lacks %s", alert[1])
		}
	}
}
