package knowledge

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const maxLearned = 8

// Nodes is the addresses that a client has for its cluster.
//
// A client outlives the nodes of its profile. Every greeting brings it a list of nodes, and a connection brings a new one after each change.
// It keeps the newest, so a node with an old map can't mislead it.
type Nodes struct {
	// Stable has the profile's addresses, in this client's own order. Only the methods change it, and Learned.
	Stable []string
	// Learned has the others that nodes have named. They may be out of this client's reach.
	Learned []string

	edition    uint64       // This is the edition of the list that those are from.
	list       *pb.NodeList // This is that list, or nil if it has only the profile's addresses.
	profile    atomic.Pointer[[]string]
	profileKey string
}

// SetProfile makes some addresses the profile's, unless they are already.
func (n *Nodes) SetProfile(addresses []string) {
	sorted := slices.Sorted(slices.Values(addresses))
	if old := n.profile.Load(); old != nil && slices.Equal(sorted, *old) {
		return
	}
	sum := sha256.Sum256([]byte(strings.Join(sorted, "\n")))
	n.profile.Store(&sorted)
	n.Stable, n.profileKey = shuffled(addresses), hex.EncodeToString(sum[:8])
	n.Learned = slices.DeleteFunc(n.Learned, n.IsStable)
}

// Profile returns the addresses of the last SetProfile, sorted. It needs no lock.
func (n *Nodes) Profile() []string { return slices.Clone(*n.profile.Load()) }

// ProfileKey is a short digest of those.
func (n *Nodes) ProfileKey() string { return n.profileKey }

// IsStable reports whether the profile has an address.
func (n *Nodes) IsStable(address string) bool { return slices.Contains(n.Stable, address) }

// Hear takes a list, which may be nil. It returns the list as it is worth keeping, or nil if it is old or adds nothing to the profile.
func (n *Nodes) Hear(list *pb.NodeList) *pb.NodeList {
	if len(list.GetAddresses()) == 0 || list.Edition < n.edition {
		return nil
	}
	addresses := shuffled(list.Addresses[:min(len(list.Addresses), maxLearned)])
	n.edition, n.list = list.Edition, nil
	n.Learned = slices.DeleteFunc(slices.Clone(addresses), n.IsStable)
	if len(n.Learned) > 0 {
		n.list = &pb.NodeList{Edition: n.edition, Addresses: addresses}
	}
	return n.list
}

// List returns the newest list as it is worth keeping, or nil.
func (n *Nodes) List() *pb.NodeList { return n.list }

// Edition returns that of the newest list, or 0.
func (n *Nodes) Edition() uint64 { return n.edition }

// shuffled also copies the addresses, which may point into a reply's frame.
func shuffled(addresses []string) []string {
	out := make([]string, len(addresses))
	for i, address := range addresses {
		j := host.Random() % uint64(i+1)
		out[i] = out[j]
		out[j] = strings.Clone(address)
	}
	return out
}
