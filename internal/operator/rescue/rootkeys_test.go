package rescue

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAPartNeedsTheRootKeysOfItsStateAndOfItsLog(t *testing.T) {
	keyring := func(active, revision uint64, root string) *pb.Keyring {
		return &pb.Keyring{Active: active, Revision: revision, Secret: []byte(root)}
	}
	part := func(state *pb.ShardState, logged ...*pb.Keyring) (c Census) {
		c.Values, c.loggedKeyrings = map[string][]byte{"shard": must.Get(state.MarshalVT())}, logged
		return c
	}
	rewrapping := part(&pb.ShardState{Keyring: keyring(5, 1, "b"), Rewrap: &pb.Rewrap{Roots: []string{"a"}}})
	// The shard ignores the last keyring, which is a late copy from before the change.
	changing := part(&pb.ShardState{Keyring: keyring(5, 1, "b")}, keyring(5, 2, "c"), keyring(4, 0, "a"))
	empty := part(new(pb.ShardState))
	must.Equal(t, fmt.Sprint(rewrapping.RootKeys(), changing.RootKeys(), empty.RootKeys()), "[a b] [b c] []")

	must.Equal(t, RootKeyInUse(new(pb.Backup), []Census{rewrapping, changing, empty}), "c")
	must.Equal(t, RootKeyInUse(&pb.Backup{RootKey: "d"}, []Census{changing}), "d")
	must.Equal(t, RootKeyInUse(new(pb.Backup), []Census{empty}), "")
}
