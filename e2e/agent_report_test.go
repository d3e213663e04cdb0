package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// agentReport is the JSON that scripts rely on.
type agentReport struct {
	Object, Status, ID, Step, Error string
	Version                         int
	RolledBack                      bool `json:"rolled_back"`
	BackTo                          int  `json:"back_to"`
	Earlier                         []agentReport
}

func (r agentReport) String() string {
	text := strings.TrimSpace(fmt.Sprint(r.Version, " ", r.Status, " ", r.Step))
	if r.RolledBack {
		text += fmt.Sprint(" back to ", r.BackTo)
	}
	for _, earlier := range r.Earlier {
		text += ", " + earlier.String()
	}
	return text
}

// reported waits until the appliance's report has these outcomes.
func (a *appliance) reported(want string) (r agentReport) {
	a.t.Helper()
	eventually(a.t, "the report says "+want, func() bool {
		value, _ := a.operator.Get(patient(a.t), "status")
		r = agentReport{}
		return json.Unmarshal(value.Contents, &r) == nil && r.String() == want
	})
	return r
}

func TestAgentKeepsTheOldFileWhileTheCheckFailsAndReportsWhy(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	// It gets the contents in three ways, and what it does to its copy is not installed.
	check3 := `cmp - "$1" && [ "$1" = "$LEDGERLOCK_FILE" ] && [ "${1##*/}" = config ] || exit 9
		if grep -q bad "$1"; then echo "no good: $(cat "$1")"; exit 3; fi; echo edited >"$1"`
	flags := []string{"--check", check3, "--report", "status"}
	a.commit("one")
	agent := a.agent("", flags...)
	a.reported("1 applied")

	v := a.commit("bad two")
	r := a.reported("2 failed check, 1 applied")
	if r.Object != "config" || r.ID != v.ID.String() || !strings.Contains(r.Error, "exit status 3") || textOf(a.file) != "one" {
		t.Fatalf("the report is %#v, and the file holds %q", r, textOf(a.file))
	}
	agent.willSay("no good: bad two")
	check(t, os.WriteFile(a.file, []byte("edited"), 0o600))
	a.ran("1=one 1=one") // It still looks after the last good version.

	agent.terminate()
	before := must(a.operator.Head(patient(t), "status"))
	a.agent("", flags...).willSay("the check failed for version 2")
	a.commit("three")
	a.reported("3 applied, 2 failed check, 1 applied")
	a.ran("1=one 1=one 3=three")
	if after := must(a.operator.Head(patient(t), "status")); after.Version != before.Version+1 {
		t.Errorf("a restart and one change took the report from version %d to %d", before.Version, after.Version)
	}
}

func TestAgentReportsAFailedHookAndItsRecoveryAcrossAnOutage(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	mended, done := filepath.Join(a.disk, "mended"), filepath.Join(a.disk, "done")
	hook := fmt.Sprintf(`[ -e '%s' ] && echo yes >'%s'`, mended, done)
	a.commit("one")
	agent := a.agent(hook, "--report", "status")
	a.reported("1 failed hook")

	check(t, a.cluster.Kill("node-1"))
	check(t, os.WriteFile(mended, nil, 0o600))
	eventually(t, "the hook has succeeded offline", func() bool { return textOf(done) != "" })
	agent.terminate()
	check(t, a.cluster.Restart("node-1"))
	a.agent(hook, "--report", "status")
	a.reported("1 applied")
}

func TestAgentSaysWhenItSharesItsReport(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	first, second := c.appliance("first"), c.appliance("second")
	first.commit("one")
	first.agent("", "--report", "status")
	first.reported("1 applied")
	second.commit("one")
	second.agent("", "--report", "status").willSay(`replacing the report on "first"`)
}

func TestAgentInstallsNothingWhenTheCheckHangsOrIsMissing(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.commit("one")
	a.agent("", "--check", "sleep 600", "--exec-timeout", "200ms").willSay("killed after 200ms").terminate()
	a.agent("", "--check", "./no-such-program").willSay("exit status 127").terminate()
	if _, err := os.Stat(a.file); err == nil || textOf(a.log) != "" {
		t.Errorf("the file was made, or the hook ran: %q", textOf(a.log))
	}
}

func TestAgentRefusesAReportThatCanNeverWork(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	profile := filepath.Join(t.TempDir(), "profile")
	c.admin().run(ok, "enroll", "site-1", "--write", "site/1/", "--out", profile)
	refuses := func(code int, phrase string, flags ...string) {
		t.Helper()
		newShell(t, profile).run(code, append([]string{"agent", "site/1/config", "--file", filepath.Join(t.TempDir(), "config")}, flags...)...).says(phrase)
	}
	refuses(failed, "may not write the report", "--report", "site/2/status")
	refuses(failed, "an object of its own", "--report", "site/1/config")
	refuses(failed, "at most", "--report", "site/1/"+strings.Repeat("x", 500))
	refuses(usage, "--report is empty", "--report", "")
	refuses(usage, "--check is empty", "--check", "")
}

func TestAnAgentTakesItsReportOverFromAnotherNameAndBuildsOnNoForgery(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	authorOf := func(object string) string {
		for v, err := range a.operator.HistoryWithAuthors(patient(t), object, must(a.operator.Head(patient(t), object)).Version) {
			return must(v, err).Author
		}
		return ""
	}
	first, second := *a, *a
	first.shell, second.shell = a.enroll("first", "--read", "config", "--write", "status"), a.enroll("second", "--read", "config", "--write", "status")
	a.commit("one")
	agent := first.agent("", "--report", "status")
	a.reported("1 applied")
	forged := strings.Replace(string(must(a.operator.Get(patient(t), "status")).Contents), `"version":1`, `"version":7`, 1)
	check(t, must(a.operator.Put(patient(t), "status", []byte(forged))).Err())
	a.commit("two")
	a.reported("2 applied, 1 applied")
	agent.terminate()

	second.agent("", "--report", "status")
	a.reported("2 applied")
	if marker, report := authorOf(fleet.ReportMarker("status", "config")), authorOf("status"); marker != "second" || report != "second" {
		t.Errorf("the marker is by %q, and the report by %q", marker, report)
	}
}
