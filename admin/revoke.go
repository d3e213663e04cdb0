package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Revocations maps the names that have ever been revoked to the number of their last revocation.
// The number is the authority's time in Unix seconds, unless that would not have raised it.
type Revocations map[string]uint64

// Revocations lists the revoked names, with those that have been enrolled again since.
func (c *Client) Revocations(ctx context.Context) (Revocations, error) {
	all := Revocations{}
	for e, err := range manage.Entries(ctx, c.pool, "", true) {
		if err != nil {
			return nil, err
		}
		all[e.Name] = e.Revoked
	}
	return all, nil
}

// Revoke shuts out every certificate that has been enrolled under these names: clients, named admins and operators. Once it has returned,
// no shard takes a new request from them, through any node. It decides nothing about the requests that they
// have made already. After an error it may be in force in part, and can be repeated. See also [ErrNotRecorded].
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
	m, err := manage.ChangeMap(ctx, c.pool, new(pb.MapChange))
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

// ErrNotEverywhere means that a revocation is made, but that some shard or node has not shown that it enforces it.
// One that is silent may be down, or cut off and still serving. Repeat the call once it answers.
var ErrNotEverywhere = errors.New("the revocation is made, and spreads by itself, but whether it is in force everywhere is unknown")

// ErrMayBeRevoked means that a call has ended while its revocations were on their way to the access log. Repeat it.
var ErrMayBeRevoked = errors.New("whether the revocation is made is unknown")

// RevokeNamesakes is Revoke for clients that were given the name of the first admin or of a machine. Those are not shut out.
func (c *Client) RevokeNamesakes(ctx context.Context, names ...string) error {
	if err := c.revokeInLog(ctx, names); err != nil {
		return err
	}
	m, err := manage.ChangeMap(ctx, c.pool, new(pb.MapChange))
	if err == nil {
		err = c.awaitRevocations(ctx, m)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotEverywhere, err)
	}
	return c.recorded(ctx, nil)
}

// revokeInLog gives each revocation its number here, so a copy of the request that arrives late ends no later certificate.
// A key that replaces the name's meanwhile may get as high a number. So this returns only once it has seen each name revoked.
func (c *Client) revokeInLog(ctx context.Context, names []string) error {
	known, err := manage.LookUp(ctx, c.pool, names)
	if err != nil {
		return err
	}
	for changed := false; len(names) > 0; changed = true {
		now := c.pool.Clock().Unix()
		state, err := manage.Record(ctx, c.pool, func(yield func(register.Entry) bool) {
			for _, name := range names {
				if !yield(known.Lookup(name).Revoking(now)) {
					return
				}
			}
		})
		if !changed && state == nil && manage.IsRefusal(err) {
			return err
		}
		if err == nil {
			known, err = manage.LookUp(ctx, c.pool, names)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrMayBeRevoked, err)
		}
		names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return known.Lookup(name).State() == register.Revoked })
	}
	return nil
}

// awaitRevocations waits until every shard turns back a request that was not checked against a map's revocations,
// and every node that is well has those.
func (c *Client) awaitRevocations(ctx context.Context, m *pb.ClusterMap) error {
	var keyring keyringGoal
	return c.awaitCluster(ctx, func(s *pb.ClusterStatus) error {
		if !keyring.installed(s) {
			return fmt.Errorf("some shard has not committed it%s", silentShards(s))
		}
		if i := slices.IndexFunc(s.Nodes, func(n *pb.NodeStatus) bool {
			return n.Problem == "" && (n.MapVersion < m.Version || n.AccessNumber < m.Access.GetNumber())
		}); i >= 0 {
			return fmt.Errorf("%s has not heard of it", pb.ByID(s.Map.Nodes, s.Nodes[i].Id).GetName())
		}
		return nil
	})
}

// silentShards names, as an aside, the groups that do not serve the node that has given a status.
func silentShards(s *pb.ClusterStatus) string {
	var names []string
	for _, shard := range s.Shards {
		if !shard.Serving {
			names = append(names, ShardStatus{ID: shard.Id}.Name())
		}
	}
	if names == nil {
		return ""
	}
	return " (not answering: " + strings.Join(names, ", ") + ")"
}
