package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// regions is a fleet with an admin, and with a profile that may read and write only site/eu/.
type regions struct {
	*cluster
	admin, eu *client
	id        ledgerlock.ID
}

var regionObjects = []string{"depot/1", "depot/2", "site/ap/1", "site/eu/1", "site/eu/2", "site/us/1", "site/us/2"}

func newRegions(t *testing.T, changes ...func(*pb.ClusterMap)) *regions {
	c := newCluster(t, changes...)
	r := &regions{cluster: c, admin: c.newClientOn(adminID, c.NewDisk("state"))}
	r.eu = r.writerOf("site/eu/")
	for _, name := range regionObjects {
		r.admin.putTo(name, "old")
	}
	c.RunFor(time.Second)
	r.id = c.newID()
	return r
}

func (r *regions) writerOf(prefix string) *client {
	return r.newClientOn(pki.Identity{Role: pki.Client, Name: strings.ReplaceAll(prefix, "/", "-") + "team", Write: []string{prefix}, Rollouts: true}, r.NewDisk("state"))
}

// plan takes the objects that are named, or else all of regionObjects under the prefix.
func (r *regions) plan(contents, prefix string, objects ...string) ledgerlock.Rollout {
	if objects == nil {
		objects = slices.DeleteFunc(slices.Clone(regionObjects), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	}
	return ledgerlock.Rollout{ID: r.id, Prefix: prefix, Objects: objects, Contents: []byte(contents), IncludeDeleted: true, Patience: time.Minute}
}

func (r *regions) commits(k *client, plan ledgerlock.Rollout, want int) {
	r.t.Helper()
	n, err := k.rollout(plan).wait()
	must.Equal(r.t, err, nil)
	must.Equal(r.t, n.Committed, want)
}

// refuses requires an error, and that the ID has no more verdicts than it had.
func (r *regions) refuses(k *client, plan ledgerlock.Rollout, phrase string) {
	r.t.Helper()
	verdicts := func() (all string) {
		for _, name := range plan.Objects {
			all += get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return r.admin.Lookup(ctx, name, r.id) }).Outcome.String()
		}
		return all
	}
	before := verdicts()
	_, err := k.rollout(plan).wait()
	must.Fail(r.t, err, phrase)
	must.Equal(r.t, verdicts(), before)
}

func (r *regions) contentsOf(name string) string {
	return string(get(r.admin, func(ctx context.Context) (ledgerlock.Value, error) { return r.admin.Get(ctx, name) }).Contents)
}

func (r *regions) abort(k *client, prefix string) (ledgerlock.RolloutReport, error) {
	return begin(k, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return k.AbortRollout(ctx, ledgerlock.RolloutQuery{ID: r.id, Prefix: prefix})
	}).wait()
}

func (r *regions) revert(k *client, prefix string) (ledgerlock.RolloutReport, error) {
	return k.revertUnder(prefix, r.id, get(k, k.NewID)).wait()
}

func (r *regions) show(k *client) ledgerlock.RolloutReport { return r.showUnder(k, "") }

func (r *regions) showUnder(k *client, prefix string) ledgerlock.RolloutReport {
	return get(k, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return k.ShowRollout(ctx, ledgerlock.RolloutQuery{ID: r.id, Prefix: prefix})
	})
}

func (r *regions) recent(k *client) []ledgerlock.BegunRollout {
	return get(k, func(ctx context.Context) ([]ledgerlock.BegunRollout, error) { return k.RecentRollouts(ctx, "", 9) })
}

// borrowID commits under an ID that is not the caller's own, as any writer of an object may.
func (r *regions) borrowID(id ledgerlock.ID, name, contents string) {
	must.Equal(r.t, get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return r.admin.Put(ctx, name, []byte(contents), withID(id))
	}).Outcome, ledgerlock.Committed)
}

func (r *regions) remove(name string, id ledgerlock.ID) {
	must.Equal(r.t, get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return r.admin.Delete(ctx, name, withID(id)) }).Outcome, ledgerlock.Committed)
}

func (r *regions) differs(k *client, plan ledgerlock.Rollout, phrase string) {
	r.t.Helper()
	n := must.Get(k.rollout(plan).wait())
	must.Fail(r.t, errors.New(n.Difference), phrase)
	must.Equal(r.t, fmt.Sprint(n.Outcome(), n.Unsent), fmt.Sprint("reused ", len(plan.Objects)))
}

