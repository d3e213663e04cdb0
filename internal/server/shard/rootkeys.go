package shard

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// rootsNeeded is which root keys a replica needs. A restart replays its log from its last checkpoint,
// so it needs an old key until a checkpoint has passed the last entry that did.
type rootsNeeded struct {
	store    *store.Store
	needs    []string // It needs these as of the last entry applied.
	revision uint64   // This is the last change of the root key that it has completed.
	index    uint64   // This is the entry at which it did so.

	// sole is the root key that all keys in its state are under, or nothing if there are several.
	// No entry after soleAfter has brought a key under another.
	sole      string
	soleAfter uint64
}

// rootSightings counts the times that a node's replicas have met a key under another root key than the last.
type rootSightings struct {
	mu    sync.Mutex
	last  string
	count uint64
}

func (s *rootSightings) note(roots []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, root := range roots {
		if s.last != "" && root != s.last {
			s.count++
		}
		s.last = root
	}
}

func (s *rootSightings) total() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.count
}

// rootsIn returns the root keys that the keys in a request are under. It may be nil.
func rootsIn(request *pb.Request) (roots []string) {
	call := request.GetControl()
	for _, k := range []*pb.Keyring{request.GetInstallKeys(), call.GetRotate().GetTo(), call.GetRewrapped()} {
		roots = append(roots, seal.RootOf(k.GetSecret()), seal.RootOf(k.GetActiveKey()), seal.RootOf(k.GetNextKey()))
	}
	return append(roots, seal.RootOf(call.GetIssuer().GetKey().GetWrapped()))
}

// BringsOtherRoot reports whether an encoded request has a key under any root key but one.
func BringsOtherRoot(encoded []byte, root string) bool {
	request, _ := new(pb.RequestDecoder).Decode(encoded) // Applying it reports any error.
	return slices.ContainsFunc(rootsIn(request), func(id string) bool { return id != "" && id != root })
}

// distinct returns some IDs in order, each once, and without the empty one.
func distinct(lists ...[]string) []string {
	return slices.Compact(slices.DeleteFunc(slices.Sorted(slices.Values(slices.Concat(lists...))), func(id string) bool { return id == "" }))
}

// noteSoleRoot follows an entry with a request, or the opening of the store, which has neither.
func (m *machine) noteSoleRoot(r *rootsNeeded, index uint64, request *pb.Request) {
	held := distinct(r.needs, []string{seal.RootOf(m.Shard.control.Load().GetIssuer().GetWrapped())})
	met := distinct(held, rootsIn(request))
	m.set.sightings.note(met)
	if r.soleAfter = index; len(held) == 1 {
		r.sole = held[0]
	}
	if old := m.roots.Load(); old != nil && index != 0 && old.sole == r.sole && len(met) == 1 {
		r.soleAfter = old.soleAfter
	}
}

// SoleRoot is what a node's replicas say of the root key together.
type SoleRoot struct {
	// Settled says that every replica's store has all keys under Root, and has passed each entry with a key under another.
	// Only Sightings holds without it.
	Settled bool
	// Root is noRoot if the node has no replica. It then can't know the root key in use, so it should keep no key at all.
	Root     string
	Revision uint64
	// First says that the cluster has had no other root key.
	First  bool
	Stores []*store.Store
	// Sightings rises whenever a replica meets a key under another root key than the last. The rest is no older than it.
	Sightings uint64
}

const noRoot = "none"

// SoleRoot returns that.
func (s *Set) SoleRoot() SoleRoot {
	sole := SoleRoot{Sightings: s.sightings.total()}
	unsettled := sole
	for g := range s.All() {
		r, replica := g.roots.Load(), g.replica.Load()
		if !g.Hosted() && replica == nil {
			continue
		}
		if r == nil || replica == nil || r.store != replica.CurrentStore() || r.sole == "" || r.store.Stored().Index < r.soleAfter {
			return unsettled
		}
		if sole.Stores != nil && (r.sole != sole.Root || r.revision != sole.Revision) {
			return unsettled
		}
		sole.Root, sole.Revision, sole.Stores = r.sole, r.revision, append(sole.Stores, r.store)
	}
	if sole.Stores == nil {
		s.sightings.note([]string{noRoot})
		sole.Root, sole.Sightings = noRoot, s.sightings.total()
	}
	sole.Settled, sole.First = true, sole.Stores != nil && sole.Revision == 0
	return sole
}

// noteRoots follows an entry that may have changed the keys. A replica that lacks a root key halts here.
func (m *machine) noteRoots(index uint64, request *pb.Request) error {
	r := rootsNeeded{store: m.store}
	keyring := m.Shard.control.Load().GetKeyring()
	if m.ledger != nil {
		keyring, r.needs = m.ledger.Installed(), m.ledger.Roots()
	} else if keyring != nil {
		r.needs = []string{control.Root(keyring)}
	} else if first := m.set.Map().Value(control.FirstRootName); first != nil {
		r.needs = []string{string(first)}
	}
	r.revision, r.index = keyring.GetRootRevision(), index
	if old := m.roots.Load(); old != nil && index != 0 && old.revision == r.revision {
		r.index = old.index
	}
	m.noteSoleRoot(&r, index, request)
	if replica := m.replica.Load(); replica != nil && index != 0 && (r.index == index || r.soleAfter == index && r.sole != "" && r.revision > 0) {
		replica.CheckpointSoon() // An admin is waiting to give up the old key.
	}
	m.roots.Store(&r)
	if err := m.set.RootKeys.Current().Require(r.needs...); err != nil {
		return fmt.Errorf("none of this node's root keys unwraps its keys: %w", err)
	}
	return nil
}

// noteRevision tells the scheduler how far a shard is with its keyring. It asks again at once, unless told to wait.
func noteRevision(l *ledger.Ledger, reply *pb.Reply) {
	installed := l.Installed()
	if reply.Revision = installed.GetRevision(); installed == nil && l.SplitChild() != 0 {
		reply.Status, reply.Detail = pb.Reply_BUSY, "the change of the root key waits for a split"
	}
}

// DescribeRoots says which root keys the node has, and which its replicas need.
func (s *Set) DescribeRoots(status *pb.NodeIdentity) {
	for _, root := range s.RootKeys.Saved() {
		status.RootKeys = append(status.RootKeys, root.ID())
	}
	status.RootRevision, status.Unreadable = math.MaxUint64, strings.ToValidUTF8(s.RootKeys.Unreadable(), "?")
	for g := range s.All() {
		if !g.Hosted() {
			continue
		}
		r := g.roots.Load()
		if r == nil || r.store.Stored().Index < r.index {
			status.RootRevision = 0
		}
		if r == nil {
			continue
		}
		status.RootRevision = min(status.RootRevision, r.revision)
		status.NeededRootKeys = append(status.NeededRootKeys, r.needs...)
	}
	slices.Sort(status.NeededRootKeys)
	status.NeededRootKeys = slices.Compact(status.NeededRootKeys)
	status.MissingRootKeys = slices.DeleteFunc(slices.Clone(status.NeededRootKeys), func(id string) bool { return slices.Contains(status.RootKeys, id) })
}
