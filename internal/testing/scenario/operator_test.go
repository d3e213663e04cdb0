package scenario

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
)

func (c *cluster) onCall() *client { return c.newClientOn(operatorID, c.NewDisk("state")) }

// survey describes the appliances in one line.
func (k *client) survey(memory *ledgerlock.FleetMemory) string {
	return get(k, func(ctx context.Context) (line string, err error) {
		err = k.FleetStatus(ctx, ledgerlock.FleetQuery{Memory: memory}, func(a ledgerlock.Appliance) {
			line += fmt.Sprintln(a.Object, a.Agent, a.State, a.RolledBack, a.Wanted, a.Applied, a.Presence)
		})
		return line, err
	})
}

// phasesAre requires the states of the rollouts, newest first.
func (k *client) phasesAre(t *testing.T, want string) {
	t.Helper()
	var phases []string
	for _, r := range get(k, func(ctx context.Context) ([]ledgerlock.BegunRollout, error) { return k.RecentRollouts(ctx, "", 10) }) {
		phases = append(phases, string(r.State))
	}
	must.Equal(t, strings.Join(phases, " "), want)
}

// The flag -seed gives other runs.
func TestAnOperatorWhoRemembersSeesWhatAnAdminDoes(t *testing.T) {
	for i := range uint64(4) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			trial := rollouts.NewTrial(rand.New(rand.NewPCG(*seed, i)))
			f := newFleetRig(t, trial.Fates...)
			olga, memory := f.onCall(), new(ledgerlock.FleetMemory)
			compare := func() {
				f.RunFor(2 * overdue)
				must.Equal(t, olga.survey(memory), f.admin.survey(nil))
			}
			compare()
			trial.SetTerms(&f.plan)
			f.finish(f.startRun(f.operator()))
			compare()
			shown := f.show()
			for i := range shown {
				if shown[i].State == ledgerlock.RolloutCommitted {
					shown[i].State = ledgerlock.RolloutUncompared
				}
			}
			f.admin, olga = olga, f.admin
			must.Equal(t, fmt.Sprint(f.show()), fmt.Sprint(shown))
			f.admin, olga = olga, f.admin

			for i := range trial.Fates { // Those that are off or cut off fall behind, with no new report.
				f.admin.putTo(configOf(i), "third")
			}
			compare()
			f.admin.putTo("fleet/a0/status", "not its agent's")
			f.admin.putTo(fleet.ReportMarker("fleet/a1/status", configOf(1)), string(proof.MarkerContents(configOf(1), proof.Hash{})))
			compare()
		})
	}
}

func TestAnOperatorIsNotToldThatOtherContentsAreTheRollouts(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies, rollouts.Applies)
	f.plan.PlanOnly = true
	f.finish(f.startRun(f.admin))
	for i, contents := range []string{"new", "other"} {
		must.Do(committed(begin(f.admin, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return f.admin.Put(ctx, configOf(i), []byte(contents), ledgerlock.WithID(f.plan.ID))
		}).wait()))
	}
	f.RunFor(time.Second)
	f.shows("applied reused pending")

	f.admin = f.onCall()
	f.shows("uncompared uncompared pending")
	must.Equal(t, f.show()[0].Report, ledgerlock.RolloutApplied)
	aborted := get(f.admin, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return f.admin.AbortRollout(ctx, ledgerlock.RolloutQuery{ID: f.plan.ID})
	})
	must.Equal(t, aborted.Objects[1].State, ledgerlock.RolloutUncompared)
}

