package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestRotationsAreStatedAtTheirOwnEntries(t *testing.T) {
	script(t, func(s *shard) { // generation 1 starts at entry 1
		reply := new(pb.Reply)
		commit := func(version int, answer string) {
			receipt := s.want(s.commit(tx{id: version, on: uint64(version - 1), by: "1a", replacing: "0-"}), answer)
			reply.Proofs = append(reply.Proofs, &pb.Proof{Statement: receipt.Encode(gate.Cluster)})
		}
		commit(1, "v1 under key 1")
		commit(2, "v2 under key 1")
		s.rotate(false) // entry 4
		s.rotate(true)
		commit(3, "v3 under key 4")
		must.Do(s.apply(install(s.keyring))) // a repeat moves nothing

		request := read()
		request.GetRead().Rotations = true
		must.Do(s.Rotations(gate.Cluster, request, reply))
		var said []string
		for _, p := range reply.Proofs[3:] {
			r := must.Get(proof.Parse(p.Statement, gate.Cluster))
			must.Equal(s.t, r.Object, object)
			said = append(said, fmt.Sprint(map[proof.Kind]string{proof.Activation: "+", proof.Retirement: "-"}[r.Kind], r.KeyGeneration, "@", r.Index))
		}
		must.Equal(s.t, strings.Join(said, " "), "+1@1 -1@4 +4@5")
	})
}
