package ledger

import (
	"cmp"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/storetest"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const object = "config"

var (
	now    = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	signer = must.Get(must.Get(pki.NewIssuer(now)).Issue(pki.Identity{Role: pki.Signer, Name: "node-1"}, now))
	gate   = &AdmitEnv{Cluster: signer.CA.Cluster, Verifier: proof.NewVerifier(signer.CA), LatestID: func() int64 { return proof.LatestID(now.UnixMilli(), 0) }}
	roots  = seal.RootKeys{{1}}
)

// shard is a ledger with no log around it. Each request is an entry, and its answer is a line of text.
type shard struct {
	*Ledger
	t       *testing.T
	fs      vfs.FS
	index   uint64
	after   func(*shard) // runs after each entry
	keyring *pb.Keyring
	issued  map[uint64]seal.Keys // the object's keys, by their active generation
	decoder pb.RequestDecoder
	last    Result
}

// newShard returns a shard at key generation 1.
func newShard(t *testing.T) *shard {
	s := &shard{t: t, fs: vfs.NewMem(), after: func(*shard) {}, issued: map[uint64]seal.Keys{}}
	s.openStore()
	t.Cleanup(func() { must.Do(s.store.Close()) })
	s.rotate(false)
	return s
}

func (s *shard) openStore() {
	state := must.Get(store.Open(storetest.Config(s.fs)))
	s.Ledger = must.Get(Open(&pb.ShardInfo{Id: 1, Last: math.MaxUint64}, state, roots))
}

func (s *shard) checkpoint() { must.Do(s.store.Checkpoint()()) }

func (s *shard) restart() {
	s.checkpoint()
	must.Do(s.store.Close())
	s.openStore()
}

// script runs steps twice: with all records in memory, and with all of them read back from the disk.
func script(t *testing.T, steps func(*shard)) {
	t.Run("in memory", func(t *testing.T) { steps(newShard(t)) })
	t.Run("restarting", func(t *testing.T) {
		s := newShard(t)
		s.after = (*shard).restart
		steps(s)
	})
}

// apply makes an entry of a request that has been admitted.
func (s *shard) apply(logged *pb.Request) error {
	encoded := must.Get(logged.MarshalVT())
	request := must.Get(s.decoder.Decode(encoded))
	s.index++
	s.store.Begin(store.Point{Index: s.index, Term: 1})
	err := s.Apply(request, encoded, Position{Index: s.index, TimeMillis: int64(s.index)}, &s.last)
	if err == nil {
		s.after(s)
	}
	return err
}

func install(keyring *pb.Keyring) *pb.Request {
	return &pb.Request{Call: &pb.Request_InstallKeys{InstallKeys: keyring}}
}

func (s *shard) rotate(emergency bool) {
	s.keyring = control.Rotation(s.keyring, roots, emergency).Rotate.To
	must.Do(s.apply(install(s.keyring)))
	s.issued[s.keyring.Active] = must.Get(seal.KeysOf(s.Keys(object, now)))
}

// edit changes the shard's state as no request yet can.
func (s *shard) edit(change func(*pb.ShardState)) {
	state := s.state.Load().CloneVT()
	change(state)
	s.index++
	s.store.Begin(store.Point{Index: s.index, Term: 1})
	must.Do(s.save(state))
}

// ask admits and applies a request.
func (s *shard) ask(request *pb.Request) string {
	logged, err := s.Admit(request, gate)
	if err != nil {
		return "not admitted: " + err.Error()
	}
	must.Do(s.apply(cmp.Or(logged, request)))
	return s.describe(request.GetCommit())
}

func (s *shard) describe(t *pb.Transaction) (answer string) {
	st := &s.last.Statement
	switch {
	case s.last.Status != pb.Reply_OK && st.Kind == 0:
		return s.last.Status.String()
	case s.last.Readmit:
		return "readmit"
	case st.Kind == 0:
		return "no verdict"
	case t != nil && !st.Concerns(proof.HashOf(t.Digest), proof.HashOf(t.Change)):
		answer = "reused: "
	}
	switch st.Kind {
	case proof.Receipt:
		return answer + fmt.Sprintf("v%d under key %d", st.Head.Version, st.KeyGeneration)
	case proof.Closure:
		return answer + "closed " + st.Reason.String()
	case proof.Refusal:
		return answer + fmt.Sprintf("refused %d %s", st.Attempt, st.Reason)
	}
	return fmt.Sprintf("head v%d, fence %d%c", st.Head.Version, st.Fence.Number, cmp.Or(st.Fence.Nonce, '-'))
}

// want checks the answer to a request, and returns its statement.
func (s *shard) want(request *pb.Request, answer string) proof.Statement {
	s.t.Helper()
	must.Equal(s.t, s.ask(request), answer)
	return s.last.Statement
}

// writer reads a generation such as "2b": number 2, with the nonce b. "0-" is the fence of a new object.
func writer(name string) *pb.Writer {
	switch name {
	case "":
		return nil
	case "0-":
		return new(pb.Writer)
	}
	return &pb.Writer{Number: uint64(name[0] - '0'), Nonce: uint64(name[1])}
}

// id is dated n milliseconds from now.
func id(n int) []byte {
	made := proof.NewID(now.Add(time.Duration(n) * time.Millisecond))
	copy(made[6:], []byte{0x70, 0, 0x80, 0, 0, 0, 0, 0, 0, 0})
	return made[:]
}

// tx describes a transaction.
type tx struct {
	id               int
	attempt          uint32
	contents, change string
	on               uint64 // the expected version
	by, replacing    string // writers
	keys             uint64 // the active generation of the client's keys; 0 means the shard's
}

func (s *shard) commit(x tx) *pb.Request {
	keys := s.issued[cmp.Or(x.keys, s.keyring.Active)]
	t := &pb.Transaction{Id: id(x.id), Attempt: x.attempt, Expected: &pb.Head{Version: x.on}, Writer: writer(x.by), Replaces: writer(x.replacing)}
	keys.Seal(t, object, []byte(x.contents), new(seal.Scratch))
	if x.change != "" {
		change := keys.Secret.Salt(object, proof.ID(t.Id)).ChangeDigest([]byte(x.change))
		t.Change = change[:]
	}
	return &pb.Request{Object: object, Call: &pb.Request_Commit{Commit: t}}
}

func open(by, replacing string) *pb.Request {
	return &pb.Request{Object: object, Call: &pb.Request_Open{Open: &pb.Open{Writer: writer(by), Replaces: writer(replacing), Nonce: id(0)}}}
}

func resolve(n int) *pb.Request {
	return &pb.Request{Object: object, Call: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: id(n)}}}
}

func lookup(n int) *pb.Request {
	return &pb.Request{Object: object, Call: &pb.Request_Lookup{Lookup: &pb.Lookup{Id: id(n)}}}
}

func read() *pb.Request {
	return &pb.Request{Object: object, Call: &pb.Request_Read{Read: &pb.Read{Nonce: id(0)}}}
}

// evidence is the exported proof of a statement.
func evidence(st proof.Statement) *pb.Request {
	p := &pb.Proof{Statement: st.Encode(gate.Cluster), Certificate: signer.Certificate.Raw, Format: proof.Format}
	proof.Attest(signer, []*pb.Proof{p})
	return &pb.Request{Object: object, Call: &pb.Request_Evidence{Evidence: p}}
}
