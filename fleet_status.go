package ledgerlock

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// FleetQuery chooses the objects whose appliances [Client.FleetStatus] describes.
type FleetQuery struct {
	// Prefix starts their names, and Match, if set, is a pattern of path.Match that their whole names match.
	Prefix, Match string
	// Patience ends the call once nothing has answered for this long. 0 waits until the context ends.
	Patience time.Duration
	// Progress, if set, is called about ten times a second.
	Progress func(stage string, done, total int)
}

// Appliance is one agent that reports on an Object, or an object that has no such agent.
//
// Wanted is the object's head, and Applied the last version that the agent has applied or gone back to, or 0.
// State is ApplianceCurrent, ApplianceBehind, ApplianceUnreported or ApplianceConfirming, or else RolloutFailed, RolloutHeld or,
// if the report can't be read, RolloutUnknown. Presence is ApplianceOnline, RolloutOff or RolloutUnknown.
// LastContact is zero if it is not known, and Detail then says why. An appliance is Cloned if it runs in two places at once.
type Appliance = fleet.Appliance

// What only an appliance can be.
const (
	// ApplianceCurrent means that it has applied the head.
	ApplianceCurrent = fleet.Current
	// ApplianceBehind means that it has reported only on other versions.
	ApplianceBehind = fleet.Behind
	// ApplianceUnreported means that the profile can read no report on the object.
	ApplianceUnreported = fleet.Unreported
	// ApplianceConfirming means that it is trying the head, and will go back unless it then reaches the cluster.
	ApplianceConfirming = fleet.Confirming
	// ApplianceOnline means that it has a connection, on which no heartbeat is overdue.
	ApplianceOnline = fleet.Online
)

// FleetStatus passes on the appliances that the profile may read, one call at a time, in the order of their objects.
// To find the reports, it lists all that the profile may read. It changes nothing, and needs feature level 2.
func (c *Client) FleetStatus(ctx context.Context, q FleetQuery, each func(Appliance)) error {
	if _, err := c.readable(q.Prefix); err != nil {
		return err
	}
	if q.Progress == nil {
		q.Progress = func(string, int, int) {}
	}
	return c.fleet(q.Patience).Survey(ctx, fleet.Survey{Prefix: q.Prefix, Match: q.Match, Progress: q.Progress, Each: each})
}
