// Package topology describes a cluster's machines, and checks that they can keep its promises.
//
// A Topology comes from a file (topology.go) or from a running cluster's map (cluster.go), and meets the same rules
// either way (rules.go, aliases.go). A restore tags its names (tag.go). A cluster on loopback draws its ports (ports.go).
package topology