func TestNoReplyToAnOperatorHasASecret(t *testing.T) {
	const secret = "hunter2"
	f := newFleetRig(t, rollouts.Applies)
	f.plan.Waves, f.plan.Contents = nil, []byte("password = "+secret)
	f.finish(f.startRun(f.admin))
	f.RunFor(time.Second)
	failure := fleet.Outcome{Status: fleet.Failed, Version: 2, ID: f.plan.ID, Hash: proof.Hash{1}, Step: "check", Error: "bad line: " + secret, Repaired: secret}
	f.admin.putTo("report", string(fleet.AddToReport(nil, configOf(0), failure)))
	f.admin.putTo("json", `{"format": 1, "object": "`+secret+`", "status": "failed"}`)
	f.admin.putTo("large", strings.Repeat(secret, 30_000))
	marker := get(f.admin, func(ctx context.Context) (ledgerlock.Value, error) {
		return f.admin.Get(ctx, fleet.ReportMarker("fleet/a0/status", configOf(0)))
	})

	objects := []string{proof.PlanRoot(f.plan.ID)}
	for _, e := range f.send(operatorID, f.a, &pb.Request{Call: &pb.Request_List{List: &pb.List{Last: 1<<64 - 1, RolloutRecords: true}}}).wait().Listing.Entries {
		objects = append(objects, e.Object)
	}
	var seen []byte
	for _, object := range objects {
		for _, node := range f.nodes { // One of them leads, and the others forward.
			for _, contents := range []bool{true, false} {
				read := &pb.Read{Nonce: make([]byte, 16), From: 1, Limit: 10, Contents: contents}
				if object == configOf(0) {
					read.From = 2
				}
				reply := f.send(operatorID, node, &pb.Request{Object: object, Call: &pb.Request_Read{Read: read}}).wait()
				must.Equal(t, reply.Status, pb.Reply_OK)
				must.Equal(t, strings.Trim(string(reply.Keys.Secret)+string(reply.Keys.ActiveKey)+string(reply.Keys.NextKey), "\x00"), "")
				for _, sealed := range reply.Contents {
					must.Equal(t, sealed.EqualVT(&pb.Sealed{Redacted: sealed.Redacted}), true)
					if seen = append(seen, sealed.Redacted...); bytes.HasPrefix(sealed.Redacted, []byte("\x1f\x8b")) {
						seen = append(seen, must.Get(io.ReadAll(must.Get(gzip.NewReader(bytes.NewReader(sealed.Redacted)))))...)
					}
				}
			}
		}
	}
	for text, shown := range map[string]bool{
		secret: false, fmt.Sprintf("%x", sha256.Sum256(f.plan.Contents)): false, string(marker.Contents): false,
		`"step":"check"`: true, `"digest":"ffff`: true, `"object":"a0/config"`: true,
	} {
		if bytes.Contains(seen, []byte(text)) != shown {
			t.Errorf("%q is shown: %v", text, !shown)
		}
	}
	olga := f.onCall()
	_, err := begin(olga, func(ctx context.Context) (ledgerlock.Value, error) { return olga.Get(ctx, "report") }).wait()
	must.Equal(t, errors.Is(err, ledgerlock.ErrDenied), true)
}

func TestAnOperatorAbortsARolloutUntilItIsRevoked(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Fails, rollouts.Applies)
	f.plan.Waves = []ledgerlock.RolloutWave{{Objects: 1}, {Objects: 2}, {Percent: 100}} // A failure stops a run at once, without the rest of its wave's reports.
	olga := f.onCall()
	f.runs(ledgerlock.StoppedFailed, "applied failed pending")
	report := get(olga, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return olga.AbortRollout(ctx, ledgerlock.RolloutQuery{ID: f.plan.ID})
	})
	must.Equal(t, report.Aborted, true)
	f.plan.MaxFailed = 1
	must.Equal(t, f.finish(f.startRun(f.operator())).Aborted, true)
	f.shows("applied failed closed")

	f.c.part(f.a, f.b)
	must.Get(f.officer().revoke(operatorID.Name).wait())
	for _, node := range f.nodes {
		read := &pb.Read{Nonce: make([]byte, 16), Limit: 1, Contents: true}
		reply := f.send(operatorID, node, &pb.Request{Object: "fleet/a0/status", Call: &pb.Request_Read{Read: read}}).wait()
		must.Equal(t, len(reply.GetContents())+len(reply.GetProofs()), 0)
	}
}

func TestAnOperatorCanMarkARolloutOnlyAsAborted(t *testing.T) {
	c := newFleetRig(t, rollouts.Applies)
	c.storePlan()
	id := c.plan.ID
	plan := proof.NewPlanName("fleet/", id)
	for mark, want := range map[string]pb.Reply_Status{
		string(fleet.PhaseFinished): pb.Reply_DENIED, string(fleet.PhaseReverted): pb.Reply_DENIED, proof.WavesMark: pb.Reply_DENIED,
		proof.AbortMark + "1": pb.Reply_OK,
	} {
		request := resolveRequest(id)
		request.Object = plan + mark
		must.Equal(t, c.send(operatorID, c.a, request).wait().Status, want)
	}
}

