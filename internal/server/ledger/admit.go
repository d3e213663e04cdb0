package ledger

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// ErrAhead means that a request names keys that this shard doesn't have yet. It waits, with no verdict.
var ErrAhead = errors.New("the request is sealed under a key generation that is not active yet")

// ErrRewrap means that a provisional transaction was overtaken by a rotation, or has overtaken one.
// Its client gets keys, and no verdict.
var ErrRewrap = errors.New("the request must be wrapped for the active key generation")

var errReplaced = errors.New("the client has keys from a later restore of this cluster, which may have decided the ID: this one must be stopped for good")

// AdmitEnv is what admission needs from the node.
type AdmitEnv struct {
	Cluster  pki.ClusterID
	Verifier *proof.Verifier
	LatestID func() int64 // This returns the latest date that an ID may have. See proof.LatestID.
}

// Admit checks a request, since a client may send anything, and returns the form in which it enters
// the log. That is nil for a request that changes nothing: it only waits for a new entry.
// An error is never a verdict.
func (l *Ledger) Admit(request *pb.Request, env *AdmitEnv) (*pb.Request, error) {
	return l.AdmitWith(new(Scratch), request, env)
}

// AdmitWith is Admit without allocation for a commit or a read. Its result is valid until the scratch space is used again.
func (l *Ledger) AdmitWith(scratch *Scratch, request *pb.Request, env *AdmitEnv) (*pb.Request, error) {
	request.DropUnknown()
	switch call := request.Call.(type) {
	case *pb.Request_Commit:
		return l.admitCommit(scratch, request, env)
	case *pb.Request_Read:
		return nil, checkNonce(call.Read.GetNonce())
	case *pb.Request_List:
		return l.admitBan(call.List)
	}
	logged := &pb.Request{Object: request.Object, Call: request.Call}
	if seen := proof.HeadOf(request.Seen); seen != (proof.Head{}) {
		logged.Seen, logged.SeenEpoch = seen.Message(), request.SeenEpoch
	}
	switch call := request.Call.(type) {
	case *pb.Request_Resolve:
		if request.KeyGeneration > uint64(l.Generation())+GenerationGap {
			return nil, errReplaced // A commit under such keys is ahead of this shard, and waits.
		}
		return logged, l.checkID(request.Object, call.Resolve.GetId(), env)
	case *pb.Request_Open:
		logAuthor(logged, request.Caller)
		return logged, errors.Join(checkNonce(call.Open.GetNonce()), checkSuccessor(call.Open.GetReplaces(), call.Open.GetWriter()))
	case *pb.Request_Evidence:
		s, verified, err := l.checkEvidence(call.Evidence, env)
		if err == nil && s.Object != request.Object {
			err = errors.New("the evidence is about another object")
		}
		if err != nil {
			return nil, err
		}
		logged.SeenEpoch = s.Epoch
		logged.Seen, logged.Call = s.Head.Message(), &pb.Request_Evidence{Evidence: loggedEvidence(call.Evidence, &s, verified)}
		return logged, nil
	case *pb.Request_InstallKeys, *pb.Request_Retain, *pb.Request_Release, *pb.Request_Split, *pb.Request_Restate:
		return logged, nil
	case *pb.Request_Lookup:
		_, err := proof.IDOf(call.Lookup.GetId())
		return nil, err
	case *pb.Request_Probe:
		return nil, nil
	}
	return nil, errors.New("a shard does not answer this call")
}

// Scratch is the memory that admitting a commit needs. The zero value is ready.
type Scratch struct {
	admission
	opened []byte // The contents are opened only to be checked.
}

// admission is a commit as it enters the log.
type admission struct {
	request           pb.Request
	seen              pb.Head
	commit            pb.Request_Commit
	transaction       pb.Transaction
	wraps             [2]*pb.Wrap
	dropped           [2]pb.Wrap
	hashes            [2]proof.Hash
	seenHash, binding proof.Hash
}