func TestAnIDHasOnePlanInTheWholeCluster(t *testing.T) {
	r := newRegions(t)
	r.commits(r.eu, r.plan("new", "site/eu/", "site/eu/1"), 1)
	r.admin.putTo("site/eu/2", "hotfix")
	for _, prefix := range []string{"site/", "site/eu/2", "depot/"} {
		r.differs(r.admin, r.plan("new", prefix), `its prefix is "site/eu/"`)
	}
	r.refuses(r.writerOf("site/us/"), r.plan("new", "site/us/"), "may not read")
	r.differs(r.admin, r.plan("edited", "site/eu/"), "other contents")
	r.differs(r.admin, r.plan("new", "site/eu/", "site/eu/3"), "never grows")
	matching := r.plan("new", "site/eu/")
	matching.Match = "*/*/*"
	r.differs(r.admin, matching, "no pattern")

	r.admin.putTo("site/eu/3", "created later")
	n := must.Get(r.admin.rollout(r.plan("new", "site/eu/", "site/eu/1", "site/eu/2", "site/eu/3")).wait())
	must.Equal(t, fmt.Sprint(n.Committed, n.Moved, " ", r.contentsOf("site/eu/2"), ", ", r.contentsOf("site/eu/3")), "1 2 hotfix, created later")
}

func TestOfPlansThatRaceOneIsMade(t *testing.T) {
	r := newRegions(t)
	wide, narrow := r.writerOf("site/").rollout(r.plan("new", "site/")), r.newClientOn(adminID, r.NewDisk("state")).rollout(r.plan("new", "site/us/"))
	winner, loser := must.Get(wide.wait()), must.Get(narrow.wait())
	if winner.ContentsChanged {
		winner, loser = loser, winner
	}
	must.Equal(t, winner.Outcome(), ledgerlock.Committed)
	must.Equal(t, loser.ContentsChanged && loser.Committed == 0, true)
	must.Equal(t, len(r.recent(r.admin)), 1)
}

func TestAProfileThatCannotReadThePlanChangesNothing(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("new", "site/", "site/eu/1"), 1)
	r.refuses(r.eu, r.plan("new", "site/eu/"), "may not read")
	for _, prefix := range []string{"", "site/eu/"} {
		_, err := r.abort(r.eu, prefix)
		must.Equal(t, errors.Is(err, ledgerlock.ErrDenied), true)
		_, err = r.revert(r.eu, prefix)
		must.Equal(t, errors.Is(err, ledgerlock.ErrDenied), true)
	}
	must.Equal(t, states(r.show(r.admin)), "pending committed pending pending pending")
	must.Equal(t, len(r.recent(r.eu)), 0)
}

func TestAReaderOfThePlanActsOnlyWhereItMayWrite(t *testing.T) {
	r := newRegions(t)
	eu := r.newClientOn(pki.Identity{Role: pki.Client, Name: "eu", Read: []string{"site/"}, Write: []string{"site/eu/"}, Rollouts: true}, r.NewDisk("state"))
	r.refuses(eu, r.plan("new", "site/", "site/eu/1"), "may make no plan")
	r.commits(r.admin, r.plan("new", "site/", "site/us/1"), 1)
	r.refuses(eu, r.plan("new", "site/"), "may not write")
	r.commits(eu, r.plan("new", "site/", "site/eu/1"), 1)
	_, err := r.abort(eu, "")
	must.Fail(t, err, "may not write")
	must.Equal(t, states(must.Get(r.revert(eu, "site/eu/"))), "reverted")
	r.commits(r.admin, r.plan("new", "site/"), 4) // The rest goes on.
	must.Equal(t, r.contentsOf("site/eu/1")+r.contentsOf("site/eu/2"), "oldold")
}

func TestAnAbortBeforeThePlanIsFinal(t *testing.T) {
	for steps := 1; ; steps += 25 {
		r := newRegions(t)
		running, taken := r.eu.rollout(r.plan("new", "site/eu/", "site/eu/1", "site/eu/new")), 0
		r.RunUntil(patience, func() bool { taken++; return running.done || taken > steps })
		resume := r.eu.holdRequests()
		report := must.Get(r.abort(r.admin, ""))
		resume()
		n := must.Get(running.wait())
		must.Equal(t, n.Committed, strings.Count(states(report), "committed"))
		must.Equal(t, n.Closed, 2-n.Committed)
		r.commits(r.admin, r.plan("new", "site/eu/", "site/eu/2"), 0)
		if n.Committed == 2 {
			return
		}
	}
}

