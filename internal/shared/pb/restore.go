package pb

import "strings"

// RestoreTag returns the tag of the restore that made the cluster, or nothing if none did. Every machine's name ends with it.
func (m *ClusterMap) RestoreTag() string {
	if m.GetSettings().GetFirstEpoch() == 0 || len(m.Anchors) == 0 {
		return ""
	}
	name := m.Anchors[0].Name
	return name[strings.LastIndex(name, "-")+1:]
}
