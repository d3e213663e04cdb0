package monitor

import "github.com/ledgerlock/ledgerlock/internal/shared/pb"

// room shows what grows with the fleet's names.
func (s scrape) room(m *pb.ClusterMap) {
	s.gauge("map_values_bytes", "What quotas, and until an upgrade is finished the register, take of the map.", float64((&pb.ClusterMap{Values: m.Values}).SizeVT()))
	s.gauge("map_values_limit_bytes", "The most that they may take.", pb.MaxValues)
	s.gauge("access_log_changes", "The number of the access log's last change.", float64(m.Access.GetNumber()))
}
