package session

import (
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// describeFootprint tells the event loop what admitting reads for each call, so that the loop can load it ahead.
func (c *Session) describeFootprint(served *frontend.Conn) {
	var prefix string
	prefixes := c.Who.Write[:min(len(c.Who.Write), 1)]
	if len(prefixes) > 0 {
		prefix = prefixes[0]
	}
	served.OwnerTouches(host.RegionOf(c), host.RegionOfString(c.Who.Name), host.RegionOfSlice(prefixes), host.RegionOfString(prefix))
}
