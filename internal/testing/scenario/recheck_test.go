package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The node closes the connection as soon as it has the new map, so only the map shows whether the change was made.
func TestARevokedAdminChangesNothingThroughANodeWithAnOldMap(t *testing.T) {
	for name, revocationComesAfter := range map[string]time.Duration{"while the call waits": moment, "too late": patience} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, withGateway)
			c.fill(1, 1)
			c.c.kill()
			must.Get(c.officer().revoke(aliceID.Name).wait())
			release := c.keepMapsFrom(c.c)
			c.c.start()
			c.RunFor(time.Second)
			c.send(aliceID, c.c, mapChange(&pb.Value{Name: "note", Data: []byte("from a revoked admin")}))
			c.RunFor(revocationComesAfter)
			release()
			c.RunFor(patience)
			must.Equal(t, string(c.change(new(pb.MapChange)).Value("note")), "")
		})
	}
}