func TestAListOfRolloutsHasTheirRecordedStates(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Fails, rollouts.Applies, rollouts.Applies)
	olga := f.onCall()
	f.plan.PlanOnly = true
	f.finish(f.startRun(f.admin))
	olga.phasesAre(t, "planned")
	f.plan.PlanOnly = false
	f.only(0)
	f.runs("", "applied pending pending pending")
	olga.phasesAre(t, "unfinished")
	f.only()
	f.plan.Waves[0].Objects = 3
	f.runs(ledgerlock.StoppedFailed, "applied failed applied pending")
	olga.phasesAre(t, "stopped")
	f.plan.MaxFailed, f.plan.Waves = 1, []ledgerlock.RolloutWave{{Percent: 100}}
	f.runs("", "applied failed applied applied")
	olga.phasesAre(t, "finished")

	revert := func() {
		id := f.newID()
		get(f.admin, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
			return f.admin.RevertRollout(ctx, ledgerlock.RolloutQuery{ID: f.plan.ID}, id, 0)
		})
		f.RunFor(time.Second)
	}
	f.admin.putTo(configOf(2), "new, and edited")
	revert()
	olga.phasesAre(t, "finished aborted")

	f.plan.ID, f.plan.Waves, f.plan.MaxFailed, f.plan.Contents = f.newID(), nil, 0, []byte("other")
	f.finish(f.startRun(f.newClientOn(pki.Identity{Role: pki.Client, Name: "ci", Write: []string{"fleet/"}, Rollouts: true}, f.NewDisk("state"))))
	f.RunFor(time.Second)
	revert()
	olga.phasesAre(t, "finished reverted finished aborted")
}

func TestARolloutGoesOnWhileASiteIsSilentAndStopsAtAFailure(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsCutOff, rollouts.IsCutOff, rollouts.Applies, rollouts.Fails, rollouts.Applies)
	f.plan.Waves = []ledgerlock.RolloutWave{{Objects: 3}, {Objects: 5}, {Percent: 100}}
	f.plan.MaxFailed, f.plan.MaxSilent = 5, new(1)
	f.runs(ledgerlock.StoppedSilent, "applied silent silent pending pending pending")
	f.plan.MaxFailed, f.plan.MaxSilent = 0, new(2)
	f.runs(ledgerlock.StoppedFailed, "applied silent silent applied failed pending")
}

func TestAnOperatorSeesTheFleetAfterALoss(t *testing.T) {
	const appliances = 4
	f := newLivingFleet(t, rand.New(rand.NewPCG(1, 1)), appliances, true)
	var truths [appliances]rollouts.Appliance
	for i := range truths {
		truths[i] = rollouts.Appliance{Fate: rollouts.Applies, On: true}
		f.Boot(i, &truths[i], false)
		f.admin.putTo(configOf(i), "new")
	}
	f.RunFor(overdue)
	must.Equal(t, strings.Count(f.olga.survey(&f.memory), "current"), appliances)
	for i := range truths { // It gets such proofs from rollouts show, and from a survey of an appliance that is not current.
		get(f.olga, func(ctx context.Context) (ledgerlock.Head, error) { return f.olga.Head(ctx, configOf(i)) })
	}
	f.Lose()
	f.RunFor(overdue)
	seen := f.olga.survey(&f.memory)
	must.Equal(t, strings.Count(seen, "current") < appliances, true)
	must.Equal(t, seen, f.onCall().survey(nil))
}

func TestAnOperatorClosesOnlyARolloutsIDUnderItsPrefix(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies)
	f.storePlan()
	operator, other := pki.Identity{Role: pki.Operator, Name: "on-call"}, f.newID()
	for _, c := range []struct {
		id     ledgerlock.ID
		prefix string
		want   pb.Reply_Status
	}{{other, "fleet/", pb.Reply_DENIED}, {f.plan.ID, "billing/", pb.Reply_DENIED}, {f.plan.ID, "fleet/", pb.Reply_OK}, {f.plan.ID, "billing/", pb.Reply_DENIED}} {
		resolve := &pb.Request{Object: c.prefix + "x", Call: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: c.id[:]}}}
		ban := &pb.Request{Call: &pb.Request_List{List: &pb.List{Prefix: []byte(c.prefix), Last: math.MaxUint64, Ban: c.id[:]}}}
		must.Equal(t, f.send(operator, f.a, resolve).wait().Status, c.want)
		must.Equal(t, f.send(operator, f.a, ban).wait().Status, c.want)
	}
}
