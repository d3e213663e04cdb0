package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
)

var rolloutRounds = flag.Int("rollout-rounds", 400, "the `number` of random steps in TestNoPlanReplacesALaterVersionWhateverTheClocksSay")

// buildWithWrongClocks returns the command, with testdata/wrongclock added to it.
func buildWithWrongClocks(t *testing.T) string {
	added := map[string]string{must(filepath.Abs("../cmd/ledgerlock/wrong_clock.go")): must(filepath.Abs("testdata/wrongclock/wrong_clock.go"))}
	overlay, binary := file(t, must(json.Marshal(map[string]any{"Replace": added}))), filepath.Join(t.TempDir(), "ledgerlock")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", binary, "../cmd/ledgerlock").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}

// realWorld runs the model's commands as processes, each profile with one state directory.
type realWorld struct {
	cluster
	watcher *ledgerlock.Client
	shells  []shell
	usual   *time.Duration // This is how long a command takes.
}

type realProcess struct {
	*command
	usual *time.Duration
}

const quickCommand = 150 * time.Millisecond

func (p realProcess) Kill() { _ = p.command.Kill() }

// Wait adjusts the usual time, so that about a third of the commands end within their wait even on a slow machine.
func (p realProcess) Wait(share float64) bool {
	for end := time.Now().Add(time.Duration(share * float64(*p.usual))); p.Running() && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
	if p.Running() {
		*p.usual += *p.usual / 20
		return false
	}
	*p.usual = max(*p.usual-*p.usual/10, quickCommand)
	return p.code() == ok
}

func (w realWorld) Start(c rollouts.Command) rollouts.Process {
	args := map[rollouts.Verb][]string{
		rollouts.Plan:   {"rollouts", "plan", "-", "--prefix", c.Prefix, "--id", c.ID.String()},
		rollouts.Run:    {"rollout", "-", "--prefix", c.Prefix, "--id", c.ID.String(), "--rate", "40"},
		rollouts.Abort:  {"rollouts", "abort", c.ID.String()},
		rollouts.Revert: {"rollouts", "revert", c.Reverts.String(), "--id", c.ID.String(), "--rate", "40"},
	}[c.Verb]
	if len(c.Objects) > 0 {
		args = append(args, "--create", "--objects", names(w.t, c.Objects...))
	}
	return realProcess{w.shells[c.Profile].with(c.Contents).spawn(args...), w.usual}
}

// NewID asks whichever node a new client meets.
func (w realWorld) NewID() ledgerlock.ID {
	client := w.client()
	defer client.Close()
	return must(client.NewID(patient(w.t)))
}

// Commit gets no verdict for an ID that the leader's clock finds too far ahead. Such a request has been turned away.
func (w realWorld) Commit(object string, v rollouts.Version) {
	client := w.client()
	defer client.Close()
	commit := func(ctx context.Context, object string, options ...ledgerlock.WriteOption) (ledgerlock.Verdict, error) {
		return client.Put(ctx, object, []byte(v.Contents), options...)
	}
	if v.Contents == "" {
		commit = client.Delete
	}
	if verdict := must(commit(patient(w.t), object, ledgerlock.WithID(v.ID))); verdict.Outcome == ledgerlock.Unknown && !errors.Is(verdict.Cause, ledgerlock.ErrInvalid) {
		w.t.Fatal(verdict)
	}
}

func (w realWorld) HasPlan(id ledgerlock.ID) bool { return w.Head(proof.PlanRoot(id)) > 0 }

func (w realWorld) Head(object string) ledgerlock.Version {
	return must(w.watcher.Head(patient(w.t), object)).Version
}

func (w realWorld) Read(object string, version ledgerlock.Version) rollouts.Version {
	value, err := w.watcher.GetVersion(patient(w.t), object, version)
	if !errors.Is(err, ledgerlock.ErrDeleted) {
		check(w.t, err)
	}
	return rollouts.Version{ID: value.Verdict.ID, Contents: string(value.Contents)}
}

func TestNoPlanReplacesALaterVersionWhateverTheClocksSay(t *testing.T) {
	long(t)
	t.Parallel()
	binary := buildWithWrongClocks(t)
	installed := filepath.Join(t.TempDir(), "ledgerlock")
	install(t, must(local.Binary()), installed)
	w := realWorld{cluster: start(t, local.Options{Shards: 4, Binary: installed}), usual: new(quickCommand)}
	w.watcher, w.shells = w.client(), []shell{w.admin().using(binary)}
	for i, prefix := range rollouts.Profiles[1:] {
		profile := filepath.Join(t.TempDir(), "profile.toml")
		w.admin().run(ok, "enroll", fmt.Sprint("team", i), "--write", prefix, "--rollouts", "--out", profile)
		w.shells = append(w.shells, newShell(t, profile).using(binary))
	}
	install(t, binary, installed)
	for _, name := range w.Machines() {
		check(t, w.Restart(name))
	}
	seed := uint64(time.Now().UnixNano())
	t.Log("seed", seed)
	n := rollouts.Play(t, w, seed, *rolloutRounds, func() {})
	if t.Logf("%+v", n); n.Committed == 0 || n.Reverted == 0 || n.Hotfixes == 0 || n.Aborts == 0 {
		t.Fatal("the run checked too little")
	}
}
