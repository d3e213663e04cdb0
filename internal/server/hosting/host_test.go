package hosting

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv/envtest"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestASavedMapIsLoadedUnlessItIsDamaged(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		must.Equal(t, must.Get(LoadMap(r.Dir)), nil)
		must.Do(New(Config{Env: r.Env, LogDir: r.Dir}).saveMap(r.Map()))
		must.Equal(t, proto.Equal(must.Get(LoadMap(r.Dir)), r.Map()), true)
		data := must.Get(host.ReadFile(r.Dir, mapFile))
		data[len(data)-1] ^= 1
		must.Do(host.WriteFile(r.Dir, mapFile, data))
		must.Equal(t, proto.Equal(must.Get(LoadMap(r.Dir)), r.Map()), true)
		must.Do(host.WriteFile(r.Dir, spareMapFile, data))
		must.Equal(t, must.Get(LoadMap(r.Dir)), nil)
	})
}

func TestANodeStopsOnlyForAFullDiskOrItsLastReplica(t *testing.T) {
	retries := func(replicas int, err error) (retried bool) {
		envtest.Run(t, func(r *envtest.Rig) {
			h := New(Config{Env: r.Env})
			h.failures.expect(replicas)
			retried = h.awaitRetry(r.Ctx, 1, err, time.Second)
			must.Equal(t, errors.Is(context.Cause(r.Ctx), err), !retried)
		})
		return retried
	}
	must.Equal(t, retries(2, syscall.EIO), true)
	must.Equal(t, retries(1, syscall.EIO), false)
	must.Equal(t, retries(2, syscall.ENOSPC), false)
}

func TestAReplicaThatReturnsGetsANewStore(t *testing.T) {
	for added, want := range []string{"shard-7", "shard-7-v1"} {
		must.Equal(t, storeName(&pb.Promise{Shard: 7, Replica: pb.ReplicaID(uint64(added), 3)}), want)
		must.Equal(t, fmt.Sprint(shardOfStore(want)), "7 true")
	}
	must.Equal(t, fmt.Sprint(shardOfStore(ballastFile)), "0 false")
}
