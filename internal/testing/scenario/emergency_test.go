package scenario

import (
	"context"
	"testing"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnEmergencyRotationIsMadeOnceHoweverManyPlainOnesGetInFirst(t *testing.T) {
	c := newCluster(t)
	rotate := func(from uint64, emergency bool) uint64 {
		request := &pb.Request{Call: &pb.Request_RotateKeys{RotateKeys: &pb.RotateKeys{From: from, Emergency: emergency}}}
		return c.send(adminID, c.b, request).wait().GetControl().GetKeyring().GetActive()
	}
	seen := rotate(0, false)
	must.Equal(t, rotate(rotate(seen, false), false), seen+2)
	for range 2 {
		must.Equal(t, rotate(seen, true), seen+4)
	}
	listed := 0
	c.asAdmin(func(ctx context.Context, client *admin.Client) {
		for e, err := range client.Log(ctx, admin.LogQuery{}) {
			if must.Do(err); e.Action == "rotated_keys" {
				listed++
			}
		}
	})
	must.Equal(t, listed, 3)
}
