package topology

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// DealZones puts the nodes in the zones zone-1, zone-2, ... in turn, and the anchors likewise. With no zones it does nothing.
func (t *Topology) DealZones(zones int) {
	for at, m := range t.machines {
		if zones > 0 {
			m.Zone = defaultName("zone", at.index%zones)
		}
	}
}

func (t *Topology) checkLeaderZone() error {
	if t.LeaderZone != "" && !slices.ContainsFunc(t.Nodes, func(n Machine) bool { return n.Zone == t.LeaderZone }) {
		return entry{}.errorf("leader_zone", "no node is in the zone %q", t.LeaderZone)
	}
	return nil
}

// checkZoneSpellings refuses two spellings of one zone, whose loss would seem to be survived. It is for files, since a stored map may have such names.
func (t *Topology) checkZoneSpellings() error {
	spellings := map[string]string{}
	for e, m := range t.machines {
		plain := strings.ToLower(strings.TrimSpace(m.Zone))
		if first, found := spellings[plain]; found && first != m.Zone {
			return e.errorf("zone", "%q would count as another zone than %q: spell them alike", m.Zone, first)
		}
		spellings[plain] = m.Zone
	}
	return nil
}

// CheckZone refuses a name that a command should not give to a new zone.
func (t *Topology) CheckZone(zone string) error {
	for _, m := range t.machines {
		if m.Zone == zone && zone != "" {
			return nil
		}
	}
	if !machineName.MatchString(zone) {
		return fmt.Errorf("the zone %q is not 1 to 63 letters, digits, dots, dashes and underscores", zone)
	}
	return nil
}

// ZoneLosses judges the loss of each zone of a topology that is complete.
func (t *Topology) ZoneLosses() []pb.ZoneLoss {
	if !slices.ContainsFunc(slices.Concat(t.Nodes, t.Anchors), func(m Machine) bool { return m.Zone != "" }) {
		return nil
	}
	return t.ClusterMap().ZoneLosses(nil)
}
