package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// twinTenants returns two whose names have one hash.
func twinTenants() (one, other pki.Identity) {
	one, other = tenantID, tenantID
	for n, names := 0, map[uint32]string{}; one.Name == tenantID.Name || one.Name == ""; n++ {
		other.Name = fmt.Sprint("tenant-", n)
		one.Name, names[store.AuthorHash(other.Name)] = names[store.AuthorHash(other.Name)], other.Name
	}
	return one, other
}

func TestAClientGetsNoRoomFromAHeadOfANameWithItsHash(t *testing.T) {
	one, other := twinTenants()
	c := newCluster(t)
	c.setQuota("", admin.Quota{Live: 100 * block})
	a, b := c.newClientOn(one, c.NewDisk("state")), c.newClientOn(other, c.NewDisk("state"))
	for n := range 5 {
		c.ends(a.store(n, block), "v1")
	}
	c.ends(b.store(5, 2*block), "v1")
	c.setQuota("", admin.Quota{Live: roomForFive})
	c.RunFor(time.Second)
	c.overQuota(a.store(5, block), "live bytes")
}

func TestNamesWithOneHashHaveTheirOwnLiveBytes(t *testing.T) {
	one, other := twinTenants()
	c := newCluster(t)
	c.setQuota("", admin.Quota{Live: roomForFive})
	a, b := c.newClientOn(one, c.NewDisk("state")), c.newClientOn(other, c.NewDisk("state"))
	for n := range 5 {
		c.ends(a.store(n, block), "v1")
	}
	for n := range 5 {
		c.ends(b.store(5+n, block), "v1")
	}
	bothAreFull := func() {
		c.overQuota(a.store(20, block), "live bytes")
		c.overQuota(b.store(21, block), "live bytes")
		c.overQuota(a.store(9, block), "live bytes")
		c.overQuota(b.store(4, block), "live bytes")
	}
	bothAreFull()

	// A head that one takes from the other changes sides.
	c.ends(b.discard(5), "v2")
	c.ends(b.store(0, block), "v2")
	c.ends(a.store(10, block), "v1")
	bothAreFull()

	each(c.nodes, (*server).restart)
	c.ends(a.discard(1), "v2")
	c.ends(a.store(11, block), "v1")
	bothAreFull()
}
