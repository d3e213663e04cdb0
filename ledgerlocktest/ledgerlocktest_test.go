package ledgerlocktest_test

import (
	"context"
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/ledgerlocktest"
)

func TestUnknownIsSettledAfterAnOutage(t *testing.T) {
	cluster := ledgerlocktest.Start(t)
	client := cluster.Client(t, cluster.Enroll(t, "appliance", "mine/"))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if v, err := client.Put(ctx, "mine/config", []byte("one")); v.Outcome != ledgerlock.Committed {
		t.Fatal(v, err)
	}

	cluster.Pause(t)
	brief, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	doubt, err := client.Put(brief, "mine/config", []byte("two"))
	if err != nil || doubt.Outcome != ledgerlock.Unknown {
		t.Fatal(doubt, err)
	}
	cluster.Resume(t)
	cluster.Crash(t)

	v, err := client.Put(ctx, "mine/config", []byte("two"), ledgerlock.WithID(doubt.ID))
	if v.Outcome != ledgerlock.Committed || v.Receipt.Version != 2 {
		t.Fatal(v, err)
	}
}

func TestTheCAFileVerifiesAVerdict(t *testing.T) {
	t.Parallel()
	cluster := ledgerlocktest.Start(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	v := must.Get(cluster.Client(t, cluster.Admin()).Put(ctx, "config", []byte("one")))
	verified := must.Get(ledgerlock.Verify(must.Get(json.Marshal(v)), must.Get(os.ReadFile(cluster.CAFile()))))
	must.Equal(t, verified.Receipt.Head(), v.Receipt.Head())
}
