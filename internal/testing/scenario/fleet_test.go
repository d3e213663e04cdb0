package scenario

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func (c *cluster) rolloutPlan(objects int) ledgerlock.Rollout {
	plan := ledgerlock.Rollout{ID: c.newID(), Contents: []byte("config")}
	for i := range objects {
		plan.Objects = append(plan.Objects, fmt.Sprint(object, i))
	}
	return plan
}

func (k *client) rollout(plan ledgerlock.Rollout) *pending[ledgerlock.RolloutCounts] {
	return begin(k, func(ctx context.Context) (ledgerlock.RolloutCounts, error) { return k.Rollout(ctx, plan) })
}

// audits requires that the objects have so many versions in all, and that an audit finds nothing.
func (c *cluster) audits(versions int, objects ...string) {
	c.t.Helper()
	k := c.newClient()
	counts := get(k, func(ctx context.Context) (ledgerlock.AuditCounts, error) {
		return k.Audit(ctx, ledgerlock.Audit{Objects: objects, Each: func(f ledgerlock.Finding) { c.t.Error("the audit found:", f) }})
	})
	must.Equal(c.t, counts, ledgerlock.AuditCounts{Objects: len(objects), Versions: versions, Opened: versions})
	k.process.Kill()
}

func TestRolloutKilledAtAnyMomentRepeatsNothing(t *testing.T) {
	const objects = 6
	c := newCluster(t)
	partial := 0
	for round, finished := 1, false; !finished; round++ {
		plan, disk := c.rolloutPlan(objects), c.NewDisk("state")
		plan.Rate = 500
		first, steps := c.newClientOn(applianceID, disk), 0
		running := first.rollout(plan)
		c.RunUntil(patience, func() bool { steps++; return running.done || steps > 7*round })
		first.process.Kill()
		if finished = running.done; round%2 == 0 {
			disk = c.NewDisk("state")
		}
		second := c.newClientOn(applianceID, disk)
		counts := must.Get(second.rollout(plan).wait())
		second.process.Kill()
		must.Equal(t, counts.Committed, objects)
		if counts.Earlier > 0 && counts.Earlier < objects {
			partial++
		}
		c.audits(round*objects, plan.Objects...)
	}
	if partial == 0 {
		t.Fatal("no rollout was killed halfway")
	}
}

func TestRolloutKeepsToItsRateAfterAnOutage(t *testing.T) {
	const rate = 10
	c := newCluster(t)
	plan, k := c.rolloutPlan(5*rate), c.newClient()
	var times []time.Duration
	plan.Rate, plan.Each = rate, func(ledgerlock.Verdict) { times = append(times, c.Now()) }
	running := k.rollout(plan)
	c.RunUntil(patience, func() bool { return len(times) == 3 })
	each(c.nodes, (*server).kill)
	c.RunFor(3 * time.Second)
	each(c.nodes, (*server).start)
	must.Equal(t, must.Get(running.wait()).Committed, 5*rate)
	for i := 2*rate + 1; i < len(times); i++ { // a second's worth, and those that were under way
		if took := times[i] - times[i-2*rate-1]; took < time.Second {
			t.Fatalf("over %d objects changed within %s", 2*rate, took)
		}
	}
}

func TestRolloutDoesNotMixItsContentsWithAKilledRunsIntents(t *testing.T) {
	c := newCluster(t)
	plan, disk := c.rolloutPlan(4), c.NewDisk("state")
	first := c.newClientOn(applianceID, disk)
	get(first, func(ctx context.Context) (ledgerlock.Head, error) { return first.Head(ctx, plan.Objects[0]) })
	planned := plan
	planned.PlanOnly = true
	must.Get(first.rollout(planned).wait())
	first.holdRequests()
	begin(first, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return first.Put(ctx, plan.Objects[0], []byte("other"), withID(plan.ID))
	})
	c.RunFor(100 * time.Millisecond)
	first.process.Kill()
	_, err := c.newClientOn(applianceID, disk).rollout(plan).wait()
	must.Fail(t, err, "an earlier run sent other contents")
	c.audits(0, plan.Objects...)
}

func TestRolloutCommitsNowhereUnderAnIDThatIsReused(t *testing.T) {
	c := newCluster(t)
	plan := c.rolloutPlan(4)
	canary := ledgerlock.Rollout{ID: plan.ID, Objects: plan.Objects[3:], Contents: []byte("other")}
	must.Equal(t, must.Get(c.newClient().rollout(canary).wait()).Committed, 1)
	must.Equal(t, must.Get(c.newClient().rollout(plan).wait()).Outcome(), ledgerlock.Reused)
	c.audits(1, plan.Objects...)
}

// The writers keep several entries in flight, so some requests are admitted before a rotation and decided after it.
func TestAuditOfCommitsThatRaceRotations(t *testing.T) {
	c := newCluster(t)
	objects, k := c.rolloutPlan(8).Objects, c.newClient()
	committed := 0
	for range 12 {
		c.RunFor(time.Second) // or the shard would put the rotation off, for thousands of commits that race nothing
		var writers []write
		stop := false
		for _, name := range objects {
			writers = append(writers, begin(k, func(ctx context.Context) (v ledgerlock.Verdict, err error) {
				for !stop {
					if v, err = k.Put(ctx, name, nil); v.Outcome != ledgerlock.Committed {
						return v, errors.Join(err, errors.New(v.String()))
					}
					committed++
				}
				return v, nil
			}))
		}
		c.RunFor(moment / 5)
		c.rotate(false)
		stop = true
		for _, w := range writers {
			must.Get(w.wait())
		}
	}
	c.a.restore(c.empty()) // so its record of the rotations comes from a transfer
	c.awaitLeader(c.a)
	c.audits(committed, objects...)
}

func TestRetentionIsToldFromAHistoryThatWasCut(t *testing.T) {
	c := newCluster(t, retaining)
	old := ledgerlock.Rollout{ID: c.newID(), Objects: []string{object}, Contents: []byte("v1")}
	must.Equal(t, must.Get(c.newClient().rollout(old).wait()).Committed, 1)
	c.fill(2, 5)
	c.RunFor(4 * keepHistory)
	c.rotate(false)
	c.fill(6, 6)
	must.Equal(t, must.Get(c.newClient().rollout(old).wait()).Unknown, 1) // too old to tell, and not repeated

	k, file := c.newClient(), new(strings.Builder)
	must.Equal(t, get(k, func(ctx context.Context) (ledgerlock.AuditCounts, error) {
		return k.Export(ctx, ledgerlock.Audit{Objects: []string{object}}, file, false)
	}), ledgerlock.AuditCounts{Objects: 1, Versions: 2, Opened: 2, Dropped: 4})
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.issuer.CA.Certificate.Raw})
	must.Equal(t, must.Get(ledgerlock.VerifyHistory(strings.NewReader(file.String()), ca)).Dropped, 4)
	cut := regexp.MustCompile(`.*"horizon".*`).ReplaceAllString(file.String(), "")
	_, err := ledgerlock.VerifyHistory(strings.NewReader(cut), ca)
	must.Fail(t, err, "where version 1 should")
}
