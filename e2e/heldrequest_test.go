package e2e

import (
	"context"
	"os"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestHeldRequestThroughTheLibrary(t *testing.T) {
	t.Parallel()
	c, ctx := start(t, local.Options{}), patient(t)
	other := c.client()
	for _, meanwhile := range []string{"fenced", "resolved", "left alone"} {
		for _, call := range []string{"Commit", "Put"} {
			object := meanwhile + "/" + call
			var trap local.Trap
			client := c.client(ledgerlock.WithDialer(trap.Dial))
			catch := trap.Hold()
			id := caught(t, catch.Sprung, func(ctx context.Context) (ledgerlock.Verdict, error) {
				if call == "Put" {
					return client.Put(ctx, object, bait())
				}
				return must(client.Open(ctx, object)).Commit(ctx, ledgerlock.Head{}, bait())
			})
			if v := must(other.Lookup(ctx, object, id)); v.Outcome != ledgerlock.Unknown {
				t.Fatalf("%s: a request that is still in the network is %v", object, v.Outcome)
			}
			want, versions := ledgerlock.Closed, ledgerlock.Version(0)
			switch meanwhile {
			case "fenced":
				must(other.Open(ctx, object))
			case "resolved":
				if v := must(other.Resolve(ctx, object, id)); v.Outcome != ledgerlock.Closed {
					t.Fatalf("%s: Resolve gave %v", object, v.Outcome)
				}
			default: // shows that a released request is whole, and would commit
				want, versions = ledgerlock.Committed, 1
			}
			check(t, catch.Release(patient(t)))
			if head := must(other.Head(ctx, object)); head.Version != versions {
				t.Fatalf("%s is at version %d", object, head.Version)
			}
			v := must(other.Resolve(ctx, object, id))
			if v.Outcome != want || object == "fenced/Commit" && v.Closure.Reason != ledgerlock.Fenced {
				t.Fatalf("%s: got %v %+v, want %v", object, v.Outcome, v.Closure, want)
			}
		}
	}
}

func TestHeldRequestThroughTheCommand(t *testing.T) {
	t.Parallel()
	var trap local.Trap
	c, contents := startBehind(t, &trap), file(t, bait())
	for _, reason := range []string{"fenced", "resolved"} {
		object, sh := reason, c.admin()
		catch := trap.Hold()
		commit := sh.spawn("commit", object, contents, "--expect", "0", "--json")
		await(t, "the request is held", catch.Sprung)
		check(t, commit.Signal(os.Interrupt))
		id := commit.exits(unknown).verdict("unknown").ID
		commit.says("ledgerlock resolve " + object + " " + id)
		trap.Heal()

		if reason == "fenced" {
			c.admin().run(ok, "reconcile", object) // it has no intent to resolve, so it only fences
		} else {
			c.admin().run(closed, "resolve", object, id)
		}
		check(t, catch.Release(patient(t)))
		if v := sh.run(ok, "reconcile", object, "--json").verdict("closed"); v.ID != id || v.Closure.Reason != reason {
			t.Fatalf("got %+v, want %s closed as %s", v, id, reason)
		}
		sh.run(closed, "commit", object, contents, "--id", id)
		if history := sh.run(ok, "log", object, "--json").verdicts(); len(history) != 0 {
			t.Fatalf("%s has the history %+v", object, history)
		}
	}
}
