package shard

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// rootsNeeded is which root keys a replica needs. A restart replays its log from its last checkpoint,
// so it needs an old key until a checkpoint has passed the last entry that did.
type rootsNeeded struct {
	store    *store.Store
	needs    []string // It needs these as of the last entry applied.
	revision uint64   // This is the last change of the root key that it has completed.
	index    uint64   // This is the entry at which it did so.
}

// noteRoots follows an entry that may have changed the keys. A replica that lacks a root key halts here.
func (m *machine) noteRoots(index uint64) error {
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
	} else if replica := m.replica.Load(); replica != nil && index != 0 {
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
