package pb

import "slices"

// Zones lists the zones of the map's nodes and anchors, in order.
func (m *ClusterMap) Zones() (zones []string) {
	for _, n := range m.GetNodes() {
		zones = append(zones, n.Zone)
	}
	for _, a := range m.GetAnchors() {
		zones = append(zones, a.Zone)
	}
	slices.Sort(zones)
	return slices.DeleteFunc(slices.Compact(zones), func(zone string) bool { return zone == "" })
}

// Apart reports whether two zones are known to differ. A machine with no zone may be anywhere.
func Apart(a, b string) bool { return a != b && a != "" && b != "" }

// InLeaderZone reports whether a node is where an admin wants the leaders. If there is no such wish, every node is.
func (m *ClusterMap) InLeaderZone(node uint32) bool {
	zone := m.GetSettings().GetLeaderZone()
	return zone == "" || m.Node(node).GetZone() == zone
}
