package e2e

import (
	"context"
	"reflect"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// caught runs a write that a trap catches, gives up on it at the moment, and requires UNKNOWN.
func caught(t *testing.T, moment <-chan struct{}, write func(context.Context) (ledgerlock.Verdict, error)) ledgerlock.ID {
	t.Helper()
	ctx, giveUp := local.Until(patient(t), moment)
	defer giveUp()
	v, err := write(ctx)
	if err != nil || v.Outcome != ledgerlock.Unknown || v.ID == (ledgerlock.ID{}) {
		t.Fatalf("got %+v, %v; want UNKNOWN with an ID", v, err)
	}
	return v.ID
}

func TestLostReplyThroughTheLibrary(t *testing.T) {
	t.Parallel()
	c, ctx, contents := start(t, local.Options{}), patient(t), bait()
	var trap local.Trap
	client, admin := c.client(ledgerlock.WithDialer(trap.Dial)), c.client()

	id := caught(t, trap.LoseReply().Answered, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return client.Put(ctx, "a", contents)
	})
	original := must(admin.Lookup(ctx, "a", id))
	if original.Outcome != ledgerlock.Committed || original.Receipt.Version != 1 {
		t.Fatalf("the commit whose reply was lost: %+v", original)
	}
	same := func(when string, v ledgerlock.Verdict, outcome ledgerlock.Outcome) {
		t.Helper()
		if v.Outcome != outcome || v.Receipt == nil || *v.Receipt != *original.Receipt {
			t.Fatalf("%s: got %v %+v, want %v %+v", when, v.Outcome, v.Receipt, outcome, original.Receipt)
		}
	}
	trap.Heal()
	same("after the heal", must(client.Put(ctx, "a", contents, ledgerlock.WithID(id))), ledgerlock.Committed)

	must(admin.Admin().RotateKeys(ctx, false))
	must(admin.Admin().RotateKeys(ctx, false))
	if next := must(admin.Put(ctx, "a", []byte("later"))); next.Receipt.KeyGeneration != original.Receipt.KeyGeneration+2 {
		t.Fatalf("two rotations after %+v came %+v", original.Receipt, next.Receipt)
	}
	same("from an empty state directory", must(c.client().Put(ctx, "a", contents, ledgerlock.WithID(id))), ledgerlock.Committed)
	same("with other contents", must(c.client().Put(ctx, "a", []byte("other"), ledgerlock.WithID(id))), ledgerlock.Reused)
	same("resolved", must(c.client().Resolve(ctx, "a", id)), ledgerlock.Committed)
	if head := must(admin.Head(ctx, "a")); head.Version != 2 {
		t.Fatalf("the retries moved the head to version %d", head.Version)
	}
}

func TestLostReplyThroughTheCommand(t *testing.T) {
	t.Parallel()
	var trap local.Trap
	c := startBehind(t, &trap)
	sh, contents := c.admin(), file(t, bait())

	catch := trap.LoseReply()
	lost := sh.run(unknown, "commit", "a", contents, "--timeout", "5s", "--json")
	await(t, "the node answers", catch.Answered)
	id := lost.verdict("unknown").ID
	lost.says("ledgerlock resolve a "+id, "ledgerlock commit a "+contents+" --id "+id)
	trap.Heal()
	original := c.admin().run(ok, "log", "a", "--json").verdict("committed")
	same := func(v verdict) {
		t.Helper()
		if v.ID != id || !reflect.DeepEqual(v.Receipt, original.Receipt) {
			t.Fatalf("got %+v, want %+v", v, original)
		}
	}
	same(sh.run(ok, "resolve", "a", id, "--json").verdict("committed"))

	sh.run(ok, "keys", "rotate")
	sh.run(ok, "keys", "rotate")
	same(c.admin().run(ok, "commit", "a", contents, "--id", id, "--json").verdict("committed"))
	same(c.admin().with("other").run(reused, "commit", "a", "-", "--id", id, "--json").verdict("reused"))
	same(sh.run(ok, "log", "a", "--json").verdict("committed"))
}
