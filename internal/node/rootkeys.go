package node

import (
	"fmt"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/store"
)

// rooting is which root keys a replica needs. A restart replays its log from its last checkpoint,
// so it needs an old key until a checkpoint has passed the last entry that did.
type rooting struct {
	store    *store.Store
	needs    []string // as of the last entry applied
	revision uint64   // the last change of the root key that it has completed,
	index    uint64   // and the entry at which it did
}

// noteRoots follows an entry that may have changed the keys. A replica that lacks a root key halts here.
func (m *machine) noteRoots(index uint64) error {
	r := rooting{store: m.store}
	keyring := m.group.control.Load().GetKeyring()
	if m.ledger != nil {
		keyring, r.needs = m.ledger.Installed(), m.ledger.Roots()
	} else if keyring != nil {
		r.needs = []string{control.Root(keyring)}
	} else if first := m.node.Map().Value(control.FirstRootName); first != nil {
		r.needs = []string{string(first)}
	}
	r.revision, r.index = keyring.GetRootRevision(), index
	if old := m.rooting.Load(); old != nil && index != 0 && old.revision == r.revision {
		r.index = old.index
	}
	m.rooting.Store(&r)
	if err := m.node.RootKeys.Current().Require(r.needs...); err != nil {
		return fmt.Errorf("none of this node's root keys unwraps its keys: %w", err)
	}
	return nil
}

// noteRevision tells the scheduler how far a shard is with its keyring. It asks again at once, unless told to wait.
func noteRevision(l *ledger.Ledger, reply *pb.Reply) {
	installed := l.Installed()
	if reply.Revision = installed.GetRevision(); installed == nil && l.Heir() != 0 {
		reply.Status, reply.Detail = pb.Reply_BUSY, "the change of the root key waits for a split"
	}
}

func (n *node) describeRoots(status *pb.NodeIdentity) {
	for _, root := range n.RootKeys.Saved() {
		status.RootKeys = append(status.RootKeys, root.ID())
	}
	status.RootRevision = math.MaxUint64
	for _, g := range n.groups() {
		if !g.hosted() {
			continue
		}
		r := g.rooting.Load()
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

func describeKeyring(state *pb.ControlState) *pb.KeyringStatus {
	k := state.GetKeyring()
	if k == nil {
		return nil
	}
	return &pb.KeyringStatus{Revision: k.Revision, InstalledRevision: state.InstalledRevision, Root: control.Root(k), RootRevision: k.RootRevision}
}
