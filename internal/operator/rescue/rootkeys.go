package rescue

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// compareKeyrings orders the keyrings of one history from the oldest to the newest. A nil keyring comes first.
func compareKeyrings(a, b *pb.Keyring) int {
	return cmp.Or(cmp.Compare(a.GetActive(), b.GetActive()), cmp.Compare(a.GetRevision(), b.GetRevision()))
}

// keyrings returns the part's stored keyring, and then each later one that its log installs.
func (c *Census) keyrings() (taken []*pb.Keyring) {
	var latest *pb.Keyring
	for _, k := range append([]*pb.Keyring{ledger.StateIn(c.Values).GetKeyring()}, c.loggedKeyrings...) {
		if compareKeyrings(k, latest) > 0 {
			taken, latest = append(taken, k), k
		}
	}
	return taken
}

// RootKeys returns the IDs of all the root keys that a replica needs to go on from the part.
func (c *Census) RootKeys() []string {
	ids := slices.Concat(c.reportedRootKeys, ledger.StateIn(c.Values).GetRewrap().GetRoots())
	for _, k := range c.keyrings() {
		ids = append(ids, control.Root(k))
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// RootKeyInUse returns the ID of the root key that the cluster used when a backup ended, or nothing if it had no keys.
// Where the manifest does not say, the newest keyring of any part does.
func RootKeyInUse(b *pb.Backup, parts []Census) string {
	all := []*pb.Keyring{nil}
	for i := range parts {
		all = append(all, parts[i].keyrings()...)
	}
	return cmp.Or(b.RootKey, control.Root(slices.MaxFunc(all, compareKeyrings)))
}

// checkRootKeys refuses a part that some node could not open. Any node may be given a replica of the new shard.
func (v view) checkRootKeys(part *Census) error {
	for _, id := range part.RootKeys() {
		var lacking []string
		for _, n := range v.Map.Nodes {
			if v.answers(n.Id) && !slices.Contains(pb.ByID(v.Nodes, n.Id).GetIdentity().GetRootKeys(), id) {
				lacking = append(lacking, n.Name)
			}
		}
		if len(lacking) > 0 {
			return fmt.Errorf("the backup needs the root key %s, which is missing on %s. Use a later backup, or add that key to the file root-keys "+
				"of every node. It can go again once `ledgerlock keys root status` says so", id, strings.Join(lacking, ", "))
		}
	}
	return nil
}