// The backup is from before the plan. The hotfix is on a shard that loses nothing.
func TestARepeatNeverPlansAgainAfterALoss(t *testing.T) {
	for _, lost := range []string{"the root", "the root, to its planner", "a page", "a page, to its planner"} {
		t.Run(lost, func(t *testing.T) {
			// The first shard holds nearly everything that is hidden, but not these objects.
			var id ledgerlock.ID
			var names []string
			const border = math.MaxUint64 - math.MaxUint64>>8
			for i := 0; len(names) < 3; i++ {
				if name := fmt.Sprint("site/", i); proof.Locate(name) > border {
					names = append(names, name)
				}
			}
			names, unborn := names[:2], names[2]
			c := newCluster(t, controlOnA, func(m *pb.ClusterMap) {
				m.Shards = append(m.Shards, &pb.ShardInfo{Id: 2, First: border, Last: m.Shards[1].Last, Members: m.Shards[1].Members[:1]})
				m.Shards[1].Last = border - 1
			})
			for id = c.newID(); proof.Locate(proof.PlanRoot(id)) < border != strings.HasPrefix(lost, "the root"); {
				id = c.newID()
			}
			r := &regions{cluster: c, admin: c.newClientOn(adminID, c.NewDisk("state")), id: id}
			r.admin.putTo(names[0], "old")
			r.admin.putTo(names[1], "old")
			d := c.newDesk()
			d.backUp(false)
			r.commits(r.admin, r.plan("new", "site/", names[0]), 1)
			r.admin.putTo(names[1], "hotfix")
			each([]*server{c.b, c.c}, (*server).kill)
			c.a.kill()
			c.a.start()
			must.Equal(t, c.a.joins(), true) // A node that has yet to join its anchors can take no new replica.
			must.Do(d.acceptLoss())

			if !strings.HasSuffix(lost, "planner") {
				r.admin = c.newClientOn(adminID, c.NewDisk("state"))
			}
			_, err := r.admin.rollout(r.plan("new", "site/", names...)).wait()
			must.Equal(t, err != nil, true)
			must.Equal(t, r.contentsOf(names[1]), "hotfix")
			must.Equal(t, r.showUnder(r.admin, "site/").NoPlan, true)

			// Nothing shows any more which objects the plan was to create.
			report, err := r.abort(r.admin, "site/")
			must.Equal(t, fmt.Sprint(states(report), " ", report.Aborted, errors.Is(err, ledgerlock.ErrPartial)), "committed closed true false")
			report, err = r.revert(r.admin, "site/")
			must.Equal(t, fmt.Sprint(states(report), " ", errors.Is(err, ledgerlock.ErrPartial)), "reverted true")
			underWay := get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) {
				return r.admin.Put(ctx, unborn, []byte("new"), withID(id))
			})
			must.Equal(t, underWay.Outcome, ledgerlock.Closed)
			r.admin.putTo(unborn, "another ID's")
		})
	}
}

func TestARevertUndoesOnlyWhatThePlanMade(t *testing.T) {
	r := newRegions(t)
	r.remove("site/eu/2", r.newID())
	r.admin.putTo("site/eu/2", "made again")
	r.commits(r.admin, r.plan("new", "site/", "site/eu/1"), 1)
	r.remove("site/eu/2", r.id)
	r.borrowID(r.id, "site/ap/1", "other contents")
	r.admin.putTo("site/us/1", "hotfix")
	r.borrowID(r.id, "site/us/1", "new") // These are the planned contents, on another version.
	r.borrowID(r.id, "site/us/later", "new")
	report := must.Get(r.revert(r.admin, ""))
	must.Equal(t, fmt.Sprint(states(report), report.Others), "reverted[site/ap/1 site/eu/2 site/us/1]")
	must.Equal(t, r.contentsOf("site/us/1")+r.contentsOf("site/us/later"), "newnew")
}

func TestARevertOfARevertUndoesOnlyWhatThatMade(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("new", "site/"), 5)
	back := r.newID()
	r.borrowID(back, "site/eu/1", "other contents")
	r.admin.putTo("site/eu/2", "new")
	r.borrowID(back, "site/eu/2", "new")
	r.remove("site/us/1", back)
	must.Equal(t, states(must.Get(r.admin.revertUnder("", r.id, back).wait())), "reverted reused reused reused reverted")
	r.id = back
	must.Equal(t, states(r.show(r.admin)), "committed reused reused reused committed")
	must.Equal(t, states(must.Get(r.revert(r.admin, ""))), "reverted reverted")
}

