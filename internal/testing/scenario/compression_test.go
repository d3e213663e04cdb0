package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func repetitive(version int) string { return strings.Repeat(fmt.Sprintln("version =", version), 800) }

// isServedCompressed reports the form in which a reader gets the head.
func (c *cluster) isServedCompressed(takesCompressed bool) bool {
	request := readRequest()
	read := request.GetRead()
	read.Limit, read.Contents, read.TakesCompressed = 1, true, takesCompressed
	return seal.IsCompressed(c.send(applianceID, c.b, request).wait().Contents[0].Transaction)
}

func (k *client) contentsOf(version ledgerlock.Version) string {
	return string(get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, object, version) }).Contents)
}

func TestAReaderThatTakesNoCompressionGetsThePlainForm(t *testing.T) {
	c := newCluster(t)
	c.compresses = true
	k := c.newClient()
	c.ends(k.put(repetitive(1)), "v1")
	watch := c.send(applianceID, c.b, &pb.Request{Object: object, Call: &pb.Request_Watch{Watch: &pb.Watch{Version: 1, Contents: true}}})
	c.RunFor(time.Second)
	c.ends(k.put(repetitive(2)), "v2")
	must.Equal(t, len(watch.wait().Contents[0].Transaction.Ciphertext), len(repetitive(2))+seal.Overhead)
	for _, takes := range []bool{true, false, true, false} { // The last two come from the leader's memory.
		must.Equal(t, c.isServedCompressed(takes), takes)
	}
	c.ends(k.put(repetitive(3), ledgerlock.Uncompressed()), "v3")
	must.Equal(t, c.isServedCompressed(true), false)
	must.Equal(t, k.contentsOf(2), repetitive(2))
}

func TestGrowthCountsCompressedContentsUnpacked(t *testing.T) {
	c := newCluster(t)
	c.compresses = true
	c.setQuota(tenantID.Name, admin.Quota{Growth: roomForFive})
	k := c.newClientOn(tenantID, c.NewDisk("state"))
	for n := range 5 {
		c.ends(k.store(n, block), "v1")
	}
	c.overQuota(k.store(5, block), "growth limit")
}

func TestLiveBytesDoNotDependOnHowContentsCompress(t *testing.T) {
	c := newCluster(t)
	c.compresses = true
	k := c.newClientOn(tenantID, c.NewDisk("state"))
	c.ends(k.put(repetitive(1)), "v1")
	c.setQuota(tenantID.Name, admin.Quota{Live: 1})
	c.ends(k.put(strings.Replace(repetitive(1), "version = 1", "mtu = 90000", 1)), "v2")
	c.ends(k.put(repetitive(3), ledgerlock.Uncompressed()), "v3")
	c.ends(k.put(repetitive(4)), "v4")
	c.overQuota(k.put(repetitive(10)), "live bytes")

	c.setQuota(tenantID.Name, admin.Quota{Live: roomForFive})
	for n := range 4 {
		c.ends(k.store(n, block), "v1")
	}
	c.overQuota(k.store(4, block), "live bytes")
}

func TestCompressedContentsComeThroughASalvageAndARestore(t *testing.T) {
	c := newCluster(t)
	c.compresses = true
	c.ends(c.newClient().put(repetitive(1)), "v1")
	c.rotate(false)
	c.RunFor(30 * time.Second)
	each(c.nodes, (*server).stopCheckpoints)
	c.ends(c.newClient().put(repetitive(2)), "v2")
	c.recordCommits()
	each(c.servers(), (*server).kill)
	each(c.nodes, (*server).start)
	d := c.newDesk()
	c.switchTo(c.writeFolders(d, d.backUp(true)))
	for version := 1; version <= 2; version++ {
		must.Equal(t, must.Get(d.extract(object, ledgerlock.Version(version))), repetitive(version))
		must.Equal(t, c.newClient().contentsOf(ledgerlock.Version(version)), repetitive(version))
	}
	must.Equal(t, c.isServedCompressed(true) && !c.isServedCompressed(false), true)
}

func TestACompressedIntentIsFoundByItsContentsAndSentAgain(t *testing.T) {
	c := newCluster(t)
	c.compresses = true
	k := c.newClient()
	c.ends(k.put("v1"), "v1")
	each(c.nodes, (*server).kill)
	id := c.ends(k.put(repetitive(2)), "unknown").ID
	each(c.nodes, (*server).start)
	found := get(k, func(ctx context.Context) ([]*ledgerlock.Request, error) {
		return k.InDoubt(ctx, object, []byte(repetitive(2)))
	})
	must.Equal(t, len(found) == 1 && found[0].ID() == id, true)
	c.ends(k.put(repetitive(2), ledgerlock.WithID(id), ledgerlock.Uncompressed()), "v2")
	must.Equal(t, c.isServedCompressed(true), true)
}
