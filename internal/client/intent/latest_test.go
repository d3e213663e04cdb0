package intent

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestTheLatestProofOfEachShardOutlastsItsProcess(t *testing.T) {
	w := machine.NewWorld(t, 1)
	keep := func(d *Directory, kind proof.Kind, shard uint32, index uint64) {
		s := &proof.Statement{Kind: kind, Object: fmt.Sprint(object, index), Shard: shard, Index: index, Head: head(1)}
		p := &pb.Proof{Signer: proof.SignerID(certificate)}
		if kind == proof.Closure {
			s.Reason = proof.Resolved
			p.Statement = s.Encode(cluster)
			d.KeepDecision(s, p, certificate)
		} else {
			p.Statement = s.Encode(cluster)
			d.Heads(s.Object).Prove(s, proof.Head{}, 0, p, certificate)
		}
	}
	run(t, w, func(p *machine.Process) {
		disk := w.NewDisk("state")
		first := open(p, disk)
		check(t, first.Ready(ctx))
		keep(first, proof.State, 1, 5)
		keep(first, proof.State, 2, 9)
		keep(first, proof.State, 2, 8)
		check(t, first.Close())
		second := open(p, disk)
		check(t, second.Ready(ctx))
		keep(second, proof.Closure, 1, 7)
		keep(second, proof.Closure, 1, 6)
		keep(second, proof.Closure, 2, 4)
		check(t, second.Close())

		var got []string
		for _, shown := range open(p, disk).LatestProofs(ctx) {
			s, err := proof.Parse(shown.Statement, cluster)
			check(t, err)
			got = append(got, fmt.Sprintf("%d/%d %s", s.Shard, s.Index, shown.Certificate))
		}
		if want := "[1/7 certificate 2/9 certificate]"; fmt.Sprint(got) != want {
			t.Errorf("the latest proofs are %v, want %s", got, want)
		}
	})
}
