package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Revocations maps the names that have ever been revoked to the number of their last revocation.
// The number is the authority's time in Unix seconds, unless that would not have raised it.
type Revocations map[string]uint64

// Revocations lists the revoked names, with those that have been enrolled again since.
func (c *Client) Revocations(ctx context.Context) (Revocations, error) {
	m, err := c.pool.ChangeMap(ctx, new(pb.MapChange))
	if err != nil {
		return nil, err
	}
	all := Revocations{}
	for _, v := range m.ValuesUnder(pb.RevokedPrefix) {
		name := strings.TrimPrefix(v.Name, pb.RevokedPrefix)
		all[name] = m.Revoked(name)
	}
	return all, nil
}

// Revoke shuts out every certificate that has been enrolled under these names: clients, named admins and operators. Once it has returned,
// no shard takes a new request from them, through any node. It decides nothing about the requests that they
// have made already. After an error it may be in force in part, and can be repeated.
//
// It refuses the first admin's name and those of machines, whose certificates no revocation ends, and then revokes nothing.
func (c *Client) Revoke(ctx context.Context, names ...string) error {
	if err := c.CheckRevocable(ctx, names...); err != nil {
		return err
	}
	return c.RevokeNamesakes(ctx, names...)
}

// CheckRevocable returns the error with which Revoke would refuse some names.
func (c *Client) CheckRevocable(ctx context.Context, names ...string) error {
	m, err := c.pool.ChangeMap(ctx, new(pb.MapChange))
	if err != nil {
		return err
	}
	reasons := map[string]string{
		pki.FirstAdminName: "it holds the CA's key, and could make itself a new certificate. Only admins who were enrolled by name can be revoked",
	}
	for _, node := range slices.Concat(m.Nodes, m.FormerNodes) {
		reasons[node.Name] = "it is a node, which node remove shuts out"
	}
	for _, anchor := range m.Anchors {
		reasons[anchor.Name] = "it is an anchor"
	}
	for _, name := range names {
		if reason, refused := reasons[name]; refused {
			return fmt.Errorf("%q %w: %s", name, ErrNotRevocable, reason)
		}
	}
	return nil
}

// ErrNotRevocable means that a name belongs to the first admin, or to a machine.
var ErrNotRevocable = errors.New("can't be revoked")

// RevokeNamesakes is Revoke for clients that were given the name of the first admin or of a machine. Those are not shut out.
func (c *Client) RevokeNamesakes(ctx context.Context, names ...string) error {
	m, err := c.pool.ChangeMap(ctx, new(pb.MapChange))
	for len(names) > 0 && err == nil {
		// The change names the map that it is for, so a copy that arrives late can't undo a later revocation.
		now := c.pool.Clock()
		change := &pb.MapChange{IfVersion: new(m.Version)}
		for size, room := 0, m.RoomForNames(); len(change.Values) < len(names) && size < revokeAtOnce; {
			name := names[len(change.Values)]
			v := m.Revocation(name, now.Unix())
			change.Values, size = append(change.Values, v), size+v.SizeVT()+4
			if m.Revoked(name) == 0 {
				if room -= v.SizeVT() + 4; room < 0 {
					return fmt.Errorf("cannot revoke the last %d names: the revocations would be over the limit of the cluster's map", len(names))
				}
			}
		}
		var after *pb.ClusterMap
		if after, err = c.pool.ChangeMap(ctx, change); err == nil {
			names = names[len(change.Values):]
		} else if after, _ = c.pool.ChangeMap(ctx, new(pb.MapChange)); after.GetVersion() > m.Version {
			err = nil // Another change got in first, or the first copy of this one did.
		}
		m = after
	}
	if err != nil {
		return err
	}
	var goal *pb.KeyringStatus
	err = c.awaitCluster(ctx, func(s *pb.ClusterStatus) error {
		if goal == nil {
			goal = s.Keyring
		}
		if goal == nil || s.Keyring.GetInstalledRevision() < goal.Revision {
			return errors.New("some shard has not committed it")
		}
		if i := slices.IndexFunc(s.Nodes, func(n *pb.NodeStatus) bool { return n.Problem == "" && n.MapVersion < m.Version }); i >= 0 {
			return fmt.Errorf("%s has not heard of it", pb.ByID(s.Map.Nodes, s.Nodes[i].Id).GetName())
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("the revocation is recorded, and spreads by itself, but %w", err)
	}
	return nil
}

// revokeAtOnce is about the size of one change. Each sends the whole map to every node.
const revokeAtOnce = 64 << 10
