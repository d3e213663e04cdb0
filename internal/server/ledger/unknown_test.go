package ledger

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestUnknownFieldsThatAnEarlierReleaseLoggedAreNotServed(t *testing.T) {
	s := newShard(t)
	logged := must.Get(s.Admit(s.commit(tx{id: 1, contents: "first", by: "1a", replacing: "0-"}), gate))
	logged.GetCommit().Expected.ProtoReflect().SetUnknown([]byte{0xa3, 0x06, 0xac, 0x06}) // This group ends with another field's tag.
	must.Do(s.apply(logged))
	reply := new(pb.Reply)
	must.Do(s.History(gate.Cluster, object, &pb.Read{Limit: 1, Contents: true}, 1, reply))
	must.Equal(t, len(reply.Contents[0].Transaction.Expected.ProtoReflect().GetUnknown()), 0)
}
