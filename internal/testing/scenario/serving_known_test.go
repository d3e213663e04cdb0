package scenario

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

func TestNamesWithOneHashHaveTheirOwnLiveBytes(t *testing.T) {
	one, other := tenantID, tenantID
	for n, names := 0, map[uint32]string{}; ; n++ {
		other.Name = fmt.Sprint("tenant-", n)
		hash := uint32(xxhash.Sum64String(other.Name))
		if one.Name = names[hash]; one.Name != "" {
			break
		}
		names[hash] = other.Name
	}
	c := newCluster(t)
	c.setQuota("", admin.Quota{Live: roomForFive})
	k := c.newClientOn(one, c.NewDisk("state"))
	for n := range 5 {
		c.ends(k.store(n, block), "v1")
	}
	v, err := c.newClientOn(other, c.NewDisk("state")).store(5, block).wait()
	known.Issue(t, "names-share-live-bytes", errors.Join(err, v.Cause))
}
