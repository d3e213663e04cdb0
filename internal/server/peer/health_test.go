package peer

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv/envtest"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnEchoIsAnAnswerOnlyOnceThisNodesOwnConnectionHasHadOne(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		p := New(r.Env, &pb.NodeInfo{Id: 2}, nil, nil, nil)
		echoCounts := func() bool {
			r.Sleep(2 * r.Election)
			must.Do(p.hearHealth(must.Get((&pb.HealthReport{EchoUs: 1}).MarshalVT())))
			return p.AnsweredWithin(r.Election)
		}
		must.Equal(t, echoCounts(), false)
		p.raftAnswered(true)
		must.Equal(t, echoCounts(), true)
	})
}
