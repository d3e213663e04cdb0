package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// RootKeyStatus says which root key the cluster uses. Keys are named by their IDs, which are no secret.
type RootKeyStatus struct {
	InUse string `json:"in_use"`
	// Settled means that no node needs any other key, even to restart.
	Settled bool `json:"settled"`
	// Purged means that it is settled, and that every node has purged its data directory of keys that are wrapped under any other.
	Purged bool           `json:"purged"`
	Nodes  []NodeRootKeys `json:"nodes"`
}

// NodeRootKeys are the root keys in one node's folder.
type NodeRootKeys struct {
	Name    string   `json:"name"`
	Keys    []string `json:"keys"`
	Problem string   `json:"problem,omitempty"` // Problem says why the node's keys are not settled.
	// OldWraps says why the node's data directory may hold keys under an earlier root key. It is empty once that is purged.
	OldWraps string `json:"old_wraps,omitempty"`
	// OldWrapsStay means that the node won't remove those by itself.
	OldWrapsStay bool `json:"old_wraps_stay,omitempty"`
}

// RootKeys describes the root keys.
func (c *Client) RootKeys(ctx context.Context) (status *RootKeyStatus, err error) {
	err = c.awaitCluster(ctx, func(s *pb.ClusterStatus) error {
		if s.Keyring == nil {
			return errNoControl
		}
		status = rootKeyStatus(s)
		return nil
	})
	return status, err
}

func rootKeyStatus(s *pb.ClusterStatus) *RootKeyStatus {
	status := &RootKeyStatus{InUse: s.Keyring.GetRoot(), Settled: s.Keyring.GetInstalledRevision() >= s.Keyring.GetRootRevision()}
	if s.Map.GetSettings().GetFirstEpoch() != 0 && s.Keyring.GetRootRevision() == 0 {
		status.Settled = false // A restored cluster has yet to put the backup's keys under its own root key.
	}
	other := func(id string) bool { return id != status.InUse }
	for _, info := range s.Map.GetNodes() {
		n := pb.ByID(s.Nodes, info.Id).GetIdentity()
		node := NodeRootKeys{Name: info.Name, Keys: n.GetRootKeys()}
		switch {
		case n == nil:
			node.Problem = "it does not answer"
		case n.Unreadable != "":
			node.Problem = link.Printable("it could not start again: " + n.Unreadable)
		case len(n.MissingRootKeys) > 0:
			node.Problem = link.Printable(fmt.Sprintf("its folder lacks the root key %s, so it could not start again", n.MissingRootKeys[0]))
		case n.RootRevision < s.Keyring.GetRootRevision(), slices.ContainsFunc(n.NeededRootKeys, other):
			node.Problem = "its disk still needs an older root key"
		}
		switch wraps := n.GetOldWraps(); {
		case s.Keyring.GetRootRevision() == 0: // There has been no other root key.
		case n == nil, n.RootRevision < s.Keyring.GetRootRevision():
			node.OldWraps = node.Problem
		default:
			node.OldWraps, node.OldWrapsStay = link.Printable(wraps.GetWhere()), wraps.GetStay()
		}
		status.Nodes, status.Settled = append(status.Nodes, node), status.Settled && node.Problem == ""
	}
	status.Purged = status.Settled && !slices.ContainsFunc(status.Nodes, func(n NodeRootKeys) bool { return n.OldWraps != "" })
	return status
}

// UseRootKey wraps all the cluster's keys under the root key with an ID, and returns once no node needs any other.
// It starts only when every node has the key. The cluster then finishes the job by itself, whatever becomes
// of this call. The online issuer gets a new key.
//
// It makes a change even to the key in use. That ends any earlier call, which might otherwise
// arrive late and bring in a key that has been given up.
func (c *Client) UseRootKey(ctx context.Context, id string) error {
	var first *pb.KeyringStatus
	var begun, asked bool
	var overtaken, unrecorded error
	err := c.awaitCluster(ctx, func(s *pb.ClusterStatus) error {
		if s.Keyring == nil {
			return errNoControl
		}
		first = cmp.Or(first, s.Keyring)
		status := rootKeyStatus(s)
		if begun = s.Keyring.RootRevision > first.RootRevision; begun && status.InUse != id {
			overtaken = fmt.Errorf("another call has changed the root key to %s meanwhile", status.InUse)
			return nil
		}
		for _, n := range status.Nodes {
			switch {
			case !begun && !slices.Contains(n.Keys, id) && n.Problem != "":
				return fmt.Errorf("%s does not report the root key %s: %s", n.Name, id, n.Problem)
			case !begun && !slices.Contains(n.Keys, id):
				return fmt.Errorf("%s does not report the root key %s", n.Name, id)
			case begun && n.Problem != "":
				return fmt.Errorf("%s: %s", n.Name, n.Problem)
			}
		}
		if !begun && !asked {
			unrecorded, asked = c.recorder.AskRootKey(ctx, id), true
			if unrecorded != nil {
				return nil
			}
		}
		switch {
		case !begun:
			_, err := c.pool.Ask(ctx, &pb.Request{Call: &pb.Request_UseRoot{UseRoot: &pb.UseRoot{Root: id, Revision: s.Keyring.Revision}}})
			return cmp.Or(err, errors.New("the control group has not confirmed the change"))
		case !status.Settled:
			return errors.New("some shard is still wrapping its keys")
		}
		return nil
	})
	if unrecorded != nil {
		return fmt.Errorf("the root key has not been changed, since a restore must first be able to learn of that: %w", unrecorded)
	}
	if err = cmp.Or(err, overtaken); err != nil {
		return fmt.Errorf("keep all root keys for now: %w", err)
	}
	return c.recorded(ctx, c.restoreIssuerKey(ctx))
}
