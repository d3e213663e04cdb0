package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// NoLimit is the value of a limit that has been lifted.
const NoLimit = pb.NoLimit

// Quota is what one client may store on each shard, in bytes. Admins have none.
type Quota struct {
	// Live limits the size of the heads that the client has committed.
	Live int64 `json:"live_bytes"`
	// Growth limits what the client adds in a day, replaced versions included. It may use all of that at once.
	Growth int64 `json:"growth_bytes_per_day"`
}

// ClientQuota is the quota of a client that has one of its own.
type ClientQuota struct {
	Name string `json:"name"`
	Quota
}

// QuotaStatus is the quotas that are in force.
type QuotaStatus struct {
	// Quota is that of every client that is not listed. A limit that no admin has set follows the size
	// of the leader's disk, and this is the lowest among the nodes that answer.
	Quota
	Clients []ClientQuota `json:"clients"`
}

// Quotas returns the quotas that are in force. It needs the control group.
func (c *Client) Quotas(ctx context.Context) (*QuotaStatus, error) {
	s, err := manage.CurrentStatus(ctx, c.pool)
	if err != nil {
		return nil, err
	}
	return quotasOf(s), nil
}

func quotasOf(s *pb.ClusterStatus) *QuotaStatus {
	lowest := s.GetMap().DefaultQuota(0, 0)
	for _, node := range s.GetNodes() {
		if q := s.Map.DefaultQuota(node.Id, int64(node.Figures.GetDiskBytes())); q.Growth < lowest.Growth {
			lowest = q
		}
	}
	set := s.GetMap().Quotas()
	general := set[""].Or(lowest)
	status := &QuotaStatus{Quota: Quota(general), Clients: []ClientQuota{}}
	delete(set, "")
	for _, name := range slices.Sorted(maps.Keys(set)) {
		status.Clients = append(status.Clients, ClientQuota{name, Quota(set[name].Or(general))})
	}
	return status
}

// SetQuota changes a client's quota or, if the name is empty, that of all clients without their own. Change is given the
// limits as they were set, where 0 stands for the default. It returns once every node that answers has heard of the change.
func (c *Client) SetQuota(ctx context.Context, name string, change func(*Quota)) (status *QuotaStatus, err error) {
	m, err := manage.ChangeMap(ctx, c.pool, new(pb.MapChange))
	for done := false; err == nil && !done; {
		q, version := Quota(m.Quotas()[name]), m.Version
		if change(&q); q.Live < 0 || q.Growth < 0 {
			return nil, errors.New("a limit can't be negative")
		}
		m, err = manage.ChangeMap(ctx, c.pool, m.SetQuota(name, pb.Quota(q)))
		if done = err == nil; errors.Is(err, link.ErrInvalid) && m.GetVersion() > version { // Another change got in first.
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	err = c.awaitCluster(ctx, func(s *pb.ClusterStatus) error {
		behind := func(node *pb.NodeStatus) bool { return node.Problem == "" && node.MapVersion < m.Version }
		if s.GetMap().GetVersion() < m.Version || slices.ContainsFunc(s.Nodes, behind) {
			return fmt.Errorf("the quota is set, in version %d of the map, but a node has yet to hear of it", m.Version)
		}
		status = quotasOf(s)
		return nil
	})
	return status, c.recorded(ctx, err)
}