// admitCommit checks that the wrap for the active generation opens the contents, and keeps that wrap alone.
func (l *Ledger) admitCommit(scratch *Scratch, request *pb.Request, env *AdmitEnv) (*pb.Request, error) {
	object, t := request.Object, request.GetCommit()
	if err := checkShape(t); err != nil {
		return nil, err
	}
	if err := l.checkID(object, t.Id, env); err != nil {
		return nil, err
	}
	s, a := l.state.Load(), &scratch.admission
	a.request = pb.Request{}
	active, admitted := s.generation(), &a.transaction
	*admitted = pb.Transaction{
		Id: t.Id, Attempt: t.Attempt, Digest: t.Digest, Change: t.Change, Expected: t.Expected,
		Writer: t.Writer, Replaces: t.Replaces, Wraps: a.wraps[:len(t.Wraps)], Ciphertext: t.Ciphertext,
		PlainSize: t.PlainSize, PlainHash: t.PlainHash, AllowsDifferences: t.AllowsDifferences,
	}
	for i, w := range t.Wraps {
		if a.wraps[i] = w; proof.KeyGeneration(w.Generation) != active {
			a.hashes[i] = proof.WrapHash(w)
			a.dropped[i].Generation, a.dropped[i].Hash, a.wraps[i] = w.Generation, a.hashes[i][:], &a.dropped[i]
		}
	}
	a.binding = proof.Binding(env.Cluster, object, admitted)
	a.request.Object, a.request.Call, a.commit.Commit, admitted.Binding = object, &a.commit, admitted, a.binding[:]
	logAuthor(&a.request, request.Caller)
	if b := request.Beginning; b != nil {
		a.request.Beginning = &pb.Writer{Epoch: b.Epoch, Number: b.Number}
		a.request.Directory = request.Directory
	}
	a.request.WouldReseal = request.WouldReseal
	switch seen := proof.HeadOf(request.Seen); {
	case seen == proof.Head{}:
	case seen == proof.HeadOf(t.Expected): // The disk bounds the rate. See journal/shorter-commits.md.
		a.request.SeenIsExpected, a.request.SeenEpoch = true, request.SeenEpoch
	default:
		a.seenHash, a.request.SeenEpoch = seen.Hash, request.SeenEpoch
		a.seen.Version, a.seen.Hash, a.request.Seen = uint64(seen.Version), a.seenHash[:], &a.seen
	}
	if seal.IsProvisional(t) && l.skipsSecondWrap(s, t) {
		return nil, ErrRewrap
	}
	if retired(t, active) {
		dropContents(admitted)
		return &a.request, nil // The request can't commit, but its ID may have a verdict.
	}
	if seal.IsProvisional(t) && (t.Wraps[1].Generation == uint64(active) || t.Wraps[0].Generation == s.Keyring.GetNext()) {
		return nil, ErrRewrap
	}
	if seal.WrapFor(t, active) == nil {
		return nil, ErrAhead
	}
	opened, err := seal.Check(scratch.opened, t, object, active, s.active.ObjectKey(object), s.secret.ObjectSecret(object))
	scratch.opened = opened
	return &a.request, err
}

func dropContents(t *pb.Transaction) { t.Ciphertext, t.PlainSize, t.PlainHash = nil, 0, nil }

func checkShape(t *pb.Transaction) error {
	optionalHash := func(b []byte) bool { return len(b) == 0 || !proof.HashOf(b).IsZero() }
	switch {
	case proof.HashOf(t.GetDigest()).IsZero() || !optionalHash(t.Change) || !optionalHash(t.Expected.GetHash()):
		return errors.New("a digest or hash is malformed")
	case !optionalHash(t.PlainHash) || seal.IsCompressed(t) != (len(t.PlainHash) > 0):
		return errors.New("compressed contents need both their size and the hash of their plain form")
	case len(t.Ciphertext)-seal.Overhead > seal.PlainSize(t):
		return errors.New("compressed contents must be no larger than the plain ones")
	case t.Writer.GetNumber() == 0:
		return errors.New("the transaction has no writer generation")
	case len(t.Wraps) == 0 || len(t.Wraps) > 2 || len(t.Wraps) == 2 && t.Wraps[0].Generation >= t.Wraps[1].Generation:
		return errors.New("a transaction has one or two wraps, by rising generation")
	}
	for _, w := range t.Wraps {
		if w.Generation == 0 || len(w.DataKey) != seal.KeySize+seal.Overhead || len(w.Hash) != 0 {
			return errors.New("a key wrap is malformed")
		}
	}
	if t.Replaces != nil {
		return checkSuccessor(t.Replaces, t.Writer)
	}
	return nil
}

// checkSuccessor keeps a fence from falling, and from jumping to where it could rise no more.
func checkSuccessor(replaces, writer *pb.Writer) error {
	if writer.GetNumber() == 0 || writer.Number != replaces.GetNumber()+1 || writer.Epoch != replaces.GetEpoch() {
		return errors.New("a new writer generation must be one above the fence that it replaces")
	}
	return nil
}

func checkNonce(nonce []byte) error {
	if len(nonce) != len(proof.ID{}) {
		return fmt.Errorf("a nonce has %d bytes", len(proof.ID{}))
	}
	return nil
}

// checkID refuses a new ID from the future. One with a record is always answered, whatever the clock says.
func (l *Ledger) checkID(object string, encoded []byte, env *AdmitEnv) error {
	id, err := proof.IDOf(encoded)
	if err != nil || id.Time().UnixMilli() <= env.LatestID() {
		return err
	}
	if record, err := l.store.ByID(object, id); err != nil || record.Kind != 0 {
		return nil // If the store has failed, Apply will find that.
	}
	return fmt.Errorf("the ID is dated %s, over %s ahead of the authority's clock", id.Time().UTC().Format(time.RFC3339), proof.MaxIDLead)
}
