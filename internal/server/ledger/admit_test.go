package ledger

import (
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const elevenMinutes = 11 * 60 * 1000

func TestBadRequestIsNotAdmitted(t *testing.T) {
	s := newShard(t)
	for cause, change := range map[string]func(*pb.Transaction){
		"not a UUIDv7":             func(t *pb.Transaction) { t.Id = t.Id[1:] },
		"ahead of the authority's": func(t *pb.Transaction) { t.Id = id(elevenMinutes) },
		"hash is malformed":        func(t *pb.Transaction) { t.Expected.Hash = []byte{1} },
		"no writer generation":     func(t *pb.Transaction) { t.Writer = nil },
		"one above the fence":      func(t *pb.Transaction) { t.Writer.Number = math.MaxUint64 },
		"one or two wraps":         func(t *pb.Transaction) { t.Wraps = nil },
		"by rising generation":     func(t *pb.Transaction) { t.Wraps[0], t.Wraps[1] = t.Wraps[1], t.Wraps[0] },
		"key wrap is malformed":    func(t *pb.Transaction) { t.Wraps[1].DataKey = nil },
		"contents do not open":     func(t *pb.Transaction) { t.Ciphertext[0]++ },
		"do not have the digest":   func(t *pb.Transaction) { t.Digest[0]++ },
	} {
		request := s.commit(tx{id: 1, by: "1a", replacing: "0-"})
		change(request.GetCommit())
		_, err := s.Admit(request, gate)
		must.Fail(t, err, cause)
	}
	for _, request := range []*pb.Request{open("1a", "2b"), open("3a", "1a"), open("", ""), resolve(elevenMinutes), {Object: object}} {
		if _, err := s.Admit(request, gate); err == nil {
			t.Errorf("admitted %v", request)
		}
	}
}

func TestClientCannotChooseItsBinding(t *testing.T) {
	s := newShard(t)
	request := s.commit(tx{id: 1, by: "1a", replacing: "0-"})
	request.GetCommit().Binding = request.GetCommit().Digest
	must.Equal(t, s.want(request, "v1 under key 1").Binding, proof.Binding(gate.Cluster, object, request.GetCommit()))
}

func TestVerdictIsGivenWhateverTheLeadersClockSays(t *testing.T) {
	s := newShard(t)
	request := s.commit(tx{id: 1, by: "1a", replacing: "0-"})
	s.want(request, "v1 under key 1")
	behind := *gate
	behind.LatestID = func() int64 { return proof.LatestID(now.AddDate(-1, 0, 0).UnixMilli(), 0) }
	must.Get(s.Admit(request, &behind))
	must.Get(s.Admit(resolve(1), &behind))
}

// Whatever a client sends, no replica stops, the shard doesn't halt, and nothing goes back.
func FuzzRequests(f *testing.F) {
	// The keys differ from run to run, so the fuzzer also says whether a commit gets a good seal.
	commit := &pb.Transaction{Id: id(2), Expected: &pb.Head{Version: 1}, Writer: writer("1a"), Wraps: []*pb.Wrap{{Generation: 1}}}
	for _, r := range []*pb.Request{
		{Call: &pb.Request_Commit{Commit: commit}, Seen: &pb.Head{}}, open("2b", "1a"), resolve(2), lookup(1), evidence(proof.Statement{}),
		{Call: &pb.Request_Read{Read: &pb.Read{Nonce: id(0), From: 1, Limit: 9, Contents: true}}},
	} {
		f.Add(must.Get(r.MarshalVT()), true)
	}
	f.Fuzz(func(t *testing.T, data []byte, sealed bool) {
		request := new(pb.Request)
		if request.UnmarshalVT(data) != nil || request.GetInstallKeys() != nil { // only nodes may send that
			return
		}
		s := newShard(t)
		receipt := s.want(s.commit(tx{id: 1, by: "1a", replacing: "0-"}), "v1 under key 1")
		request.Object = object
		if tx, keys := request.GetCommit(), s.issued[1]; sealed && len(tx.GetId()) == len(proof.ID{}) {
			keys.Seal(tx, object, tx.Ciphertext, new(seal.Scratch))
		}
		first := s.ask(request)
		must.Equal(t, s.ask(request), first)
		if r := request.GetRead(); r != nil {
			must.Do(s.History(gate.Cluster, object, r, 1, new(pb.Reply)))
		}
		must.Equal(t, s.want(lookup(1), "v1 under key 1"), receipt)
		if o := s.last.Object; o.Head.Version < 1 || o.Head.Version > 2 || o.Fence.Number < 1 || o.Fence.Number > 2 {
			t.Fatalf("one request took the object to %+v", o)
		}
	})
}
