package pb

import (
	"cmp"
	"encoding/binary"
	"math"
	"strings"
)

// Quota is what one client may store on one shard, in bytes. A limit of 0 is not set, so a more general one applies.
type Quota struct {
	Live   int64 // This is the size of the heads that it has committed.
	Growth int64 // This is what it may add in a day.
}

// NoLimit is a limit that nothing reaches.
const NoLimit = math.MaxInt64

const (
	// QuotaPrefix starts the names of the map's values that hold quotas. The client's name follows, or nothing for all clients.
	QuotaPrefix = "quota/"
	// Unless an admin sets them, a day's growth is an eighth of a replica's share of its disk, within these bounds, and live bytes are half of that.
	minGrowth, maxGrowth = 64 << 20, 16 << 30
)

// Or fills the limits that are not set from another quota.
func (q Quota) Or(general Quota) Quota {
	return Quota{cmp.Or(q.Live, general.Live), cmp.Or(q.Growth, general.Growth)}
}

// DefaultQuota is the quota on the shards that a node leads, unless an admin sets one. Disk is 0 if its size is not known.
func (m *ClusterMap) DefaultQuota(node uint32, disk int64) Quota {
	growth := int64(maxGrowth)
	if disk > 0 {
		growth = min(max(disk/8/m.ShardsOn(node), minGrowth), maxGrowth) &^ (2<<20 - 1)
	}
	return Quota{Live: growth / 2, Growth: growth}
}

// ShardsOn counts the shards that share a node's disk, and is at least 1.
func (m *ClusterMap) ShardsOn(node uint32) (count int64) {
	for _, s := range m.GetShards() {
		if s.Id != 0 && s.MemberOn(node) != nil {
			count++
		}
	}
	return max(count, 1)
}

// Quotas returns those that an admin has set, by the client's name. The empty name stands for all clients.
func (m *ClusterMap) Quotas() map[string]Quota {
	all := map[string]Quota{}
	for _, v := range m.ValuesUnder(QuotaPrefix) {
		var q Quota
		if _, err := binary.Decode(v.Data, binary.BigEndian, &q); err == nil {
			all[strings.TrimPrefix(v.Name, QuotaPrefix)] = q
		}
	}
	return all
}

// SetQuota is the change that sets a client's quota, or with the empty name that of all clients. It has no effect on a later map.
func (m *ClusterMap) SetQuota(name string, q Quota) *MapChange {
	v := &Value{Name: QuotaPrefix + name}
	if q != (Quota{}) {
		v.Data, _ = binary.Append(nil, binary.BigEndian, q) // It fails only for types without a fixed size.
	}
	return &MapChange{IfVersion: new(m.Version), Values: []*Value{v}}
}