func TestARepeatedRevertSeesThatAnObjectHasBeenMended(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("bad", "site/", "site/new"), 1)
	back := r.newID()
	must.Equal(t, states(must.Get(r.admin.revertUnder("", r.id, back).wait())), "created")
	r.admin.putTo("site/new", "mended")
	must.Equal(t, states(must.Get(r.admin.revertUnder("", r.id, back).wait())), "moved")
}

func TestNobodyReplacesThePlansRoot(t *testing.T) {
	r := newRegions(t)
	r.commits(r.eu, r.plan("new", "site/eu/", "site/eu/1"), 1)
	unused := r.newID()
	reader := r.newClientOn(pki.Identity{Role: pki.Client, Name: "reader", Read: []string{"site/"}, Rollouts: true}, r.NewDisk("state"))
	tries := func(k *client, of, id ledgerlock.ID, size int, want error) {
		t.Helper()
		v, err := begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, proof.PlanRoot(of), make([]byte, size), withID(id))
		}).wait()
		must.Equal(t, errors.Is(cmp.Or(err, v.Cause), want), true)
	}
	tries(r.admin, r.id, r.newID(), 1, ledgerlock.ErrInvalid)
	tries(r.eu, unused, r.newID(), 1, ledgerlock.ErrInvalid)
	tries(r.eu, unused, unused, 2<<10, ledgerlock.ErrInvalid)
	tries(reader, unused, unused, 1, ledgerlock.ErrDenied)
	r.id = unused
	_, err := r.abort(reader, "")
	must.Equal(t, errors.Is(err, ledgerlock.ErrDenied), true)
	r.commits(r.admin, r.plan("new", "depot/"), 2)
}

func TestADryRunStoresNoPlan(t *testing.T) {
	r := newRegions(t)
	for _, k := range []*client{r.eu, r.admin} {
		dry := r.plan("tried", "site/eu/")
		dry.DryRun = true
		n, err := k.rollout(dry).wait()
		must.Equal(t, fmt.Sprint(n.Unsent, err), "2 <nil>")
	}
	r.commits(r.eu, r.plan("new", "site/eu/"), 2)
}

func TestAReaderOfThePlanRunsItsPartInWaves(t *testing.T) {
	r := newRegions(t)
	eu := r.newClientOn(pki.Identity{Role: pki.Client, Name: "eu", Read: []string{"site/"}, Write: []string{"site/eu/"}, Rollouts: true}, r.NewDisk("state"))
	r.commits(r.admin, r.plan("new", "site/", "site/us/1"), 1)
	own := r.plan("new", "site/", "site/eu/1")
	own.Waves, own.Patience = []ledgerlock.RolloutWave{{Percent: 100}}, time.Second
	n, err := eu.rollout(own).wait()
	must.Equal(t, fmt.Sprint(n.Stopped, " ", err), "silent <nil>")
	r.refuses(r.admin, r.plan("new", "site/"), "went in waves")
}

func TestARevertSaysWhereItsOwnIDIsTooOld(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("new", "site/eu/"), 2)
	r.admin.putTo("site/eu/2", "hotfix")
	back, d := r.newID(), r.newDesk()
	r.switchTo(r.writeFolders(d, d.backUp(false)))
	r.admin = r.newClientOn(adminID, r.NewDisk("state"))
	must.Equal(t, states(must.Get(r.admin.revertUnder("", r.id, back).wait())), "too_old moved")
	must.Equal(t, states(must.Get(r.revert(r.admin, ""))), "reverted moved")
}

func TestARevertLeavesAHotfixThatHasTheRolloutsContents(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("new", "site/eu/", "site/eu/1"), 1)
	r.admin.putTo("site/eu/2", "new")
	must.Equal(t, states(must.Get(r.revert(r.admin, ""))), "reverted")
}

func TestARevertThatIsAbortedBeforeItHasAPlanCommitsNothing(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("new", "site/eu/", "site/eu/1"), 1)
	k, back, closing := r.newClientOn(adminID, r.NewDisk("state")), r.newID(), false
	running := begin(k, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return k.RevertRollout(ctx, ledgerlock.RolloutQuery{ID: r.id, Progress: func(string, int, int) { closing = true }}, back, 0)
	})
	r.RunUntil(patience, func() bool { return closing })
	resume := k.process.Pause()
	must.Equal(t, get(r.admin, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return r.admin.AbortRollout(ctx, ledgerlock.RolloutQuery{ID: back})
	}).Aborted, true)
	resume()
	must.Equal(t, states(must.Get(running.wait())), "closed")
}
