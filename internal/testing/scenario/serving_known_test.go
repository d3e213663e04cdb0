package scenario

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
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

func TestReadThatWasGivenUpIsNotAnswered(t *testing.T) {
	const size = 256 << 10
	c := newCluster(t)
	c.ends(c.newClient().put(strings.Repeat("x", size)), "v1")
	k := c.newClientOf([]string{"b"}, applianceID, c.NewDisk("state"))
	k.open()
	sent := 0
	for _, pipe := range c.Pipes() {
		if pipe.To == k.process {
			pipe.OnWrite = func(b []byte) { sent += len(b) }
		}
	}
	release := c.holdPipes(func(p *machine.Pipe) bool { return p.From == c.b.process && p.To == c.a.process })
	_, err := begin(k, func(context.Context) (any, error) {
		ctx, cancel := k.process.WithTimeout(moment / 2)
		defer cancel()
		return k.Get(ctx, object)
	}).wait()
	must.Equal(t, err != nil, true)
	c.RunFor(moment / 2)
	release()
	c.RunFor(patience)
	var broken error
	if sent >= size {
		broken = fmt.Errorf("the nodes have read and sent %d bytes for a caller that had given up", sent)
	}
	known.Issue(t, "given-up-reads-are-still-served", broken)
}
