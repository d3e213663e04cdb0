// Package ledger is a shard's state machine. verdict.go has the rules that decide a transaction.
//
// Apply is deterministic: it reads no clock and does no I/O but through its store, so every replica
// decides alike. The costly checks that need no state are made once, before the log, by Admit.
package ledger

import (
	"fmt"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Ledger is one replica's view of its shard. The replica's goroutine calls Apply; any goroutine may call the rest.
type Ledger struct {
	info    *pb.ShardInfo // This is the shard as it was when the replica joined.
	shard   uint32        // Statements name this shard.
	store   *store.Store
	roots   seal.Roots
	state   atomic.Pointer[state]
	oldKeys oldKeys
	doubts  store.Doubts
	// term is that of the last entry, and termStart is the first entry of that term which this ledger has applied.
	term      uint64
	termStart atomic.Uint64
}

// state is never changed, only replaced.
type state struct {
	*pb.ShardState
	secret, active, next *seal.MasterKey // These are nil before the first rotation.
}

const stateName = "shard"

// Open reads a shard's state from its store. An empty store gives a new shard.
func Open(info *pb.ShardInfo, s *store.Store, roots seal.Roots) (*Ledger, error) {
	l := &Ledger{info: info, shard: info.Id, store: s, roots: roots}
	stored, err := s.Value(stateName)
	if err != nil {
		return nil, err
	}
	if l.doubts, err = s.Doubts(); err != nil {
		return nil, err
	}
	shard := firstState(info)
	if stored != nil {
		if shard.Reset(); shard.UnmarshalVT(stored) != nil {
			return nil, fmt.Errorf("%w: the shard's state is malformed", store.ErrCorrupt)
		}
	}
	return l, l.use(shard)
}

func (l *Ledger) save(shard *pb.ShardState) error {
	data, err := shard.MarshalVT()
	if err != nil {
		return err
	}
	l.store.SetValue(stateName, data)
	return l.use(shard)
}

// Position is where a request stands in the log.
type Position struct {
	Index      uint64
	TimeMillis int64
	Place      wal.Place // This is where the request lies on this node's disk.
	Checksum   uint32    // This is the checksum of the request at that place.
}

// Result is the answer to a request.
type Result struct {
	Status pb.Reply_Status
	Detail string
	// Statement is to be attested, unless its Kind is zero.
	Statement proof.Statement
	// Object is the object as the request left it.
	Object store.Object
	// Committed is set if this very request moved the head.
	Committed bool
	// Readmit is set if the keys rotated, or the shard split, after the request was admitted. Nothing was decided.
	Readmit bool
	// LastOpen is the fence of the caller's last Open, if the request is an Open, or of the Open that has overtaken a commit. Otherwise it is zero.
	LastOpen proof.Writer
	// Shard is the shard as the request left it.
	Shard Snapshot
}

// Apply answers a request at its position. Encoded is the request as it stands in the log, if it is there.
// An error means that this replica can't go on; it never decides differently from its peers.
func (l *Ledger) Apply(request *pb.Request, encoded []byte, at Position, result *Result) (err error) {
	*result = Result{}
	defer func() { result.Shard = l.Snapshot() }()
	if loss := l.info.Loss; loss != nil {
		if early, err := l.enter(loss, l.info.Id, l.info.First, l.info.AsMade().Last, at.Index, encoded != nil); early || err != nil {
			result.Status, result.Detail = pb.Reply_UNAVAILABLE, heldDetail
			return err
		}
	}
	s := l.state.Load()
	if keyring := request.GetInstallKeys(); keyring != nil {
		return l.rotate(s, keyring, at)
	}
	if call := request.GetRelease(); call != nil {
		return l.release(s, call)
	}
	if call := request.GetRetain(); call != nil {
		return l.retain(s, call, at)
	}
	if call := request.GetSplit(); call != nil {
		return l.split(s, call)
	}
	if request.IsBan() {
		return l.ban(s, request.GetList(), result)
	}
	if request.GetRestate() != nil {
		return l.restate(s, at)
	}
	if request.GetProbe() != nil {
		result.Readmit = s.disowns(request)
		result.Status, result.Detail = s.refuses(result.Readmit)
		return nil
	}
	if request.GetCommit() != nil && encoded != nil {
		if s, err = l.noteUse(s); err != nil {
			return err
		}
	}
	if err := l.find(s, request.Object, result); err != nil || result.Status != pb.Reply_OK {
		return err
	}
	if request.Growth != nil && encoded != nil {
		if err := l.saveGrowth(request.Growth, at); err != nil {
			return err
		}
	}
	d := decision{l, s, request.Object, at, result}
	seen, err := d.judge(request)
	if err != nil {
		return err
	}
	if seen != inChain {
		return d.diverged(request, seen)
	}
	if len(l.doubts) > 0 {
		defer d.withholdDoubtfulHead(request)
	}
	switch call := request.Call.(type) {
	case *pb.Request_Commit:
		return d.commit(request, encoded)
	case *pb.Request_Resolve:
		return d.resolve(proof.ID(call.Resolve.Id))
	case *pb.Request_Lookup:
		_, err = d.lookup(proof.ID(call.Lookup.Id))
		return err
	case *pb.Request_Open:
		return d.open(request)
	case *pb.Request_Read:
		d.state(proof.State, proof.ID(call.Read.Nonce))
	}
	return nil
}

// withholdDoubtfulHead takes back the answer to a read or an Open, if a salvage or a restore can't vouch that the object's head is its last version.
// It changes nothing in the store, and commits are decided as ever.
func (d decision) withholdDoubtfulHead(request *pb.Request) {
	if (request.GetRead() != nil || request.GetOpen() != nil) && d.ledger.doubts.Cover(d.object, &d.Object) {
		d.Statement, d.Status = proof.Statement{}, pb.Reply_DAMAGED
		d.Detail = fmt.Sprintf("a salvage or a restore can't vouch for the head of %q, so version %d may not be its last. Commit its contents again", d.object, d.Object.Head.Version)
	}
}

// find starts a result with an object as it stands, or with the reason why the shard can't serve it.
func (l *Ledger) find(s *state, object string, result *Result) (err error) {
	if result.Object, err = l.store.Object(object); err != nil {
		return err
	}
	s.fence(&result.Object.Fence)
	result.Readmit = object != "" && !s.covers(result.Object.Locator())
	result.Status, result.Detail = s.refuses(result.Readmit)
	return nil
}

// refuses says why the shard can't serve a request at all.
func (s *state) refuses(disowned bool) (pb.Reply_Status, string) {
	switch {
	case s.Alarm != "":
		return pb.Reply_HALTED, s.Alarm
	case s.Held:
		return pb.Reply_UNAVAILABLE, heldDetail
	case s.Keyring == nil:
		return pb.Reply_UNAVAILABLE, "the shard has no keys yet"
	case disowned:
		return pb.Reply_UNAVAILABLE, "the object belongs to another shard"
	}
	return pb.Reply_OK, ""
}

func (s *state) owns(object string) bool { return s.covers(proof.Locate(object)) }

func (s *state) covers(locator uint64) bool { return s.First <= locator && locator <= s.Last }

// Hint answers a Prepare from what this replica has applied, which may be behind.
func (l *Ledger) Hint(request *pb.Request, result *Result) (err error) {
	result.Shard = l.Snapshot()
	s := result.Shard.state
	if err = l.find(s, request.Object, result); s.Epoch < l.info.Loss.GetEpoch() {
		result.Status, result.Detail = pb.Reply_UNAVAILABLE, heldDetail
	}
	return err
}

// InMemory reports whether Hint would answer for an object without the disk.
func (l *Ledger) InMemory(object string) bool { return l.store.InMemory(object) }

// Alarm is why the shard has halted, or empty.
func (l *Ledger) Alarm() string { return l.state.Load().Alarm }
