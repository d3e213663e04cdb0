package local

import "slices"

// InZone returns the names of the anchors that Start has put in a zone, and then those of the nodes.
func (c *Cluster) InZone(zone string) []string {
	return slices.DeleteFunc(c.Machines(), func(name string) bool { return c.zones[name] != zone })
}
