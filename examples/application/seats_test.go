package application

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/ledgerlocktest"
)

func TestEachOrderCountsOnce(t *testing.T) {
	cluster := ledgerlocktest.Start(t) // three nodes and three anchors, as real processes
	profile := cluster.Enroll(t, "billing", "site-7/")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()

	client := cluster.Client(t, profile)
	var orders []Order
	for _, seats := range []int{1, 10, 100} {
		id, err := client.NewID(ctx)
		if err != nil {
			t.Fatal(err)
		}
		orders = append(orders, Order{id, "site-7", seats})
	}

	// Three workers, each with an empty disk, race through the same orders.
	fulfilAll := func() {
		var workers sync.WaitGroup
		for range 3 {
			worker := cluster.Client(t, profile)
			workers.Go(func() {
				for _, order := range orders {
					if verdict, err := Fulfil(ctx, worker, order); verdict.Outcome != ledgerlock.Committed {
						t.Errorf("%s (%v)", verdict, err)
					}
				}
			})
		}
		workers.Wait()
	}
	fulfilAll()

	// And again, after every server has crashed, and the keys have rotated.
	cluster.Crash(t)
	if _, err := cluster.Client(t, cluster.Admin()).Admin().RotateKeys(ctx, false); err != nil {
		t.Fatal(err)
	}
	fulfilAll()

	if value, err := client.Get(ctx, "site-7/seats"); string(value.Contents) != "111" {
		t.Errorf("the site has %q seats (%v), want 111", value.Contents, err)
	}

	// An order that was edited after it was fulfilled is turned away.
	orders[0].Seats = 2
	if verdict, err := Fulfil(ctx, client, orders[0]); verdict.Outcome != ledgerlock.Reused {
		t.Errorf("%s (%v)", verdict, err)
	}
}
