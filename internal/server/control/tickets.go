package control

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// The group's state has the ticket keys, and the map their IDs. A node adds one when a client asks for a ticket, and the newest is a day old.
// A key's thief can act as any client, so all are dropped whenever one may have got out.
// A new CA needs no change here: each node refuses the keys of any CA but its own, and nodes with both may run side by side.

const (
	// TicketKeyUse is how long a key seals new tickets, and TicketKeyLife how long it is kept.
	TicketKeyUse, TicketKeyLife = 24 * time.Hour, 8 * 24 * time.Hour
	// maxTicketKeys matters only if the cluster's time has jumped about.
	maxTicketKeys = 16
)

// TicketKeysVersion changes with the ticket keys, and with each rotation or removal that may be a reason to drop them. A new key is taken
// only at the version at which it was made. The map's own would not do, since it changes many times a second while a fleet is enrolled.
func TicketKeysVersion(m *pb.ClusterMap, keyring *pb.Keyring) uint64 {
	sum := sha256.Sum256(fmt.Append(nil, m.GetTicketKeys(), len(m.GetFormerNodes()), keyring.GetActive(), keyring.GetRevision()))
	return binary.BigEndian.Uint64(sum[:])
}

// changeTicketKeys completes a call, which found a map and a keyring as they were before. It reports whether the keys alone have made a new map.
func changeTicketKeys(state *pb.ControlState, call *pb.TicketKeyChange, before *pb.ClusterMap, keyring *pb.Keyring, timeMillis int64) (alone bool) {
	if before.LevelInUse() < pb.Level4 || state.Keyring == nil {
		return false
	}
	add := call.GetAdd()
	if add.GetId() == 0 || call.Version != TicketKeysVersion(before, keyring) || seal.RootOf(add.Wrapped) != Root(state.Keyring) {
		add = nil
	}
	distrusted := len(state.TicketKeys) > 0 && mayHaveLeaked(state, before, keyring)
	state.TicketKeys = slices.DeleteFunc(slices.Clone(state.TicketKeys), func(k *pb.TicketKey) bool {
		return distrusted || max(timeMillis-k.MadeMs, k.MadeMs-timeMillis) > TicketKeyLife.Milliseconds()
	})
	if add != nil {
		add = add.CloneVT()
		add.MadeMs = timeMillis
		state.TicketKeys = append(state.TicketKeys[max(len(state.TicketKeys)+1-maxTicketKeys, 0):], add)
	}

	var ids []uint32
	for _, k := range state.TicketKeys {
		ids = append(ids, k.Id)
	}
	if slices.Equal(ids, state.Map.TicketKeys) {
		return false
	}
	alone = state.Map.Version == before.Version
	state.Map = state.Map.CloneVT()
	state.Map.Version, state.Map.TicketKeys = before.Version+1, ids
	if distrusted { // The shards then take no call from a node that has not heard of this.
		state.Keyring.Revision++
		state.Keyring.Revocations = state.Map.Version
	}
	return alone
}

// mayHaveLeaked reports whether a call has changed the root key, made an emergency rotation, or removed a node whose folder may still exist.
func mayHaveLeaked(state *pb.ControlState, before *pb.ClusterMap, keyring *pb.Keyring) bool {
	active := state.Keyring.Active
	emergency := active != keyring.GetActive() && active != keyring.GetNext()
	leftFolder := slices.ContainsFunc(state.Map.FormerNodes[len(before.FormerNodes):], func(n *pb.NodeInfo) bool {
		return !n.Folder.GetDestroyed() || before.LevelInUse() < pb.Level5
	})
	return emergency || Root(state.Keyring) != seal.RootOf(state.TicketKeys[0].Wrapped) || leftFolder
}
