package fetch

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Copies of a restore's directory can command the same nodes, and no lock keeps those apart. Nor can a node tell a copy from a repeat.
// So every order claims its node for one run of the command, and the map's first node decides whose map the nodes get:
//
//  1. A run replaces any claim that is not final, since that may be of a run that was killed.
//  2. It claims the first node again once it has read the admins' record, and only then writes to that (Renew).
//  3. Once it has stored its map, it makes the first node's claim final, if that is still its own. Then it does so with all others (Bind).
//
// At most one run takes the third step. Any other has read the record before that one wrote to it, so it can't write to it afterwards.

// claimFile is beside the node's log, and holds a pb.FetchClaim.
const claimFile = "0-claimed"

// ErrTaken means that a node works for another run of the command. This run's map will never be given to a node.
var ErrTaken = errors.New("another `restore --fetch` has taken it over, from a copy of this directory: go on with that one")

func errHasMap(p *peer) error {
	return fmt.Errorf("%s runs with a map already, so %w. To restore again, stop it, and use another directory", p.Name, ErrTaken)
}

// takeClaim durably replaces the node's claim, or fails with ErrTaken.
func (n *Node) takeClaim(claim *pb.FetchClaim, onlyIfLatest bool) error {
	held := new(pb.FetchClaim)
	data, err := host.ReadFile(n.LogDir, claimFile)
	if err == nil {
		err = held.UnmarshalVT(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	switch other := held.Run != "" && held.Run != claim.GetRun(); {
	case other && (held.Final || onlyIfLatest), !claim.GetFinal() && slices.Contains(n.displaced, claim.GetRun()):
		return ErrTaken
	case held.Final:
		claim = held // It is written again, since a process that was killed may not have synced it.
	case other:
		n.displaced = append(n.displaced, held.Run)
	}
	data, _ = claim.MarshalVT() // The message has no field that can fail to encode.
	return host.WriteFile(n.LogDir, claimFile, data)
}

// Renew takes the second step.
func (c Command) Renew(ctx context.Context, m *pb.ClusterMap, orders map[string]*pb.FetchOrder) error {
	return c.claimFirst(ctx, m, orders, &pb.FetchClaim{Run: c.Run}, "making sure that no other restore has taken the nodes")
}

const givingMap = "giving the nodes their map"

// Bind takes the third step, for the run that has made a map. A node that has lost its stores, or has been given another order, fetches them again.
// The caller must note durably that it has succeeded, before it calls Start: a node that has a map does not say whose that is.
func (c Command) Bind(ctx context.Context, start *pb.FetchStart) error {
	claim := &pb.FetchClaim{Run: start.UnboundRun, Final: true}
	if err := c.claimFirst(ctx, start.Map, start.Orders, claim, givingMap); err != nil {
		return err
	}
	_, err := c.fetch(ctx, start.Map, start.Orders, claim, func(peers []*peer) string {
		if slices.ContainsFunc(peers, func(p *peer) bool { return p.report.Load() != nil && p.report.Load().Result == nil }) {
			return describeFetching(peers)
		}
		return givingMap
	})
	return err
}

func (c Command) claimFirst(ctx context.Context, m *pb.ClusterMap, orders map[string]*pb.FetchOrder, claim *pb.FetchClaim, step string) error {
	_, err := c.withEach(ctx, m.Nodes[:1], func([]*peer) string { return step }, func(_ context.Context, p *peer, s *session) error {
		if s == nil {
			return errHasMap(p)
		}
		_, err := s.exchange(&pb.FetchCall{Order: orders[p.Name], BucketCas: c.BucketCAs, Claim: claim, OnlyIfLatest: claim.Final})
		return err
	})
	return err
}
