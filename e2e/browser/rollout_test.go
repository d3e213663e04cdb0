package browser

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func (r rig) startAgent(site, check string) {
	dir := r.t.TempDir()
	cmd := exec.Command(must.Get(local.Binary()), "agent", site+"/config", "--file", filepath.Join(dir, "file"), "--check", check,
		"--report", site+"/status", "--profile", r.Path("admin.toml"), "--state", dir)
	cmd.Stderr = os.Stderr
	agent := must.Get(local.Spawn(cmd))
	r.t.Cleanup(func() { must.Do(agent.Stop()) })
}

func TestThePageFollowsARollout(t *testing.T) {
	r := start(t)
	ctx := t.Context()
	r.shows("#rollout", "None has begun")
	const prefix = "<site> & co/"
	plan := ledgerlock.Rollout{ID: must.Get(r.client.NewID(ctx)), Prefix: prefix, Contents: []byte("new")}
	for _, site := range []string{"1", "2", "3", "4"} {
		must.Do(must.Get(r.client.Put(ctx, prefix+site+"/config", []byte("old"))).Err())
	}
	plan.Objects = []string{prefix + "1/config", prefix + "2/config", prefix + "3/config"}
	must.Get(r.client.Rollout(ctx, plan))
	r.shows("#rollout", plan.ID.String(), "3 of 4 committed", "0 applied", "3 silent", "1 pending")

	r.startAgent(prefix+"1", "true")
	r.startAgent(prefix+"2", `echo '<img id="markup">'; false`)
	r.shows("#rollout", "1 applied", "1 failed", "1 silent", prefix+"2/config", `<img id="markup">`)
	r.shows("#fleet", "1 current", "1 failed", "2 unreported", "2 online", prefix+"2/config", `<img id="markup">`, "s ago")
	if r.value(`document.getElementById("markup")`) != "null" {
		t.Error("an appliance's words did not stay text")
	}
	r.screenshot("rollout")
	must.Get(chromedp.RunResponse(r.ctx, chromedp.Click(chromedp.CSS("#labels .bad a"))))
	r.shows("#fleet", "1 of 4 match", prefix+"2/config")

	back := must.Get(r.client.NewID(ctx))
	must.Get(r.client.RevertRollout(ctx, ledgerlock.RolloutQuery{ID: plan.ID, Prefix: prefix}, back, 0))
	r.shows("#rollout", back.String(), "3 of 3 committed")
	must.Get(chromedp.RunResponse(r.ctx, chromedp.Click(chromedp.CSS("#recent tbody tr:last-child a"))))
	r.shows("#rollout", "aborted", "3 of 4 committed", "1 closed")

	r.enter("[name=rollout]", must.Get(r.client.NewID(ctx)).String())
	must.Get(chromedp.RunResponse(r.ctx, chromedp.Click(chromedp.CSS("#rollouts button"))))
	r.shows("#rollout", "no rollout under")
}
